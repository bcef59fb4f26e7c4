package suite

import (
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// weakMetadataModels favours the models that reorder names, on which a server must track what it has not synced.
var weakMetadataModels = []string{"unordered", "unordered", "btrfs", "posix", trace.DefaultModel, trace.DefaultModel}

var quotedPath = regexp.MustCompile(`"/[^"]*`)

// chainState offers only the calls that name a recently used path, or one below it. Long random sequences rarely
// have three calls that depend on each other.
type chainState struct {
	nameState
	// recentPaths holds the quoted paths of the last call that changed something, without their closing quotes.
	recentPaths []string
	// offersParents adds the calls that remove or rename the directory of a recent path.
	offersParents bool
}

func (s chainState) listOperations() (operations []operation) {
	for _, candidate := range s.nameState.listOperations() {
		isNamed := func(recent string) bool {
			return strings.Contains(candidate.statement, recent+`"`) || strings.Contains(candidate.statement, recent+"/") ||
				s.offersParents && strings.Contains(candidate.statement, "("+path.Dir(recent)+`"`)
		}
		isSync := strings.HasPrefix(candidate.statement, "io.fsync_dir")
		if len(s.recentPaths) > 0 && !isSync && !slices.ContainsFunc(s.recentPaths, isNamed) {
			continue
		}
		operations = append(operations, operation{candidate.statement, func() state {
			result := chainState{candidate.getResult().(nameState), s.recentPaths, s.offersParents}
			if !isSync {
				result.recentPaths = quotedPath.FindAllString(candidate.statement, -1)
			}
			return result
		}})
	}
	return operations
}

// newChainFamily returns count random sequences of dependent calls.
func newChainFamily(name string, count int) Family {
	build := func(_ int, random *rand.Rand) Workload {
		return newNameWorkload(drawStatements(chainState{nameState: newNameState(&plainNames)}, 3+random.IntN(5), random), random)
	}
	return Family{Name: name, Count: count, RangeLength: 32, metadataModels: weakMetadataModels, build: build}
}

// repetitionCount is the number of iterations of a loop. The second is the first to find leftovers, and the third to find those of two.
const repetitionCount = 3

// applyStatements returns the state after statements, or nil if one of them is not an operation.
func applyStatements(current state, statements []string) state {
	for _, statement := range statements {
		operations := current.listOperations()
		index := slices.IndexFunc(operations, func(candidate operation) bool { return candidate.statement == statement })
		if index < 0 {
			return nil
		}
		current = operations[index].getResult()
	}
	return current
}

// newLoopFamily returns count loops, each over a random body of dependent calls that can be repeated.
func newLoopFamily(name string, count int) Family {
	build := func(index int, random *rand.Rand) Workload {
		start, length := newNameState(&plainNames), 2+index%3
		for {
			statements := slices.Repeat(drawStatements(chainState{nameState: start}, length, random)[:length], repetitionCount)
			changesName := func(statement string) bool { return !strings.Contains(statement, "io.open") }
			if final := applyStatements(start, statements); final != nil && slices.ContainsFunc(statements, changesName) {
				return newNameWorkload(append(statements, shuffleFinalSyncs(final, random)...), random)
			}
		}
	}
	return Family{Name: name, Count: count, RangeLength: 16, metadataModels: weakMetadataModels, build: build}
}
