package lifecycle

import "lakemoor.example/crashcut/internal/job/protocol"

// ListRestartCalls implements the method of protocol.Target.
func (r *Runner) ListRestartCalls(request protocol.ReplayRequest) (listed protocol.RestartCalls) {
	for _, scenario := range r.program.Scenarios {
		if scenario.Name != request.Restart.Scenario {
			continue
		}
		view := r.selectRanks(&scenario, request.Restart.Ranks)
		if second, _ := r.recordRestart(request.Set, r.builder.Build(request.Set).GetDisks(), view); second != nil {
			listed = protocol.RestartCalls{Calls: second.recorded.Calls, Sites: second.recorded.Sites}
		}
	}
	for index := range listed.Calls {
		listed.Calls[index].Data = nil
	}
	return listed
}
