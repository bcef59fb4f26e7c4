package check

import (
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// fileVersion is a content of a file, as the Write and Truncate events that build it. Versions share their data.
type fileVersion struct {
	changes []trace.Event
	size    int64
	// hasLinks is whether the file has ever had a second name.
	hasLinks bool
}

func (v *fileVersion) applyChange(change trace.Event) {
	v.changes, v.size = append(v.changes, change), max(v.size, change.Offset+int64(len(change.Data)))
	if change.Op == trace.Truncate {
		v.size = change.Offset
	}
}

// readRange returns the bytes of v from offset, at most length of them unless that is negative.
func (v *fileVersion) readRange(offset, length int64) string {
	if available := max(v.size-offset, 0); length < 0 || length > available {
		length = available
	}
	data := make([]byte, length)
	for _, change := range v.changes {
		if tail := data[min(max(change.Offset-offset, 0), length):]; change.Op == trace.Truncate {
			clear(tail)
		} else {
			copy(tail, change.Data[min(max(offset-change.Offset, 0), int64(len(change.Data))):])
		}
	}
	return string(data)
}

var callOps = map[string]trace.Op{
	"create": trace.Create, "write": trace.Write, "truncate": trace.Truncate, "rename": trace.Rename,
	"unlink": trace.Unlink, "fsync": trace.Fsync, "sync_range": trace.Fsync,
}

// currentPaths is indexed by trace.Call.FileID. The Path of a call on a handle is that of its open, which a rename outdates.
type currentPaths map[uint64]string

// applyCall returns the path that the operand of call has at its beginning.
func (p currentPaths) applyCall(call trace.Call) string {
	_, isFile := p[call.FileID]
	switch {
	case call.Name == "create":
		p[call.FileID] = call.Path
	case call.Name == "rename" && isFile:
		p[call.FileID] = call.NewPath
	case call.Name == "rename":
		for id, filePath := range p {
			if strings.HasPrefix(filePath, call.Path+"/") {
				p[id] = call.NewPath + filePath[len(call.Path):]
			}
		}
	case isFile:
		return p[call.FileID]
	}
	return call.Path
}

// listProgramEvents returns the calls of a traced program with the paths that a check uses. A Syncfs follows the setup
// and the last call.
func listProgramEvents(t *trace.Trace) (events []trace.Event) {
	phases := [2][]trace.Event{t.Setup, t.Events}
	if len(t.Calls) > 0 {
		phases = [2][]trace.Event{}
	}
	paths := currentPaths{}
	for _, call := range t.Calls {
		event := trace.Event{Op: callOps[call.Name], Path: paths.applyCall(call), NewPath: call.NewPath, Offset: call.Offset, Data: call.Data}
		if call.Begin == trace.None {
			phases[0] = append(phases[0], event)
		} else {
			phases[1] = append(phases[1], event)
		}
	}
	for _, phase := range phases {
		for _, event := range phase {
			if len(t.Calls) == 0 {
				root := "/" + t.Processes[event.Process]
				event.Path, event.NewPath = root+event.Path, root+event.NewPath
			}
			events = append(events, event)
		}
		events = append(events, trace.Event{Op: trace.Syncfs})
	}
	return events
}

// listVersions returns the contents that each path has in the uncrashed run of a traced program: at its start, at each
// sync, after each rename to the path, and at its end.
func listVersions(t *trace.Trace) map[string][]fileVersion {
	versions, files := map[string][]fileVersion{}, map[string]*fileVersion{}
	type origin struct {
		file        *fileVersion
		changeCount int
	}
	lastOrigins := map[string]origin{}
	addVersion := func(filePath string) {
		if f := files[filePath]; f != nil && lastOrigins[filePath] != (origin{f, len(f.changes)}) {
			versions[filePath], lastOrigins[filePath] = append(versions[filePath], *f), origin{f, len(f.changes)}
		}
	}
	for _, event := range listProgramEvents(t) {
		switch f := files[event.Path]; {
		case event.Op == trace.Create:
			files[event.Path] = &fileVersion{}
		case event.Op == trace.Unlink:
			delete(files, event.Path)
		case event.Op == trace.Link || event.Op == trace.Rename:
			oldPaths := []string{event.Path}
			if f == nil { // A directory.
				oldPaths = slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(other string) bool {
					return !strings.HasPrefix(other, event.Path+"/")
				})
			}
			for _, oldPath := range oldPaths {
				moved, newPath := files[oldPath], event.NewPath+oldPath[len(event.Path):]
				if event.Op == trace.Rename {
					delete(files, oldPath)
				}
				files[newPath], moved.hasLinks = moved, moved.hasLinks || event.Op == trace.Link
				addVersion(newPath)
			}
		case event.Op == trace.Syncfs:
			for filePath := range files {
				addVersion(filePath)
			}
		case f == nil || event.Handle != 0:
		case event.Op.IsSync() && f.hasLinks:
			for filePath, other := range files {
				if other == f {
					addVersion(filePath)
				}
			}
		case event.Op.IsSync():
			addVersion(event.Path)
		case event.Op == trace.Write || event.Op == trace.Truncate:
			f.applyChange(event)
		}
	}
	return versions
}
