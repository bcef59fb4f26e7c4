package finding

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// IsAmbiguous returns report.Finding.IsAmbiguous for a finding with the given files, whose ID is that of failure and causes[0].
//
// The ID of a missing sync describes the whole mistake, unless only some ranks or steps lack it. That of an early call names the
// changes that it overtakes, and so cannot tell apart two mistakes that involve any other call or file.
func IsAmbiguous(g *persistence.Graph, failure task.Failure, causes []Cause, files []string) bool {
	t := g.Trace
	if failure.Layer != task.Application || t.KeepsFormerFindings || len(causes) == 0 || isSiteAtFault(failure, causes[0]) {
		return false
	}
	if failure.Damage == DamageRankError {
		return true // The ID names either the racing call or the line that fails.
	}
	role, faulty := selectFaultySide(g, resolveCause(g, failure.Layer, causes[0]))
	if role != unsyncedRole && t.System.ProgramPath != "" {
		return true // The mistake may be in the compiled Restart.
	}
	// Without a source line, the ID names only a kind of call and a path pattern.
	if !script.IsRecordingOfRun(t) && (!hasSourceLine(t, faulty.call) || hasNumberedSibling(t, faulty)) {
		return true
	}
	if role == unsyncedRole && hasSourceLine(t, faulty.call) {
		// After a barrier, another rank may commit.
		return isPartlySynced(t, faulty.call) || isPartlySynced(t, faulty.call, "barrier") || hasSyncedSibling(t, faulty.call)
	}
	if role != earlyRole || !hasSourceLine(t, faulty.call) {
		return false
	}
	early := findCanonicalCall(t, faulty.call)
	_, named := listOvertakenChanges(t, early)
	named = append(named, early)
	isChanged, isNamed, isMoved := map[string]bool{}, map[string]bool{}, map[string]bool{}
	renames, getPattern := listRenames(t), findConstantNames(t).getPattern
	addPatterns := func(patterns map[string]bool, call *trace.Call) {
		names, _ := renames.listLaterNames(call.Path, call.Begin)
		for _, name := range names {
			patterns[getPattern(name)] = true
		}
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; isSameSite(call, early) {
			addPatterns(isNamed, call)
		} else if call.Begin != trace.None && GetSyncName(call) != "" {
			addPatterns(isChanged, call)
		}
	}
	for _, call := range named {
		if addPatterns(isNamed, call); call.Name == "rename" {
			addPatterns(isMoved, call)
		}
	}
	hasOtherFile := slices.ContainsFunc(files, func(file string) bool {
		pattern := getPattern(file)
		return isChanged[pattern] && !isNamed[pattern] && !hasPathOrAncestor(isMoved, pattern)
	})
	// No later call repairs a state that fails to the end of the trace, so none that the ID names explains it. An ID covers restart.
	return hasOtherFile || !runsRestart(t, failure.Layer) && slices.ContainsFunc(causes, func(cause Cause) bool { return cause.Second == NoNode })
}

// isPartlySynced reports whether only some ranks or steps sync the line of call before one line that commits it, or before their end.
func isPartlySynced(t *trace.Trace, call *trace.Call, otherCommitNames ...string) bool {
	type interval struct {
		pathPattern string
		commitSite  int32
	}
	getPattern, wasSynced := findConstantNames(t).getPattern, map[interval]bool{}
	for _, index := range listCallsAtSite(t, call) {
		commit, isSynced := findCommitCall(t, index, otherCommitNames...)
		key := interval{getPattern(t.Calls[index].Path), trace.None}
		if commit != nil {
			key.commitSite = commit.Site
		}
		if earlier, isKnown := wasSynced[key]; isKnown && earlier != isSynced {
			return true
		}
		wasSynced[key] = isSynced
	}
	return false
}

// hasSyncedSibling reports whether the line of call changes several files or directories with one path pattern, of which
// only some are ever synced afterwards, by any rank.
func hasSyncedSibling(t *trace.Trace, call *trace.Call) bool {
	lastSyncs := map[uint64]int32{}
	for index := range t.Calls {
		if other := &t.Calls[index]; other.Name == "fsync" || other.Name == "fsync_dir" {
			lastSyncs[other.FileID] = other.Begin
		}
	}
	getPattern, wasSynced, isVisited := findConstantNames(t).getPattern, map[string]bool{}, map[uint64]bool{}
	for _, index := range listCallsAtSite(t, call) {
		change := &t.Calls[index]
		syncedID := change.FileID
		if GetSyncName(change) != "fsync" {
			syncedID = cmp.Or(change.NewDirectoryID, change.DirectoryID)
		}
		if isVisited[syncedID] {
			continue
		}
		pattern, isSynced := getPattern(change.Path), lastSyncs[syncedID] > change.Begin
		if earlier, isKnown := wasSynced[pattern]; isKnown && earlier != isSynced {
			return true
		}
		isVisited[syncedID], wasSynced[pattern] = true, isSynced
	}
	return false
}

// hasNumberedSibling reports whether t changes a file whose path differs from that of s only in numbers. Without a script,
// such a number may be a constant, as in so2.nc and so4.nc.
func hasNumberedSibling(t *trace.Trace, s side) bool {
	renames := listRenames(t)
	getFinalName := func(event int32) string {
		names, _ := renames.listNames(t, event)
		return names[len(names)-1]
	}
	own, isVisited := getFinalName(s.Event), map[string]bool{}
	pattern := GetPathPattern(own)
	for index := 0; pattern != own && index < len(t.Events); index++ {
		event := &t.Events[index]
		filePath := event.Path
		if event.Call != trace.None {
			filePath = t.Calls[event.Call].Path
		}
		if event.Op != s.event.Op || isVisited[filePath] {
			continue
		}
		isVisited[filePath] = true
		if name := getFinalName(int32(index)); name != own && GetPathPattern(name) == pattern {
			return true
		}
	}
	return false
}

// SeparateAmbiguousFinding gives found another ID if it is ambiguous, and one of known has its ID and is not.
// An entry for that one would accept both.
func SeparateAmbiguousFinding(t *trace.Trace, found *report.Finding, known []report.Finding) {
	if found.IsAmbiguous && slices.ContainsFunc(known, func(other report.Finding) bool { return other.ID == found.ID && !other.IsAmbiguous }) {
		found.ID = bindScope(t, found.ID, []string{"ambiguous"})
	}
}

// AreCopies reports whether a and b, which are operations of the application in t, differ only in their rank and step.
func AreCopies(t *trace.Trace, a, b report.Operation) bool {
	first, second := resolveEvent(t, task.Application, a.Event, false, ""), resolveEvent(t, task.Application, b.Event, false, "")
	getPattern := findConstantNames(t).getPattern
	return a.Source == b.Source && getPattern(a.Path) == getPattern(b.Path) &&
		(!hasSourceLine(t, first.call) || !hasSourceLine(t, second.call) || t.Sites[first.call.Site].Callers == t.Sites[second.call.Site].Callers)
}

// ListLaterFiles returns the paths that the trace changes after the node of cause that a witness has.
func ListLaterFiles(g *persistence.Graph, cause Cause) (files []string) {
	_, present := cause.splitNodes()
	for index := 0; present != NoNode && index < len(g.Trace.Calls); index++ {
		if call := &g.Trace.Calls[index]; call.Begin > g.GetEvent(present) && GetSyncName(call) != "" {
			files = append(files, call.Path)
		}
	}
	return files
}
