package finding

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// idLength is the number of hexadecimal digits in a finding ID.
const idLength = 12

// variablePart matches what differs between the ranks, steps and runs of one program: hashes with
// their fan-out directory, UUIDs and numbers.
var variablePart = regexp.MustCompile(`(?:\b[0-9a-f]{2}/)?\b[0-9a-f]{8,}(?:-[0-9a-f]{4,})*\b|\d+`)

// GetPathPattern returns path with an asterisk for each number and hash.
func GetPathPattern(filePath string) string {
	if extension := path.Ext(filePath); slices.Contains([]string{".h5", ".hdf5", ".nc4"}, extension) {
		return GetPathPattern(strings.TrimSuffix(filePath, extension)) + extension
	}
	return variablePart.ReplaceAllLiteralString(filePath, "*")
}

// GetID returns the ID of the finding for failure and cause. It never depends on line numbers, ranks,
// steps, servers, data or the name of the script; see journal/finding-identity.md.
//
// Below the application, one function serves every workload, so the ID is made of the damage, the
// ordering kind, and each side's call name and function. In the application it also holds the call
// stack, the identifiers of its statements and the path patterns, which tell programs apart.
func GetID(g *persistence.Graph, failure task.Failure, cause Cause) string {
	if isSiteAtFault(failure, cause) {
		return getSiteID(failure)
	}
	o := resolveCause(g, failure.Layer, cause)
	fields := []string{string(failure.Layer), failure.Damage}
	if racing := findFaultyRacingCall(g.Trace, failure); racing != nil {
		fields = append(fields, describeCallSite(g.Trace, findCanonicalCall(g.Trace, racing))...)
	} else if failure.Layer == task.Application {
		fields = append(fields, identifyApplicationCause(g, o)...)
	} else {
		fields = append(fields, o.listFunctions()...)
	}
	return digest.HashBytes([]byte(strings.Join(fields, "\x00"))).String()[:idLength]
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

// identifyApplicationCause describes the one call that the fix belongs to. The other side of the cause
// is one of several consequences, and which of them a witness shows depends on the schedule.
func identifyApplicationCause(g *persistence.Graph, o ordering) []string {
	t := g.Trace
	role, s := selectFaultySide(g, o)
	switch {
	case s.event == nil:
		return append([]string{digest.HashBytes(t.Checker).String()}, script.ParseWorkload(t.Workload).FormatReachableCode("check"))
	case s.call == nil || s.call.Site == trace.None || t.Sites[s.call.Site].Line == 0:
		// Without source lines, one side cannot tell two mistakes on one file apart.
		return append(o.listFunctions(), o.first.getFinalPathPattern(t), o.second.getFinalPathPattern(t)+o.getEarlyStructure())
	}
	call := findCanonicalCall(t, s.call)
	if role == unsyncedRole {
		call = findFirstUnsyncedCall(t, call)
	}
	return append([]string{string(role)}, describeCallSite(t, findCanonicalCall(t, call))...)
}

// faultRole is the mistake that a call stands for.
type faultRole string

const (
	// unsyncedRole is a call that no sync follows in time.
	unsyncedRole faultRole = "unsynced"
	// earlyRole is a call that takes effect before the work that it depends on is done.
	earlyRole faultRole = "early"
	// lateRole is a call without which the initial disks fail.
	lateRole faultRole = "late"
)

func selectFaultySide(g *persistence.Graph, o ordering) (faultRole, side) {
	switch {
	case o.first.event == nil:
		return lateRole, o.second
	case o.kind == report.Atomicity:
		return earlyRole, o.first
	case o.second.event != nil && (!g.Order.HappensBefore(o.first.Event, o.second.Event) || isSyncPending(g.Trace, o)):
		return earlyRole, o.second
	}
	return unsyncedRole, o.first
}

// isSyncPending reports whether the rank of the first side syncs it before its next barrier, while the
// second side is on another rank. The sync then exists, and only the wait for it is missing.
func isSyncPending(t *trace.Trace, o ordering) bool {
	if !o.isAcrossRanks() {
		return false
	}
	first := o.first.call
	index := slices.IndexFunc(t.Calls, func(call trace.Call) bool {
		return call.Rank == first.Rank && call.Begin > first.Begin && (call.Name == "barrier" || isSyncOf(&call, first))
	})
	return index >= 0 && t.Calls[index].Name != "barrier"
}

func isSyncOf(sync, call *trace.Call) bool {
	return sync.Name == GetSyncName(call) && slices.Contains([]uint64{call.FileID, call.DirectoryID, call.NewDirectoryID}, sync.FileID)
}

// isSameSite reports whether call is a traced call with the name and the site of other.
func isSameSite(call, other *trace.Call) bool {
	return call.Begin != trace.None && call.Site == other.Site && call.Name == other.Name
}

// findCanonicalCall returns the first call of the lowest rank at the site of call, which no schedule changes.
func findCanonicalCall(t *trace.Trace, call *trace.Call) *trace.Call {
	for index := range t.Calls {
		other := &t.Calls[index]
		if isSameSite(other, call) && cmp.Or(cmp.Compare(other.Rank, call.Rank), cmp.Compare(other.Begin, call.Begin)) < 0 {
			call = other
		}
	}
	return call
}

// findFirstUnsyncedCall returns the earliest call of the rank that changes the same file in the same way
// as call, with no sync of it, barrier or mark between them.
func findFirstUnsyncedCall(t *trace.Trace, call *trace.Call) *trace.Call {
	first, syncName := call, GetSyncName(call)
	for index := len(t.Calls) - 1; index >= 0 && t.Calls[index].Begin != trace.None; index-- {
		switch other := &t.Calls[index]; {
		case other.Rank != call.Rank || other.Parent != trace.None || other.Begin >= call.Begin:
		case other.Name == "barrier" || other.Name == "mark" || isSyncOf(other, call):
			return first
		case syncName != "" && other.FileID == call.FileID && GetSyncName(other) == syncName:
			first = other
		}
	}
	return first
}

// GetSyncName returns the name of the call that makes call durable: "fsync", "fsync_dir", or "" if there is none.
func GetSyncName(call *trace.Call) string {
	switch call.Name {
	case "write", "truncate":
		return "fsync"
	case "create":
		if !call.Created {
			return "fsync"
		}
		return "fsync_dir"
	case "mkdir", "unlink", "rmdir", "rename":
		return "fsync_dir"
	}
	return ""
}

// describeCallSite returns the name and the stack of call, its position among the lines of its function
// that make the same call on its file, and the patterns of all names of the files that its site acts on.
func describeCallSite(t *trace.Trace, call *trace.Call) []string {
	site, source := t.Sites[call.Site], script.ParseWorkload(t.Workload)
	fields := []string{call.Name}
	for _, frame := range site.ListFrames() {
		fields = append(fields, frame.Function, strings.Join(source.ListIdentifiers(frame.File, frame.Line), " "))
	}
	earlierSites := map[int32]bool{}
	for _, other := range t.Calls {
		isEarlier := other.Begin != trace.None && other.Begin < call.Begin && other.Rank == call.Rank
		if isEarlier && other.Name == call.Name && other.FileID == call.FileID && other.Site != trace.None &&
			t.Sites[other.Site].Function == site.Function && t.Sites[other.Site].Callers == site.Callers {
			earlierSites[other.Site] = true
		}
	}
	return append(append(fields, fmt.Sprint(len(earlierSites))), listPathPatterns(t, call)...)
}

func listPathPatterns(t *trace.Trace, call *trace.Call) []string {
	var paths []string
	awaitsRename := map[uint64]bool{}
	for index := range t.Calls {
		if other := &t.Calls[index]; isSameSite(other, call) {
			paths, awaitsRename[other.FileID] = append(paths, other.Path, other.NewPath), other.Name != "rename"
		} else if other.Name == "rename" && awaitsRename[other.FileID] {
			// Only the first rename counts, because the number of steps decides how often a file is rotated.
			paths, awaitsRename[other.FileID] = append(paths, path.Base(other.NewPath)), false
		}
	}
	paths = sortDistinct(paths)
	for index := range paths {
		paths[index] = GetPathPattern(paths[index])
	}
	return sortDistinct(paths)
}

// sortDistinct sorts values in place, and returns them without duplicates and without the empty string.
func sortDistinct(values []string) []string {
	slices.Sort(values)
	return slices.DeleteFunc(slices.Compact(values), func(value string) bool { return value == "" })
}

// getFinalPathPattern returns the pattern of the side's path, or of the path that it is last renamed or
// linked to. A temporary name may be random.
func (s side) getFinalPathPattern(t *trace.Trace) string {
	if s.event == nil {
		return ""
	}
	path := cmp.Or(s.getNewPath(), s.Path)
	final := path
	if s.call != nil {
		for _, call := range t.Calls {
			if call.Path == path && (call.NewPath != "" || call.Created) {
				final = cmp.Or(call.NewPath, path)
			}
		}
		return GetPathPattern(final)
	}
	for _, event := range t.Events[s.Event:] {
		if event.Process == s.event.Process && event.Path == path && (event.NewPath != "" || event.Op == trace.Create) {
			final = cmp.Or(event.NewPath, path)
		}
	}
	return GetPathPattern(final)
}
