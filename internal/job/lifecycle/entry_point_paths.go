package lifecycle

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

// entryPointRunCost is the part of the run budget that one combination of the reads of Recover takes. It needs a whole image.
const entryPointRunCost = 64

// entryPointReason is the task.LimitError.Reason of the other combinations.
const entryPointReason = "the reads of Recover outside its phases have too many results; move them into a phase (run budget)"

// serverCall is a call on the disk of one server.
type serverCall struct {
	server int
	disk.Call
}

// entryPointSearch finds the crashes on which the reads that Recover adds to its phases have other results.
type entryPointSearch struct {
	*search
	solver  *guard.Solver
	crashes []persistence.Set
	// crashLimit bounds the length of crashes.
	crashLimit   int
	exceedsLimit bool
	// results holds the guard of each result of a read, before the phases and after them.
	results map[string][]guard.Guard
}

// iterateEntryPointCrashes yields a crash for each result of each such read, and then for each combination of results.
// Where Recover skips a call of the phases, it yields one for each path through them.
func (s *search) iterateEntryPointCrashes(yield func(persistence.Set) bool) {
	e := &entryPointSearch{search: s, solver: s.table.NewSolver(), results: map[string][]guard.Guard{}}
	e.crashes = buildFinalCrashes(s.graph)[:1]
	e.crashLimit = int(max(s.runBudget, explore.DefaultRunBudget) / entryPointRunCost)
	var classes []guard.Guard
	for index := 0; index < len(e.crashes) && yield(e.crashes[index]); index++ {
		crash := e.crashes[index]
		reads, skipsCall := s.listAddedReads(crash)
		e.exploreReads(reads)
		var conditions []guard.Guard
		for _, key := range slices.Sorted(maps.Keys(reads)) {
			for _, result := range e.results[key] {
				if s.table.Evaluate(result, crash) {
					conditions = append(conditions, result)
				}
			}
		}
		class := s.table.And(conditions...)
		for _, path := range s.recoveryPaths {
			if skipsCall {
				e.addCrash(s.table.And(class, path.Guard))
			}
		}
		if classes = append(classes, class); index == len(e.crashes)-1 {
			e.addCrash(s.table.Or(classes...).Not())
		}
	}
}

// addCrash adds a crash in class, unless an earlier one is. Past crashLimit, no state of the execution passes.
func (e *entryPointSearch) addCrash(class guard.Guard) {
	if e.exceedsLimit || slices.ContainsFunc(e.crashes, func(crash persistence.Set) bool { return e.table.Evaluate(class, crash) }) {
		return
	}
	if crash := e.solvePath(e.solver, class); crash != nil && len(e.crashes) < e.crashLimit {
		e.crashes = append(e.crashes, crash)
	} else if crash != nil {
		site := record.GetFunctionSite(e.program.Recover)
		e.addLimit(task.LimitError{Reason: entryPointReason, Source: fmt.Sprint(site.File, ":", site.Line)}, guard.True)
		e.exceedsLimit = true
	}
}

// listAddedReads returns the reads that Recover makes on crash more often than the phases do, by their descriptions.
func (s *search) listAddedReads(crash persistence.Set) (reads map[string]serverCall, skipsCall bool) {
	counts := s.countCalls(crash, s.program.Recover)
	for call, count := range s.countCalls(crash, func(disks []disk.Disk) error {
		task.RunProgram(task.Program{Recovery: s.program.Recovery}, disks, nil)
		return nil
	}) {
		counts[call] -= count
	}
	reads = map[string]serverCall{}
	for call, count := range counts {
		if skipsCall = skipsCall || count < 0; count > 0 && !call.IsWrite && !call.IsSync() {
			reads[fmt.Sprint(call)] = call
		}
	}
	return reads, skipsCall
}

// countCalls runs recoverDisks on crash. A GetSize counts as part of the Trim that follows it, because it has a result per sector.
func (s *search) countCalls(crash persistence.Set, recoverDisks func([]disk.Disk) error) map[serverCall]int {
	var mutex sync.Mutex
	disks, counts := s.builder.Build(crash).GetDisks(), map[serverCall]int{}
	for server, inner := range disks {
		var lastRead disk.Call
		disks[server] = &disk.Observed{Inner: inner, Observe: func(call disk.Call) {
			mutex.Lock()
			defer mutex.Unlock()
			if counts[serverCall{server, call}]++; !call.IsWrite && !call.IsSync() {
				lastRead = call
			} else if call.Method == "Trim" && lastRead == (disk.Call{Method: "GetSize", Path: call.Path}) {
				counts[serverCall{server, lastRead}]--
				lastRead = disk.Call{}
			}
		}}
	}
	runAsTask("recover", task.Filesystem, disks, recoverDisks) // evaluateCandidate reports its failures and limits.
	return counts
}

// exploreReads finds the results of the new ones among reads, and adds a crash for each.
func (e *entryPointSearch) exploreReads(reads map[string]serverCall) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(reads)), func(key string) bool { return e.results[key] != nil })
	if len(keys) == 0 || e.exceedsLimit {
		return
	}
	buildPhase := func(name string) []task.Phase {
		return []task.Phase{{Name: name, Keys: keys, Run: func(context task.Context, key string) error {
			result := describeRead(context.GetDisk(reads[key].server), reads[key].Call)
			return &task.Failure{Damage: fmt.Sprint(name, xxh3.HashString(key+result)), File: key}
		}}}
	}
	phases := slices.Concat(buildPhase("reads-before"), e.buildPathPhases(), buildPhase("reads-after"))
	// A read that exceeds the budget has more results than there are representatives. findPathCrashes has the limits of the phases.
	for _, leaf := range e.explorePaths(phases, explore.Options{RunBudget: 2 * int64(e.crashLimit), SkipsLossSearch: true}) {
		if leaf.Failure == nil {
			continue
		}
		if _, isRead := reads[leaf.Failure.File]; isRead {
			e.results[leaf.Failure.File] = append(e.results[leaf.Failure.File], leaf.Guard)
			e.addCrash(leaf.Guard)
		}
	}
}

// describeRead makes call, and returns its result.
func describeRead(local disk.Disk, call disk.Call) string {
	switch call.Method {
	case "GetKind":
		return fmt.Sprint(local.GetKind(call.Path))
	case "GetSize":
		return fmt.Sprint(local.GetSize(call.Path))
	case "List":
		return fmt.Sprint(local.List(call.Path))
	case "GetAttribute":
		return fmt.Sprint(local.GetAttribute(call.Path, call.Argument))
	default:
		buffer := make([]byte, call.Length)
		count, err := local.ReadAt(call.Path, buffer, call.Offset)
		return fmt.Sprint(xxh3.Hash(buffer[:count]), err)
	}
}
