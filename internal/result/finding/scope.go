package finding

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// bindScope returns id with a suffix that depends on scope, which describes what the mistake at that code site can damage.
// The prefix still names the site; see report.IsSameSite. An empty scope leaves id unchanged.
func bindScope(t *trace.Trace, id string, scope []string) string {
	if scope = sortDistinct(scope); len(scope) == 0 || t.KeepsFormerFindings {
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

// listUnawaitedCalls returns the changes and file syncs of other ranks in epoch, which is that of early, at the lines that the
// rank of early has run before it. A rank that makes its own copy of early for another path is independent, and has none.
func listUnawaitedCalls(t *trace.Trace, early *trace.Call, epochs []int, epoch int) (calls []*trace.Call) {
	isEarlierSite, copyPaths := map[int32]bool{}, map[int32]string{}
	for index := range t.Calls {
		call := &t.Calls[index]
		if isSameSite(call, early) {
			copyPaths[call.Rank] = cmp.Or(copyPaths[call.Rank], getRenamedPath(call), call.Path)
		} else if call.Begin != trace.None && call.Parent == trace.None && epochs[index] == epoch && (GetSyncName(call) != "" || call.Name == "fsync") {
			isEarlierSite[call.Site] = isEarlierSite[call.Site] || call.Rank == early.Rank && call.Begin < early.Begin
			calls = append(calls, call)
		}
	}
	return slices.DeleteFunc(calls, func(call *trace.Call) bool {
		copyPath, hasCopy := copyPaths[call.Rank]
		return call.Rank == early.Rank || !isEarlierSite[call.Site] || hasCopy && copyPath != copyPaths[early.Rank]
	})
}
