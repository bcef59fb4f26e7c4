package finding

import (
	"cmp"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// nameChange gives the file at source the name target. An empty source is a creation, and an empty target a removal.
type nameChange struct {
	event          int32
	source, target string
}

// nameUse is the history of one path of one namespace.
type nameUse struct {
	// changes have the path as their source or target, and are in the order of their events.
	changes []nameChange
	// isInitial is whether the path exists before the run.
	isInitial bool
	// publications has the ascending events that rename or link a file to the path, which keeps it while the program writes or prints.
	publications []int32
	// sources and targets have the stable patterns of the paths from and to which the run renames or links its files.
	sources, targets map[string]bool
}

// existsAtEnd treats a link like a rename, because a program that publishes by a link may leave its temporary name.
func (u *nameUse) existsAtEnd(name string) bool { return u.changes[len(u.changes)-1].target == name }

// findNextChange returns the first change after event, or the zero value.
func (u *nameUse) findNextChange(event int32) nameChange {
	index := u.countChanges(event)
	if index == len(u.changes) {
		return nameChange{}
	}
	return u.changes[index]
}

// findArrival returns the last change up to event that gives a file the name of u.
func (u *nameUse) findArrival(name string, event int32) (arrival nameChange, exists bool) {
	for _, change := range slices.Backward(u.changes[:u.countChanges(event)]) {
		if change.target == name {
			return change, true
		}
	}
	return nameChange{}, false
}

// countChanges returns the number of changes up to event.
func (u *nameUse) countChanges(event int32) int {
	count, _ := slices.BinarySearchFunc(u.changes, event+1, func(change nameChange, event int32) int { return cmp.Compare(change.event, event) })
	return count
}

// scopedName is a path in the namespace of a server's process, or of the client calls if process is trace.None.
type scopedName struct {
	process int32
	path    string
}

// openedFile is a file with the path by which it was opened.
type openedFile struct {
	fileID uint64
	path   string
}

// nameHistory follows the files of a trace through their renames and links.
type nameHistory struct {
	uses map[scopedName]*nameUse
	// openEvents has the first event that opens a file. A call on a handle keeps that path, even after a rename.
	openEvents map[openedFile]int32
	renames    renameList
	// progressEvents has the ascending events at which the program writes or prints.
	progressEvents []int32
}

// newNameHistory takes time linear in the size of t.
func newNameHistory(t *trace.Trace) *nameHistory {
	h := &nameHistory{uses: map[scopedName]*nameUse{}, openEvents: map[openedFile]int32{}, renames: listRenames(t)}
	for index := range t.Calls {
		call := &t.Calls[index]
		key := openedFile{call.FileID, call.Path}
		if _, isOpened := h.openEvents[key]; !isOpened && call.Begin != trace.None && (call.Name == "create" || call.Name == "open") {
			h.openEvents[key] = call.Begin
		}
		switch {
		case getRenamedPath(call) != "" || call.Name == "unlink" || call.Name == "rmdir":
			h.addChange(trace.None, nameChange{call.Begin, call.Path, call.NewPath})
		case call.Created || call.Name == "mkdir":
			h.addChange(trace.None, nameChange{call.Begin, "", call.Path})
		case call.Name == "write":
			h.progressEvents = append(h.progressEvents, call.Begin)
		}
	}
	addEvent := func(index int32, event *trace.Event) {
		switch {
		case event.NewPath != "" || event.Op == trace.Unlink || event.Op == trace.Rmdir:
			h.addChange(event.Process, nameChange{index, event.Path, event.NewPath})
		case event.Op == trace.Create || event.Op == trace.Mkdir || event.Op == trace.Symlink:
			h.addChange(event.Process, nameChange{index, "", event.Path})
		case event.Op == trace.Mark || event.Op == trace.Write && len(t.Calls) == 0:
			h.progressEvents = append(h.progressEvents, index)
		}
	}
	for index := range t.Setup {
		addEvent(trace.None, &t.Setup[index])
	}
	for index := range t.Events {
		addEvent(int32(index), &t.Events[index])
	}
	slices.Sort(h.progressEvents)
	for name, use := range h.uses {
		slices.SortStableFunc(use.changes, func(a, b nameChange) int { return cmp.Compare(a.event, b.event) })
		for index, next := range use.changes[1:] {
			if change := use.changes[index]; change.source != "" && change.target == name.path && h.hasProgress(change.event, next.event) {
				use.publications = append(use.publications, change.event)
			}
		}
	}
	return h
}

// addChange takes a change of the setup if change.event is trace.None.
func (h *nameHistory) addChange(process int32, change nameChange) {
	for _, name := range []string{change.source, change.target} {
		key := scopedName{process, name}
		if name == "" {
			continue
		} else if h.uses[key] == nil {
			h.uses[key] = &nameUse{sources: map[string]bool{}, targets: map[string]bool{}}
		}
		use := h.uses[key]
		switch use.changes = append(use.changes, change); {
		case change.event == trace.None:
			use.isInitial = name == change.target
		case change.source == "" || change.target == "":
		case name == change.target:
			use.sources[GetStablePath(change.source)] = true
		default:
			use.targets[GetStablePath(change.target)] = true
		}
	}
}

// locateFile returns a name of the file of s, the process of its namespace, and an event just after which the file has that name.
func (h *nameHistory) locateFile(s side) (name string, process, event int32) {
	name = cmp.Or(s.getNewPath(), s.Path)
	if s.call == nil {
		return name, s.event.Process, s.Event
	}
	if opening, isOpened := h.openEvents[openedFile{s.call.FileID, name}]; isOpened && s.getNewPath() == "" {
		return name, trace.None, min(s.call.Begin, opening)
	}
	return name, trace.None, s.call.Begin
}

// getInitialPath returns the path that the file of s had before the run, or "" if the run has created it.
func (h *nameHistory) getInitialPath(s side) string {
	name, process, event := h.locateFile(s)
	for use := h.uses[scopedName{process, name}]; use != nil; use = h.uses[scopedName{process, name}] {
		arrival, exists := use.findArrival(name, event)
		switch {
		case !exists || arrival.source == "" && arrival.event != trace.None:
			return ""
		case arrival.event == trace.None:
			return name
		}
		name = arrival.source
		event = arrival.event - 1
	}
	return ""
}

// getFinalPath returns the name under which the program keeps the file of s: the first of its names that is not temporary.
// A temporary name may be random, or serve several files. So may a later name, such as that of a backup.
func (h *nameHistory) getFinalPath(s side) string {
	if s.event == nil {
		return ""
	}
	name, process, event := h.locateFile(s)
	for visited := []string{name}; h.uses[scopedName{process, name}] != nil; visited = append(visited, name) {
		next := h.uses[scopedName{process, name}].findNextChange(event)
		if next.source != name || next.target == "" || slices.Contains(visited, next.target) || !h.leavesTemporaryName(process, next, len(visited) == 1) {
			break
		}
		name, event = next.target, next.event
	}
	return name
}

// leavesTemporaryName reports whether the target of change, a rename or link, identifies the file better than its source.
// isFirst is whether the source is the path of the operation that is being named.
func (h *nameHistory) leavesTemporaryName(process int32, change nameChange, isFirst bool) bool {
	source, target := h.uses[scopedName{process, change.source}], h.uses[scopedName{process, change.target}]
	isKept, isScratch := target.existsAtEnd(change.target), !source.isInitial && len(source.sources) == 0
	replacesInitialFile, isShared := isKept && target.isInitial, len(source.targets) > 1
	isNextVersion := isScratch && len(target.publications) > 0 && target.publications[0] < source.changes[0].event
	switch next := target.findNextChange(change.event); {
	case len(target.sources) > 1 && next.source != "" && next.target == "" && !h.hasProgress(change.event, next.event) && !isNextVersion:
		return false // The target only serves to remove files.
	case source.existsAtEnd(change.source): // The target is a backup, unless the source is a temporary file that remains.
		return isKept && isShared && (isScratch || replacesInitialFile) || isScratch && replacesInitialFile
	case !isScratch && target.changes[len(target.changes)-1].target == "": // The file is removed through the target.
		if isFirst && len(source.sources) == 0 && source.changes[len(source.changes)-1].target != "" {
			// The source may be a temporary file that an earlier run has left.
			return isShared || len(target.sources) == 1 && len(target.publications) > 0
		}
		return isShared && !source.isInitial
	}
	return isFirst || isShared || replacesInitialFile && !source.isInitial
}

// hasProgress reports whether the program writes or prints between the events start and end.
func (h *nameHistory) hasProgress(start, end int32) bool {
	index, _ := slices.BinarySearch(h.progressEvents, start)
	return index < len(h.progressEvents) && h.progressEvents[index] < end
}

// getPublishedPath is getFinalPath after the later renames of its directories, whose temporary names may be random too.
func (h *nameHistory) getPublishedPath(s side) string {
	final := h.getFinalPath(s)
	if !path.IsAbs(final) {
		return final
	}
	return path.Join(h.renames.getFinalName(path.Dir(final), s.Event), path.Base(final))
}
