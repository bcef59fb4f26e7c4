package finding

import (
	"cmp"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// nameChange gives the file at source the name target. An empty source is a creation, and an empty target a removal.
type nameChange struct {
	source, target string
	isLink         bool
}

// listNameChanges returns the changes of the namespace of s, and the index of the first one after its file has got its path.
func (s side) listNameChanges(t *trace.Trace) (changes []nameChange, start int) {
	if s.call == nil {
		for index := range t.Events {
			switch event := &t.Events[index]; {
			case event.Process != s.event.Process:
			case event.NewPath != "" || event.Op == trace.Unlink || event.Op == trace.Rmdir:
				changes = append(changes, nameChange{event.Path, event.NewPath, event.Op == trace.Link})
			case event.Op == trace.Create || event.Op == trace.Mkdir || event.Op == trace.Symlink:
				changes = append(changes, nameChange{target: event.Path})
			}
			if int32(index) == s.Event {
				start = len(changes)
			}
		}
		return changes, start
	}
	// A call on a handle has the path with which the file was opened, even after a rename.
	usesHandle, isEarlier := slices.Contains([]string{"write", "truncate", "fsync", "close"}, s.call.Name), true
	hasOpening := false
	for index := range t.Calls {
		call := &t.Calls[index]
		switch {
		case getRenamedPath(call) != "" || call.Name == "unlink" || call.Name == "rmdir":
			changes = append(changes, nameChange{source: call.Path, target: call.NewPath})
		case call.Created || call.Name == "mkdir":
			changes = append(changes, nameChange{target: call.Path})
		}
		isOpening := (call.Name == "create" || call.Name == "open") && call.FileID == s.call.FileID && call.Path == s.call.Path
		if isEarlier && (isOpening || !usesHandle || !hasOpening) {
			start, hasOpening = len(changes), hasOpening || isOpening
		}
		isEarlier = isEarlier && call != s.call
	}
	return changes, start
}

// getFinalPath follows the side's file through its renames and links, and returns the first of its names that is not temporary,
// or else the last. A name is temporary if it does not exist at the end, or if its files move on to different names.
func (s side) getFinalPath(t *trace.Trace) string {
	if s.event == nil {
		return ""
	}
	names := []string{cmp.Or(s.getNewPath(), s.Path)}
	changes, start := s.listNameChanges(t)
	current := slices.Clone(names)
	for _, change := range changes[start:] {
		isOwn := slices.Contains(current, change.source)
		current = slices.DeleteFunc(current, func(name string) bool { return name == change.target || name == change.source && !change.isLink })
		if isOwn && change.target != "" {
			names, current = append(names, change.target), append(current, change.target)
		}
	}
	for _, name := range names[:len(names)-1] {
		if !isTemporaryName(name, changes) {
			return name
		}
	}
	return names[len(names)-1]
}

func isTemporaryName(name string, changes []nameChange) (isRemoved bool) {
	var target string
	for _, change := range changes {
		if change.target == name {
			isRemoved = false
		} else if change.source == name {
			if target = cmp.Or(target, change.target); change.target != "" && change.target != target {
				return true
			}
			isRemoved = !change.isLink
		}
	}
	return isRemoved
}

// getPublishedPath is getFinalPath after the later renames of its directories, whose temporary names may be random too.
func (s side) getPublishedPath(t *trace.Trace) string {
	final := s.getFinalPath(t)
	if !path.IsAbs(final) {
		return final
	}
	return path.Join(listRenames(t).getFinalName(path.Dir(final), s.Event), path.Base(final))
}
