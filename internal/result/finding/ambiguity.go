package finding

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// IsAmbiguous returns report.Finding.IsAmbiguous for a finding with the given files, whose ID is that of failure and causes[0].
//
// The ID of a missing sync describes the whole mistake. That of an early call names the changes that it overtakes, and so
// cannot tell apart two mistakes that involve any other call or file.
func IsAmbiguous(g *persistence.Graph, failure task.Failure, causes []Cause, files []string) bool {
	t := g.Trace
	if failure.Layer != task.Application || t.KeepsFormerFindings || len(causes) == 0 ||
		isSiteAtFault(failure, causes[0]) || findFaultyRacingCall(t, failure) != nil {
		return false
	}
	role, faulty := selectFaultySide(g, resolveCause(g, failure.Layer, causes[0]))
	if role != unsyncedRole && t.System.ProgramPath != "" {
		return true // The mistake may be in the compiled Restart.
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
