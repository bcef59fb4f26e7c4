package finding

import (
	"fmt"
	"slices"
	"strings"

	modeltrace "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// DescribeExecution adds to found, whose witness is a crash of t, the execution and the synchronization that it lacks.
func DescribeExecution(t *trace.Trace, found *report.Finding) {
	crash := *found.Crash
	crash.Execution = t.Execution.Index
	found.Crash, found.Schedule = &crash, t.Execution.Description
	for _, o := range found.Orderings {
		if o.Crash != nil {
			o.Crash.Execution = crash.Execution
		}
	}
	if found.Fault != "" {
		found.Schedule = ""
		return
	}
	if found.Damage == DamageRankError || found.Layer == string(task.Application) && len(crash.Lost) == 0 {
		if describeRankError(t, found); found.Damage == DamageRankError {
			return
		}
	}
	if strings.HasSuffix(t.Execution.Description, modeltrace.HeldCallSuffix) && found.MissingSynchronization == "" {
		const remedy = "Make the other tasks wait for the late call, with a barrier, a join or a wait."
		if found.MissingSynchronization = "nothing prevents this order"; len(crash.Lost) == 0 {
			found.Fix = remedy
		} else {
			found.Fix = remedy + " " + found.Fix
		}
	}
	if race, isFound := findRace(t, *found); isFound {
		found.MissingSynchronization = race.Description
		needsNoCrash := crash.Restart == nil && len(found.Orderings) == 1 && found.Orderings[0].Kind == report.Atomicity &&
			found.Orderings[0].Second.Event == trace.None
		if needsNoCrash && found.Layer == string(task.Filesystem) {
			attributeToRace(t, race, found)
		}
		return
	}
	for _, o := range found.Orderings {
		first, second := getEventCall(t, o.First.Event), getEventCall(t, o.Second.Event)
		if lacksBarrier(t, first, second) {
			found.MissingSynchronization = describeMissingBarrier(first.Rank, o.First, second.Rank, o.Second)
			return
		}
	}
}

// lacksBarrier reports whether two calls, which may be nil, are on different ranks that do not wait for each other between them.
func lacksBarrier(t *trace.Trace, first, second *trace.Call) bool {
	// The waits of a traced program are messages outside any call, and not barrier calls.
	isTracedWait := func(e trace.Event) bool {
		return e.Op == trace.Send && e.Call == trace.None && int(e.Process) >= len(t.Servers)
	}
	return first != nil && second != nil && first.Rank != second.Rank && countBarriers(t, first) == countBarriers(t, second) &&
		!slices.ContainsFunc(t.Events, isTracedWait)
}

func describeMissingBarrier(firstRank int32, first report.Operation, secondRank int32, second report.Operation) string {
	return fmt.Sprintf("no barrier is between rank %d's %s of %s (%s) and rank %d's %s of %s (%s)",
		firstRank, first.Call, first.Path, first.Source, secondRank, second.Call, second.Path, second.Source)
}

// attributeToRace replaces the cause of found with the two disk calls of one client call that race has separated.
func attributeToRace(t *trace.Trace, race trace.Race, found *report.Finding) {
	resumed := slices.IndexFunc(t.Events, func(event trace.Event) bool { return event.Op == trace.Receive && event.Message == race.OuterMessage })
	if resumed < 0 || t.Events[resumed].Call == trace.None {
		return
	}
	findDiskCall := func(step int) (operation report.Operation) {
		for index := resumed; index >= 0 && index < len(t.Events); index += step {
			if event := &t.Events[index]; event.Call == t.Events[resumed].Call && event.Op.IsDiskCall() {
				call := &t.Calls[event.Call]
				operation = report.Operation{
					Call: call.Name, Path: call.Path, Event: int32(index),
					Server: t.Servers[event.Process].Name, DiskCall: event.Op.String(), DiskPath: event.Path,
				}
				operation.Function, operation.Source = describeSite(t, call.Site)
				_, operation.DiskSource = describeSite(t, event.Site)
				break
			}
		}
		return operation
	}
	found.Fix = "The failure needs no crash. Make the file system exclude the racing call, or repeat the interrupted one"
	if first, second := findDiskCall(-1), findDiskCall(1); first.Call != "" && second.Call != "" {
		found.Orderings = []report.Ordering{{Kind: report.Atomicity, First: first, Second: second}}
		found.Title = fmt.Sprintf("%s if another call interrupts %s", found.Damage, first.Call)
		found.Fix += fmt.Sprintf(", between %s and %s", first.DiskSource, second.DiskSource)
	}
	found.Fix += "."
}

// getEventCall returns the call that caused an event, or nil.
func getEventCall(t *trace.Trace, event int32) *trace.Call {
	if event == trace.None || t.Events[event].Call == trace.None {
		return nil
	}
	return &t.Calls[t.Events[event].Call]
}

// countBarriers returns the number of barriers that the rank of call has passed before it.
func countBarriers(t *trace.Trace, call *trace.Call) (count int) {
	for index := range t.Calls {
		if other := &t.Calls[index]; other.Name == "barrier" && other.Rank == call.Rank && other.End != trace.None && other.End < call.Begin {
			count++
		}
	}
	return count
}

// findRace returns the race that has begun in the cut of found and has the most calls in common with its orderings
// and files. It prefers later races.
func findRace(t *trace.Trace, found report.Finding) (best trace.Race, isFound bool) {
	sendingCalls, remainingCounts := map[int32]*trace.Call{}, slices.Clone(found.Crash.Cut)
	for index := range t.Events {
		event := &t.Events[index]
		if remainingCounts[event.Process]--; event.Op == trace.Send && remainingCounts[event.Process] >= 0 {
			sendingCalls[event.Message] = getEventCall(t, int32(index))
		}
	}
	countMatches := func(call *trace.Call) (count int) {
		for _, o := range found.Orderings {
			if call != nil && (call == getEventCall(t, o.First.Event) || call == getEventCall(t, o.Second.Event)) {
				count += 2
			}
		}
		if call != nil && slices.Contains(found.Files, call.Path) {
			count++
		}
		return count
	}
	bestCount := 0
	for _, race := range t.Execution.Races {
		inner, hasBegun := sendingCalls[race.InnerMessage]
		if count := countMatches(inner) + countMatches(sendingCalls[race.OuterMessage]); hasBegun && count >= bestCount {
			best, bestCount, isFound = race, count, true
		}
	}
	return best, isFound
}
