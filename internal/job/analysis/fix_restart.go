package analysis

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// diagnoseRestart returns the defect of a finding with repair.LacksSyncInRestart, in the trace with the given hash.
func (u *fixUnit) diagnoseRestart(found report.Finding, hash digest.Hash, insertions repair.Change) (repair.Defect, error) {
	// Where run and restart share the faulty code, the trial for the first crash has removed found too.
	for _, trial := range u.earlyTrials {
		if len(trial.Insertions) == 1 && !trial.IsRejected && !trial.HasOneExecution &&
			!slices.ContainsFunc(trial.Defects, func(defect repair.Defect) bool { return report.IsSameSite(defect.ID, found.ID) }) {
			return repair.Defect{ID: found.ID, Title: found.Title, Requirements: []repair.Requirement{{trial.Insertions}}}, nil
		}
	}
	spec := u.spec
	spec.Trace = hash
	spec, environment, err := OpenExecution(u.ctx, spec, u.environment, found.Crash.Execution)
	if err != nil {
		return repair.Defect{}, err
	}
	var listed protocol.RestartCalls
	result, err := executeClassUnit(u.ctx, spec, job.Unit{}, environment, func(c *classUnit) (job.Result, error) {
		crash, err := c.graph.DecodeCrash(*found.Crash)
		if err != nil {
			return job.Result{}, err
		}
		if err = c.startAuditor(); err == nil {
			listed, err = c.auditor.ListRestartCalls(protocol.ReplayRequest{Set: crash, Restart: found.Crash.Restart})
		}
		return job.Result{}, err
	})
	u.statistics = u.statistics.Add(result.Summary.Statistics)
	return repair.DiagnoseRestart(found, &trace.Trace{Calls: listed.Calls, Sites: listed.Sites}, u.source, insertions), err
}
