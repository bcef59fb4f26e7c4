package trace

import "slices"

// MaxExecutionCount limits the schedules and placements in one trace file.
const MaxExecutionCount = 256

// MaxStoredExecutionCount limits those together with the executions that have a fault.
const MaxStoredExecutionCount = 8192

// Execution identifies a trace among the executions of one workload.
type Execution struct {
	// Index is 0 for the execution that the seed selects.
	Index int
	// Description says how the execution differs from that one.
	Description string
	Races       []Race

	// Errors says why other schedules or placements have no verdict.
	Errors []string
	// UntriedRaceCount, in the first execution, counts the orders of requests that the limit on executions has left out.
	UntriedRaceCount int
	// Coverage, in the first execution, says which other schedules and placements are left out.
	Coverage []ScheduleCoverage
}

// ScheduleCoverage is an entry of a report's coverage.
type ScheduleCoverage struct {
	Kind, Text string
	Count      int
}

// ScheduleBound is the ScheduleCoverage.Kind that makes a passing job BOUNDED. Text states the bound.
const ScheduleBound = "schedule_bound"

// TestedSchedules is the Text of ScheduleBound for a program that no contract graph evaluates.
const TestedSchedules = "in the tested schedules"

// RedundantExecutions is the ScheduleCoverage.Kind that counts the executions which the recorder has omitted.
const RedundantExecutions = "redundant_executions"

// FaultFreeExecutions is the ScheduleCoverage.Kind that counts the executions of a file before those with a fault. The last
// of them is the baseline of the faults.
const FaultFreeExecutions = "fault_free_executions"

// SelectionLimit is the ScheduleCoverage.Kind which says that a higher Workload.RunBudget may remove some Execution.Errors.
const SelectionLimit = "selection_limit"

// UnsearchedSchedules is the ScheduleCoverage.Kind of a search that has ended after a finding, without covering one
// preemption. Other causes may remain, so no accepted risk makes its job pass.
const UnsearchedSchedules = "unsearched_schedules"

// ContractSummary is the ScheduleCoverage.Kind whose Text is the JSON of what the contract graphs add to the report.
const ContractSummary = "contract_summary"

// CallOrders is the ScheduleCoverage.Kind whose Text has hashes of the order of the calls of a concurrent traced program,
// separated by spaces. Two runs have the same order if they share one.
const CallOrders = "call_orders"

// TracerEngine is the ScheduleCoverage.Kind whose Text is the engine version that has traced or imported a program.
// Each recorded execution of a history also has one without a Text, which marks it as traced.
const TracerEngine = "tracer_engine"

// CoveredPairs is the ScheduleCoverage.Kind for which HasCoveredPairs holds.
const CoveredPairs = "covered_pairs"

// DeferredExecutions and UnrecordedExecutions are the ScheduleCoverage.Kind for which IsDeferred and IsUnrecorded hold.
// Up to engine version 9, the Text of DeferredExecutions and DeferredRaces has the progress of a search. No job reads it.
const (
	DeferredExecutions   = "deferred_executions"
	UnrecordedExecutions = "unrecorded_executions"
)

// DeferredRaces is the ScheduleCoverage.Kind for which HasDeferredRaces holds.
const DeferredRaces = "deferred_races"

// HasDeferredRaces reports whether e is a first execution whose races for the file system's layer a job must still judge.
func (e Execution) HasDeferredRaces() bool { return e.hasCoverage(DeferredRaces) }

// IsDeferred reports whether e is a first execution whose other schedules a job must still search.
func (e Execution) IsDeferred() bool { return e.hasCoverage(DeferredExecutions) }

// IsUnrecorded reports whether the trace of e has only the script and the servers, from which a job must still record all executions.
func (e Execution) IsUnrecorded() bool { return e.hasCoverage(UnrecordedExecutions) }

// HasSelectionLimit reports whether e is a first execution with the coverage SelectionLimit.
func (e Execution) HasSelectionLimit() bool { return e.hasCoverage(SelectionLimit) }

// The ScheduleCoverage.Kind of a first execution with the number of its classes, of a further one that a class has
// added, and of one for the file system's layer in a job whose program is covered.
const (
	ScheduleClasses  = "schedule_classes"
	ProgramExecution = "program_executions"
	StorageExecution = "storage_executions"
)

// HasContractVerdict reports whether the job of e evaluates the program on the contract graph, and so accounts for the
// failures that only another schedule or placement has.
func (e Execution) HasContractVerdict() bool {
	return slices.ContainsFunc([]string{DeferredExecutions, ScheduleClasses, ProgramExecution, StorageExecution}, e.hasCoverage)
}

// HasCoveredPairs reports whether the pairs of crashes of e need no evaluation: the recording build evaluates them on
// the contract graph, and other executions have their failures.
func (e Execution) HasCoveredPairs() bool {
	return e.hasCoverage(CoveredPairs) || e.IsDeferred() || e.hasCoverage(StorageExecution)
}

// IsForStorage reports whether e has the coverage StorageExecution.
func (e Execution) IsForStorage() bool { return e.hasCoverage(StorageExecution) }

func (e Execution) hasCoverage(kind string) bool {
	return slices.ContainsFunc(e.Coverage, func(entry ScheduleCoverage) bool { return entry.Kind == kind })
}

// RankErrorOffset is the Offset that tells the Mark of an error from those of a program.
const RankErrorOffset = -1

// IsRankError reports whether e is the end of a rank that has returned an error.
// Data is then the error's text, Name the failed call, NewPath its destination and Site its line, if a call failed.
func (e *Event) IsRankError() bool { return e.Op == Mark && e.Offset == RankErrorOffset }

// Race is a pair of conflicting calls whose order the recorder has chosen.
type Race struct {
	Description string
	// OuterMessage is the delayed request of one call, and InnerMessage a request of the other.
	OuterMessage, InnerMessage int32
}
