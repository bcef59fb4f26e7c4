package faults

import (
	"iter"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// PausedCallCount is the number of a rank's client calls after a restart in which it is paused before each exchange.
const PausedCallCount = 2

// FailedRetryLimit exceeds the usual bound of a retry loop, and lets a loop without a bound end.
const FailedRetryLimit = 16

// Pause delays one rank until the others have blocked or ended. The zero value is none.
type Pause struct {
	Rank int
	// RequestNumber counts the exchanges of the rank from 1, after the restarted server's last event.
	RequestNumber int
}

// RecordVariants yields the execution of fault, the same without each expendable server, those with its rank orders and
// its pauses, and the one whose retries fail. It ends after an error.
func RecordVariants(record RecordFunction, fault Fault) iter.Seq2[*Execution, error] {
	return func(yield func(*Execution, error) bool) {
		first, err := record(fault)
		if err != nil {
			yield(nil, err)
			return
		}
		variants := append([]*Execution{first}, first.listServerLosses()...)
		if fault.Kind == ServerLoss {
			variants = variants[1:]
		}
		for _, variant := range variants {
			if !yield(variant, nil) {
				return
			}
		}
		if first.Trace.FindFaultMark(trace.FaultConsequence) != trace.None {
			return // It fails already, and a call that never returns has thousands of pauses.
		}
		for _, order := range []int{1, -1} {
			if ordered := fault; fault.HasRankOrders && first.HasUnsearchedHandler && len(first.SendCounts) > 1 {
				ordered.RankOrder = order
				if !recordRankOrder(record, ordered, yield) {
					return
				}
			}
		}
		for _, fault.Pause = range first.Pauses {
			if paused, err := record(fault); !yield(paused, err) || err != nil {
				return
			}
		}
		if fault.IsRepeated = first.RetryCount > 0; fault.IsRepeated {
			yield(record(fault))
		}
	}
}

// recordRankOrder yields the execution of ordered, and those with its preemptions. It reports whether the sequence continues.
func recordRankOrder(record RecordFunction, ordered Fault, yield func(*Execution, error) bool) bool {
	execution, err := record(ordered)
	if !yield(execution, err) || err != nil {
		return false
	}
	for _, ordered.Preemption = range execution.Preemptions {
		if preempted, err := record(ordered); !yield(preempted, err) || err != nil {
			return false
		}
	}
	return true
}

// listServerLosses returns a copy of e with a trace.ServerLoss for each expendable server that has stored data.
func (e *Execution) listServerLosses() (losses []*Execution) {
	for _, server := range e.ExpendableServers {
		isWrite := func(event trace.Event) bool { return int(event.Process) == server && event.Op == trace.Write }
		if !slices.ContainsFunc(e.Trace.Setup, isWrite) && !slices.ContainsFunc(e.Trace.Events, isWrite) {
			continue
		}
		t, description := *e.Trace, "the crash destroys "+e.Trace.Servers[server].Name
		t.Events = append(slices.Clone(t.Events), trace.Event{
			Op: trace.Mark, Process: int32(server), Call: trace.None, Site: trace.None, Offset: trace.FaultOffset, Name: trace.ServerLoss,
		})
		ExtendDescription(&t, description)
		losses = append(losses, &Execution{Kind: ServerLoss, Trace: &t})
	}
	return losses
}

// ExtendDescription adds a clause to the description of the fault of t.
func ExtendDescription(t *trace.Trace, clause string) {
	mark := &t.Events[t.FindFault()]
	if len(mark.Data) > 0 {
		clause = string(mark.Data) + ", and " + clause
	}
	mark.Data, t.Execution.Description = []byte(clause), clause
}
