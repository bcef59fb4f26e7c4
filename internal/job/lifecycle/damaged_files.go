package lifecycle

import (
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// replayWitness replays request.Set, which is a crash of graph, and compares its files with those of request.References.
// hasExecuted, unless nil, replaces the cut of each crash.
func replayWitness(
	graph *persistence.Graph, builder *image.Builder, request protocol.ReplayRequest, program task.Program, hasExecuted func(int32) bool,
) (protocol.ReplayResult, error) {
	getCut := func(crash persistence.Set) func(int32) bool {
		if hasExecuted != nil {
			return hasExecuted
		}
		return newCutPredicate(graph, crash)
	}
	result, err := replayImage(builder.Build(request.Set), request.Directory, program, getCut(request.Set))
	if err != nil || len(request.References) == 0 {
		return result, err
	}
	actual := hashFiles(builder.Build(request.Set), program, getCut(request.Set))
	for index := 0; actual != nil && index < len(request.References); index++ {
		crash, err := graph.DecodeCrash(request.References[index])
		if err != nil {
			return result, fmt.Errorf("reference crash %d: %w", index, err)
		}
		expected := hashFiles(builder.Build(crash), program, getCut(crash))
		if index == 0 {
			result.DamagedFiles = slices.Sorted(maps.Keys(expected))
		}
		result.DamagedFiles = slices.DeleteFunc(result.DamagedFiles, func(file string) bool { return actual[file] == expected[file] })
	}
	return result, nil
}

// hashFiles runs program up to its phase with HashFiles, and returns the result of that function, or nil if there is none.
func hashFiles(crashed *image.Image, program task.Program, hasExecuted func(int32) bool) (digests map[string]string) {
	oracle := listApplicationPhases(program.Oracle)
	index := slices.IndexFunc(oracle, func(phase task.Phase) bool { return phase.HashFiles != nil })
	if index < 0 {
		return nil
	}
	run := func(context task.Context, _ string) (err error) {
		digests, err = oracle[index].HashFiles(context)
		return err
	}
	program.Oracle = slices.Concat(oracle[:index+1], []task.Phase{{Name: "hash-files", Layer: task.Application, Keys: []string{""}, Run: run}})
	task.RunProgram(program, crashed.GetDisks(), hasExecuted)
	return digests
}
