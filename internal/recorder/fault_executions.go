package recorder

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/trace"
)

// addFaultExecutions appends the baseline of Job.Faults, and then an execution per fault.
func (s *Session) addFaultExecutions(ctx context.Context, executions *ExecutionList) error {
	kinds, err := faults.ParseKinds(s.job.Faults)
	if len(kinds) == 0 {
		return err
	}
	return searchFaults(ctx, s.job, s.getPayloads(), func(record faults.RecordFunction) error {
		baseline, err := record(faults.Fault{})
		if err != nil {
			return err
		}
		list, err := faults.ListFaults(baseline, kinds)
		if err != nil {
			return err
		}
		executions.appendExecution(baseline.Trace)
		first := &executions.Executions[0].Execution
		first.Coverage = append(first.Coverage,
			trace.ScheduleCoverage{Kind: trace.FaultFreeExecutions, Text: "executions without a fault", Count: len(executions.Executions)})
		for _, fault := range list.Faults {
			for execution, err := range faults.RecordVariants(record, fault) {
				if err != nil {
					return err
				}
				if len(executions.Executions)+1 > trace.MaxStoredExecutionCount || len(list.Faults) > trace.MaxStoredExecutionCount {
					return fmt.Errorf("the job has over %d executions with a fault; shorten it, or select fewer kinds", trace.MaxStoredExecutionCount)
				}
				for _, entry := range list.ListCoverage(execution) {
					execution.Trace.Execution.Coverage = append(execution.Trace.Execution.Coverage,
						trace.ScheduleCoverage{Kind: string(entry.Kind), Text: entry.Text, Count: int(entry.Count)})
				}
				executions.appendExecution(execution.Trace)
			}
		}
		return nil
	})
}
