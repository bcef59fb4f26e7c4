// Package target turns a program into a build that crashcut can explore.
package target

import (
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/lifecycle"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Subcommand is the first argument with which crashcut starts a target, which then calls Serve.
const Subcommand = protocol.Subcommand

// Trace is a recorded execution.
type Trace = trace.Trace

// ProgramBuilder returns the recovery and the oracle for a trace, under the named contract.
type ProgramBuilder func(t *Trace, contract string) (task.Program, error)

// Serve is Definition.Serve for a target that declares nothing else.
func Serve(buildProgram ProgramBuilder) error {
	return Definition{BuildProgram: func(t trace.Indexed, contract string) (task.Program, error) {
		return buildProgram(t.Trace, contract)
	}}.Serve()
}

// Serve answers crashcut's requests on standard input and output until the input ends. What the
// program prints to standard output goes to standard error. Without BuildProgram, the program executes itself
// again with the arguments of the first trace.
func (d Definition) Serve() error {
	convertFatalToPanic()
	runtime.GOMAXPROCS(1)
	heap.Prepare(0)
	heap.LimitGarbage(heap.TargetGarbageSize)
	runtime.MemProfileRate = 0 // The recorder links the heap profiler, which would unwind a stack for every 512 KiB.
	// A blocking read would hold the only processor until the runtime's monitor thread takes it away.
	if err := unix.SetNonblock(unix.Stdin, true); err != nil {
		return fmt.Errorf("make standard input non-blocking: %w", err)
	}
	c, err := newConnection(os.NewFile(uintptr(unix.Stdin), "protocol input"))
	if err != nil {
		return err
	}
	return protocol.ServeTarget(&service{definition: d, connection: c}, c, c)
}

// service implements protocol.Target.
type service struct {
	files      openFiles
	definition Definition
	connection *connection
	history    *screeningHistory
	// indexed and graph outlive an Open of the same trace. All that follows them starts anew, so that no result depends on earlier requests.
	indexed   trace.Indexed
	graph     *persistence.Graph
	program   task.Program
	runner    *lifecycle.Runner
	judge     *explore.ImageJudge
	encodings map[explore.OutcomeAddress][]byte
	// hasOracleFailed means that validateOracle has found a failing state.
	hasOracleFailed bool
}

func (s *service) Describe() protocol.Declarations {
	return protocol.Declarations{EngineVersion: version.Engine, DiskFormat: s.definition.DiskFormat, Contracts: s.definition.Contracts}
}

func (s *service) Open(request protocol.OpenRequest) (protocol.Declarations, error) {
	declarations := s.Describe()
	if request.IsSameTrace && s.graph != nil {
		declarations.GraphDigest = s.graph.ComputeDigest()
		return declarations, s.buildProgram(request.Contract)
	}
	t, patterns, err := tracefile.ReadFileWithPatterns(request.TracePath)
	if err != nil {
		return declarations, protocol.MarkTransient(err) // The service has validated the trace.
	}
	if request.IsOtherBuild {
		if err := s.definition.checkDiskFormat(t); err != nil {
			return declarations, err
		}
	}
	if err := s.connection.restoreInputs(t.Workload.Files, s.definition.BuildProgram != nil); err != nil {
		return declarations, err
	}
	if err = s.openTrace(trace.Indexed{Trace: t, Patterns: patterns}, request.Contract); err == nil {
		declarations.GraphDigest = s.graph.ComputeDigest()
	}
	return declarations, err
}

func (s *service) openTrace(indexed trace.Indexed, contract string) error {
	if err := s.buildGraph(indexed); err != nil {
		return err
	}
	return s.buildProgram(contract)
}

func (s *service) buildGraph(indexed trace.Indexed) (err error) {
	*s = service{definition: s.definition, connection: s.connection, history: s.history, indexed: indexed}
	s.definition.declareGuarantees(indexed.Trace)
	if s.graph, err = persistence.Build(indexed.Trace); err == nil {
		s.indexed.Order = s.graph.Order
	}
	return err
}

func (s *service) buildProgram(contract string) (err error) {
	indexed := s.indexed
	*s = service{definition: s.definition, connection: s.connection, history: s.history, indexed: indexed, graph: s.graph}
	if contract, err = s.definition.selectContract(contract); err != nil {
		return err
	}
	if s.program, err = s.definition.BuildProgram(indexed, contract); err != nil {
		return err
	}
	s.program = addRankErrorPhases(s.program, indexed.Trace)
	return s.program.ValidatePhases()
}

func (s *service) Explore(options explore.Options) (explore.ExportedResult, error) {
	if len(options.Ranks) > 0 {
		result, err := lifecycle.ExploreRankGroup(s.graph, s.program, options)
		if err == nil && !options.IsOracleValid && !result.HasDependentRanks {
			err = s.validateOracle(exploration{})
		}
		return result, err
	}
	table, program := guard.NewTable(s.graph), s.program
	if options.OmitsRankGroups {
		program = lifecycle.OmitRankGroups(program)
	}
	result, err := explore.FindClasses(table, program, options)
	if err == nil && !options.IsOracleValid {
		err = s.validateOracle(exploration{table, result, options.IsWhole() && len(result.Parts) == 0 && !options.OmitsRankGroups})
	}
	return result.Export(table), err
}

func (s *service) JudgeImages(states []persistence.Set) (encodings [][]byte, err error) {
	if s.judge == nil {
		s.judge, s.encodings = explore.NewImageJudge(s.graph, s.program), map[explore.OutcomeAddress][]byte{}
	}
	for _, state := range states {
		outcome, err := s.judge.JudgeImage(state)
		if err != nil {
			return nil, err
		}
		address := outcome.GetAddress()
		if s.encodings[address] == nil {
			s.encodings[address] = explore.EncodeOutcome(outcome)
		}
		encodings = append(encodings, s.encodings[address])
	}
	return encodings, s.validateOracle(exploration{})
}

func (s *service) GetCoverage() []task.Coverage {
	if s.judge == nil {
		return nil
	}
	return s.judge.GetCoverage()
}

func (s *service) getRunner() *lifecycle.Runner {
	if s.runner == nil {
		s.runner = s.definition.newRunner(s.graph, s.program)
	}
	return s.runner
}

func (s *service) Replay(request protocol.ReplayRequest) (protocol.ReplayResult, error) {
	return s.getRunner().Replay(request)
}

func (s *service) ListRestartCalls(request protocol.ReplayRequest) (protocol.RestartCalls, error) {
	return s.getRunner().ListRestartCalls(request), nil
}

func (s *service) SearchLifecycle(request protocol.LifecycleRequest) (protocol.LifecycleResult, error) {
	result, err := s.getRunner().Search(request, lifecycle.Features{})
	isScriptRestart := func(scenario task.Scenario) bool { return scenario.IsScriptRestart }
	// A second crash can reach other lines of the check.
	if err == nil && !request.IsOracleValid && slices.ContainsFunc(s.program.Scenarios, isScriptRestart) {
		err = s.validateOracle(exploration{})
	}
	return result, err
}
