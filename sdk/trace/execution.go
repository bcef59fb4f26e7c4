package trace

// MaxExecutionCount limits the executions in one trace file.
const MaxExecutionCount = 256

// Execution identifies a trace among the executions of one workload.
type Execution struct {
	// Index is 0 for the execution that the seed selects.
	Index int
	// Description says how the execution differs from that one.
	Description string
	Races       []Race

	// Errors, in the first execution, holds the errors with which the workload ended in other schedules.
	Errors []string
	// UntriedRaceCount, in the first execution, counts the kinds of races that the limit on executions has left out.
	UntriedRaceCount int
}

// Race is a pair of conflicting calls whose order the recorder has chosen.
type Race struct {
	Description string
	// OuterMessage is the delayed request of one call, and InnerMessage the first request of the other.
	OuterMessage, InnerMessage int32
}
