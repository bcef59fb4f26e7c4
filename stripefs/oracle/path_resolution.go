package oracle

import (
	"fmt"
	"path"
	"sort"
	"strings"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// The contract follows the IDs that the calls report. This file requires that those are the objects which their paths name.

// pathResolver finds the objects that a path must name during a call.
type pathResolver struct {
	*history
	// latestEnds has, for each update of a location, the latest End of the updates before it.
	latestEnds map[*location][]int32
}

// buildResolutionPhases returns a phase that fails after the first call on another object than its path names, or none.
func (h *history) buildResolutionPhases() []task.Phase {
	r := pathResolver{h, map[*location][]int32{}}
	for index := range h.trace.Calls {
		call := &h.trace.Calls[index]
		if name := r.findWrongPath(call); name != "" {
			expected := fmt.Sprintf("that the %s at %s acts on the object with this path", call.Name, h.getSource(call))
			return []task.Phase{newFailingPhase(call.End, newFailure(damageWrongIdentity, name, expected, "another object"))}
		}
	}
	return nil
}

// findWrongPath returns "" unless a path of call is known to name another object than call reports.
func (r pathResolver) findWrongPath(call *trace.Call) string {
	if call.Begin == trace.None {
		return ""
	}
	type claim struct {
		name string
		id   uint64
	}
	var claims []claim
	switch {
	case isCreation(call):
		claims = []claim{{path.Dir(call.Path), call.DirectoryID}}
	case call.Name == "rename":
		claims = []claim{{call.Path, call.FileID}, {path.Dir(call.NewPath), call.NewDirectoryID}}
	case call.Name == "create", call.Name == "open", call.Name == "unlink", call.Name == "rmdir", call.Name == "fsync_dir":
		claims = []claim{{call.Path, call.FileID}}
	}
	for _, current := range claims {
		if named, isKnown := r.resolvePath(current.name, call); isKnown && current.id != 0 && (named == nil || named.id != current.id) {
			return current.name
		}
	}
	return ""
}

// resolvePath returns the object that has the path name throughout call, or nil if none has.
func (r pathResolver) resolvePath(name string, call *trace.Call) (named *object, isKnown bool) {
	named = r.root
	for component := range strings.SplitSeq(strings.TrimPrefix(name, "/"), "/") {
		if component == "" {
			continue
		}
		if named == nil || named.children[component] == nil {
			return nil, true
		}
		if named, isKnown = r.findOccupant(named.children[component], call); !isKnown {
			return nil, false
		}
	}
	return named, true
}

// findOccupant knows the occupant of l during call if one update of l follows all earlier ones and happens before call, and no other
// begins before call ends.
func (r pathResolver) findOccupant(l *location, call *trace.Call) (occupant *object, isKnown bool) {
	if r.latestEnds[l] == nil {
		ends := []int32{trace.None, trace.None}
		for _, current := range l.updates[1:] {
			ends = append(ends, max(ends[len(ends)-1], current.call.End))
		}
		r.latestEnds[l] = ends
	}
	index := sort.Search(len(l.updates), func(index int) bool { return !l.updates[index].isInitial() && l.updates[index].call.Begin > call.End }) - 1
	if l.updates[index].call == call {
		index--
	}
	last := l.updates[index]
	if !last.isInitial() && (r.latestEnds[l][index] > last.call.Begin || !r.order.HappensBefore(last.call.End, call.Begin)) {
		return nil, false
	}
	if last.destination != l {
		return nil, true
	}
	return last.object, true
}
