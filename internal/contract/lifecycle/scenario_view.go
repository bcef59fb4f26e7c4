package lifecycle

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// scenarioView is a scenario for all ranks or for a group of them, in one placement.
type scenarioView struct {
	*task.Scenario
	// ranks is nil for all ranks. oracle holds the application's phases.
	ranks         []int
	oracle        []task.Phase
	isIndependent func() bool
	// placementIndex is 0 for Scenario.Run, and otherwise 1 more than the index in the result of Scenario.ListPlacements.
	placementIndex int
	// placedRun is that element for the second trace of placedCrash.
	placedRun   func(task.Restart) (*trace.Trace, error)
	placedCrash persistence.Set
}

// selectRanks returns scenario for ranks, or for all ranks if that is nil.
func (r *Runner) selectRanks(scenario *task.Scenario, ranks []int) *scenarioView {
	if scenario.FollowsDeviation || scenario.FollowsJobKill { // Its failures are those of the script.
		scenario = new(*scenario)
		scenario.IsScriptRestart = true
	}
	if ranks == nil || r.program.SelectRanks == nil {
		return &scenarioView{Scenario: scenario, oracle: listApplicationPhases(r.program.Oracle), isIndependent: func() bool { return true }}
	}
	group := r.program.SelectRanks(ranks)
	return &scenarioView{Scenario: &group.Scenario, ranks: ranks, oracle: group.Oracle, isIndependent: group.IsIndependent}
}
