package finding

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// ListChangedPatterns returns the sorted patterns of the final paths of the files that t changes and does not remove.
// The paths have the form of report.Finding.Files.
func ListChangedPatterns(t *trace.Trace) (patterns []string) {
	for _, call := range listFileCalls(t) {
		if !call.isSync {
			patterns = append(patterns, call.finalPath)
		}
	}
	patterns = sortDistinct(patterns)
	for index, filePath := range patterns {
		patterns[index] = GetPathPattern(filePath)
	}
	return sortDistinct(patterns)
}

// hashFileCalls returns report.Finding.FileCallsHash. For each file whose final path has the pattern of a side of cause, it covers that
// path and the pairs of consecutive calls of one process. A sync of their directory counts for the file that its process has changed last.
func hashFileCalls(g *persistence.Graph, failure task.Failure, cause Cause) string {
	t := g.Trace
	if failure.Layer != task.Application || t.KeepsFormerFindings || t.System.ProgramPath != "" || script.IsRecordingOfRun(t) {
		return ""
	}
	o := resolveCause(g, failure.Layer, cause)
	if _, faulty := selectFaultySide(g, o); faulty.event == nil || hasSourceLine(t, faulty.call) {
		return ""
	}
	calls, isOfCause, isParent := listFileCalls(t), map[string]bool{}, map[string]bool{}
	for _, call := range calls {
		isSide := func(s side) bool {
			return s.call != nil && s.call.Begin == call.event || s.call == nil && s.Event == call.event
		}
		if isSide(o.first) || isSide(o.second) {
			pattern := GetPathPattern(call.finalPath)
			isOfCause[pattern], isParent[path.Dir(pattern)] = true, true
		}
	}
	if len(isOfCause) == 0 || isOfCause[""] {
		return ""
	}
	type history struct {
		process   int32
		finalPath string
	}
	var marks []int32
	for index := range t.Events {
		if t.Events[index].Op == trace.Mark {
			marks = append(marks, int32(index))
		}
	}
	var pairs []string
	latestCalls, latestPaths, isDataLost := map[history]fileCall{}, map[int32]string{}, o.first.Call == "write"
	for _, call := range calls {
		process, pattern := t.Events[call.event].Process, GetPathPattern(call.finalPath)
		isParentSync := call.isSync && isParent[pattern]
		switch {
		case isParentSync && isDataLost: // Its position varies with the schedule, and does not make data durable.
			pairs = append(pairs, call.finalPath)
			continue
		case isParentSync:
			call.name, call.finalPath = "fsync_dir "+call.finalPath, latestPaths[process]
		case !isOfCause[pattern]:
			continue
		}
		key := history{process, call.finalPath}
		previous, hasPrevious := latestCalls[key]
		latestPaths[process] = call.finalPath
		start, _ := slices.BinarySearch(marks, previous.event)
		end, _ := slices.BinarySearch(marks, call.event)
		// Other processes print at any time, so a mark counts only where it can make the sync of the lost call too late.
		hasMark := hasPrevious && call.isSync && (isDataLost || isParentSync) && slices.ContainsFunc(marks[start:end], func(mark int32) bool {
			return g.Order.HappensBefore(previous.event, mark) && g.Order.HappensBefore(mark, call.event)
		})
		if latestCalls[key] = call; hasMark || previous.name != call.name {
			pairs = append(pairs, fmt.Sprintln(call.finalPath, previous.name, hasMark, call.name))
		}
	}
	slices.Sort(pairs)
	return hashFields(pairs)
}

// fileCall is a change or a sync that the program begins at event. finalPath is "" if it later removes the file.
type fileCall struct {
	event           int32
	name, finalPath string
	isSync          bool
}

// listFileCalls returns the calls of t in the order of their events.
func listFileCalls(t *trace.Trace) (calls []fileCall) {
	// finalPaths has "" for a path that a later call removes.
	finalPaths := map[string]string{"/": "/", ".": ""}
	var getFinalPath func(string) string
	getFinalPath = func(filePath string) string {
		if final, isKnown := finalPaths[filePath]; isKnown {
			return final
		} else if parent := getFinalPath(path.Dir(filePath)); parent != "" {
			return path.Join(parent, path.Base(filePath))
		}
		return ""
	}
	for index := len(t.Events) - 1; index >= 0; index-- {
		call := findFileCall(t, &t.Events[index])
		switch call.Name {
		case "":
			continue
		case "unlink", "rmdir":
			finalPaths[call.Path] = ""
		case "rename", "link":
			finalPaths[call.Path] = getFinalPath(call.NewPath)
		}
		calls = append(calls, fileCall{int32(index), call.Name, getFinalPath(call.Path), strings.Contains(call.Name, "sync")})
	}
	slices.Reverse(calls)
	return calls
}

// findFileCall returns the name and the paths of the program's change or sync that begins with event, or else no name.
func findFileCall(t *trace.Trace, event *trace.Event) trace.Call {
	if event.Op == trace.CallBegin {
		if call := &t.Calls[event.Call]; call.Parent == trace.None && (GetSyncName(call) != "" || strings.HasPrefix(call.Name, "fsync")) {
			return *call
		}
	}
	if len(t.Calls) > 0 || !event.Op.IsDiskCall() {
		return trace.Call{}
	}
	root := "/"
	if t.Workload.Main != "" { // A script sees each disk as a directory.
		root += t.Processes[event.Process]
	}
	return trace.Call{Name: event.Op.String(), Path: path.Join(root, event.Path), NewPath: path.Join(root, event.NewPath)}
}
