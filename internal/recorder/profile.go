package recorder

import (
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// shortRequestCount is the number of requests up to which any two on one server race, as in the suites. In a longer
// execution, only changes of one path do. See journal/executions.md.
const shortRequestCount = 128

// requestSite is equal for the repetitions of a request, in a loop or on other ranks.
type requestSite struct {
	// position counts the earlier requests of the call or read by path at site.
	site     Site
	position int
}

// sentRequest is a request of a rank.
type sentRequest struct {
	// phase counts the collective calls before the request.
	rank, phase, server int
	// call is the innermost call, or trace.None.
	call, message int32
	requestSite
	// readPath is that of a read by path, which has no call.
	readPath string
	// usesDisk is whether the request has changed or synced a disk.
	usesDisk bool
}

func (request *sentRequest) conflictsWith(other *sentRequest) bool {
	return request.rank != other.rank && request.server == other.server && (request.usesDisk || other.usesDisk)
}

// profile is what the choice of further executions needs to know about a recorded one.
type profile struct {
	// isPrefix means that a first execution has stopped at plan.requestLimit.
	isPrefix bool
	// requests is in the order of delivery.
	requests []*sentRequest
	// preemptions is the result of listPreemptions, unless the execution has one.
	preemptions []int
	// resumptions is the result of listResumptions, if the execution has a preemption.
	resumptions []int
	// idleRequestCount is the longest run of a rank's requests without a disk call.
	idleRequestCount int
	// hasBackgroundWork is whether a timer has fired, and hasServerWaits whether a server has waited for
	// another one or for a concurrent sync.
	hasBackgroundWork, hasServerWaits bool
	hasConcurrentSyncs                bool
	// resumeCount is the highest activeTask.resumeCount.
	resumeCount int
	// hasPeriodicTask is whether a timer was left at the end.
	hasPeriodicTask bool
	idle            idlePeriod
}

// logRequest is called before e.requests[index] of rank is delivered.
func (p *profile) logRequest(rank *tracedRank, e *exchange, index int) {
	site := rank.read.site
	if e.call != trace.None {
		site = rank.recorder.trace.Sites[rank.recorder.trace.Calls[e.call].Site]
	}
	e.logged = append(e.logged, &sentRequest{
		rank: rank.index, phase: rank.phase, server: e.requests[index].Server,
		call: e.call, message: e.messages[index], requestSite: requestSite{site, rank.operationRequestCount}, readPath: rank.read.path,
	})
	p.requests = append(p.requests, e.logged[index])
	rank.operationRequestCount++
}

func (p *profile) getRequestLimit() int {
	return requestLimitFactor*len(p.requests) + requestLimitMargin
}

// hasSharedServer reports whether two ranks use one server in one phase. With needsDisk, that phase must have a disk
// call: otherwise every schedule gives the disk calls the same happens-before order.
func (p *profile) hasSharedServer(needsDisk bool) bool {
	type phaseServer struct{ phase, server int }
	users, isShared, usesDisk := map[phaseServer]int{}, map[int]bool{}, map[int]bool{}
	for _, request := range p.requests {
		key := phaseServer{request.phase, request.server}
		if rank, isUsed := users[key]; isUsed && rank != request.rank {
			isShared[key.phase] = true
		}
		users[key], usesDisk[key.phase] = request.rank, usesDisk[key.phase] || request.usesDisk
		if isShared[key.phase] && (usesDisk[key.phase] || !needsDisk) {
			return true
		}
	}
	return false
}

// resourceUse is a request's use of a server, or else of a path. Two uses with isShared commute.
type resourceUse struct {
	phase, server int
	path          string
	isShared      bool
}

func (request *sentRequest) listServerUses(*Trace) []resourceUse {
	return []resourceUse{{phase: request.phase, server: request.server, isShared: !request.usesDisk}}
}

// listPathUses returns the paths that the call of request changes, if request uses a disk.
func (request *sentRequest) listPathUses(t *Trace) (uses []resourceUse) {
	if request.call == trace.None || !request.usesDisk || !slices.Contains(changeNames, t.Calls[request.call].Name) {
		return nil
	}
	call := &t.Calls[request.call]
	for _, path := range []string{call.Path, call.NewPath} {
		if path != "" {
			uses = append(uses, resourceUse{phase: request.phase, path: path, isShared: call.Name == "write"})
		}
	}
	return uses
}

// listPreemptions returns the values of plan.preemption that let a conflicting request pass another one, in descending
// order. Each requestSite has one: its last in the first turn that has it, whose result no later iteration overwrites.
// t still has its failed calls.
func (p *profile) listPreemptions(t *Trace) []int {
	listUses := (*sentRequest).listPathUses
	if len(p.requests) <= shortRequestCount {
		listUses = (*sentRequest).listServerUses
	}
	// laterRanks has up to two ranks, of which one differs from any third.
	laterRanks, preemptions := map[resourceUse][]int{}, map[requestSite]int{}
	for index, request := range slices.Backward(p.requests) {
		known, isKnown := preemptions[request.requestSite]
		isRepeated := isKnown && p.requests[known-1].rank == request.rank && p.requests[known-1].phase == request.phase
		isOther := func(rank int) bool { return rank != request.rank }
		for _, use := range listUses(request, t) {
			opposite, ranks := use, laterRanks[use]
			opposite.isShared = !use.isShared
			hasConflict := slices.ContainsFunc(laterRanks[opposite], isOther) || !use.isShared && slices.ContainsFunc(ranks, isOther)
			if hasConflict && !isRepeated {
				preemptions[request.requestSite] = index + 1
			}
			if len(ranks) < 2 && !slices.Contains(ranks, request.rank) {
				laterRanks[use] = append(ranks, request.rank)
			}
		}
	}
	return slices.SortedFunc(maps.Values(preemptions), func(a, b int) int { return b - a })
}

// splitAtPreemption returns the preempted request, or nil, and those that have passed it.
func (p *profile) splitAtPreemption(preemptedRank, preemption int) (outer *sentRequest, passing []*sentRequest) {
	passing = p.requests[min(preemption-1, len(p.requests)):]
	end := slices.IndexFunc(passing, func(request *sentRequest) bool { return request.rank == preemptedRank })
	if end < 0 {
		return nil, nil
	}
	return passing[end], passing[:end]
}

// listResumptions returns the values of plan.resumption that directly follow a conflicting call, once per line. The later
// calls of its rank, such as a sync, can hide the race. Only a short execution has any.
func (p *profile) listResumptions(preemptedRank, preemption int) (resumptions []int) {
	outer, passing := p.splitAtPreemption(preemptedRank, preemption)
	isListed, hasConflict := map[Site]bool{}, false
	for index := 0; index < len(passing) && len(p.requests) <= shortRequestCount; index++ {
		inner := passing[index]
		if inner.position == 0 && hasConflict {
			resumptions, hasConflict = append(resumptions, preemption+index), false
		}
		if inner.conflictsWith(outer) && !isListed[inner.site] {
			isListed[inner.site], hasConflict = true, true
		}
	}
	return resumptions
}

// listRaces returns a race for each call that has passed the preempted request of t, and conflicts with it.
func (p *profile) listRaces(t *Trace, preemptedRank, preemption int) (races []trace.Race) {
	outer, passing := p.splitAtPreemption(preemptedRank, preemption)
	if outer == nil {
		return nil
	}
	describeCall := func(request *sentRequest) string {
		if request.call == trace.None {
			return fmt.Sprintf("a read of rank %d", request.rank)
		}
		call := &t.Calls[request.call]
		return (&ClassStep{Rank: request.rank, Name: call.Name, Path: call.Path, Site: t.Sites[call.Site]}).describeCall()
	}
	relation := " runs between two requests of "
	if outer.position == 0 {
		relation = " runs directly before "
	}
	for _, inner := range passing {
		if inner.conflictsWith(outer) {
			description := describeCall(inner) + relation + describeCall(outer)
			races = append(races, trace.Race{Description: description, OuterMessage: outer.message, InnerMessage: inner.message})
		}
	}
	return slices.CompactFunc(races, func(a, b trace.Race) bool { return a.Description == b.Description })
}
