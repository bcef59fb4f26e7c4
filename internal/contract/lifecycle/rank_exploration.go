package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// The first crashes of an application with rank groups take one exploration per group, and one of all other phases.
// Each keeps the phases that it omits, without tasks, so that a phase has one index in all results.

func findPhase(phases []task.Phase, name string) int {
	return slices.IndexFunc(phases, func(phase task.Phase) bool { return phase.Name == name })
}

// OmitRankGroups returns program without the application's tasks that ExploreRankGroup runs.
func OmitRankGroups(program task.Program) task.Program {
	if program.SelectRanks == nil {
		return program
	}
	grouped := program.SelectRanks([]int{}).Oracle
	program.Oracle = slices.Clone(program.Oracle)
	for index, phase := range program.Oracle {
		if phase.Layer == task.Application && findPhase(grouped, phase.Name) >= 0 {
			program.Oracle[index].Keys, program.Oracle[index].RunReference = nil, nil
		}
	}
	return program
}

// ExploreRankGroup judges the first crashes for options.Ranks. A group that exceeds a limit counts as
// dependent, because the whole application would end there for the other ranks too.
func ExploreRankGroup(graph *persistence.Graph, program task.Program, options explore.Options) (explore.ExportedResult, error) {
	if program.SelectRanks == nil {
		return explore.ExportedResult{HasDependentRanks: true}, nil
	}
	group := program.SelectRanks(options.Ranks)
	program.Oracle = slices.Clone(program.Oracle)
	for index, phase := range program.Oracle {
		if replacement := findPhase(group.Oracle, phase.Name); replacement >= 0 {
			program.Oracle[index] = group.Oracle[replacement]
		} else {
			program.Oracle[index].Keys, program.Oracle[index].RunReference = nil, nil
		}
	}
	table := guard.NewTable(graph)
	options.WorkBudget = 0 // A part would not know the rank of the task that has spawned its own.
	explored, err := explore.FindClasses(table, program, options)
	hasLimit := func(leaf explore.Leaf) bool { return leaf.Limit != nil }
	if err != nil || !group.IsIndependent() || slices.ContainsFunc(explored.Leaves, hasLimit) {
		return explore.ExportedResult{HasDependentRanks: true}, err
	}
	return explored.Export(table), nil
}
