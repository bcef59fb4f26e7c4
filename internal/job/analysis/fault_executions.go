package analysis

import (
	"context"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
)

// FaultExecution is an execution whose states the fault units of a job have counted.
type FaultExecution struct {
	// Spec has it as its trace.
	Spec job.Spec
	// Artifacts is that of its report.Summary, and nil if all its states pass.
	Artifacts map[string]string
}

// RepeatFaultExecutions records and explores the executions of the faults of a script's job again, because the job stores only
// their counts. It stores their traces and artifacts in environment. hasFailedBaseline means that the job has also
// counted one unexplorable state for its omitted faults.
func RepeatFaultExecutions(
	ctx context.Context, spec job.Spec, environment job.Environment,
) (executions []FaultExecution, hasFailedBaseline bool, err error) {
	_, request, err := faultArguments{Trace: spec.Trace}.buildRequest(ctx, spec, environment, 0)
	if err != nil || len(request.Kinds) == 0 {
		return nil, false, err
	}
	u := &suiteUnit{ctx: ctx, spec: spec, environment: environment}
	err = u.useTarget(func() error {
		request.OutputPath, request.WritesAllTraces = filepath.Join(u.client.GetDirectory(), "fault"), true
		for {
			screened, err := u.client.ScreenFaults(request)
			if err != nil {
				return err
			}
			for _, execution := range screened.Executions {
				if execution.TracePath == "" {
					return &protocol.TargetError{Message: "the target cannot write the executions of its faults; rebuild it, and run the job again"}
				}
				repeated, err := u.repeatExecution(execution)
				if err != nil {
					return err
				}
				executions = append(executions, repeated)
			}
			if hasFailedBaseline = screened.HasFailedBaseline; screened.Start >= screened.End {
				return nil
			}
			request.Start, request.End = screened.Start, screened.End
		}
	})
	return executions, hasFailedBaseline, err
}

func (u *suiteUnit) repeatExecution(execution protocol.ScreenedExecution) (repeated FaultExecution, err error) {
	tracePath := filepath.Join(u.client.GetDirectory(), filepath.Base(execution.TracePath))
	content, err := job.ReadOutputFile(tracePath)
	if err == nil {
		err = os.RemoveAll(tracePath)
	}
	if err == nil {
		repeated.Spec, err = u.storeExecution(u.environment, content)
	}
	if err != nil || execution.IsPassed {
		return repeated, err
	}
	var summary report.Summary
	summary, _, err = u.exploreExecution(repeated.Spec, u.environment, execution.Lifecycle)
	repeated.Artifacts = summary.Artifacts
	return repeated, err
}
