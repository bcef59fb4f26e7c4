package explore

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// Origin is the work that has left a class over the run budget.
type Origin struct {
	// PhaseIndex is that of the task that has exceeded the budget.
	PhaseIndex int
	// Task is what must run again for the class. If it is nil, the whole program must.
	Task *Task
	// FallbackClass is nil unless a fallback has exceeded the budget. It has the pairs that the fallback ran on.
	FallbackClass *guard.Exported
}

// getTask returns the zero value if o or its task is nil.
func (o *Origin) getTask() (t Task) {
	if o != nil && o.Task != nil {
		t = *o.Task
	}
	return t
}

// getOrigin returns the origin of the current function. That of a fallback is its symbolic task, which a higher budget may complete.
func (x *explorer) getOrigin() *Origin {
	origin := &Origin{PhaseIndex: x.rules.PhaseIndex, Task: x.exportFunction()}
	if t := origin.Task; t != nil && !t.isLoop() && x.isFallback(t.Key) {
		t.Key, t.Round, t.FinishedEffectCount = strings.TrimPrefix(t.Key, x.getPhase().FallbackPrefix), max(0, t.Round-1), 0
		origin.FallbackClass = new(x.table.Export([]guard.Guard{x.condition}))
	}
	return origin
}

func (x *explorer) isFallback(key string) bool {
	prefix := x.getPhase().FallbackPrefix
	return prefix != "" && strings.HasPrefix(key, prefix)
}

// PlanContinuation returns the part that explores, with runBudget, the leaves of earlier that are over its run budget, or nil if
// there are none. It also returns the rest of earlier, which is final.
func PlanContinuation(table *guard.Table, earlier Result, runBudget int64) (remainder *Part, final Result, err error) {
	// A symbolic task takes over all pairs of its fallback. Excluding the finished paths would cost more than evaluating them.
	var items []deferredWork
	indexes, replaced := map[Task]int{}, map[Position][]guard.Guard{}
	for _, leaf := range earlier.Leaves {
		if leaf.Origin == nil {
			continue
		}
		classes := []guard.Guard{leaf.Guard}
		if leaf.Origin.FallbackClass != nil {
			if classes, err = table.Import(*leaf.Origin.FallbackClass); err != nil {
				return nil, final, err
			}
			replaced[leaf.Position] = append(replaced[leaf.Position], classes...)
		}
		index, isKnown := indexes[leaf.Origin.getTask()]
		if !isKnown {
			index = len(items)
			items = append(items, deferredWork{leaf.Origin.Task, guard.False, deferral{phaseIndex: leaf.Origin.PhaseIndex}})
			indexes[leaf.Origin.getTask()] = index
		}
		items[index].class = table.Or(items[index].class, table.Or(classes...))
	}
	solver := table.NewSolver()
	final.Leaves = slices.DeleteFunc(slices.Clone(earlier.Leaves), func(leaf Leaf) bool {
		classes := replaced[leaf.Position]
		return leaf.Origin != nil ||
			classes != nil && solver.Solve(table.And(leaf.Guard, table.Or(classes...).Not()), pruningStepBudget, nil) == guard.Unsatisfiable
	})
	final.Coverage = slices.DeleteFunc(slices.Clone(earlier.Coverage), func(coverage task.Coverage) bool {
		return slices.ContainsFunc(levelCoverage[:], func(level task.Coverage) bool { return level.Kind == coverage.Kind })
	})
	if len(items) > 0 {
		remainder = new(buildPart(table, items, guard.True, runBudget))
		remainder.IsContinuation = true
	}
	// The rest of a program runs on all pairs for the same reason.
	if remainder != nil && len(remainder.Tasks) == 0 {
		remainder.Classes = table.Export([]guard.Guard{guard.True})
		final.Leaves = slices.DeleteFunc(final.Leaves, func(leaf Leaf) bool {
			return leaf.Position.PhaseIndex >= remainder.FirstPhaseIndex
		})
	}
	return remainder, final, nil
}
