package recorder

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// The search of schedules trusts that a request changes the response to a read only if their footprints conflict. The audit tests
// that on the servers: it collects the reads of one execution, and in a repetition sends each of them again after every request to
// its server. If its result (Job.HasSameResult) changes without a conflict, all requests with those two kinds of footprints conflict
// from then on. That only adds schedules, so it causes no false finding, but the search can exceed its limits.

const (
	// The audit covers the first auditedStepLimit steps, and the first auditedReadLimit distinct reads.
	auditedStepLimit, auditedReadLimit = 1024, 128
	// auditCostLimit bounds the bytes of its responses, each with auditRequestCost more.
	auditCostLimit, auditRequestCost = 64 << 20, 8 << 10
)

// footprintShape is equal for the footprints that access the same kinds of variables in the same modes.
type footprintShape uint64

func computeShape(footprint instrument.Footprint) (shape footprintShape) {
	for _, access := range footprint.Accesses {
		bit := 3*(1+uint(access.Kind)%20) + uint(access.Mode)
		if access.IsContent {
			bit = uint(access.Mode)
		}
		shape |= 1 << bit
	}
	return shape
}

// MissingConflict is a dependency that the footprints omit.
type MissingConflict struct {
	Read, Change footprintShape
	// IsWithinObject limits it to requests that access a common object.
	IsWithinObject bool
	// IsBetweenChanges means that Read is a change too, so the state depends on their order.
	IsBetweenChanges bool
}

// auditedRead is a request of a call that changes nothing.
type auditedRead struct {
	request wire.Request
	// footprint and response are those of the last repetition, if hasResponse.
	footprint   instrument.Footprint
	response    []byte
	hasResponse bool
	// laterFootprints are those of the requests since then.
	laterFootprints []instrument.Footprint
	// hasLaterConflict is whether one of them conflicts with footprint. It would excuse the next request too, unless a repetition precedes that.
	hasLaterConflict bool
}

type footprintAudit struct {
	describeRequest func(wire.Request, []byte) instrument.Footprint
	hasSameResult   func(request wire.Request, earlier, later []byte, repeatRequest func() []byte) bool
	changes         changeLog
	reads           []*auditedRead
	// isAbsent holds the objects that do not exist yet, or no longer. The responses about them reach no client.
	isAbsent map[uint64]bool
	// usedServers have had a request since the last repetition, which a lock delays.
	usedServers     map[int]bool
	lockCount, cost int
	missing         []MissingConflict
}

// AuditFootprints returns the conflicts that the footprints of the job omit.
func (s *Session) AuditFootprints(ctx context.Context) []MissingConflict {
	if s.job.RankCount < 2 {
		return nil
	}
	audit := &footprintAudit{
		describeRequest: s.job.DescribeRequest, hasSameResult: s.job.HasSameResult, isAbsent: map[uint64]bool{}, usedServers: map[int]bool{},
		changes: changeLog{footprints: map[int32]map[int][]instrument.Footprint{}},
	}
	classes := s.NewClassRecorder(nil)
	classes.observeRequests(ctx, audit.collectRead)
	audit.addChangeConflicts()
	if len(audit.reads) > 0 {
		audit.lockCount = 0
		classes.observeRequests(ctx, audit.repeatReads)
	}
	return audit.missing
}

// NewClassRecorder returns a recorder whose footprints also have conflicts, a result of AuditFootprints.
func (s *Session) NewClassRecorder(conflicts []MissingConflict) *ClassRecorder {
	classes := &ClassRecorder{job: s.job, payloads: s.getPayloads()}
	if len(conflicts) > 0 {
		audit := &footprintAudit{describeRequest: s.job.DescribeRequest, missing: conflicts}
		classes.job.DescribeRequest = audit.describeWithConflicts
	}
	return classes
}

// observeRequests runs the first schedule, and calls observe after each response to a rank. The search reports any error of that run.
func (c *ClassRecorder) observeRequests(ctx context.Context, observe func(*tracedRank, wire.Request, instrument.Footprint)) {
	s := newStepper(c.job)
	s.controller = schedule.NewController(schedule.Task{}, c.job.RankCount)
	s.probe = &probe{auditedStepLimit, auditedStepLimit, func(_ *recorder, isReady []bool) { clear(isReady) }}
	s.describeRequest = func(request wire.Request, response []byte) instrument.Footprint {
		footprint := c.job.DescribeRequest(request, response)
		observe(s.runningRank, request, footprint)
		return footprint
	}
	_, _ = c.runPlan(ctx, plan{stepper: s})
}

// isInReadingCall reports whether the requests of rank belong to a read, or are those that a library makes outside its calls.
func (t *tracedRank) isInReadingCall() bool {
	call := t.getCurrentCall()
	return call == trace.None || slices.Contains([]string{"open", "read", "checkpoint"}, t.recorder.trace.Calls[call].Name)
}

func hasChange(footprint instrument.Footprint) bool {
	return slices.ContainsFunc(footprint.Accesses, func(access instrument.Access) bool { return access.Mode != instrument.ReadAccess })
}

func (a *footprintAudit) collectRead(rank *tracedRank, request wire.Request, footprint instrument.Footprint) {
	if a.changes.addRequest(rank, request.Server, footprint); footprint.CreatedID != 0 {
		a.isAbsent[footprint.CreatedID] = true
	}
	hasLock := a.lockCount != 0 || footprint.LockCount != 0
	if a.lockCount += footprint.LockCount; hasLock || len(a.reads) == auditedReadLimit || !rank.isInReadingCall() || hasChange(footprint) {
		return
	}
	isSame := func(read *auditedRead) bool {
		return read.request.Server == request.Server && bytes.Equal(read.request.Message, request.Message)
	}
	if !slices.ContainsFunc(a.reads, isSame) {
		a.reads = append(a.reads, &auditedRead{request: wire.Request{Server: request.Server, Message: bytes.Clone(request.Message)}, footprint: footprint})
	}
}

func (a *footprintAudit) repeatReads(rank *tracedRank, request wire.Request, footprint instrument.Footprint) {
	if a.cost > auditCostLimit {
		return
	}
	delete(a.isAbsent, footprint.CreatedID)
	for _, id := range footprint.RemovedIDs {
		a.isAbsent[id] = true
	}
	isChange := hasChange(footprint) || !rank.isInReadingCall()
	for _, read := range a.reads {
		if isChange && read.hasResponse {
			read.laterFootprints = append(read.laterFootprints, footprint)
			read.hasLaterConflict = read.hasLaterConflict || conflictsWithRead(footprint, read.footprint)
		}
	}
	a.usedServers[request.Server] = a.usedServers[request.Server] || isChange
	if a.lockCount += footprint.LockCount; a.lockCount != 0 {
		return
	}
	for _, read := range a.reads {
		isAbsent := slices.ContainsFunc(read.footprint.Accesses, func(access instrument.Access) bool { return a.isAbsent[access.ObjectID] })
		if isAbsent {
			read.hasResponse, read.laterFootprints = false, nil
		} else if (a.usedServers[read.request.Server] || !read.hasResponse || read.hasLaterConflict) && a.cost <= auditCostLimit {
			a.repeatRead(rank.recorder, read)
		}
	}
	clear(a.usedServers)
}

// sendRead returns the response to read, or nil if the audit must end.
func (a *footprintAudit) sendRead(r *recorder, read *auditedRead) []byte {
	r.taskCount++
	input := stepInput{Kind: requestStep, Task: r.taskCount, Now: r.clock.now, Messages: [][]byte{bytes.Clone(read.request.Message)}}
	output, err := r.endpoints[read.request.Server].runStep(input, new([]byte))
	if err != nil || len(output.Actions) != 1 || output.Actions[0].Kind != endAction {
		a.cost = math.MaxInt // The server waits for something that the recorder does not know.
		return nil
	}
	a.cost += auditRequestCost + len(output.Actions[0].Message)
	return bytes.Clone(output.Actions[0].Message)
}

func (a *footprintAudit) repeatRead(r *recorder, read *auditedRead) {
	response := a.sendRead(r, read)
	if response == nil {
		return
	}
	footprint := a.describeRequest(read.request, response)
	isDeclared := func(later instrument.Footprint) bool { return conflictsWithRead(later, footprint) }
	if read.hasResponse && !read.hasLaterConflict && !slices.ContainsFunc(read.laterFootprints, isDeclared) && a.hasNewResult(r, read, response) {
		for _, later := range selectChanges(read.laterFootprints) {
			a.addConflict(read.footprint, later, false)
			a.addConflict(footprint, later, false)
		}
	}
	read.footprint, read.response, read.hasResponse, read.laterFootprints = footprint, response, true, nil
	read.hasLaterConflict = false
}

// conflictsWithRead reports whether the search sees a conflict between change and read.
func conflictsWithRead(change, read instrument.Footprint) bool {
	var changeStep, readStep schedule.Step
	objectNames{}.addFootprint(&changeStep, instrument.Footprint{Accesses: change.Accesses, IsVolatile: true})
	objectNames{}.addFootprint(&readStep, instrument.Footprint{Accesses: read.Accesses, IsVolatile: true})
	return schedule.HasConflict(changeStep.Accesses, readStep.Accesses)
}

func (a *footprintAudit) hasNewResult(r *recorder, read *auditedRead, response []byte) bool {
	repeatRequest := func() []byte { return a.sendRead(r, read) }
	return !bytes.Equal(response, read.response) && (a.hasSameResult == nil || !a.hasSameResult(read.request, read.response, response, repeatRequest))
}

// selectChanges returns those of footprints that declare a change, or all if none does.
func selectChanges(footprints []instrument.Footprint) []instrument.Footprint {
	if !slices.ContainsFunc(footprints, hasChange) {
		return footprints
	}
	return slices.DeleteFunc(slices.Clone(footprints), func(footprint instrument.Footprint) bool { return !hasChange(footprint) })
}

// addConflict makes the requests with the shapes of read and change conflict.
func (a *footprintAudit) addConflict(read, change instrument.Footprint, isBetweenChanges bool) {
	objects := listObjects(read)
	isWithinObject := slices.ContainsFunc(listObjects(change), func(id uint64) bool { return slices.Contains(objects, id) })
	if added := (MissingConflict{computeShape(read), computeShape(change), isWithinObject, isBetweenChanges}); !slices.Contains(a.missing, added) {
		a.missing = append(a.missing, added)
	}
}

// noObjectID is the ObjectID of the variables that belong to no file or directory.
const noObjectID = math.MaxUint64

func listObjects(footprint instrument.Footprint) []uint64 {
	objects := map[uint64]bool{}
	for _, access := range footprint.Accesses {
		objects[access.ObjectID] = true
	}
	delete(objects, noObjectID)
	return slices.Sorted(maps.Keys(objects))
}

// describeWithConflicts is describeRequest with a further variable for each element of a.missing.
func (a *footprintAudit) describeWithConflicts(request wire.Request, response []byte) instrument.Footprint {
	footprint := a.describeRequest(request, response)
	shape, objects := computeShape(footprint), listObjects(footprint)
	for index, conflict := range a.missing {
		ids := objects
		if !conflict.IsWithinObject {
			ids = []uint64{noObjectID}
		}
		mode := instrument.ReadAccess
		switch {
		case shape == conflict.Change && conflict.Change == conflict.Read, conflict.IsBetweenChanges && (shape == conflict.Change || shape == conflict.Read):
			mode = instrument.WriteAccess
		case shape == conflict.Change:
			mode = instrument.UpdateAccess
		case shape != conflict.Read:
			continue
		}
		for _, id := range ids {
			variable := instrument.Variable{ObjectID: id, Kind: index, Name: "/missing conflict"}
			footprint.Accesses = append(footprint.Accesses, instrument.Access{Variable: variable, Mode: mode, End: math.MaxInt64})
		}
	}
	return footprint
}
