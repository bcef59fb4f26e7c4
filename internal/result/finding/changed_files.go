package finding

import (
	"cmp"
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
// If cause loses a write, it also covers describeWriteRanges.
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
	writeRuns := map[history][]writeRun{}
	latestCalls, latestPaths, isDataLost := map[history]fileCall{}, map[int32]string{}, o.first.Call == "write"
	for _, call := range calls {
		process, pattern := t.Events[call.event].Process, GetPathPattern(call.finalPath)
		isParentSync := call.isSync && isParent[pattern] || call.name == "syncfs"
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
		switch runs := writeRuns[key]; {
		case call.name == "write" && previous.name == "write":
			runs[len(runs)-1].writes = append(runs[len(runs)-1].writes, call)
		case call.name == "write":
			writeRuns[key] = append(runs, writeRun{writes: []fileCall{call}})
		case previous.name == "write":
			runs[len(runs)-1].isSynced = call.isSync && !hasMark
		}
		if latestCalls[key] = call; hasMark || previous.name != call.name {
			pairs = append(pairs, fmt.Sprintln(call.finalPath, previous.name, hasMark, call.name))
		}
	}
	for key, runs := range writeRuns {
		if isDataLost && len(runs) > 1 && slices.ContainsFunc(runs, func(run writeRun) bool { return run.isSynced }) {
			pairs = append(pairs, fmt.Sprintln(key.finalPath, describeWriteRanges(runs)))
		}
	}
	slices.Sort(pairs)
	return hashFields(pairs)
}

// writeRun holds consecutive writes of one process to one file. isSynced is whether a sync follows them before any mark or other call.
type writeRun struct {
	writes   []fileCall
	isSynced bool
}

// describeWriteRanges lists, in the order of the offsets, the run of each write and the length of each unsynced one. The offsets
// themselves vary with the length of the synced data, and with the appends of other processes.
func describeWriteRanges(runs []writeRun) string {
	type writeRange struct {
		offset                   int64
		runIndex, unsyncedLength int
	}
	var ranges []writeRange
	for runIndex, run := range runs {
		for _, write := range run.writes {
			if run.isSynced {
				write.length = 0
			}
			ranges = append(ranges, writeRange{write.offset, runIndex, write.length})
		}
	}
	slices.SortStableFunc(ranges, func(a, b writeRange) int { return cmp.Compare(a.offset, b.offset) })
	// Adjacent ranges of one run are merged, because their order and number vary with the schedule and the buffering.
	var merged []writeRange
	for _, r := range ranges {
		if len(merged) == 0 || merged[len(merged)-1].runIndex != r.runIndex {
			merged = append(merged, writeRange{runIndex: r.runIndex})
		}
		merged[len(merged)-1].unsyncedLength += r.unsyncedLength
	}
	return fmt.Sprint(merged)
}

// fileCall is a change or a sync that the program begins at event. finalPath is "" if it later removes the file.
type fileCall struct {
	event           int32
	name, finalPath string
	isSync          bool
	// offset and length are those of a write.
	offset int64
	length int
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
		calls = append(calls, fileCall{int32(index), call.Name, getFinalPath(call.Path), strings.Contains(call.Name, "sync"), call.Offset, len(call.Data)})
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
	return trace.Call{
		Name: event.Op.String(), Path: path.Join(root, event.Path), NewPath: path.Join(root, event.NewPath), Offset: event.Offset, Data: event.Data,
	}
}
