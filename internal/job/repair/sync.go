package repair

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/result/finding"
)

// syncWindow is the interval in which a sync of one file or directory would have made the call lost durable in time.
type syncWindow struct {
	*timeline
	lost     *scriptCall
	deadline point
	// fileID is that of the file or directory to sync.
	fileID     uint64
	candidates []syncCandidate
}

type syncCandidate struct {
	insertion sourcetext.Insertion
	// isReopening is whether the statement opens the file only to sync it, which is the last resort.
	isReopening bool
	// executionCount estimates how often the statement would run, and distance how far it is from the usual position.
	executionCount, distance int
}

// The parts of syncCandidate.distance.
const (
	beforeCloseDistance = iota
	afterCallDistance
	beforeCallDistance
	frameDistance
)

// proposeSyncs returns a requirement for each sync that lost needs before deadline.
func (t *timeline) proposeSyncs(lost *scriptCall, deadline point) (requirements []Requirement) {
	var fileIDs []uint64
	syncName := finding.GetSyncName(lost.Call)
	switch syncName {
	case "fsync":
		fileIDs = []uint64{lost.FileID}
	case "fsync_dir":
		fileIDs = slices.Compact([]uint64{cmp.Or(lost.NewDirectoryID, lost.DirectoryID), lost.DirectoryID})
	}
	for _, fileID := range fileIDs {
		w := &syncWindow{timeline: t, lost: lost, deadline: deadline, fileID: fileID}
		calls := w.listCalls()
		isSync := func(call *scriptCall) bool {
			return call.Name == syncName && call.FileID == fileID && w.containsPoint(call.getEnd())
		}
		if slices.ContainsFunc(calls, isSync) {
			continue
		}
		isVisited := map[callSite]bool{}
		for _, call := range calls {
			isRelated := slices.Contains([]uint64{call.FileID, call.DirectoryID, call.NewDirectoryID}, fileID)
			if site := getCallSite(call.Call); call.getStart() == deadline || isRelated && !isVisited[site] {
				isVisited[site] = true
				w.addCandidates(call, syncName)
			}
		}
		requirements = append(requirements, w.rankCandidates())
	}
	return requirements
}

func (w *syncWindow) containsPoint(p point) bool {
	return w.isOrdered(w.lost.getEnd(), p) && w.isOrdered(p, w.deadline)
}

// listCalls returns the calls of the two ranks that start or end in the window.
func (w *syncWindow) listCalls() (calls []*scriptCall) {
	for _, rank := range slices.Compact([]int32{w.lost.Rank, w.deadline.rank}) {
		for _, call := range w.calls[rank] {
			if w.containsPoint(call.getStart()) || w.containsPoint(call.getEnd()) {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// addCandidates adds the syncs that can stand before or after the statement of call, in any of its frames.
func (w *syncWindow) addCandidates(call *scriptCall, syncName string) {
	for depth, frame := range call.frames {
		before, after := w.formatHandles(call, frame)
		if syncName == "fsync_dir" {
			before, after = w.formatDirectories(call, depth)
		}
		formatSync := func(argument string) string { return frame.GetReceiver() + "." + syncName + "(" + argument + ")" }
		for index, statement := range frame.Statements {
			isInnermost := index == len(frame.Statements)-1
			if !isInnermost && !statement.IsLoop() {
				continue
			}
			extent := w.findExtent(call, depth, statement)
			repetitions := listCallsThrough(extent, call, depth)
			executionCount := len(listCallsThrough(w.byIndex, call, depth)) / len(repetitions)
			candidate := syncCandidate{executionCount: executionCount, distance: frameDistance * depth}
			if isInnermost && before != "" && w.containsPoint(extent[0].getStart()) {
				distance := beforeCallDistance
				if call.Name == "close" {
					distance = beforeCloseDistance
				}
				w.addCandidate(candidate, statement.InsertBefore(formatSync(before)), distance)
			}
			if after != "" && w.containsPoint(extent[len(extent)-1].getEnd()) && w.keepsOperand(call, extent, repetitions) {
				if insertion, isValid := statement.InsertAfter(formatSync(after)); isValid {
					w.addCandidate(candidate, insertion, afterCallDistance)
				}
			}
		}
	}
}

func (w *syncWindow) addCandidate(candidate syncCandidate, insertion sourcetext.Insertion, distance int) {
	candidate.insertion, candidate.distance = insertion, candidate.distance+distance
	if strings.Contains(insertion.Edit.Text, ".rpartition(") {
		candidate.distance += 2 * frameDistance // A caller may have a name for the directory.
	}
	candidate.isReopening = strings.Contains(insertion.Edit.Text, ".open(")
	w.candidates = append(w.candidates, candidate)
}

// keepsOperand reports whether the handle or path of call still names its file at the end of extent.
func (w *syncWindow) keepsOperand(call *scriptCall, extent, repetitions []*scriptCall) bool {
	isElsewhere := func(other *scriptCall) bool {
		return !slices.Contains([]uint64{other.FileID, other.DirectoryID, other.NewDirectoryID}, w.fileID)
	}
	invalidatingNames := []string{"close", "unlink"}
	if finding.GetSyncName(w.lost.Call) == "fsync_dir" {
		invalidatingNames = []string{"rename", "rmdir"}
	}
	return !slices.ContainsFunc(repetitions, isElsewhere) && !slices.ContainsFunc(extent, func(other *scriptCall) bool {
		return other.index >= call.index && other.FileID == w.fileID && slices.Contains(invalidatingNames, other.Name)
	})
}

// formatHandles returns expressions for a handle of the file before and after call. Either may be "".
func (w *syncWindow) formatHandles(call *scriptCall, frame sourcetext.Frame) (before, after string) {
	formatOpen := func(index int) string {
		if argument := frame.FormatArgument(index); argument != "" {
			return frame.GetReceiver() + ".open(" + argument + ")"
		}
		return ""
	}
	if call.FileID != w.fileID {
		return "", ""
	}
	switch call.Name {
	case "create", "open":
		return "", cmp.Or(frame.FormatResult(), formatOpen(0))
	case "rename":
		return formatOpen(0), formatOpen(1)
	case "unlink":
		return formatOpen(0), ""
	}
	return frame.FormatArgument(0), frame.FormatArgument(0)
}

// formatDirectories returns expressions for the path of the directory before and after call. Either may be "".
func (w *syncWindow) formatDirectories(call *scriptCall, depth int) (before, after string) {
	frame, example := call.frames[depth], call
	if call.FileID == w.fileID {
		return frame.FormatArgument(0), ""
	}
	if call.DirectoryID != w.fileID && call.NewDirectoryID != w.fileID {
		example, depth = w.lost, len(w.lost.frames)-1 // Only a constant path is in scope at an unrelated call.
	}
	argumentIndex := slices.Index([]uint64{example.DirectoryID, example.NewDirectoryID}, w.fileID)
	var directories []string
	for _, other := range listCallsThrough(w.byIndex, example, depth) {
		directories = append(directories, path.Dir([]string{other.Path, other.NewPath}[argumentIndex]))
	}
	expression := frame.FormatParent(argumentIndex)
	switch directories = slices.Compact(directories); {
	case len(directories) == 1 && (example != call || !w.isUsedBySetup(frame)):
		expression = syntax.Quote(directories[0], false)
	case example != call || expression == "":
		return "", ""
	case slices.Contains(directories, "/") || w.isUsedBySetup(frame):
		expression += ` or "/"`
	}
	return expression, expression
}

// isUsedBySetup reports whether the setup makes a call through the line of frame.
func (t *timeline) isUsedBySetup(frame sourcetext.Frame) bool {
	isVisited := map[int32]bool{}
	for index, call := range t.trace.Calls {
		if t.byIndex[index] == nil && call.Site >= 0 && !isVisited[call.Site] {
			if isVisited[call.Site] = true; slices.Contains(t.trace.Sites[call.Site].ListFrames(), frame.Site) {
				return true
			}
		}
	}
	return false
}

func (w *syncWindow) rankCandidates() (alternatives Requirement) {
	slices.SortStableFunc(w.candidates, func(a, b syncCandidate) int {
		return cmp.Or(cmp.Compare(a.executionCount, b.executionCount), cmp.Compare(a.distance, b.distance))
	})
	for _, isReopening := range []bool{false, true} {
		for _, candidate := range w.candidates {
			if candidate.isReopening == isReopening {
				alternatives = alternatives.addChange(candidate.insertion)
			}
		}
	}
	return alternatives
}
