package recorder

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/trace"
)

// addFaultExecutions appends the baseline of Job.Faults, and then an execution per fault.
func (s *executionSet) addFaultExecutions(ctx context.Context) error {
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
		s.appendExecution(baseline.Trace)
		first := &s.executions[0].Execution
		first.Coverage = append(first.Coverage,
			trace.ScheduleCoverage{Kind: trace.FaultFreeExecutions, Text: "executions without a fault", Count: len(s.executions)})
		for _, fault := range list.Faults {
			for execution, err := range faults.RecordVariants(record, fault) {
				if err != nil {
					return err
				}
				if len(s.executions)+1 > trace.MaxStoredExecutionCount || len(list.Faults) > trace.MaxStoredExecutionCount {
					return fmt.Errorf("the job has over %d executions with a fault; shorten it, or select fewer kinds", trace.MaxStoredExecutionCount)
				}
				for _, entry := range list.ListCoverage(execution) {
					execution.Trace.Execution.Coverage = append(execution.Trace.Execution.Coverage,
						trace.ScheduleCoverage{Kind: string(entry.Kind), Text: entry.Text, Count: int(entry.Count)})
				}
				s.appendExecution(execution.Trace)
			}
		}
		return nil
	})
}

func (s *executionSet) appendExecution(recorded *Trace) {
	recorded.Execution.Index, s.executions = len(s.executions), append(s.executions, recorded)
}
