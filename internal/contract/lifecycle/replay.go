package lifecycle

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// secondImageName is the subdirectory of a replay's directory that receives the image of the second crash.
const secondImageName = "second-crash"

// Runner runs a program on the whole images of one graph. It is not safe for concurrent use.
type Runner struct {
	// WithdrawGuarantees precedes each use of the guarantees in the trace, and may remove some.
	WithdrawGuarantees func()
	// BuildClientPhases is that of the target. Without it, no kill of the job alone is judged.
	BuildClientPhases func(t trace.Indexed, files fsview.FileSystem) (phases []task.Phase, isComplete bool)

	graph   *persistence.Graph
	program task.Program
	builder *image.Builder
	// explorationCost is the explore.Work of all second explorations and their explanations, divided by workPerCost.
	explorationCost int64
	// hasPreimages means that the script's oracle has run on all first crashes.
	hasPreimages bool
	// waitingScenarios has the names of the scenarios that have returned task.ErrLongWait.
	waitingScenarios []string
}

// NewRunner returns a runner. It takes time linear in the size of graph.
func NewRunner(graph *persistence.Graph, program task.Program) *Runner {
	return &Runner{
		graph: graph, program: program, builder: image.NewBuilder(graph), WithdrawGuarantees: func() {},
	}
}

func newCutPredicate(graph *persistence.Graph, crash persistence.Set) func(event int32) bool {
	return func(event int32) bool { return crash.Contains(graph.GetEventNode(event)) }
}

// Replay performs the crashes of request, each followed by the production recovery, and then runs the oracle.
func (r *Runner) Replay(request protocol.ReplayRequest) (result protocol.ReplayResult, err error) {
	if len(request.ApplicationPairs) > 0 {
		return protocol.ReplayResult{ApplicationVerdicts: r.replayApplication(request.ApplicationPairs)}, nil
	}
	if request.OmitsRecovery {
		isOtherLayer := func(phase task.Phase) bool { return phase.Layer != task.Application }
		program := task.Program{Oracle: slices.DeleteFunc(slices.Clone(r.program.Oracle), isOtherLayer)}
		result, err = replayWitness(r.graph, r.builder, request, program, nil)
		result.HasOmittedRecovery = true
		return result, err
	}
	if request.Restart == nil {
		return replayWitness(r.graph, r.builder, request, r.program, nil)
	}
	if len(request.Restart.SkippedSources) > 0 {
		program, err := r.buildContinuedProgram(request.Restart.SkippedSources)
		if err != nil {
			return result, err
		}
		return replayWitness(r.graph, r.builder, request, program, nil)
	}
	index := slices.IndexFunc(r.program.Scenarios, func(s task.Scenario) bool { return s.Name == request.Restart.Scenario })
	if index < 0 {
		return result, fmt.Errorf("the target has no restart scenario %q for this trace", request.Restart.Scenario)
	}
	var second *secondTrace
	scenario := r.findPlacement(request, r.selectRanks(&r.program.Scenarios[index], request.Restart.Ranks))
	err = useDisks(r.builder.Build(request.Set), request.Directory, func(disks []disk.Disk) {
		second, result = r.recordRestart(request.Set, disks, scenario)
	})
	if err != nil || second == nil || second.scenario.BuildOracle == nil {
		return result, err
	}
	return second.replayCrash(&r.program.Scenarios[index], request)
}

// replayCrash performs the second crash of restart. If that belongs to another trace, because the
// target has changed, it performs any second crash that fails. The oracle is that of whole, for all ranks.
func (s *secondTrace) replayCrash(whole *task.Scenario, request protocol.ReplayRequest) (result protocol.ReplayResult, err error) {
	restart := request.Restart
	if err := s.buildGraph(); err != nil {
		return result, err
	}
	var crash persistence.Set
	if restart.Crash != nil && restart.TraceDigest == s.getDigest() {
		if crash, err = s.graph.DecodeCrash(*restart.Crash); err != nil {
			return result, fmt.Errorf("second crash: %w", err)
		}
	} else {
		category, err := s.findFailure()
		if category.Limit != nil {
			result.Limits = append(result.Limits, *category.Limit)
		}
		if crash = category.Witness; category.Finding == nil {
			return result, err
		}
	}
	if request.Set = crash; request.Directory != "" {
		request.Directory = filepath.Join(request.Directory, secondImageName)
	}
	return s.replayAllRanks(whole, request)
}

// replayAllRanks replays request.Set, which is a crash of s.graph, with the oracle of whole.
func (s *secondTrace) replayAllRanks(whole *task.Scenario, request protocol.ReplayRequest) (result protocol.ReplayResult, err error) {
	program, err := s.buildProgramOfAllRanks(whole)
	if err != nil {
		return result, err
	}
	return replayWitness(s.graph, image.NewBuilder(s.graph), request, program, s.hasExecuted)
}

// buildProgramOfAllRanks returns s.program with the oracle of whole.
func (s *secondTrace) buildProgramOfAllRanks(whole *task.Scenario) (program task.Program, err error) {
	if program = s.program; s.scenario.ranks != nil {
		program.Oracle, err = whole.BuildOracle(s.graph.Trace, s.runner.newRestart(s.firstCrash, nil, s.recovery))
	}
	return program, err
}

func replayImage(
	crashed *image.Image, directory string, program task.Program, hasExecuted func(int32) bool,
) (result protocol.ReplayResult, err error) {
	err = useDisks(crashed, directory, func(disks []disk.Disk) {
		result.Failures, result.Limits = task.RunProgram(program, disks, hasExecuted)
	})
	return result, err
}

// useDisks passes the disks of crashed to function: in memory, or in directory unless that is empty.
func useDisks(crashed *image.Image, directory string, function func([]disk.Disk)) error {
	disks := crashed.GetDisks()
	var directories []*scratchDisk
	if directory != "" {
		if err := crashed.WriteDirectory(directory); err != nil {
			return protocol.MarkTransient(err)
		}
		for server := range disks {
			opened, err := disk.OpenDirectory(filepath.Join(directory, crashed.GetServerName(server)))
			if err != nil {
				return protocol.MarkTransient(err)
			}
			defer opened.Close()
			directories = append(directories, &scratchDisk{OS: opened, names: disks[server]})
			disks[server] = directories[server]
		}
	}
	function(disks)
	// An image has no resource limits, so such an error voids the result, even if a task has handled it.
	var err error
	for _, opened := range directories {
		err = cmp.Or(err, opened.GetResourceError(), opened.removalError)
	}
	if err == nil && directory != "" {
		err = crashed.CheckEntries(directory, nil)
	}
	if err != nil {
		return protocol.MarkTransient(fmt.Errorf("replay in %s: %w", directory, err))
	}
	return nil
}
