package finding

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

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

// HasEffect reports whether call may change the file system or mark a label. No fix inserts such a call.
func HasEffect(call *trace.Call) bool {
	return !slices.Contains([]string{"open", "close", "read", "fsync", "fsync_dir", "syncfs", "barrier"}, call.Name)
}

func hasSourceLine(t *trace.Trace, call *trace.Call) bool {
	return call != nil && call.Site != trace.None && t.Sites[call.Site].Line != 0
}

// findCommitCall returns the next mark, rename or removal of the rank of t.Calls[index], or nil, and whether
// that rank syncs the call before it.
func findCommitCall(t *trace.Trace, index int) (commit *trace.Call, isSynced bool) {
	call := &t.Calls[index]
	for index++; index < len(t.Calls); index++ {
		switch other := &t.Calls[index]; {
		case other.Rank != call.Rank || other.Parent != trace.None:
		case slices.Contains([]string{"mark", "rename", "unlink", "rmdir", "checkpoint"}, other.Name):
			return other, isSynced
		case isSyncOf(other, call):
			isSynced = true
		}
	}
	return nil, isSynced
}
