package analysis

import (
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/finding"
)

// hasNewUncrashedFailure reports whether the first run, which is on the uncrashed state, has failed, and the search has not handled that.
func (c *checkerUnit) hasNewUncrashedFailure() bool {
	return !c.HasHandledUncrashedFailure && len(c.Search.Runs) > 0 && c.Search.Runs[0].Damage != ""
}

// handleUncrashedFailure returns a *protocol.TargetError if the checker alone rejects the first execution. In a further execution
// the failure stems from its schedule, unless the first has that error. So its search continues in a final join, which no error precedes.
func (c *checkerUnit) handleUncrashedFailure() (job.Result, error) {
	c.HasHandledUncrashedFailure = true
	if c.spec.Execution > 0 {
		hash, err := c.encodeBlob(c.checkerState)
		return job.Result{FinalJoin: new(checkerStepKind.NewUnit(hash, c.listBlobs(hash)...))}, err
	}
	uncrashed, omitsRecovery := finding.GetUncrashedState(c.graph)
	if omitsRecovery && !c.Files.IsZero() { // Recovery may have discarded a write.
		return c.continueSearch()
	}
	verdict, err := c.replayRequest(protocol.ReplayRequest{Set: uncrashed})
	if err != nil {
		return job.Result{}, err
	}
	if message := finding.DescribeCheckerError(verdict.Failures); message != "" {
		return job.Result{}, &protocol.TargetError{Message: message}
	}
	return c.continueSearch()
}
