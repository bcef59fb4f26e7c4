package record

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// Stage divides RecordExecutions into two calls, which together return the executions of one. Package target uses it.
type Stage struct {
	// NewSelector replaces Job.NewSelector. If it returns nil, the result is the first execution, for which IsDeferred holds.
	NewSelector func(first *Trace) Selector
	// First, unless nil, is such an execution. RecordExecutions completes it, and adds the further ones.
	First *Trace
}

type stageKey struct{}

// WithStage returns a context with which RecordExecutions runs one stage.
func WithStage(ctx context.Context, stage Stage) context.Context {
	return context.WithValue(ctx, stageKey{}, stage)
}

// recordFirstExecution sets s.executions and s.profile.
func (s *executionSet) recordFirstExecution(ctx context.Context, endpoints []Endpoint) (err error) {
	stage, _ := ctx.Value(stageKey{}).(Stage)
	if stage.NewSelector != nil {
		s.job.NewSelector = stage.NewSelector
	}
	if s.executions = []*Trace{stage.First}; stage.First == nil {
		s.executions[0], s.profile, err = recordVerified(ctx, endpoints, s.job)
		return err
	}
	// A trace has neither the profile nor the program's own state, so the execution runs again.
	stage.First.Execution.Coverage = nil
	_, s.profile, err = recordUnverified(ctx, endpoints, s.job, plan{}, s.getPayloads())
	return err
}

func (s *executionSet) getPayloads() payloadPool {
	if s.payloads == nil {
		s.payloads = payloadPool{}
		s.payloads.addPayloads(s.executions[0])
	}
	return s.payloads
}

// addUnrecordedSchedules adds an execution without events for s.errors. The first execution may have been judged already.
func (s *executionSet) addUnrecordedSchedules() {
	if len(s.errors) == 0 {
		return
	}
	if len(s.executions) < trace.MaxExecutionCount {
		empty := *s.executions[0]
		empty.Events, empty.Calls = nil, slices.DeleteFunc(slices.Clone(empty.Calls), func(call Call) bool { return call.Begin != trace.None })
		empty.Execution = trace.Execution{Index: len(s.executions), Description: "only the setup runs"}
		s.executions = append(s.executions, &empty)
	}
	s.executions[len(s.executions)-1].Execution.Errors = s.errors
}
