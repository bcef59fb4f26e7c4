package recorder

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// A program that succeeds in the first execution and ends with an error in another has a race. That execution is
// recorded like any other: the rank ends with an event for its error, and the other ranks run as far as they can.

// canRecordRankError reports whether the execution is a further one, and no endless loop has made it too long to evaluate.
func (r *recorder) canRecordRankError() bool {
	return r.hasRankError || r.stepper != nil || !r.isEndless()
}

func (r *recorder) isEndless() bool { return len(r.profile.requests) >= r.plan.requestLimit }

// errorWithSite is an error of a script.
type errorWithSite interface {
	error
	GetSiteWithCallers() Site
}

// addRankError adds an event with the site of the failed call, or else of err, or else of the rank's last call.
func (r *recorder) addRankError(rank *tracedRank, err error) {
	event := trace.Event{
		Op: trace.Mark, Process: rank.process, Call: trace.None, Site: trace.None, Offset: trace.RankErrorOffset,
		Data: fmt.Appendf(nil, "%v (rank %d)", err, rank.index),
	}
	for index := int32(len(r.trace.Calls) - 1); index >= 0; index-- {
		if call := &r.trace.Calls[index]; int(call.Rank) == rank.index && call.Parent == trace.None && call.Begin != trace.None {
			if event.Site = call.Site; r.failedCalls[index] || len(rank.openCalls) > 0 {
				event.Name, event.NewPath = strings.TrimSpace(call.Name+" "+call.Path), call.NewPath
			}
			break
		}
	}
	if located, isLocated := errors.AsType[errorWithSite](err); isLocated {
		site, read := located.GetSiteWithCallers(), rank.lastRead
		isFailedRead := read.name != "" && site.File == read.site.File && site.Line == read.site.Line && strings.Contains(err.Error(), read.path)
		if isFailedRead || event.Name == "" {
			event.Site = r.getSiteIndex(site)
		}
		if isFailedRead {
			event.Name, event.NewPath = read.name+" "+read.path, ""
		}
	}
	r.trace.Events, r.hasRankError = append(r.trace.Events, event), true
}

// ListUnconfirmedErrors describes each rank error of c that recorded, a linearization of c, lacks.
func (c *Class) ListUnconfirmedErrors(recorded *Trace) (messages []string) {
	for _, expected := range c.Trace.Events {
		isConfirmation := func(event trace.Event) bool { return event.IsRankError() && event.Process == expected.Process }
		if expected.IsRankError() && !slices.ContainsFunc(recorded.Events, isConfirmation) {
			messages = append(messages, fmt.Sprintf("%s: the search has this error, but its repetition of that schedule does not", expected.Data))
		}
	}
	return messages
}

// stopRanks unwinds the ranks that still wait. Their open calls fail, and what they do while they unwind is not recorded.
func (r *recorder) stopRanks() {
	if r.isAfterFault() {
		r.killRanks()
		return
	}
	recorded := r.trace
	if r.stepper != nil {
		r.stepper.hasEnded, r.stepper.openStep = true, nil
	}
	for _, rank := range r.ranks {
		for _, call := range rank.openCalls {
			r.failedCalls[call] = true
		}
		rank.stop()
	}
	r.trace = recorded
}
