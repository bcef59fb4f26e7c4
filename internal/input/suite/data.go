package suite

import (
	"fmt"
	"math/rand/v2"
)

const (
	// initialFileSize ends inside the third page, so that a truncate can empty a stripe, cut a page or end at one.
	initialFileSize = 9000
	// The file is renamed between two directories of different metadata servers.
	firstDataPath, secondDataPath = "/a/f", "/b/f"
)

// dataState is an open file, and another one on the same servers whose syncs must not stand for the first's.
type dataState struct {
	size                                        int
	isDirty, isOtherDirty, isNameDirty, isMoved bool
}

// dataStarts are a file from the setup, and one that the workload creates.
var dataStarts = [...]dataState{{size: initialFileSize}, {isNameDirty: true}}

func (s dataState) getPaths() (current, other string) {
	if s.isMoved {
		return secondDataPath, firstDataPath
	}
	return firstDataPath, secondDataPath
}

func (s dataState) listOperations() (operations []operation) {
	listed := map[string]bool{}
	addOperation := func(change func(*dataState), format string, arguments ...any) {
		if statement, result := fmt.Sprintf(format, arguments...), s; !listed[statement] {
			change(&result)
			listed[statement], operations = true, append(operations, operation{statement, func() state { return result }})
		}
	}
	setSize := func(size int) func(*dataState) {
		return func(result *dataState) { result.size, result.isDirty = size, true }
	}
	// Within a sector, across stripes, whole pages, a short and a long append, and behind a hole.
	for _, write := range [][2]int{{0, 100}, {3000, 6500}, {4096, 8192}, {s.size, 100}, {s.size, 9000}, {s.size + 9000, 100}} {
		addOperation(setSize(max(s.size, write[0]+write[1])), "io.write(file, %d, io.pattern(LABEL, %d))", write[0], write[1])
	}
	addOperation(setSize(max(s.size, 4096)), `io.write(file, 0, b"\x00" * 4096)`)
	for _, size := range []int{0, 100, 4096, max(s.size-50, 0), s.size + 9000} {
		if size != s.size {
			addOperation(setSize(size), "io.truncate(file, %d)", size)
		}
	}
	path, otherPath := s.getPaths()
	if s.size > 0 {
		addOperation(setSize(0), "file = io.create(%q)", path)
	}
	if s.isDirty {
		markSynced := func(result *dataState) { result.isDirty = false }
		addOperation(markSynced, "io.fsync(file)")
		addOperation(markSynced, "io.close(file); file = io.open(%q); io.fsync(file)", path)
		addOperation(markSynced, "io.read(file, 0, %d); io.fsync(io.open(%q))", s.size+1, path)
	}
	if s.isOtherDirty {
		addOperation(func(result *dataState) { result.isOtherDirty = false }, "io.fsync(other)")
	} else {
		addOperation(func(result *dataState) { result.isOtherDirty = true }, `io.write(other, io.size("/a/other"), io.pattern(LABEL, 5000))`)
	}
	if s.isNameDirty {
		addOperation(func(result *dataState) { result.isNameDirty = false }, `io.fsync_dir("/a"); io.fsync_dir("/b")`)
	}
	addOperation(func(result *dataState) { result.isMoved, result.isNameDirty = !s.isMoved, true }, "io.rename(%q, %q)", path, otherPath)
	return operations
}

func (s dataState) listFinalSyncs() (syncs []string) {
	if s.isDirty {
		syncs = append(syncs, "io.fsync(file)")
	}
	if s.isOtherDirty {
		syncs = append(syncs, "io.fsync(other)")
	}
	if s.isNameDirty {
		syncs = append(syncs, `io.fsync_dir("/a")`, `io.fsync_dir("/b")`)
	}
	return syncs
}

func drawLayout(random *rand.Rand) string {
	layout := drawElement(random, [][2]int{{1, 4096}, {2, 4096}, {3, 4096}, {10, 4096}, {2, 8192}, {3, 12288}}...)
	return formatLayout(layout[0], layout[1])
}

// formatLayout returns the definition of the keyword arguments of io.create.
func formatLayout(stripeCount, stripeSize int) string {
	return fmt.Sprintf("layout = {\"stripe_count\": %d, \"stripe_size\": %d}\n", stripeCount, stripeSize)
}

// setupStyle is what varies between the setups of a family.
type setupStyle struct {
	// placement is a statement that moves the first stripe of the next file in /a to another storage server.
	placement string
	// layout is the result of formatLayout, and otherLayout the arguments of io.create for /a/other.
	layout, otherLayout string
	namedFileSize       int
}

func drawSetupStyle(random *rand.Rand) setupStyle {
	placement := fmt.Sprintf(`for _ in range(%d): io.create("/a/unused"); io.unlink("/a/unused")`, random.IntN(storageServerCount))
	return setupStyle{placement, drawLayout(random), "stripe_size = 4096", namedFileSize}
}

// formatDataSetup returns the beginning of a script, and the statements with which a rank opens both files.
func formatDataSetup(start dataState, style setupStyle) (script string, opening []string) {
	setup := []string{`io.mkdir("/a")`, `io.mkdir("/b")`, style.placement, `io.create("/a/other", ` + style.otherLayout + ")"}
	create := fmt.Sprintf("io.create(%q, **layout)", firstDataPath)
	opening = []string{`other = io.open("/a/other")`, "file = " + create}
	if start.size > 0 {
		setup = append(setup, fmt.Sprintf("io.write(%s, 0, io.pattern(LABEL, %d))", create, start.size))
		opening[1] = fmt.Sprintf("file = io.open(%q)", firstDataPath)
	}
	return style.layout + formatFunction("setup", "io", setup...), opening
}

func newDataWorkload(start dataState, statements []string, random *rand.Rand) Workload {
	script, opening := formatDataSetup(start, drawSetupStyle(random))
	return Workload{Script: script + formatFunction("run", "io, rank", append(opening, statements...)...)}
}

// newDataFamily returns every sequence of length calls on the content of a file.
func newDataFamily(length int) Family {
	onOld, onNew := newSequenceSet(dataStarts[0], length), newSequenceSet(dataStarts[1], length)
	return Family{
		Name: fmt.Sprint("data", length), Count: onOld.count + onNew.count, RangeLength: 64,
		build: func(index int, random *rand.Rand) Workload {
			if index < onOld.count {
				return newDataWorkload(dataStarts[0], onOld.getStatements(index, random), random)
			}
			return newDataWorkload(dataStarts[1], onNew.getStatements(index-onOld.count, random), random)
		},
	}
}

func newRandomDataFamily(name string, count int) Family {
	return Family{Name: name, Count: count, RangeLength: 24, build: func(_ int, random *rand.Rand) Workload {
		start := drawElement(random, dataStarts[:]...)
		return newDataWorkload(start, drawStatements(start, 5+random.IntN(10), random), random)
	}}
}
