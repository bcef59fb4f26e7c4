package finding

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// bindScope returns id with a suffix that depends on scope, which describes what the mistake at that code site can damage.
// The prefix still names the site; see report.IsSameSite. An empty scope leaves id unchanged.
func bindScope(id string, scope []string) string {
	if scope = sortDistinct(scope); len(scope) == 0 {
		return id
	}
	return id[:report.SitePrefixLength] + hashFields([]string{id}, scope)[report.SitePrefixLength:]
}

// listOvertakenChanges describes each change that the workload first makes after early, or on another rank with no barrier
// between them. Further steps and ranks repeat those changes, and so add nothing. It also returns a call for each change.
func listOvertakenChanges(t *trace.Trace, early *trace.Call) (changes []string, calls []*trace.Call) {
	// epochs[index] is the number of barriers that the rank of t.Calls[index] has entered before it.
	epochs, barrierCounts := make([]int, len(t.Calls)), map[int32]int{}
	start, isOwnSite := 0, map[int32]bool{}
	for index := range t.Calls {
		call := &t.Calls[index]
		if epochs[index] = barrierCounts[call.Rank]; call.Name == "barrier" {
			barrierCounts[call.Rank]++
		}
		if call.Rank == early.Rank && call.Begin != trace.None {
			isOwnSite[call.Site] = true
		}
		if call == early {
			start = index
		}
	}
	type change struct {
		rank, site    int32
		name, pattern string
	}
	source, renames, isVisited := script.ParseWorkload(t.Workload), listRenames(t), map[change]bool{}
	getPattern, checkedNames := findConstantNames(t).getPattern, source.ListReachableStrings("check")
	for index := range t.Calls {
		call := &t.Calls[index]
		// Only a write or a rename can announce one part of its own file and not another.
		isAnnounced := early.Name == "write" && !isSameSite(call, early) || early.Name == "rename" && call.Name == "write"
		isOwnFile := call.FileID == early.FileID && !isAnnounced
		if call.Begin == trace.None || call.Parent != trace.None || !HasEffect(call) || call.Name == "mark" || isOwnFile {
			continue
		}
		if call.Rank != early.Rank && isOwnSite[call.Site] { // A race can end that rank before its copy of the call.
			continue
		}
		filePath := cmp.Or(getRenamedPath(call), call.Path)
		if t.Workload.Main == "" { // Only a script is deterministic in its temporary names.
			filePath = renames.getFinalName(call.Path, call.Begin)
		}
		key := change{call.Rank, call.Site, call.Name, getPattern(filePath)}
		isOrdered := epochs[index] < epochs[start] || call.Rank == early.Rank && index < start
		if !isVisited[key] && !isOrdered {
			offset := ""
			if hasSourceLine(t, call) {
				offset = source.FormatConstantOffset(t.Sites[call.Site].ListFrames()[0])
			}
			isChecked := slices.ContainsFunc(checkedNames, func(name string) bool { return len(name) > 1 && strings.HasSuffix(filePath, name) })
			changes, calls = append(changes, fmt.Sprintln(key.name, key.pattern, offset, isChecked)), append(calls, call)
		}
		isVisited[key] = true
	}
	for _, call := range listUnawaitedCalls(t, early, epochs, epochs[start]) {
		changes, calls = append(changes, "unawaited "+getPattern(renames.getFinalName(call.Path, call.Begin))), append(calls, call)
	}
	return changes, calls
}

// listUnawaitedCalls returns the writes, renames and file syncs of the rank of early between its last barrier and early. They stand
// for their copies on other ranks, which a race can end sooner. Ranks that each make early for another path are independent.
func listUnawaitedCalls(t *trace.Trace, early *trace.Call, epochs []int, epoch int) (calls []*trace.Call) {
	copyPaths, isPrivate := map[int32]string{}, false
	for index := range t.Calls {
		switch call := &t.Calls[index]; {
		case isSameSite(call, early):
			copyPaths[call.Rank] = cmp.Or(copyPaths[call.Rank], getRenamedPath(call), call.Path)
		case call.Rank != early.Rank || call.Begin == trace.None || call.Begin > early.Begin || call.Parent != trace.None || epochs[index] != epoch:
		case call.FileID == early.FileID && (isPrivate || call.Name == "create"):
			isPrivate = true
		case call.Name == "write" || call.Name == "rename" || call.Name == "fsync":
			calls = append(calls, call)
		}
	}
	if len(t.Processes) < len(t.Servers)+2 || len(sortDistinct(slices.Collect(maps.Values(copyPaths)))) > 1 {
		return nil
	}
	return calls
}
