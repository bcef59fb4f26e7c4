package recorder

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
)

// After a fault, a call that takes more than callTimeout of virtual time or callExchangeLimit exchanges never returns.
const (
	callTimeout       = time.Hour
	callExchangeLimit = 20_000
)

// The damages of a trace.FaultConsequence. They are part of finding IDs.
const (
	damageHang          = "call never returns"
	damageServerFailure = "server fails"
	damageNextJob       = "next job fails"
)

// consequenceError ends an execution with a trace.FaultConsequence on process.
type consequenceError struct {
	error
	process int32
	damage  string
}

// faultInjector is the state of an execution that may have a fault.
type faultInjector struct {
	faults.Fault
	execution faults.Execution
	getDamage func(error) string
	// hasHappened is whether the trace has the mark of the fault.
	hasHappened, hasRestarted, isInNextJob bool
	// exchangeLimit, unless 0, is the number of exchanges after which the ranks poll for one that has ended.
	exchangeLimit int
	// idleRequestLimit is that of plan, for a RankOrder.
	idleRequestLimit int
	// baselineSites are the lines that make requests without a fault, and earlierRequestCount counts the requests before the fault.
	baselineSites       map[Site]bool
	earlierRequestCount int
	pauseDescription    string
	// failedClientCall is the outermost one in which a disk call has failed.
	failedClientCall int32
	// readingRank, unless nil, is the rank in whose read by path a disk call has failed, and readOperationID is its operationID then.
	readingRank     *tracedRank
	readOperationID int
	// eventCountsAtError holds, by process, the number of events at the first ReportError after the fault.
	eventCountsAtError map[int32]int
}

// searchFaults calls search with a function that records job in this process. payloads is nil unless the job has run before.
func searchFaults(ctx context.Context, job Job, payloads payloadPool, search faults.SearchFunction) error {
	if job.StartRestartableServers != nil {
		job.startServers = job.StartRestartableServers
	}
	exchangeLimit, idleRequestLimit := 0, 0
	var baselineSites map[Site]bool
	return search(func(fault faults.Fault) (*faults.Execution, error) {
		endpoints, err := job.startServers()
		if err != nil {
			return nil, err
		}
		defer shareMessageArena(endpoints)()
		r := newRecorder(endpoints, job, plan{}, payloads)
		r.fault = &faultInjector{Fault: fault, getDamage: job.GetDamage, exchangeLimit: exchangeLimit, idleRequestLimit: idleRequestLimit}
		r.fault.eventCountsAtError, r.fault.baselineSites = map[int32]int{}, baselineSites
		r.fault.execution.SendCounts, r.serverEventCounts = make([]int, job.RankCount), make([]int, len(endpoints))
		r.isFurtherExecution = fault.Kind != "" || payloads != nil
		if err := r.runJobWithFault(ctx, job); err != nil {
			return nil, err
		}
		if fault.Kind == "" {
			exchangeLimit, idleRequestLimit = r.profile.getRequestLimit(), r.profile.idleRequestCount+minimumIdleRequestLimit
			baselineSites = r.profile.listSites()
		}
		r.fault.execution.Kind, r.fault.execution.ExpendableServers = fault.Kind, job.ExpendableServers
		if fault.Pause != (faults.Pause{}) {
			r.fault.execution.Kind = faults.PausedRestart
			faults.ExtendDescription(&r.trace, r.fault.pauseDescription)
		}
		if fault.RankOrder != 0 {
			r.fault.execution.Kind = faults.OrderedHandlers
			faults.ExtendDescription(&r.trace, plan{rankOrder: fault.RankOrder, preemption: fault.Preemption}.describeDifferences())
		}
		hasRunHandler := r.hasRunHandler()
		r.removeFailedCalls()
		r.fault.execution.HasUnsearchedHandler = hasRunHandler && (job.RankCount > 1 || len(listAssignments(job.Placement, &r.trace)) > 0)
		r.trace.Workload = job.Workload
		r.fault.execution.Trace = new(r.trace) // A pointer into r would keep the servers' disks alive.
		return &r.fault.execution, nil
	})
}

func (r *recorder) runJobWithFault(ctx context.Context, job Job) error {
	err := r.runJob(ctx, job, plan{})
	consequence, isConsequence := errors.AsType[consequenceError](err)
	switch {
	case isConsequence && r.fault.hasHappened:
		r.addFaultMark(consequence.process, trace.None, trace.FaultConsequence, consequence.Error())
		r.trace.Events[len(r.trace.Events)-1].Path = consequence.damage
		return nil
	case err != nil && r.fault.hasHappened:
		return fmt.Errorf("if %s: %w", r.trace.Execution.Description, err)
	case err == nil && r.fault.Kind != "" && r.fault.Kind != faults.ServerLoss && !r.fault.hasHappened:
		return step.NewDisagreement("the job is not deterministic: an execution has not reached the position of its fault")
	}
	return err
}

func (r *recorder) addFaultMark(process, call int32, name, description string) {
	mark := trace.Event{Op: trace.Mark, Process: process, Call: call, Offset: trace.FaultOffset, Name: name, Data: []byte(description)}
	r.addEvent(mark)
}

// beginFault notes the description of the fault, with the client call in progress, and returns it.
func (r *recorder) beginFault(description string, call int32) string {
	r.fault.hasHappened, r.trace.Execution.Description = true, description+r.describeCall(",", call)
	if r.fault.RankOrder != 0 { // The position of the fault holds only in the schedule of the baseline.
		r.plan.rankOrder, r.plan.requestLimit = r.fault.RankOrder, r.fault.exchangeLimit
		r.plan.idleRequestLimit, r.plan.preemption = r.fault.idleRequestLimit, r.fault.Preemption
		r.fault.earlierRequestCount = len(r.profile.requests)
	}
	return r.trace.Execution.Description
}

// describeCall returns the empty string if call is trace.None.
func (r *recorder) describeCall(prefix string, call int32) string {
	if call == trace.None {
		return ""
	}
	site := r.trace.Sites[r.trace.Calls[call].Site]
	return fmt.Sprintf("%s in the %s at %s:%d", prefix, r.trace.Calls[call].Name, site.File, site.Line)
}

// IsInFaultSearch reports whether rank belongs to an execution with a fault, or to the baseline of one.
func IsInFaultSearch(rank Rank) bool {
	traced, isTraced := rank.(*tracedRank)
	return isTraced && traced.recorder.fault != nil
}

func (r *recorder) isAfterFault() bool { return r.fault != nil && r.fault.hasHappened }

// isFaultPending reports whether the execution has a fault of the given kind on process that can still happen.
func (r *recorder) isFaultPending(kind string, process int) bool {
	return r.fault != nil && !r.isSetup && !r.fault.hasHappened && r.fault.Kind == kind && r.fault.Process == process
}

// runNextJob runs job.RunNextJob on rank 0, after all ranks have ended.
func (r *recorder) runNextJob(ctx context.Context, job Job) error {
	if err := r.restartIfDue(r.fault.Process, trace.None); err != nil {
		return err
	}
	if r.plan.rankOrder != 0 && r.plan.preemption == 0 {
		r.fault.execution.Preemptions = r.profile.listHandlerPreemptions(&r.trace, r.fault.earlierRequestCount, r.fault.baselineSites)
	}
	first := r.ranks[0].process
	for _, rank := range r.ranks[1:] {
		r.addReceive(first, trace.None, r.addSend(rank.process, trace.None))
	}
	r.addFaultMark(first, trace.None, trace.NextJob, "")
	r.fault.isInNextJob, r.gather, r.plan.rankOrder = true, nil, 0
	var earlierCalls []Call
	for index, call := range r.trace.Calls {
		if !r.failedCalls[int32(index)] {
			earlierCalls = append(earlierCalls, call)
		}
	}
	return r.runRanks(ctx, 1, func(rank Rank) error {
		if job.RunNextJob == nil {
			return nil
		}
		return job.RunNextJob(rank, earlierCalls)
	})
}
