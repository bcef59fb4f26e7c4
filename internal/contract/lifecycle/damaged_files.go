package lifecycle

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

// replayWitness replays request.Set, which is a crash of graph, and compares its files with those of request.References.
// hasExecuted, unless nil, replaces the cut of each crash.
func replayWitness(
	graph *persistence.Graph, builder *image.Builder, request protocol.ReplayRequest, program task.Program, hasExecuted func(int32) bool,
) (protocol.ReplayResult, error) {
	getCut := newCutFunction(graph, hasExecuted)
	result, err := replayImage(builder.Build(request.Set), request.Directory, program, getCut(request.Set))
	oracle := listApplicationPhases(program.Oracle)
	index := slices.IndexFunc(oracle, func(phase task.Phase) bool { return phase.HashFiles != nil })
	if err != nil || len(request.References) == 0 || index < 0 {
		return result, err
	}
	references := make([]persistence.Set, len(request.References))
	for position, crash := range request.References {
		if references[position], err = graph.DecodeCrash(crash); err != nil {
			return result, fmt.Errorf("reference crash %d: %w", position, err)
		}
	}
	useFiles := func(crash persistence.Set, function func(context task.Context, digests map[string]string)) {
		readFiles(builder.Build(crash), task.Program{Recovery: program.Recovery, Oracle: oracle[:index]}, oracle[index], getCut(crash),
			func(context task.Context, digests map[string]string) {
				maps.DeleteFunc(digests, func(file, _ string) bool { return isDirectoryPath(file) })
				function(context, digests)
			})
	}
	useFiles(request.Set, func(damaged task.Context, actual map[string]string) {
		useFiles(references[0], func(intact task.Context, expected map[string]string) {
			result.DamagedFiles = finding.SelectRequiredFiles(actual, expected, func(paths []string) bool {
				return oracle[index].CheckMixedFiles(intact, damaged, paths)
			})
		})
		for _, reference := range references[1:] {
			useFiles(reference, func(_ task.Context, expected map[string]string) {
				result.DamagedFiles = slices.DeleteFunc(result.DamagedFiles, func(file string) bool { return actual[file] == expected[file] })
			})
		}
	})
	return result, nil
}

// newCutFunction returns a function that gives hasExecuted, or if that is nil the cut of a crash of graph.
func newCutFunction(graph *persistence.Graph, hasExecuted func(int32) bool) func(persistence.Set) func(int32) bool {
	return func(crash persistence.Set) func(int32) bool {
		if hasExecuted != nil {
			return hasExecuted
		}
		return newCutPredicate(graph, crash)
	}
}

// isDirectoryPath reports whether key, in the result of task.Phase.HashFiles, is that of a directory.
func isDirectoryPath(key string) bool { return strings.HasSuffix(key, "/") }

// readFiles runs program on crashed, and then calls function in place of check, unless the files cannot be read.
func readFiles(
	crashed *image.Image, program task.Program, check task.Phase, hasExecuted func(int32) bool, function func(task.Context, map[string]string),
) {
	run := func(context task.Context, _ string) error {
		digests, err := check.HashFiles(context)
		if err == nil {
			function(context, digests)
		}
		return err
	}
	program.Oracle = slices.Concat(program.Oracle, []task.Phase{{Name: "files", Layer: task.Application, Keys: []string{""}, Run: run}})
	task.RunProgram(program, crashed.GetDisks(), hasExecuted)
}
