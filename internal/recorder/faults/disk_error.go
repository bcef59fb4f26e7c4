package faults

import (
	"fmt"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/sdk/trace"
)

// Effect is how much of a failed disk call has happened.
type Effect uint8

// The effects. PartialEffect writes DiskCall.GetPartialLength bytes. A sync with DroppedPages has the effect of ListDroppingWrites.
// So has one with CleanPages, but reads still return those pages, and a later change of one writes all of it.
const (
	NoEffect Effect = iota
	PartialEffect
	WholeEffect
	DroppedPages
	CleanPages
)

// DiskCall is a call of a server on its disk, whether it succeeds or not.
type DiskCall struct {
	Server, SectorSize int
	// Origin is set only in a baseline.
	Origin Origin
	// Op is 0 for a call that only reads.
	Op   trace.Op
	Path string
	// Offset and Length are those of the data of a write, or of the range of a sync.
	Offset int64
	Length int
}

// GetPartialLength returns the length of a short write, which ends at the middle one of its sector boundaries, or 0 if
// the call lies within one sector.
func (c DiskCall) GetPartialLength() int {
	start := int(c.Offset % int64(c.SectorSize))
	boundaryCount := (start + c.Length - 1) / c.SectorSize
	if c.Op != trace.Write || boundaryCount < 1 {
		return 0
	}
	return (boundaryCount+1)/2*c.SectorSize - start
}

// listErrors returns the ways in which c can fail. A sync that fails after its effect only has fewer crash states.
func (c DiskCall) listErrors(position int, followsWrite bool) (faults []Fault) {
	addFault := func(errno syscall.Errno, effect Effect) {
		faults = append(faults, Fault{Kind: IOError, Process: c.Server, Position: position, Errno: errno, Effect: effect})
	}
	if addFault(syscall.EIO, NoEffect); c.Op == 0 {
		return faults
	}
	if c.Op != trace.Unlink && c.Op != trace.Rmdir {
		addFault(syscall.ENOSPC, NoEffect)
	}
	if c.GetPartialLength() > 0 {
		addFault(syscall.ENOSPC, PartialEffect)
	}
	if !c.Op.IsSync() {
		addFault(syscall.EIO, WholeEffect)
	} else if followsWrite {
		addFault(syscall.EIO, DroppedPages)
		addFault(syscall.EIO, CleanPages)
	}
	return faults
}

// DescribeError returns a clause such as "fsync /journal on storage3 returns EIO".
func (c DiskCall) DescribeError(fault Fault, serverName string) string {
	name := "read"
	if c.Op != 0 {
		name = c.Op.String()
	}
	suffix := map[Effect]string{
		PartialEffect: " after some of its sectors", WholeEffect: " although it took effect", DroppedPages: " and drops the dirty pages",
		CleanPages: " and marks the dirty pages as clean",
	}[fault.Effect]
	if fault.IsRepeated {
		suffix = ", as do its retries"
	}
	return fmt.Sprintf("%s on %s returns %s%s", strings.TrimSpace(name+" "+c.Path), serverName, unix.ErrnoName(fault.Errno), suffix)
}
