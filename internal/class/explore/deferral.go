package explore

import (
	"fmt"
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// deferredWork is a task, or the whole program if that is nil, on the pairs of class.
type deferredWork struct {
	task  *Task
	class guard.Guard
	deferral
}

// deferral says how deferred work is assigned to parts.
type deferral struct {
	// work is an estimate. It is used only if group is 0.
	work Work
	// group, unless 0, is equal for all that forms one part, which has runBudget.
	group     int
	runBudget int64
	// restrictsQueries means that the work is that of a query, which the part must explore only on its own pairs.
	restrictsQueries bool
	// restrictsProgram means the same for the phases that the part repeats.
	restrictsProgram bool
	// finishedEffectCount is a lower bound of Task.FinishedEffectCount.
	finishedEffectCount int
	// phaseIndex is that of the task that has deferred the whole program.
	phaseIndex int
	// replacedKey is empty, or that of the task which this one replaces together with others.
	replacedKey string
}

// newDeferredLimit returns a limit that ends a task as any other does. addLeaf converts its leaves to deferred work.
func (x *explorer) newDeferredLimit(d deferral) abort {
	if x.deferrals == nil {
		x.deferrals = map[task.LimitError]deferral{}
	}
	limit := &task.LimitError{Reason: fmt.Sprint("deferred to part ", len(x.deferrals))}
	x.deferrals[*limit] = d
	return abort{limit}
}

// newGroupLimit is newDeferredLimit for work that gets a part of its own.
func (x *explorer) newGroupLimit(d deferral) abort {
	d.group = 1 + len(x.deferrals)
	return x.newDeferredLimit(d)
}

// deferFunction leaves the current task or index to a part, on the pairs of class.
func (x *explorer) deferFunction(class guard.Guard, d deferral) {
	exported := x.exportFunction()
	if exported != nil && !exported.isLoop() {
		exported.FinishedEffectCount = max(exported.FinishedEffectCount, d.finishedEffectCount)
	}
	d.phaseIndex = x.rules.PhaseIndex
	x.deferred = append(x.deferred, deferredWork{exported, class, d})
}

// findDeferral returns the argument of newDeferredLimit if leaf has such a limit.
func (x *explorer) findDeferral(leaf Leaf) (d deferral, isDeferred bool) {
	if leaf.Limit != nil {
		d, isDeferred = x.deferrals[*leaf.Limit]
	}
	return d, isDeferred
}

// buildParts returns the parts that hold all deferred work.
func (x *explorer) buildParts() (parts []Part) {
	groups := make([][]deferredWork, 1+len(x.deferrals))
	restrictsQueries := x.queryCondition != guard.True
	for _, item := range x.deferred {
		restrictsQueries = restrictsQueries || item.restrictsQueries
		groups[item.group] = append(groups[item.group], item)
	}
	for _, items := range slices.Concat(groups[1:], x.packWork(groups[0])) {
		if len(items) == 0 {
			continue
		}
		domain, runBudget := x.domain, x.runBudget
		if items[0].group > 0 {
			runBudget = items[0].runBudget
		}
		if items[0].restrictsQueries || items[0].restrictsProgram || x.recovered != x.domain {
			domain = uniteClasses(x.table, items)
		}
		part := buildPart(x.table, items, domain, runBudget)
		part.RestrictsQueries = restrictsQueries
		if part.Depth = 1; x.options.Part != nil {
			part.Depth, part.IsContinuation = 1+x.options.Part.Depth, x.options.Part.IsContinuation
		}
		parts = append(parts, part)
	}
	return parts
}

// packWork divides items, and the loops among them, into consecutive lists of about equal work.
func (x *explorer) packWork(items []deferredWork) (lists [][]deferredWork) {
	var total Work
	for _, item := range items {
		total += item.work
	}
	capacity := total/min(total/x.getPartWork()+1, Work(x.getMaximumPartCount())) + 1
	var available Work
	for len(items) > 0 {
		item, count := items[0], 1
		if item.task.isLoop() {
			count = item.task.EndIndex - item.task.FirstIndex
		}
		each := item.work/Work(count) + 1
		if available <= each/2 {
			lists, available = append(lists, nil), capacity
		}
		if fitting := int(available/each) + 1; fitting < count {
			item.task, item.work = new(*item.task), each*Work(fitting)
			item.task.EndIndex = item.task.FirstIndex + fitting
			items[0].task.FirstIndex, items[0].work = item.task.EndIndex, max(0, items[0].work-item.work)
		} else {
			items = items[1:]
		}
		lists[len(lists)-1], available = append(lists[len(lists)-1], item), available-item.work
	}
	return lists
}

func uniteClasses(table *guard.Table, items []deferredWork) guard.Guard {
	var classes []guard.Guard
	for _, item := range items {
		classes = append(classes, item.class)
	}
	return table.Or(classes...)
}

// buildPart returns the part that runs items. domain contains their classes.
func buildPart(table *guard.Table, items []deferredWork, domain guard.Guard, runBudget int64) Part {
	part := Part{RunBudget: runBudget}
	if slices.ContainsFunc(items, func(item deferredWork) bool { return item.task == nil }) {
		part.FirstPhaseIndex = math.MaxInt
		for _, item := range items {
			if item.task != nil {
				item.phaseIndex = item.task.PhaseIndex
			}
			part.FirstPhaseIndex = min(part.FirstPhaseIndex, item.phaseIndex)
		}
		domain, items = uniteClasses(table, items), nil
	}
	roots := []guard.Guard{domain}
	for _, item := range items {
		part.Tasks, roots = append(part.Tasks, *item.task), append(roots, item.class)
	}
	part.Classes = table.Export(roots)
	return part
}
