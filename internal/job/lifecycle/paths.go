package lifecycle

import (
	"errors"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// pathNodeLimit is the size of the largest graph whose recovery is explored again to find its paths.
	pathNodeLimit = 5000
	// pathRunBudget limits the runs of one task.
	pathRunBudget = 256

	undecidedPathText = "paths of recovery without a representative, because the solver exceeded its budget"
)

// findPathCrashes explores recovery on lazy disks, and returns one crash per distinct sequence of
// changes and syncs that a task of each phase makes.
func (s *search) findPathCrashes() (crashes []persistence.Set) {
	if s.graph.GetNodeCount() > pathNodeLimit {
		return nil
	}
	// Each run fails with its path as the damage, so the leaves are the paths. In an oracle phase a failure ends nothing.
	var program task.Program
	for _, phase := range s.program.Recovery {
		run, name := phase.Run, phase.Name
		phase.AllowsWrites, phase.Run = true, func(context task.Context, key string) error {
			logged := &pathContext{Context: context}
			if err := run(logged, key); err != nil || len(logged.calls) == 0 {
				return err
			}
			return &task.Failure{Damage: name + " " + strings.Join(logged.calls, " ")}
		}
		program.Oracle = append(program.Oracle, phase)
	}
	table := guard.NewTable(s.graph)
	classes, err := explore.FindClasses(table, program, explore.Options{RunBudget: pathRunBudget})
	s.err, s.result.RunCount = errors.Join(s.err, err), s.result.RunCount+classes.RunCount
	solver := table.NewSolver()
	for _, leaf := range classes.Leaves {
		if leaf.Failure == nil || s.hasFeature(leaf.Failure.Damage) {
			continue
		}
		var cube guard.Cube
		switch solver.Solve(leaf.Guard, memberSolverBudget, &cube) {
		case guard.Unsatisfiable:
		case guard.Unknown:
			s.addCoverage(undecidedPathText, 1, "")
		case guard.Satisfiable:
			s.addFeature(leaf.Failure.Damage)
			crashes = append(crashes, buildCrash(s.graph, cube.In, cube.Out))
		}
	}
	return crashes
}

// pathContext logs the distinct changes and syncs of one run, each with the top-level name of its path.
type pathContext struct {
	task.Context
	calls []string
}

func (c *pathContext) GetDisk(server int) disk.Disk {
	return pathDisk{&disk.Observed{Inner: c.Context.GetDisk(server), Observe: c.logCall}}
}

func (c *pathContext) logCall(call disk.Call) {
	if !call.IsWrite && !call.IsSync() {
		return
	}
	topName, _, _ := strings.Cut(strings.TrimPrefix(call.Path, "/"), "/")
	if text := call.Method + "/" + explore.RemoveDigits(topName) + describeOffset(call.Offset); !slices.Contains(c.calls, text) {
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
type pathDisk struct{ *disk.Observed }

func (d pathDisk) Trim(path string, size int64) error {
	if count, err := d.ReadAt(path, make([]byte, 1), size); count == 0 && err == nil {
		return nil
	}
	return d.Observed.Trim(path, size)
}
