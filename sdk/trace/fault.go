package trace

import (
	"slices"
	"strings"
)

// FaultOffset is the Offset that tells the Marks of the recorder's faults from those of a program.
const FaultOffset = -2

// The values of Event.Name in a Mark with FaultOffset. Its Data is a description.
const (
	// ServerKill restarts a server's process on its unchanged page cache.
	ServerKill = "server kill"
	// PowerLoss restarts a server on a crash image. The server's disk calls from the Mark to its next Syncfs replace
	// the disk's content with that image, and form one micro-operation.
	PowerLoss = "power loss"
	// ServerLoss means that each crash of the execution, before the Mark too, also destroys the server's disk.
	ServerLoss = "server loss"
	// DiskError makes the disk call at Site return an error. If that has failed a read by path, Path has its name, a space and its path.
	DiskError = "disk error"
	RankKill  = "rank kill"
	// NextJob follows the end of all ranks. The later calls are those of a new client.
	NextJob = "next job"
	// FaultConsequence is a failure that needs no crash, such as a call that never returns. Path is its damage.
	FaultConsequence = "consequence"
)

// The values of Path in a FaultConsequence that blame the application and the checkpoint library. All others blame the file system.
const (
	ProgramBugDamage = "script error"
	RestoreDamage    = "restore failed"
)

// FailedPrefix precedes the Name of a call that has returned an error, or lost its rank, after the fault of its
// execution. It may have taken effect in whole, in part or not at all, and its IDs may be 0.
const FailedPrefix = "failed "

// HasFailed reports whether the name of c has FailedPrefix.
func (c *Call) HasFailed() bool { return strings.HasPrefix(c.Name, FailedPrefix) }

// IsFaultMark reports whether e is a Mark with FaultOffset and one of names.
func (e *Event) IsFaultMark(names ...string) bool {
	return e.Op == Mark && e.Offset == FaultOffset && slices.Contains(names, e.Name)
}

// FindFaultMark returns the index of the first event for which IsFaultMark holds, or None.
func (t *Trace) FindFaultMark(names ...string) int32 {
	for index := range t.Events {
		if t.Events[index].IsFaultMark(names...) {
			return int32(index)
		}
	}
	return None
}

// FindFault returns the index of the event at which the fault of the execution happens, or None.
func (t *Trace) FindFault() int32 {
	return t.FindFaultMark(ServerKill, PowerLoss, ServerLoss, DiskError, RankKill)
}
