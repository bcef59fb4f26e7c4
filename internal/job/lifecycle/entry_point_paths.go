package lifecycle

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

// The damage of a path through Recover starts with entryPointPath, and with skippingPath if it does not run the phases.
const (
	entryPointPath = "Recover "
	skippingPath   = entryPointPath + "without phases "
)

// findEntryPointCrashes explores the code of Recover before and after its call of task.RunProgram on lazy disks, and returns
// one crash per distinct result. Where Recover skips the phases, it returns one for each path that they would have taken.
func (s *search) findEntryPointCrashes() []persistence.Set {
	leaves := s.explorePaths(slices.Concat(s.buildEntryPointPhase(false), s.buildPathPhases(), s.buildEntryPointPhase(true)))
	isPhasePath := func(leaf explore.Leaf) bool {
		return leaf.Failure != nil && !strings.HasPrefix(leaf.Failure.Damage, entryPointPath)
	}
	var paths []explore.Leaf
	for _, leaf := range leaves {
		if leaf.Limit == nil && leaf.Guard == guard.True { // Any other candidate is on this path.
			continue
		}
		if paths = append(paths, leaf); leaf.Failure == nil || !strings.HasPrefix(leaf.Failure.Damage, skippingPath) {
			continue
		}
		for _, skipped := range leaves {
			if isPhasePath(skipped) {
				failure := &task.Failure{Damage: leaf.Failure.Damage + skipped.Failure.Damage}
				paths = append(paths, explore.Leaf{Guard: s.table.And(leaf.Guard, skipped.Guard), Failure: failure})
			}
		}
	}
	return s.solvePaths(paths)
}

// buildEntryPointPhase returns one phase, in which the disk calls of Recover before its phases, or else those after them, are lazy.
// All other calls go to the initial image: in one task, the choices of the phases would multiply.
func (s *search) buildEntryPointPhase(followsPhases bool) []task.Phase {
	site := record.GetFunctionSite(s.program.Recover)
	name := fmt.Sprint(entryPointPath, followsPhases)
	run := func(context task.Context, _ string) error {
		context.SetSource(fmt.Sprint(site.File, ":", site.Line, " (Recover outside its phases)"))
		disks, hasRunPhases := s.builder.Build(s.graph.NewSet()).GetDisks(), false
		for server, initial := range disks {
			routed := &disk.Observed{}
			routed.Observe = func(disk.Call) {
				caller := findRecoveryCaller()
				if caller == phaseCaller {
					hasRunPhases = true
				}
				if routed.Inner = initial; caller == entryPointCaller && hasRunPhases == followsPhases {
					routed.Inner = context.GetDisk(server)
				}
			}
			disks[server] = routed
		}
		calls, err := record.TraceDisks(disks, s.program.Recover)
		if _, isLimit := errors.AsType[*task.LimitError](err); isLimit {
			return err
		}
		hasher := xxh3.New()
		for index := range calls {
			fmt.Fprintln(hasher, calls[index].Event)
		}
		prefix := name
		if !hasRunPhases {
			prefix = skippingPath
		}
		return &task.Failure{Damage: fmt.Sprintln(prefix, hasher.Sum64(), err)}
	}
	return []task.Phase{{Name: name, AllowsWrites: true, Keys: []string{""}, Run: run}}
}

// The functions below which a phase and the rest of Recover make their disk calls.
const (
	phaseCaller      = "sdk/task.RunProgram"
	entryPointCaller = "sdk/record.TraceDisks"
)

// findRecoveryCaller returns the innermost of phaseCaller and entryPointCaller on the stack, or "" in another goroutine.
func findRecoveryCaller() string {
	var addresses [64]uintptr
	frames := runtime.CallersFrames(addresses[:runtime.Callers(0, addresses[:])])
	for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
		for _, caller := range []string{phaseCaller, entryPointCaller} {
			if strings.HasSuffix(frame.Function, caller) {
				return caller
			}
		}
	}
	return ""
}
