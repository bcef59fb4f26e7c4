package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// The limits of a shape are those of the largest workload of a night.
const (
	maxCallCount = 2000
	maxByteCount = 256 << 20
)

// shape is a workload without a check, whose ranks repeat one loop body.
type shape struct {
	name, model, contract string
	sectorSize            int
	script                string
}

// loop is a script under construction. Its lines may use rank, step and turn, which numbers the steps of all ranks.
type loop struct {
	random                *rand.Rand
	setup, prologue, body []string
	// callCount and byteCount bound one execution of body.
	callCount, byteCount int
	// holeGrowth is the number of bytes per step by which a hole grows that each step makes again.
	holeGrowth int
}

var hasGrowingOffset = regexp.MustCompile(`offset = \(?(step|turn)(_count - step\))? \* [0-9]+( |$)`)

func pickOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// addLines appends lines to the body.
func (l *loop) addLines(lines ...string) {
	for _, line := range lines {
		if line != "" {
			l.body, l.callCount = append(l.body, line), l.callCount+strings.Count(line, "io.")-strings.Count(line, "io.pattern")
		}
	}
}

// addPeriodicCall adds call to no step, to each step or to some.
func (l *loop) addPeriodicCall(call string) {
	l.addLines(pickOne(l.random, "", "", call, "if step % 7 == 6: "+call))
}

// addDataCalls adds the writes and truncates of a file that the ranks share, or of one per rank.
func (l *loop) addDataCalls() {
	r := l.random
	path, index := `"/data%d" % rank`, "step"
	layout := pickOne(r, "", "", ", stripe_count=1", ", stripe_count=3, stripe_size=4096")
	reopens := r.IntN(3) == 0
	switch {
	case reopens:
		l.addLines("file = io.create(" + path + layout + ")")
	case r.IntN(2) == 0:
		index, l.setup = "turn", append(l.setup, `io.close(io.create("/data"`+layout+"))")
		l.prologue = append(l.prologue, `file = io.open("/data")`)
	default:
		l.prologue = append(l.prologue, "file = io.create("+path+layout+")")
	}
	size := pickOne(r, 1, 16, 700, 4096, 10_000, 200_000, 1<<20)
	expand := strings.NewReplacer("SIZE", fmt.Sprint(size), "INDEX", index).Replace
	l.addLines(
		expand("length = "+pickOne(r, "SIZE", "SIZE", "SIZE + 3 * step", "1 + (turn * 7919) % SIZE")),
		expand("offset = "+pickOne(r, "0", "0", "INDEX * SIZE", "INDEX * SIZE", "INDEX * SIZE // 2", "(INDEX % 5) * SIZE",
			"(turn * 104729) % (8 * SIZE)", "(step_count - step) * SIZE")),
		"io.write(file, offset, "+pickOne(r, "io.pattern(str(turn), length)", "io.pattern(str(turn), length)",
			"io.pattern(str(step % 2), length)", `b"\x00" * length`, `"x" * (length - len(str(step))) + str(step)`)+")",
		pickOne(r, "", "", "", `io.write(file, 0, "%d" % turn)`),
		pickOne(r, "", "", "", "io.truncate(file, (turn * 7919) % (offset + length))", "io.truncate(file, offset + 2 * length)",
			"if step % 10 == 9: io.truncate(file, 0)"))
	if text := strings.Join(l.body, " "); (reopens || strings.Contains(text, "truncate")) && hasGrowingOffset.MatchString(text) {
		l.holeGrowth = size
	}
	l.byteCount += size + 3*maxCallCount
	if l.addPeriodicCall("io.fsync(file)"); reopens {
		l.addLines("io.close(file)")
	}
}

// addNameCalls adds calls that change names in two directories that the ranks share.
func (l *loop) addNameCalls() {
	l.setup = append(l.setup, `io.mkdir("/a")`, `io.mkdir("/b")`)
	l.prologue = append(l.prologue, `a, b = "/a/%d." % rank, "/b/%d." % rank`)
	writeFile := func(path string) {
		l.addLines("small = io.create("+path+")", "io.write(small, 0, str(turn))")
		l.addPeriodicCall("io.fsync(small)")
		l.addLines("io.close(small)")
	}
	switch l.random.IntN(7) {
	case 0: // Replace one file.
		path := pickOne(l.random, `a + "tmp"`, `b + "tmp"`, "a + str(step)")
		writeFile(path)
		l.addLines("io.rename(" + path + ", " + pickOne(l.random, "a", `"/a/latest"`) + ")")
	case 1: // Move one object along a chain of names, or back and forth.
		l.prologue = append(l.prologue, pickOne(l.random, `io.close(io.create(a + "0"))`, `io.mkdir(a + "0")`))
		l.addLines(pickOne(l.random, "io.rename(a + str(step), a + str(step + 1))",
			`io.rename([a, b][step % 2] + "0", [b, a][step % 2] + "0")`, "io.rename(a + str(step % 2), a + str(1 - step % 2))"))
	case 2: // A lock file or directory.
		l.addLines(pickOne(l.random, "io.close(io.create(a)); io.unlink(a)", "io.mkdir(a); io.rmdir(a)"))
	case 3: // Keep the last files.
		writeFile("a + str(step)")
		l.addLines("if step >= 3: io.unlink(a + str(step - 3))")
	case 4: // Rotate logs.
		l.addLines(`if step > 1: io.rename(a + "1", a + "2")`, `if step > 0: io.rename(a + "0", a + "1")`)
		writeFile(`a + "0"`)
	case 5: // Publish directories.
		l.addLines("io.mkdir(a)")
		writeFile(`a + "/f"`)
		l.addLines("io.rename(a, " + pickOne(l.random, "a", "b") + " + str(step))")
	default: // Fill a directory.
		writeFile("a + str(step)")
	}
	l.addPeriodicCall(`io.fsync_dir("/a")`)
}

// generateShape returns the shape of a seed, with at most callCount calls.
func generateShape(seed uint64, callCount int) shape {
	l := &loop{random: rand.New(rand.NewPCG(seed, 0))}
	s := shape{
		model:      pickOne(l.random, "ext4-ordered", pickOne(l.random, persistence.GetModelNames()...)),
		sectorSize: pickOne(l.random, 4096, 4096, pickOne(l.random, 512, 1024, 2048)),
		contract:   pickOne(l.random, "commit", "commit", pickOne(l.random, "close", "strict", "causal")),
	}
	for _, addCalls := range pickOne(l.random, []func(){l.addDataCalls}, []func(){l.addDataCalls}, []func(){l.addNameCalls},
		[]func(){l.addDataCalls, l.addNameCalls}) {
		addCalls()
	}
	rankCallCount := l.callCount
	rankCount := min(pickOne(l.random, 1, 1, 1, 2, 4, 16, 64), max(1, callCount/(2*rankCallCount+6)))
	l.addLines(pickOne(l.random, "", "io.barrier()"))
	stepCount := min((callCount/rankCount-3)/rankCallCount, maxByteCount/rankCount/max(1, l.byteCount)*s.sectorSize/4096)
	stepCount = min(stepCount, int(math.Sqrt(float64(2*maxByteCount/max(1, l.holeGrowth))))/rankCount)
	s.name = fmt.Sprintf("s%d-%s-%d-%s", seed, s.model, s.sectorSize, s.contract)
	s.script = fmt.Sprintf(scriptFormat, rankCount, max(1, stepCount), strings.Join(append(l.setup, "pass"), "\n    "),
		strings.Join(l.prologue, "\n    "), strings.Join(l.body, "\n        "))
	return s
}

const scriptFormat = `ranks = %d
step_count = %d
def setup(io):
    %s
def run(io, rank):
    %s
    for step in range(step_count):
        turn = step * ranks + rank
        %s
`
