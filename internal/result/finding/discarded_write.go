package finding

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// attributeToDiscardedWrite returns the cause that describes x. Where a disk can expose stale data, recovery must discard an
// unsynced append even if it has persisted. The witness then loses nothing, although a sync is missing.
func attributeToDiscardedWrite(g *persistence.Graph, failure task.Failure, x Example) Cause {
	t := g.Trace
	missing, present := x.Cause.SplitNodes()
	deadline, repair := GetCall(g, failure.Layer, present), GetCall(g, failure.Layer, missing)
	if failure.Layer != task.Application || deadline == nil ||
		!slices.ContainsFunc(t.Servers, func(server trace.Server) bool { return persistence.ExposesStaleData(server.Model) }) ||
		!IsProcessKill(g, x.Witness) {
		return x.Cause
	}
	cause, renames, isChecked := x.Cause, listRenames(t), newCheckedPathTest(t)
	for _, node := range listUnsyncedAppends(g, x.Witness) {
		call := GetCall(g, failure.Layer, node)
		if !g.Order.HappensBefore(call.End, g.GetEvent(present)) {
			continue
		}
		if deadline.Name == "fsync" { // It publishes all appends of its file, server by server.
			if later := findLaterWrite(g, x.Witness, call); later != NoNode && isSyncOf(deadline, call) {
				return Cause{report.Order, node, later}
			}
			continue
		}
		names, _ := renames.listNames(t, g.GetEvent(node))
		isDamaged := slices.Contains(names, failure.File) && (repair == nil || call.Rank == deadline.Rank) || repair != nil && isSyncOf(repair, call)
		isRelated := call.FileID == deadline.FileID || slices.ContainsFunc(names, func(name string) bool {
			return isChecked(name) || GetPathPattern(name) == GetPathPattern(failure.File) ||
				GetPathPattern(path.Base(name)) == "*" && isChecked(path.Dir(name)) // The check computes such a name.
		})
		if isDamaged || missing == NoNode && isRelated && (failure.File == "" || !IsFileCertain(failure)) {
			if cause = (Cause{report.Durability, node, present}); g.IsPersist(present) {
				cause.Kind = report.Order
			}
		}
		if isDamaged {
			break
		}
	}
	return cause
}

// FindDiscardedWrite returns the cause of x if that is an unsynced append which recovery discards.
func FindDiscardedWrite(g *persistence.Graph, failure task.Failure, x Example) (cause Cause, isFound bool) {
	cause = attributeToDiscardedWrite(g, failure, x)
	return cause, cause != x.Cause
}

// IsDiscardedWrite reports whether the witness of found lacks a completed write although no server loses power.
func IsDiscardedWrite(found report.Finding) bool {
	if len(found.CrashedServers) > 0 || len(found.Orderings) == 0 {
		return false
	}
	o := found.Orderings[0]
	return o.Kind != report.Atomicity && o.First.Call == "write" && o.First.Event < o.Second.Event
}

// IsInScriptRun reports whether the run of a script makes the call of node.
func IsInScriptRun(g *persistence.Graph, node persistence.Node) bool {
	t, call := g.Trace, GetCall(g, task.Application, node)
	if !sourcetext.IsRecordingOfRun(t) || !hasSourceLine(t, call) {
		return false
	}
	frames := t.Sites[call.Site].ListFrames()
	return frames[len(frames)-1].Function == "run"
}

// findLaterWrite returns the last data node in crash of a later write to the file of call from another line, or NoNode.
func findLaterWrite(g *persistence.Graph, crash persistence.Set, call *trace.Call) persistence.Node {
	later := NoNode
	for node := range crash.GetNodes() {
		if other := GetCall(g, task.Application, node); other != nil && g.IsPersist(node) && getEvent(g, node).Op == trace.Write &&
			other.Name == "write" && other.FileID == call.FileID && other.Site != call.Site && other.Begin > call.End {
			later = node
		}
	}
	return later
}

// listUnsyncedAppends returns a data node of the first write of each file that, in crash, has returned and ends past the synced length.
func listUnsyncedAppends(g *persistence.Graph, crash persistence.Set) (nodes []persistence.Node) {
	t := g.Trace
	lengths, appends := map[uint64]int64{}, map[uint64]*trace.Call{}
	for index := range t.Calls {
		call := &t.Calls[index]
		end := call.Offset + int64(len(call.Data))
		switch {
		case call.Begin != trace.None && (call.End == trace.None || !crash.Contains(g.GetEventNode(call.End))):
		case call.Name == "fsync":
			delete(appends, call.FileID)
		case call.Name == "create" || call.Name == "truncate":
			lengths[call.FileID] = min(lengths[call.FileID], call.Offset)
		case call.Name == "write" && end > lengths[call.FileID]:
			if lengths[call.FileID] = end; appends[call.FileID] == nil && call.Begin != trace.None {
				appends[call.FileID] = call
			}
		}
	}
	for node := range crash.GetNodes() {
		call, event := GetCall(g, task.Application, node), getEvent(g, node)
		if call != nil && appends[call.FileID] == call && g.IsPersist(node) && event.Op == trace.Write &&
			persistence.ExposesStaleData(t.Servers[event.Process].Model) {
			nodes, appends[call.FileID] = append(nodes, node), nil
		}
	}
	return nodes
}

// textPlaceholder matches a field of a format that can stand for more than a number.
var textPlaceholder = regexp.MustCompile(`%s|\{\w*\}`)

// newCheckedPathTest returns the test of whether a string literal of the check has the base name of a path, apart from numbers,
// or several literals can be concatenated to it.
func newCheckedPathTest(t *trace.Trace) func(filePath string) bool {
	isPattern := map[string]bool{}
	var templates []string
	fragments := []string{`\*`}
	for _, literal := range sourcetext.ParseWorkload(t.Workload).ListReachableStrings("check") {
		format := strings.ReplaceAll(path.Base(literal), "%d", "*")
		pattern := GetPathPattern(textPlaceholder.ReplaceAllString(format, "*"))
		isPattern[pattern], isPattern[pattern+"*"] = true, true
		fragments = append(fragments, regexp.QuoteMeta(strings.ToValidUTF8(pattern, "")))
		if parts := textPlaceholder.Split(format, -1); len(parts) > 1 && strings.Trim(pattern, "*.") != "" {
			for index, part := range parts {
				parts[index] = regexp.QuoteMeta(GetPathPattern(part)) // path.Match has the same escape character.
			}
			templates = append(templates, strings.Join(parts, "*"))
		}
	}
	concatenation, err := regexp.Compile("^(?:" + strings.Join(sortDistinct(fragments), "|") + "){2,}$")
	return func(filePath string) bool {
		name := GetPathPattern(path.Base(filePath))
		return isPattern[name] || err == nil && concatenation.MatchString(name) || slices.ContainsFunc(templates, func(template string) bool {
			isMatch, _ := path.Match(template, name)
			return isMatch
		})
	}
}
