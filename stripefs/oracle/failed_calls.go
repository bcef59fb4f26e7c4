package oracle

import (
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// After a fault, a call may fail without telling which objects it has acted on. The resolver replaces it with one
// uncertain call for each object that its paths may have named. An uncertain call never becomes durable.

// anonymousID is set in the ID that stands for whatever a failed creation has made, if no call has seen that.
const anonymousID = 1 << 63

// undoneOffset is the Offset of a change of names that a restart may have undone.
const undoneOffset = -1

type nameKey struct {
	directoryID uint64
	name        string
}

// callResolver rewrites the calls of a trace with a fault.
type callResolver struct {
	*trace.Trace
	rootID uint64
	// restartEvent is the restart of a server, or trace.None.
	restartEvent int32
	// resolved holds the replacements of each call. isUncertain is indexed by Begin event.
	resolved    [][]trace.Call
	isUncertain map[int32]bool
	isDirectory map[uint64]bool
	// firstUses has the first call that has seen each object which no successful call has created.
	firstUses []objectUse
	// absentWrite is nil unless splitKilledWrite has found one.
	absentWrite *absentWrite
}

type objectUse struct {
	id   uint64
	name string
	call *trace.Call
}

// resolveFailedCalls replaces h.trace with a copy in which each change has its IDs and no failed name. With
// addsUndoneCalls, a restart may have undone a call in progress, whose repetition has then acted on other objects.
func (h *history) resolveFailedCalls(rootID uint64, addsUndoneCalls bool) {
	r := &callResolver{
		Trace: h.trace, rootID: rootID, restartEvent: h.trace.FindFaultMark(trace.ServerKill, trace.PowerLoss),
		resolved: make([][]trace.Call, len(h.trace.Calls)), isUncertain: map[int32]bool{}, isDirectory: map[uint64]bool{rootID: true},
	}
	var pending []int
	for index, call := range r.Calls {
		name := strings.TrimPrefix(call.Name, trace.FailedPrefix)
		if isCreation(&call) && call.FileID != 0 {
			r.isDirectory[call.FileID] = name == "mkdir"
		}
		changesName := slices.Contains([]string{"create", "mkdir", "unlink", "rmdir", "rename"}, name)
		if changesName && (call.HasFailed() || call.FileID == 0) {
			pending = append(pending, index)
			continue
		}
		if call.HasFailed() && (name == "checkpoint" || (name == "write" || name == "truncate") && call.Offset >= 0 && call.Path != "") {
			call.Name, r.isUncertain[call.Begin] = name, true
		}
		if changesName && addsUndoneCalls && call.Begin < r.restartEvent && r.restartEvent < call.End {
			pending = append(pending, index)
		}
		r.resolved[index] = []trace.Call{call}
	}
	r.findFirstUses()
	for _, index := range pending {
		r.resolveCall(index)
	}
	r.splitKilledWrite()
	h.trace, h.faults = r.buildTrace(), r
}

// findFirstUses also makes a create that has found such an object its creation: an earlier attempt has made the file.
func (r *callResolver) findFirstUses() {
	for _, calls := range r.resolved {
		for index := range calls {
			call := &calls[index]
			if _, isKnown := r.isDirectory[call.FileID]; !isKnown && call.Name == "create" {
				call.Created = true
			}
			r.noteUse(call, call.DirectoryID, path.Dir(call.Path))
			r.noteUse(call, call.NewDirectoryID, path.Dir(call.NewPath))
			r.noteUse(call, call.FileID, call.Path)
			r.noteUse(call, call.ReplacedID, call.NewPath)
		}
	}
}

func (r *callResolver) noteUse(call *trace.Call, id uint64, usedPath string) {
	if _, isKnown := r.isDirectory[id]; !isKnown && id != 0 && !call.HasFailed() {
		r.isDirectory[id], r.firstUses = false, append(r.firstUses, objectUse{id, path.Base(usedPath), call})
	}
}

// hasUnknownCreation reports whether several calls may have created the object with the given ID.
func (r *callResolver) hasUnknownCreation(id uint64) bool {
	return id&anonymousID != 0 || slices.ContainsFunc(r.firstUses, func(use objectUse) bool { return use.id == id })
}

func (r *callResolver) resolveCall(index int) {
	call := r.Calls[index]
	call.Name, call.Created, call.ReplacedID = strings.TrimPrefix(call.Name, trace.FailedPrefix), false, 0
	var calls []trace.Call
	for _, call.DirectoryID = range r.listDirectories(path.Dir(call.Path), &call) {
		if call.Name == "create" || call.Name == "mkdir" {
			calls = append(calls, r.listCreations(call)...)
		}
		for _, call.FileID = range r.listOccupants(nameKey{call.DirectoryID, path.Base(call.Path)}, &call) {
			if call.Name == "rename" {
				for _, call.NewDirectoryID = range r.listDirectories(path.Dir(call.NewPath), &call) {
					calls = append(calls, call)
				}
			} else if call.Name != "mkdir" && r.isDirectory[call.FileID] == (call.Name == "rmdir") {
				calls = append(calls, call)
			}
		}
	}
	if repetition := r.resolved[index]; repetition != nil {
		calls = slices.DeleteFunc(calls, func(undone trace.Call) bool { return undone.FileID == repetition[0].FileID })
		for undone := range calls {
			calls[undone].Offset = undoneOffset
		}
		r.resolved[index] = append(calls, repetition...)
		return
	}
	r.resolved[index], r.isUncertain[call.Begin] = calls, r.Calls[index].HasFailed() || len(calls) > 1
}

// listCreations returns call with each ID that it may have given to a new object.
func (r *callResolver) listCreations(call trace.Call) (calls []trace.Call) {
	ids := []uint64{anonymousID | uint64(call.Begin)}
	for _, use := range r.firstUses {
		if use.name == path.Base(call.Path) && call.Begin < use.call.End {
			ids = append(ids, use.id)
		}
	}
	call.Created = call.Name == "create"
	for _, call.FileID = range ids {
		r.isDirectory[call.FileID], calls = !call.Created, append(calls, call)
	}
	return calls
}

// listDirectories returns the directories that directoryPath may name during call.
func (r *callResolver) listDirectories(directoryPath string, call *trace.Call) (ids []uint64) {
	if directoryPath == "/" || !path.IsAbs(directoryPath) {
		return []uint64{r.rootID}
	}
	for _, parentID := range r.listDirectories(path.Dir(directoryPath), call) {
		ids = append(ids, r.listOccupants(nameKey{parentID, path.Base(directoryPath)}, call)...)
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return !r.isDirectory[id] })
}

// getChangedNames returns the name that call clears and the one that it sets. Either may be zero.
func getChangedNames(call *trace.Call) (source, destination nameKey) {
	own := nameKey{call.DirectoryID, path.Base(call.Path)}
	switch {
	case isCreation(call):
		return source, own
	case call.Name == "rename":
		return own, nameKey{call.NewDirectoryID, path.Base(call.NewPath)}
	case call.Name == "unlink" || call.Name == "rmdir":
		return own, destination
	}
	return source, destination
}

// listOccupants returns the objects that may have the name key during call.
func (r *callResolver) listOccupants(key nameKey, call *trace.Call) (ids []uint64) {
	var placements []*trace.Call
	for _, calls := range r.resolved {
		for index := range calls {
			other := &calls[index]
			source, destination := getChangedNames(other)
			if (source == key || destination == key) && other.End < call.Begin && r.isCertain(other) {
				placements = slices.DeleteFunc(placements, func(placement *trace.Call) bool { return placement.End <= other.Begin })
			}
			if destination == key && other.Begin < call.End {
				placements = append(placements, other)
			}
		}
	}
	for _, placement := range placements {
		ids = append(ids, placement.FileID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// isCertain reports whether the later calls of the execution must see the effect of call. A nil resolver has no fault.
func (r *callResolver) isCertain(call *trace.Call) bool {
	return r == nil || call.Begin == trace.None || !r.mayHaveFailed(call) && call.Begin > r.restartEvent
}

// mayHaveFailed reports whether call stands for one whose effect is unknown.
func (r *callResolver) mayHaveFailed(call *trace.Call) bool {
	return r != nil && (r.isUncertain[call.Begin] || call.Offset == undoneOffset)
}

func (r *callResolver) buildTrace() *trace.Trace {
	t := *r.Trace
	t.Calls, t.Events = nil, slices.Clone(t.Events)
	newIndexes := []int32{trace.None} // Its index is 1 more than that of the call.
	for index, calls := range r.resolved {
		if newIndexes = append(newIndexes, int32(len(t.Calls))); len(calls) == 0 {
			calls = slices.Clone(r.Calls[index : index+1])
			calls[0].Name = trace.FailedPrefix + strings.TrimPrefix(calls[0].Name, trace.FailedPrefix)
		}
		for _, call := range calls {
			call.Parent = newIndexes[call.Parent+1]
			t.Calls = append(t.Calls, call)
		}
	}
	for index := range t.Events {
		t.Events[index].Call = newIndexes[t.Events[index].Call+1]
	}
	return &t
}

// findAnonymousObject returns an object without a known ID that a call may have placed at l, or nil. It prefers the latest one
// whose call has started.
func (j judge) findAnonymousObject(l *location, isDirectory bool) (found *object) {
	for _, current := range slices.Backward(l.updates) {
		if current.destination == l && current.object.id&anonymousID != 0 && current.object.isDirectory == isDirectory {
			if found = current.object; j.hasStarted(current) {
				break
			}
		}
	}
	return found
}
