package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// listPlacements returns the scenario of s in each further placement. s must have the placementIndex 0.
func (s *secondTrace) listPlacements() (views []*scenarioView) {
	if s.scenario.ListPlacements == nil {
		return nil
	}
	for index, run := range s.scenario.ListPlacements(s.recorded) {
		view := *s.scenario
		view.placementIndex, view.placedCrash, view.placedRun = index+1, s.firstCrash, run
		views = append(views, &view)
	}
	return views
}

// selectRun returns the function that records scenario after crash. The placements depend on what it creates there.
func (r *Runner) selectRun(crash persistence.Set, scenario *scenarioView) func(task.Restart) (*trace.Trace, error) {
	if scenario.placementIndex == 0 {
		return scenario.Run
	}
	if slices.Equal(crash, scenario.placedCrash) {
		return scenario.placedRun
	}
	unplaced := *scenario
	unplaced.placementIndex = 0
	if second, _ := r.recordRestart(crash, r.builder.Build(crash).GetDisks(), &unplaced); second != nil {
		if runs := scenario.ListPlacements(second.recorded); scenario.placementIndex <= len(runs) {
			return runs[scenario.placementIndex-1]
		}
	}
	return scenario.Run
}

// findPlacement returns scenario in the placement whose second trace is that of request. If none has it, because the target has
// changed, it prefers a placement with a failure, and then one with a limit.
func (r *Runner) findPlacement(request protocol.ReplayRequest, scenario *scenarioView) *scenarioView {
	if scenario.ListPlacements == nil {
		return scenario
	}
	unplaced, _ := r.recordRestart(request.Set, r.builder.Build(request.Set).GetDisks(), scenario)
	if unplaced == nil || unplaced.listPlacements() == nil {
		return scenario
	}
	var seconds []*secondTrace
	for _, view := range append([]*scenarioView{scenario}, unplaced.listPlacements()...) {
		second, _ := r.recordRestart(request.Set, r.builder.Build(request.Set).GetDisks(), view)
		if second == nil || second.buildGraph() != nil || second.getDigest() == request.Restart.TraceDigest {
			return view // The replay repeats any error.
		}
		seconds = append(seconds, second)
	}
	for _, second := range seconds {
		if category, err := second.findFailure(); category.Finding != nil || err != nil {
			return second.scenario
		} else if category.Limit != nil {
			scenario = second.scenario
		}
	}
	return scenario
}
