package suite

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
)

// removedDirectories are all those of the initial tree but the root.
var removedDirectories = []string{"/a", "/b", "/c", "/a/d"}

// newRemovalFamily returns every sequence of length calls, followed by the durable removal of each directory with
// its content. That discards what a server remembers of the directory's unsynced changes.
func newRemovalFamily(length int) Family {
	set := newSequenceSet(newNameState(&plainNames), length)
	build := func(index int, random *rand.Rand) Workload {
		statements, directory := set.getStatements(index%set.count, random)[:length], removedDirectories[index/set.count]
		for _, e := range slices.Backward(applyStatements(set.start, statements).(nameState).entries) {
			if e.kind == fileEntry && isWithin(e.path, directory) {
				statements = append(statements, fmt.Sprintf("io.unlink(%q)", e.path))
			} else if e.kind == directoryEntry && isWithin(e.path, directory) {
				statements = append(statements, fmt.Sprintf("io.rmdir(%q)", e.path))
			}
		}
		if len(statements) > length {
			statements = append(statements, entry{path: path.Dir(directory), kind: directoryEntry}.formatSync())
		}
		return newNameWorkload(append(statements, shuffleFinalSyncs(applyStatements(set.start, statements), random)...), random)
	}
	return Family{Name: fmt.Sprint("removal", length), Count: set.count * len(removedDirectories), RangeLength: 48, build: build}
}
