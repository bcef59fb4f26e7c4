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
	origin := &Origin{x.rules.PhaseIndex, x.exportFunction()}
	if t := origin.Task; t != nil && !t.isLoop() && x.isFallback(t.Key) {
		t.Key, t.Round, t.FinishedEffectCount = strings.TrimPrefix(t.Key, x.getPhase().FallbackPrefix), max(0, t.Round-1), 0
	}
	return origin
}

func (x *explorer) isFallback(key string) bool {
	prefix := x.getPhase().FallbackPrefix
	return prefix != "" && strings.HasPrefix(key, prefix)
}

// PlanContinuation returns the part that explores, with runBudget, the leaves of earlier that are over its run budget, or nil if
// there are none. It also returns the rest of earlier, which is final.
func PlanContinuation(table *guard.Table, earlier Result, runBudget int64) (remainder *Part, final Result) {
	var items []deferredWork
	indexes := map[Task]int{}
	for _, leaf := range earlier.Leaves {
		if leaf.Origin == nil {
			final.Leaves = append(final.Leaves, leaf)
		} else if index, isKnown := indexes[leaf.Origin.getTask()]; isKnown {
			items[index].class = table.Or(items[index].class, leaf.Guard)
		} else {
			indexes[leaf.Origin.getTask()] = len(items)
			items = append(items, deferredWork{task: leaf.Origin.Task, class: leaf.Guard})
		}
	}
	final.Coverage = slices.DeleteFunc(slices.Clone(earlier.Coverage), func(coverage task.Coverage) bool {
		return slices.ContainsFunc(levelCoverage[:], func(level task.Coverage) bool { return level.Kind == coverage.Kind })
	})
	if len(items) > 0 {
		remainder = new(buildPart(table, items, guard.True, runBudget))
	}
	return remainder, final
}
