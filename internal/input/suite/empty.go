package suite

import (
	"fmt"
	"math/rand/v2"
)

// EmptyScript is a workload without calls.
const EmptyScript = "\ndef run(io, rank):\n    pass\n"

// newStartupFamily returns count workloads without calls. The target evaluates the first start and the
// restarts of its servers for such a workload, in an order and at crash points that depend on the seed.
func newStartupFamily(name string, count int) Family {
	return Family{Name: name, Count: count, RangeLength: 1, build: func(int, *rand.Rand) Workload {
		return Workload{Script: EmptyScript}
	}}
}

// newFirstNameFamily returns every sequence of length calls on a new file system, with empty files and with
// others. Some servers then hold no object of some kind.
func newFirstNameFamily(length int) Family {
	set := newSequenceSet(nameState{names: &plainNames, entries: []entry{{path: "/", kind: directoryEntry}}}, length)
	build := func(index int, random *rand.Rand) Workload {
		run := formatFunction("run", "io, rank", set.getStatements(index/2, random)...)
		return Workload{Script: drawLayout(random) + formatWriteFunction(index%2*namedFileSize) + run}
	}
	return Family{Name: fmt.Sprint("first-names", length), Count: 2 * set.count, RangeLength: 8, build: build}
}
