// Package faults enumerates the faults of a job. Package recorder injects them.
//
// A fault happens while the job continues. The recorder is deterministic, so an execution with a fault equals the
// baseline, which has none, up to the fault's position. The baseline therefore determines all faults:
//
//   - A server restarts before each of its events and after the last one, on its page cache or on each crash image.
//     With several ranks, it is also killed after those have overtaken each of its responses.
//   - Each disk call returns an error, after no effect, a part of it or all of it.
//   - A rank is killed before each of its requests and collective calls.
//
// An execution with a fault in turn determines its variants; see RecordVariants.
package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/trace"
)

// The values of --faults.
const (
	ServerRestart = "server-restart"
	IOError       = "io-error"
	RankKill      = "rank-kill"
	AllKinds      = ServerRestart + "," + IOError + "," + RankKill
)

// The kinds of variants.
const (
	// ServerLoss means that a crash also destroys a server's disk.
	ServerLoss = "server-loss"
	// PausedRestart is a ServerRestart with a Pause.
	PausedRestart = "paused-restart"
	// OrderedHandlers is a fault with a RankOrder.
	OrderedHandlers = "ordered-handlers"
)

// Fault is one fault at one position of the baseline. The zero value is none.
type Fault struct {
	Kind string
	// Process is the index of the server or of the rank.
	Process int
	// Position counts, from the end of the setup, what precedes the fault: the events of the restarted server, the
	// disk calls of all servers, or the requests and collective calls of the killed rank.
	Position int

	// Image is the disk of a restarted server. If it is nil, the event at Position is a response that never arrives: the server
	// first serves the other ranks, and is then killed.
	Image *CrashImage
	// HasPauses selects the restart for Execution.Pauses, unless it has a Pause.
	HasPauses bool
	Pause     Pause

	// HasRankOrders selects the variants with a RankOrder, if the execution has an error handler and several ranks.
	HasRankOrders bool
	// RankOrder, unless 0, lets the ranks take turns from the fault on: 1 in ascending order, and -1 in descending order.
	RankOrder int
	// Preemption, unless 0, is one of the Execution.Preemptions of the same RankOrder.
	Preemption int

	// Errno and Effect describe a failed disk call.
	Errno  syscall.Errno
	Effect Effect
	// IsRepeated makes its retries in the same client call fail too, up to FailedRetryLimit.
	IsRepeated bool
}

// Execution is a recording with at most one fault.
type Execution struct {
	// Kind is that of the fault or of the variant.
	Kind  string
	Trace *trace.Trace
	// DiskCalls and SendCounts cover the run of the first job, without the setup. SendCounts has the number of requests
	// and collective calls of each rank.
	DiskCalls  []DiskCall
	SendCounts []int
	// ExpendableServers is recorder.Job.ExpendableServers.
	ExpendableServers []int
	// Pauses are those during which another rank can run.
	Pauses []Pause
	// Preemptions are the numbers of the requests before which a turn of a RankOrder can end, to reverse a race of an error handler.
	Preemptions []int
	// RetryCount counts the repetitions of a disk call that has failed without an effect, in the same client call.
	RetryCount int
	// HasUnsearchedHandler means that a rank has continued after a failed call, and that the execution has other schedules or
	// placements. No search covers that code.
	HasUnsearchedHandler bool
	// HasEndedPoll means that the recorder has killed a rank which was polling for another, so the code after its poll has not run.
	HasEndedPoll bool
}

// RecordFunction records a job on new servers. Its first call must be that for the baseline, with the zero Fault.
type RecordFunction func(fault Fault) (*Execution, error)

// SearchFunction records and evaluates executions with faults.
type SearchFunction func(record RecordFunction) error

type searchKey struct{}

// WithSearch returns a context with which recorder.RecordExecutions only calls search.
func WithSearch(ctx context.Context, search SearchFunction) context.Context {
	return context.WithValue(ctx, searchKey{}, search)
}

// GetSearch returns the argument of WithSearch, or nil.
func GetSearch(ctx context.Context) SearchFunction {
	search, _ := ctx.Value(searchKey{}).(SearchFunction)
	return search
}

// ParseKinds returns the distinct elements of a comma-separated list, in a fixed order. "none" is the empty list.
func ParseKinds(list string) ([]string, error) {
	kinds, listed := strings.Split(AllKinds, ","), strings.Split(list, ",")
	if list == "" || list == "none" {
		return nil, nil
	}
	for _, kind := range listed {
		if !slices.Contains(kinds, kind) {
			return nil, fmt.Errorf("the fault %.40q is not one of %s", kind, strings.Join(kinds, ", "))
		}
	}
	return slices.DeleteFunc(kinds, func(kind string) bool { return !slices.Contains(listed, kind) }), nil
}

// FaultList is the faults of one baseline, in an order that depends only on that.
type FaultList struct {
	Faults []Fault
	// IsBounded is whether a server has more than StateLimit crash states at some position.
	IsBounded bool
	// IsTest means that the workload belongs to a suite, which makes no claim about its script.
	IsTest bool
}

// ListFaults returns the faults of the given kinds. A ServerLoss, which has no other fault, is the first.
func ListFaults(baseline *Execution, kinds []string) (list FaultList, err error) {
	if slices.Contains(kinds, ServerRestart) && len(baseline.ExpendableServers) > 0 {
		list.Faults = append(list.Faults, Fault{Kind: ServerLoss})
	}
	if slices.Contains(kinds, IOError) {
		hasWritten := map[int]bool{}
		for position, call := range baseline.DiskCalls {
			hasWritten[call.Server] = hasWritten[call.Server] || call.Op == trace.Write
			list.Faults = append(list.Faults, call.listErrors(position, hasWritten[call.Server])...)
		}
	}
	for server := 0; err == nil && slices.Contains(kinds, ServerRestart) && server < len(baseline.Trace.Servers); server++ {
		err = list.addRestarts(baseline.Trace, server)
	}
	if slices.Contains(kinds, ServerRestart) && len(baseline.SendCounts) > 1 {
		list.addLostResponses(baseline.Trace)
	}
	for rank := 0; slices.Contains(kinds, RankKill) && rank < len(baseline.SendCounts); rank++ {
		for position := range baseline.SendCounts[rank] {
			list.Faults = append(list.Faults, Fault{Kind: RankKill, Process: rank, Position: position})
		}
	}
	return list, err
}
