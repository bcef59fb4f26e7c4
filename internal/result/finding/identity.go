package finding

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// identity holds the fields of report.Finding with these names; see journal/finding-identity.md.
type identity struct{ id, causeID, siteID string }

// AssignIDs gives found the IDs of failure and cause.
func AssignIDs(g *persistence.Graph, failure task.Failure, cause Cause, found *report.Finding) {
	i := getIdentity(g, failure, cause)
	found.ID, found.CauseID = i.id, i.causeID
	if found.SiteID = ""; runsRestart(g.Trace, failure.Layer) {
		found.SiteID = i.siteID
	}
}

func hashFields(fields ...[]string) string {
	return digest.HashBytes([]byte(strings.Join(slices.Concat(fields...), "\x00"))).String()[:report.IDLength]
}

// GetID returns the ID of the finding for failure and cause. It never depends on line numbers, servers,
// the schedule or the name of the script.
func GetID(g *persistence.Graph, failure task.Failure, cause Cause) string {
	return getIdentity(g, failure, cause).id
}

func getIdentity(g *persistence.Graph, failure task.Failure, cause Cause) identity {
	if fault := findFault(g.Trace, failure.Layer); fault != nil {
		causeID := hashFields([]string{string(failure.Layer), failure.Damage, fault.condition})
		return identity{id: bindScope(causeID, sourcetext.ParseWorkload(g.Trace.Workload).ListReachableLogic("run", "restart")), causeID: causeID}
	}
	if isSiteAtFault(failure, cause) {
		return bindCause(g.Trace, getSiteID(failure))
	}
	o, prefix := resolveCause(g, failure.Layer, cause), []string{string(failure.Layer), failure.Damage}
	if racing := findFaultyRacingCall(g.Trace, failure); racing != nil {
		return identifyErrorRace(g.Trace, racing)
	}
	if failure.Layer == task.Application {
		result := identifyApplicationCause(g, o, prefix)
		result.id = bindRestart(g.Trace, result.id)
		if failure.Damage == DamageRankError {
			return bindRankError(g.Trace, result)
		}
		return result
	}
	return bindCause(g.Trace, hashFields(prefix, o.listFunctions()))
}

// bindScope returns id with a suffix that depends on scope, which describes what the mistake at that code site can damage.
// The prefix still names the site; see report.IsSameSite. An empty scope leaves id unchanged.
func bindScope(id string, scope []string) string {
	if scope = sortDistinct(scope); len(scope) == 0 {
		return id
	}
	return id[:report.SitePrefixLength] + hashFields([]string{id}, scope)[report.SitePrefixLength:]
}

// bindRestart binds id to the restart function of the workload of t, which decides what a crash damages in the end.
func bindRestart(t *trace.Trace, id string) string {
	return bindScope(id, sourcetext.ParseWorkload(t.Workload).ListReachableLogic("restart"))
}

// workloadChange is what an ID retains of a client call.
type workloadChange struct {
	name, path string
	length     int
}

func newWorkloadChange(t *trace.Trace, call *trace.Call) workloadChange {
	if t.Workload.Main != "" && hasSourceLine(t, call) { // Only a script is deterministic in its paths and sizes.
		return workloadChange{call.Name, call.Path, len(call.Data)}
	}
	return workloadChange{name: call.Name}
}

func (c workloadChange) formatPattern() string {
	return fmt.Sprintln(c.name, GetPathPattern(c.path), c.length)
}

// bindCause returns the identity of a cause that is known only by its functions. Unrelated bugs can lose the same
// disk call, but they need different workloads, so the ID includes the distinct changes that the workload of t makes.
func bindCause(t *trace.Trace, causeID string) identity {
	isVisited := map[workloadChange]bool{}
	var changes []string
	for index := range t.Calls {
		call := &t.Calls[index]
		key := newWorkloadChange(t, call)
		if call.Begin != trace.None && call.Parent == trace.None && HasEffect(call) && !isVisited[key] {
			isVisited[key], changes = true, append(changes, key.formatPattern())
		}
	}
	return identity{id: hashFields([]string{causeID}, sortDistinct(changes)), causeID: causeID}
}

// BindToWorkload derives the ID of found, which was built from the trace of a restart, from the workload of t.
// Its assumptions then apply only to restarts.
func BindToWorkload(t *trace.Trace, found *report.Finding) {
	found.Assumptions = assumption.MoveToRestart(found.Assumptions)
	found.ID = bindCause(t, found.GetCauseID()).id
	// Each first crash leaves other files for the restart to write, so their paths would split one mistake.
	if found.SiteID != "" {
		found.ID = bindCause(t, found.SiteID).id
	}
	if found.Layer == string(task.Application) {
		found.ID = bindScope(found.ID, sourcetext.ParseWorkload(t.Workload).ListReachableLogic("run", "restart"))
	}
}

func (o ordering) listFunctions() []string {
	fields := []string{string(o.kind)}
	for _, s := range []side{o.first, o.second} {
		switch {
		case s.isDiskLevel(o.layer):
			fields = append(fields, s.DiskCall, s.diskFunction)
		case o.layer == task.Filesystem:
			fields = append(fields, s.Call, "")
		default:
			fields = append(fields, s.Call, s.Function)
		}
	}
	return fields
}

// identifyApplicationCause describes the one call that the fix belongs to. The other side of the cause is one of
// several consequences, and which of them a witness shows depends on the schedule, so the ID omits it.
func identifyApplicationCause(g *persistence.Graph, o ordering, prefix []string) identity {
	t, source := g.Trace, sourcetext.ParseWorkload(g.Trace.Workload)
	getPattern := findConstantNames(t).getPattern
	role, s := selectFaultySide(g, o)
	if s.event == nil {
		check := []string{digest.HashBytes(t.Checker).String(), source.FormatUndocumentedCode("check")}
		return bindCause(t, hashFields(prefix, check))
	}
	if !hasSourceLine(t, s.call) {
		// Without source lines, one side cannot tell two mistakes on one file apart, and base names stand for the code site.
		names := newNameHistory(t)
		hashPaths := func(convert func(string) string) string {
			paths := []string{convert(names.getPublishedPath(o.first)), convert(names.getPublishedPath(o.second)) + o.getEarlyStructure()}
			return hashFields(prefix, o.listFunctions(), paths)
		}
		getBasePattern := func(filePath string) string { return path.Base(GetPathPattern(filePath)) }
		return identity{
			id:      hashPaths(getPattern),
			causeID: hashPaths(getBasePattern),
		}
	}
	return identifyCall(t, o, prefix, role, s.call)
}

// identifyCall returns the identity of the mistake that role and the site of call describe.
func identifyCall(t *trace.Trace, o ordering, prefix []string, role faultRole, call *trace.Call) identity {
	source := sourcetext.ParseWorkload(t.Workload)
	var writeAfterTruncation *trace.Call
	if role == unsyncedRole {
		first := findFirstUnsyncedCall(t, findCanonicalCall(t, call))
		writeAfterTruncation = cmp.Or(findWriteAfterTruncation(t, call), findWriteAfterTruncation(t, first))
		call = first
	}
	call = findCanonicalCall(t, call)
	frames := t.Sites[call.Site].ListFrames()
	_, equalSiteCount := countEarlierSites(t, call)
	position := fmt.Sprint(equalSiteCount)
	if equalSiteCount > 0 {
		position += " equal" // The number alone can be the siteCount of another line, and so give its ID.
	}
	describeSite := func(name string, frames []trace.Site, position string) []string {
		fields := []string{string(role), name}
		for _, frame := range frames {
			fields = append(fields, frame.Function, strings.Join(source.ListIdentifiers(frame.File, frame.Line), " "))
		}
		return slices.Concat(prefix, fields, []string{position})
	}
	all := listCallsAtSite(t, call)
	faulty := all
	if role == unsyncedRole {
		faulty = selectUnsyncedCalls(t, all)
	}
	enclosing := frames[:countEnclosingFrames(t, o, frames)]
	offset := source.FormatConstantOffset(frames[0])
	commit, _ := findCommitCall(t, all[slices.IndexFunc(all, func(index int) bool { return &t.Calls[index] == call })])
	for index := 0; commit == nil && index < len(all) && role == unsyncedRole; index++ { // A race may decide which rank commits.
		commit, _ = findCommitCall(t, all[index])
	}
	getPattern, context := findConstantNames(t).getPattern, []string{offset, "", ""}
	if commit != nil {
		context[1], context[2] = commit.Name, getPattern(commit.Path)
	}
	// A function of a loaded file is shared between programs. Those of unrelated main files often have equal names.
	program := path.Base(enclosing[len(enclosing)-1].File)
	if enclosing[len(enclosing)-1].File == t.Workload.Main {
		program = strings.Join(source.ListReachableIdentifiers("check"), " ")
	}
	// The first crash decides whether a create of a restart truncates, so the site of both cases is that of the write.
	siteCall := findCanonicalCall(t, cmp.Or(writeAfterTruncation, call))
	siteCount, _ := countEarlierSites(t, siteCall)
	return identity{
		id:      hashFields(describeSite(call.Name, frames, position), context, listPathPatterns(t, faulty, getPattern)),
		causeID: hashFields(describeSite(call.Name, enclosing, position), []string{offset, program}),
		siteID:  hashFields(describeSite(siteCall.Name, t.Sites[siteCall.Site].ListFrames(), fmt.Sprint(siteCount))),
	}
}

// findWriteAfterTruncation returns nil unless call is the create of an existing file, whose next change by that rank needs the same sync.
func findWriteAfterTruncation(t *trace.Trace, call *trace.Call) *trace.Call {
	if call.Name != "create" || call.Created {
		return nil
	}
	for index := range t.Calls {
		switch other := &t.Calls[index]; {
		case other.Rank != call.Rank || other.Parent != trace.None || other.Begin <= call.Begin:
		case other.Name == "barrier" || other.Name == "mark" || isSyncOf(other, call):
			return nil
		case other.FileID == call.FileID && other.Name != "create" && GetSyncName(other) == GetSyncName(call):
			return other
		}
	}
	return nil
}

// countEnclosingFrames returns the number of frames from the innermost to the first whose function makes both calls of o.
func countEnclosingFrames(t *trace.Trace, o ordering, frames []trace.Site) int {
	if !hasSourceLine(t, o.first.call) || !hasSourceLine(t, o.second.call) {
		return len(frames)
	}
	first, second := t.Sites[o.first.call.Site].ListFrames(), t.Sites[o.second.call.Site].ListFrames()
	sharedCount := 0
	for sharedCount < min(len(first), len(second), len(frames))-1 && first[len(first)-1-sharedCount] == second[len(second)-1-sharedCount] {
		sharedCount++
	}
	return len(frames) - sharedCount
}

// countEarlierSites returns the position of call among the lines of its function that make the same call on its file,
// and its position among those of them that have the same identifiers and constant offset.
func countEarlierSites(t *trace.Trace, call *trace.Call) (siteCount, equalSiteCount int) {
	site, earlierSites := t.Sites[call.Site], map[int32]bool{}
	for index := range t.Calls {
		other := &t.Calls[index]
		isEarlier := other.Begin != trace.None && other.Begin < call.Begin && other.Rank == call.Rank
		if isEarlier && other.Name == call.Name && other.FileID == call.FileID && other.Site != trace.None &&
			t.Sites[other.Site].Function == site.Function && t.Sites[other.Site].Callers == site.Callers {
			earlierSites[other.Site] = true
		}
	}
	source := sourcetext.ParseWorkload(t.Workload)
	formatStatement := func(site trace.Site) string {
		return fmt.Sprint(source.ListIdentifiers(site.File, site.Line), source.FormatConstantOffset(site))
	}
	for index := range earlierSites {
		if formatStatement(t.Sites[index]) == formatStatement(site) {
			equalSiteCount++
		}
	}
	return len(earlierSites), equalSiteCount
}

// listCallsAtSite returns the indexes of the traced calls with the name and the site of call.
func listCallsAtSite(t *trace.Trace, call *trace.Call) (indexes []int) {
	for index := range t.Calls {
		if isSameSite(&t.Calls[index], call) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// selectUnsyncedCalls returns those of indexes that their rank does not sync before it commits, or all if there are none.
func selectUnsyncedCalls(t *trace.Trace, indexes []int) []int {
	unsynced := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		_, isSynced := findCommitCall(t, index)
		return isSynced
	})
	if len(unsynced) == 0 {
		return indexes
	}
	return unsynced
}

// listPathPatterns returns the patterns of all names of the files that the calls with the sorted indexes act on.
func listPathPatterns(t *trace.Trace, indexes []int, getPattern func(string) string) []string {
	var paths []string
	awaitsRename := map[uint64]bool{}
	for index := range t.Calls {
		if other := &t.Calls[index]; len(indexes) > 0 && indexes[0] == index {
			indexes, paths, awaitsRename[other.FileID] = indexes[1:], append(paths, other.Path, other.NewPath), other.Name != "rename"
		} else if other.Name == "rename" && awaitsRename[other.FileID] {
			// Only the first rename counts, because the number of steps decides how often a file is rotated.
			paths, awaitsRename[other.FileID] = append(paths, path.Base(other.NewPath)), false
		}
	}
	paths = sortDistinct(paths)
	for index := range paths {
		paths[index] = getPattern(paths[index])
	}
	return sortDistinct(paths)
}

// sortDistinct sorts values in place, and returns them without duplicates and without the empty string.
func sortDistinct(values []string) []string {
	slices.Sort(values)
	return slices.DeleteFunc(slices.Compact(values), func(value string) bool { return value == "" })
}
