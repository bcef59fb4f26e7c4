package schedules

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// generatedWorkload is a script without a check, whose calls commute between barriers.
type generatedWorkload struct {
	script string
	// paths are all that a file can have, and facts are expressions that each hold once some call has persisted.
	paths, facts []string
}

type generator struct {
	*rand.Rand
	generatedWorkload
	setup, run   []string
	directories  []string
	sharedOffset int
}

func generateWorkload(random *rand.Rand, maximumRankCount, maximumStepCount int) generatedWorkload {
	g := &generator{Rand: random, directories: []string{"/a", "/b", "/c", ""}[random.IntN(4):]}
	g.paths, g.setup = []string{"/shared"}, []string{`[io.mkdir(path) for path in ["/a", "/b", "/c"]]`, `io.create("/shared")`}
	rankCount := 2 + g.IntN(maximumRankCount-1)
	for phase := range 1 + g.IntN(2) {
		if phase > 0 {
			g.run = append(g.run, "io.barrier()")
			g.addOptionalLine(0.3, `io.fsync(io.open("/shared"))`)
			g.addOptionalLine(0.3, `if rank > 0: io.fsync_dir("%s/")`, g.selectDirectory())
		}
		for rank := range rankCount {
			g.run = append(g.run, fmt.Sprintf("if rank == %d:", rank), "  pass")
			for range 1 - phase + g.IntN(maximumStepCount+phase) {
				g.addStep()
			}
		}
	}
	g.script = fmt.Sprintf("ranks = %d\ndef setup(io):\n  %s\ndef run(io, rank):\n  %s\n",
		rankCount, strings.Join(g.setup, "\n  "), strings.Join(g.run, "\n  "))
	return g.generatedWorkload
}

func (g *generator) selectDirectory() string { return g.directories[g.IntN(len(g.directories))] }

func (g *generator) addOptionalLine(probability float64, format string, arguments ...any) {
	if g.Float64() < probability {
		g.run = append(g.run, fmt.Sprintf(format, arguments...))
	}
}

func (g *generator) addStep() {
	directory := g.selectDirectory()
	path := fmt.Sprintf("%s/f%d", directory, len(g.facts))
	fact, kind := fmt.Sprintf(`io.holds(%q, 0, "new")`, path), g.IntN(7)
	if g.paths = append(g.paths, path); kind < 3 {
		g.setup = append(g.setup, fmt.Sprintf(`io.write(io.create(%q), 0, "older")`, path))
	}
	switch kind {
	case 0:
		g.addOptionalLine(1, "  io.unlink(%q)", path)
		fact = fmt.Sprintf("(not io.exists(%q))", path)
	case 1:
		other := g.selectDirectory()
		g.paths = append(g.paths, fmt.Sprintf("%s/t%d", other, len(g.facts)))
		g.addOptionalLine(1, `  file = io.create(%q); io.write(file, 0, "new")`, g.paths[len(g.paths)-1])
		g.addOptionalLine(0.8, "  io.fsync(file)")
		g.addOptionalLine(1, "  io.rename(%q, %q)", g.paths[len(g.paths)-1], path)
		g.addOptionalLine(0.5, `  io.fsync_dir("%s/")`, other)
	case 2, 3:
		g.addOptionalLine(1, `  file = io.create(%q); io.write(file, 0, "new")`, path)
		g.addOptionalLine(0.2, `  io.write(file, 4095, "ab"); io.truncate(file, 4096)`)
		g.addOptionalLine(0.8, "  io.fsync(file)")
	case 4:
		g.addOptionalLine(1, "  io.create(%q)", path)
		fact = fmt.Sprintf("io.exists(%q)", path)
	default:
		g.addOptionalLine(1, `  file = io.open("/shared"); io.write(file, %d, "new")`, g.sharedOffset)
		g.addOptionalLine(0.6, "  io.fsync(file)")
		fact = fmt.Sprintf(`io.holds("/shared", %d, "new")`, g.sharedOffset)
		g.sharedOffset += 2047
	}
	g.addOptionalLine(0.6, `  io.fsync_dir("%s/")`, directory)
	g.facts = append(g.facts, fact)
}

// generateFileSequence returns a script whose two ranks overwrite, extend, truncate and sync /file.
func generateFileSequence(random *rand.Rand) string {
	selectValue := func(values ...int) int { return values[random.IntN(len(values))] }
	source := fmt.Sprintf(`ranks = 2
def setup(io):
  io.write(io.create("/file", stripe_count=%d, stripe_size=4096), 0, "o" * %d)
def run(io, rank):
  file = io.open("/file")
  io.barrier()
`, selectValue(1, 2), selectValue(0, 100, 5000, 8192))
	rank := 0
	for step := range 4 {
		write := fmt.Sprintf(`io.write(file, %d, "%d" * %d)`, selectValue(0, 50, 100, 4096, 6000, 8192), step, selectValue(10, 4096, 5000))
		truncate := fmt.Sprintf("io.truncate(file, %d)", selectValue(0, 70, 4096, 8192, 9000, 12288))
		calls := []string{write, write, write, truncate, truncate, "io.fsync(file)", `io.create("/file")`}
		if step == 2 {
			calls = calls[:1]
		}
		if random.IntN(3) == 0 {
			if rank = 1 - rank; random.IntN(3) > 0 {
				source += "  io.barrier()\n"
			}
		}
		source += fmt.Sprintf("  if rank == %d: %s\n", rank, calls[random.IntN(len(calls))])
	}
	return source
}
