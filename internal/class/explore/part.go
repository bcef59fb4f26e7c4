package explore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/guard"
)

// Part is work that an exploration has left to another. It is independent of any guard.Table and of the target's memory.
type Part struct {
	// Tasks is empty if the part is the whole program from the phase FirstPhaseIndex on.
	Tasks           []Task
	FirstPhaseIndex int
	// Classes has the pairs on which the program runs, and then those of each task.
	Classes guard.Exported
	// RestrictsQueries explores queries only on the pairs of the program. That hides the other contents of a file, among which the
	// preimage of a stored checksum may be, so it is set only to divide a query.
	RestrictsQueries bool
	// RunBudget replaces Options.RunBudget.
	RunBudget int64
	// Depth is the number of explorations that have led to the part.
	Depth int
	// IsContinuation marks the result of PlanContinuation, and its parts.
	IsContinuation bool
}

// omitsPhase reports whether p evaluates nothing of a phase but its Tasks.
func (p *Part) omitsPhase(index int) bool {
	return p != nil && (len(p.Tasks) > 0 || index < p.FirstPhaseIndex)
}

// Position identifies a task in the order of its program.
type Position struct {
	PhaseIndex, Round int
	Key               string
}

func comparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.PhaseIndex, b.PhaseIndex), cmp.Compare(a.Round, b.Round), cmp.Compare(a.Key, b.Key))
}

// Task is the rest of a task of an independent phase, with all that it spawns, or some indexes of one ForEach in any task.
type Task struct {
	Position
	// State is the result of task.Phase.ExportTask.
	State        string
	SiblingCount int
	// FinishedEffectCount is the number of effects at the start of each run that are another exploration's; see beginEffect.
	FinishedEffectCount int
	// If EndIndex is not 0, only the next effect runs. It is a ForEach, for the indexes from FirstIndex to before EndIndex.
	FirstIndex, EndIndex int
}

func (t *Task) isLoop() bool { return t != nil && t.EndIndex > 0 }

// errRunComplete ends a run whose rest is another exploration's.
var errRunComplete = abort{errors.New("another part evaluates the rest of the run")}

// importPart restricts x to Options.Part.
func (x *explorer) importPart() error {
	part := x.options.Part
	if part == nil {
		return nil
	}
	classes, err := x.table.Import(part.Classes)
	isInvalid := func(t Task) bool { return t.PhaseIndex < 0 || t.PhaseIndex >= len(x.phases) || t.Round < 0 }
	if err != nil || len(classes) != 1+len(part.Tasks) || slices.ContainsFunc(part.Tasks, isInvalid) {
		return errors.New("the part of an exploration belongs to another trace or another target")
	}
	x.options.Shard, x.options.ShardCount = 0, 0
	x.recovered, x.runBudget = x.table.And(x.recovered, classes[0]), normalizeRunBudget(part.RunBudget)
	if part.RestrictsQueries {
		x.queryCondition = classes[0]
	}
	for index := range part.Tasks {
		assigned := &part.Tasks[index]
		if phase := &x.phases[assigned.PhaseIndex]; phase.ImportTask != nil {
			if err := phase.ImportTask(assigned.Key, assigned.State); err != nil {
				return fmt.Errorf("import task %.80q of phase %q: %w", assigned.Key, phase.Name, err)
			}
		}
		x.assigned = append(x.assigned, pendingTask{assigned.Key, classes[1+index], assigned.SiblingCount, assigned})
	}
	slices.SortStableFunc(x.assigned, func(a, b pendingTask) int { return comparePositions(a.assigned.Position, b.assigned.Position) })
	return nil
}

// countNeededPhases returns the end of the phases in which this exploration evaluates something.
func (x *explorer) countNeededPhases() int {
	if len(x.assigned) > 0 {
		return x.assigned[len(x.assigned)-1].assigned.PhaseIndex + 1
	}
	count := len(x.phases)
	for x.options.Shard > 0 && count > 0 && !x.phases[count-1].IsIndependent {
		count--
	}
	return count
}

func (x *explorer) hasAssignedTask() bool {
	return len(x.assigned) > 0 && x.assigned[0].assigned.PhaseIndex == x.rules.PhaseIndex
}

// addAssignedTasks returns the sorted tasks of the current round with those of the part, which precede others with their key.
func (x *explorer) addAssignedTasks(tasks []pendingTask) []pendingTask {
	var assigned []pendingTask
	for x.hasAssignedTask() && x.assigned[0].assigned.Round == x.round {
		assigned, x.assigned = append(assigned, x.assigned[0]), x.assigned[1:]
	}
	if len(assigned) == 0 {
		return tasks
	}
	tasks = append(assigned, tasks...)
	sortTasks(tasks)
	return tasks
}

func (x *explorer) getPosition(key string) Position {
	return Position{x.rules.PhaseIndex, x.round, key}
}

// exportTask returns the description of a task of the current round, or nil if it can run only in this process.
func (x *explorer) exportTask(pending pendingTask) *Task {
	if pending.assigned != nil {
		return new(*pending.assigned)
	}
	exported, isPortable := &Task{Position: x.getPosition(pending.key), SiblingCount: pending.siblingCount}, true
	if export := x.getPhase().ExportTask; export != nil {
		exported.State, isPortable = export(pending.key)
	}
	if !isPortable {
		return nil
	}
	return exported
}

// exportIndexes is exportTask for some indexes of the ForEach that the current task is in.
func (x *explorer) exportIndexes(first, end int) *Task {
	exported := x.exportTask(x.task)
	if exported != nil {
		exported.FinishedEffectCount, exported.FirstIndex, exported.EndIndex = x.loopEffect, first, end
	}
	return exported
}

// exportFunction returns what another exploration must run for pairs on which the current task or index has no result.
// It returns nil if that is the whole program.
func (x *explorer) exportFunction() *Task {
	switch {
	case x.isBlockingPhase(x.rules.PhaseIndex):
		return nil
	case x.outermostIndex != noIndex:
		return x.exportIndexes(x.outermostIndex, x.outermostIndex+1)
	case x.rules.IsIndependent:
		return x.exportTask(x.task)
	}
	return nil
}

// beginEffect precedes an effect: a call that spawns tasks or starts a nested exploration. It reports whether the call must
// be carried out, which each does once for all runs that share the path up to it.
func (x *explorer) beginEffect() bool {
	if x.mode == imageMode {
		return !x.engine.IsReplaying()
	}
	s := &x.scope
	s.effectDepths = append(s.effectDepths, x.engine.GetDepth())
	isFinished := s.kind == taskrules.Task && x.task.assigned != nil && len(s.effectDepths) <= x.task.assigned.FinishedEffectCount
	return !isFinished && !x.engine.IsReplaying()
}
