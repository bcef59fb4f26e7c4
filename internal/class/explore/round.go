package explore

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// runRound runs or defers the tasks of the current round, after which the phase has had taskCount.
func (x *explorer) runRound(tasks []pendingTask, taskCount int) error {
	isShuffled, firstLeaf := false, len(x.result.Leaves)
	x.roundForecast = x.newForecast()
	for len(tasks) > 0 && x.phaseLimit == nil {
		x.task, tasks = tasks[0], tasks[1:]
		x.condition = x.table.And(x.table.Simplify(x.task.condition), x.getAssumedClass())
		x.roundForecast.remainingCount, x.taskForecast = len(tasks), x.newForecast()
		if !taskrules.ExceedsPhaseLimit(x.round, taskCount) {
			x.runTask(x.task.key)
		} else {
			x.addLeaf(Leaf{Guard: guard.True, Limit: &task.LimitError{Reason: taskrules.PhaseLimitReason, Source: x.getPhaseSource()}})
		}
		if x.engine.Err != nil {
			return fmt.Errorf("task %.80q of phase %q (%s): %w", x.task.key, x.getPhase().Name, x.getPhaseSource(), x.engine.Err)
		}
		if !x.mayDeferTasks() {
			continue
		}
		taskWork := x.finishElement(&x.roundForecast)
		if taskWork == 0 {
			continue
		}
		// Tasks of one kind have neighboring keys, so the first of a round are no fair sample.
		isFairSample := isShuffled || len(x.deferred) > 0 || taskWork > x.getSampleWork()
		rand.New(rand.NewPCG(0, 0)).Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
		if isFairSample {
			tasks = x.deferTasks(tasks, taskWork)
		}
		isShuffled, x.roundForecast = true, x.newForecast()
	}
	if isShuffled {
		sortLeaves(x.result.Leaves[firstLeaf:])
	}
	return nil
}

// mayDeferTasks reports whether nothing depends on the tasks of the current phase, and parts may run them.
func (x *explorer) mayDeferTasks() bool {
	return x.mayDefer() && x.rules.IsIndependent && !x.isBlockingPhase(x.rules.PhaseIndex)
}

// deferTasks leaves tasks, which each take about taskWork, to parts. It returns those that can run only in this process.
func (x *explorer) deferTasks(tasks []pendingTask, taskWork Work) []pendingTask {
	if len(tasks) == 1 && len(x.deferred) == 0 {
		return tasks
	}
	return slices.DeleteFunc(tasks, func(pending pendingTask) bool {
		exported := x.exportTask(pending)
		if exported != nil {
			x.deferred = append(x.deferred, deferredWork{exported, x.table.And(pending.condition, x.recovered), deferral{work: taskWork}})
		}
		return exported != nil
	})
}
