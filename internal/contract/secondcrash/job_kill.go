package secondcrash

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// This file evaluates the pairs whose first crash is a kill of the job alone. The events of the first graph then are the cut of the
// kill, and its changes are those that survive the second crash. See journal/job-kill.md.

// EvaluateJobKills is EvaluateContract for a kill of the job alone. It keeps only the pairs that fail because the second crash loses
// a change from before the kill. The others are pairs of EvaluateContract.
func EvaluateJobKills(
	recorded *trace.Trace, edges []graph.Edge, buildPhases func(*graph.Graph) []task.Phase,
	domain guard.Exported, cases *CaseSet, options explore.Options,
) (*Evaluation, error) {
	e, err := evaluateContract(recorded, edges, buildPhases, domain, cases, options, true)
	if err != nil || len(e.Leaves) == 0 || len(options.Ranks) == 0 || options.Ranks[0] == 0 {
		return e, err
	}
	// Rank 0 restarts first, and may sync for the others.
	options.Ranks, options.WorkBudget = slices.Concat([]int{0}, options.Ranks), 0
	earlierWork := e.MeasureWork()
	if e, err = evaluateContract(recorded, edges, buildPhases, domain, cases, options, true); err == nil {
		e.Work += earlierWork
	}
	return e, err
}

// IsJobKill reports whether e is a result of EvaluateJobKills.
func (e *Evaluation) IsJobKill() bool { return e.crash.kill != nil }

// GetVisibleFiles implements changelog.Crash.
func (c *crash) GetVisibleFiles() fsview.FileSystem {
	if c.kill == nil {
		return nil
	}
	return c.kill.OpenFileSystem()
}

// FindUncutNode implements changelog.Crash.
func (c *crash) FindUncutNode(file fsview.Node) (uncut fsview.Node, isFound bool) {
	if c.kill == nil {
		return uncut, false
	}
	return c.kill.FindUncutNode(file)
}

// decideVolatileChanges follows the pass over the changes of restart. It sets c.keepsForcedChanges and c.isRedundant.
func (c *crash) decideVolatileChanges(p *durabilityPass) {
	var violations, readLosses []guard.Guard
	for _, volatile := range c.kill.ListVolatileChanges() {
		change := convertVolatileChange(volatile)
		joined, _ := c.listSequences(change, nil)
		isForced := c.testDurable(p, change, joined)
		violations = append(violations, c.table.And(guard.Guard(isForced), volatile.IsLost))
		if volatile.WasRead {
			readLosses = append(readLosses, c.table.And(guard.Guard(isForced).Not(), volatile.IsLost))
		}
	}
	c.keepsForcedChanges = c.table.Or(violations...).Not()
	var executions []task.Condition
	for _, change := range c.changes {
		if change.Kind != changelog.Sync {
			executions = append(executions, p.And(change.Selector, change.IsExecuted))
		}
	}
	// Unless restart has both read a lost change and made one, it does the same after a first crash with these losses.
	c.isRedundant = !p.IsFeasible([]task.Condition{p.Or(executions...), task.Condition(c.table.Or(readLosses...))})
}

// convertVolatileChange returns a change that precedes all those of restart.
func convertVolatileChange(volatile graph.VolatileChange) *changelog.Change {
	kinds := map[graph.Kind]changelog.Kind{graph.Name: changelog.Name, graph.Size: changelog.Size, graph.Data: changelog.Data}
	converted := &changelog.Change{Kind: kinds[volatile.Kind], Selector: task.Always, CallIndex: -1, Object: volatile.Object}
	for _, entry := range volatile.Entries {
		converted.Entries = append(converted.Entries, changelog.Entry(entry))
	}
	return converted
}

// excludeWrittenBackPairs removes from Passing the cuts that are no kills, and the pairs that also fail without a loss from before the kill.
func (e *Evaluation) excludeWrittenBackPairs() {
	failing := slices.DeleteFunc(slices.Clone(e.Leaves), func(leaf explore.Leaf) bool { return leaf.Failure == nil })
	if len(e.Leaves) > 0 {
		writeBack := e.crash.kill.NewWriteBack()
		e.Passing = e.Table.And(e.Passing, e.crash.kill.TestBetweenCalls(), writeBack(e.Passing), writeBack(e.uniteLeaves(failing)).Not())
	}
}
