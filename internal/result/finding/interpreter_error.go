package finding

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// GetUncrashedState returns the set in which every event has run and every micro-operation has persisted. omitsRecovery is set
// if a disk that exposes stale data has an unsynced write: recovery may discard that, so only a replay without it equals a run without a crash.
func GetUncrashedState(g *persistence.Graph) (all persistence.Set, omitsRecovery bool) {
	all = g.NewSet()
	for node := range persistence.Node(g.GetNodeCount()) {
		isUnsyncedWrite := g.IsPersist(node) && g.Trace.Events[g.GetEvent(node)].Op == trace.Write && g.GetForcingEvent(node) == trace.None
		omitsRecovery = omitsRecovery || isUnsyncedWrite && persistence.ExposesStaleData(g.Trace.Servers[g.GetProcess(node)].Model)
		all.Add(node)
	}
	return all, omitsRecovery
}

// DescribeScriptError returns the error of a job whose first execution has failures in its uncrashed state, or ""
// if those are findings. Callbacks also run where an earlier assertion has failed, so all must be interpreter errors.
func DescribeScriptError(failures []task.Failure) string {
	if len(failures) == 0 || slices.ContainsFunc(failures, func(f task.Failure) bool { return !f.IsInterpreterError }) {
		return ""
	}
	return slices.MinFunc(failures, CompareFailures).Message + " (an error in the script, because it occurs without a crash)"
}

// DescribeCheckerError is DescribeScriptError for a checker program. A failure of a lower layer explains that of the checker.
func DescribeCheckerError(failures []task.Failure) string {
	if len(failures) == 0 || slices.ContainsFunc(failures, func(f task.Failure) bool { return f.Layer != task.Application }) {
		return ""
	}
	message := "the checker rejects the files that the program leaves without a crash, so it cannot judge a crash: " + failures[0].Damage
	if failures[0].Message != failures[0].Damage {
		message += ": " + failures[0].Message
	}
	return message
}

// DescribeDamage returns the damage of failure as reports print it. IDs use failure.Damage, because one cause can
// end a check at an assertion in one state, and with an interpreter error in another.
func DescribeDamage(failure task.Failure) string {
	if failure.IsInterpreterError {
		return strings.TrimSuffix(failure.Damage, " failed") + " raised an error"
	}
	return failure.Damage
}

// ApplyReplayedFailure gives found the texts of failure, which the replay of its witness has returned.
func ApplyReplayedFailure(found *report.Finding, failure task.Failure) {
	found.Title = strings.Replace(found.Title, failure.Damage, DescribeDamage(failure), 1)
	found.Message, found.Expected, found.Recovered = failure.Message, failure.Expected, failure.Recovered
}
