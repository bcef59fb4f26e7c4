package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// undecidedPathReason is the task.LimitError.Reason of the crashes on a path of recovery that has no representative.
const undecidedPathReason = "no first crash was found for a path of recovery (solver budget)"

// pathSolverBudget limits the search for a crash on one path. It is a variable so that a test can lower it.
var pathSolverBudget = classSolverBudget

// findPathCrashes explores recovery on lazy disks, and returns one crash per distinct sequence of
// changes and syncs that a task of each phase makes.
func (s *search) findPathCrashes() (crashes []persistence.Set) {
	paths := s.explorePaths(s.buildPathPhases(), explore.Options{RunBudget: s.runBudget})
	solver := s.table.NewSolver()
	for _, leaf := range paths {
		if leaf.Limit != nil {
			s.addLimit(*leaf.Limit, leaf.Guard)
		}
		if leaf.Failure == nil || s.hasFeature(leaf.Failure.Damage) {
			continue
		}
		if crash := s.solvePath(solver, leaf.Guard); crash != nil {
			s.addFeature(leaf.Failure.Damage)
			crashes = append(crashes, crash)
		}
	}
	// A scenario starts from the first crash with its features, and the one before any event has interrupted nothing.
	slices.SortStableFunc(crashes, func(a, b persistence.Set) int { return min(b.CountNodes(), 1) - min(a.CountNodes(), 1) })
	return crashes
}

// buildPathPhases returns the recovery phases as oracle phases, in which a failure ends nothing.
// Each run fails with its path as the damage, so the leaves are the paths.
func (s *search) buildPathPhases() (phases []task.Phase) {
	for _, phase := range s.program.Recovery {
		run, name := phase.Run, phase.Name
		phase.AllowsWrites, phase.Run = true, func(context task.Context, key string) error {
			logged := &pathContext{Context: context}
			if err := run(logged, key); err != nil || len(logged.calls) == 0 {
				return err
			}
			return &task.Failure{Damage: name + " " + strings.Join(logged.calls, " ")}
		}
		phases = append(phases, phase)
	}
	return phases
}

func (s *search) explorePaths(phases []task.Phase, options explore.Options) []explore.Leaf {
	classes, err := explore.FindClasses(s.table, task.Program{Oracle: phases}, options)
	s.err, s.result.RunCount = errors.Join(s.err, err), s.result.RunCount+classes.RunCount
	return classes.Leaves
}

// solvePath returns a crash on path, or nil.
func (s *search) solvePath(solver *guard.Solver, path guard.Guard) persistence.Set {
	var cube guard.Cube
	switch solver.Solve(path, pathSolverBudget, &cube) {
	case guard.Unsatisfiable:
	case guard.Unknown:
		s.addLimit(task.LimitError{Reason: undecidedPathReason, Source: "recovery"}, path)
	case guard.Satisfiable:
		return buildCrash(s.graph, cube.In, cube.Out)
	}
	return nil
}

// pathContext logs the distinct changes and syncs of one run, each with the top-level name of its path.
type pathContext struct {
	task.Context
	calls []string
}

func (c *pathContext) GetDisk(server int) disk.Disk {
	return pathDisk{&disk.Observed{Inner: c.Context.GetDisk(server), Observe: c.logCall}, c.Context, server}
}

func (c *pathContext) logCall(call disk.Call) {
	if !call.IsWrite && !call.IsSync() {
		return
	}
	topName, _, _ := strings.Cut(strings.TrimPrefix(call.Path, "/"), "/")
	if text := call.Method + "/" + numbered.GetShape(topName) + describeOffset(call.Offset); !slices.Contains(c.calls, text) {
		c.calls = append(c.calls, text)
	}
}

// describeOffset tells apart the offsets that persistence models treat differently.
func describeOffset(offset int64) string {
	if offset%trace.PageSize != 0 {
		return " inside a page"
	}
	return ""
}

// pathDisk branches on whether a Trim has an effect, and logs it only then.
type pathDisk struct {
	*disk.Observed
	context task.Context
	server  int
}

func (d pathDisk) Trim(path string, size int64) error {
	// The query merges the values of the byte, which would multiply the runs of the task.
	isLonger, err := d.context.Evaluate(fmt.Sprint("trim ", d.server, size, path), func(context task.Context) (string, error) {
		count, err := context.GetDisk(d.server).ReadAt(path, make([]byte, 1), size)
		return strconv.FormatBool(count > 0), err
	})
	if isLonger == "false" && err == nil {
		return nil
	}
	return d.Observed.Trim(path, size)
}
