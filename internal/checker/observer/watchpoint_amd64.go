package observer

import (
	"bytes"
	"errors"
	"os"
	"path"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// Every stat returns a block count, which depends on the whole content of the file, and nearly every program ignores it.
// A hardware watchpoint on that field shows whether the task loads it. A count that none can follow is exact, and a read of the file.

const (
	// debugRegisterOffset is that of u_debugreg in struct user.
	debugRegisterOffset             = 848
	statusRegister, controlRegister = 6, 7
	// redZoneLength and maxStackLength delimit the memory below the stack pointer that holds no live variable.
	redZoneLength, maxStackLength = 128, 1 << 20
)

// watchpoint is a block count in the memory of a task, or else zero.
type watchpoint struct {
	address uint64
	value   []byte
}

// watchpoints is indexed by a debug register.
type watchpoints [4]watchpoint

func (w watchpoint) isIntact(taskID int) bool {
	value, _ := ptrace.ReadMemory(taskID, w.address, len(w.value)) // Memory that is unmapped has no count.
	return w.address != 0 && bytes.Equal(value, w.value)
}

func setDebugRegister(taskID, index int, value uintptr) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_POKEUSR, uintptr(taskID), uintptr(debugRegisterOffset+8*index), value, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// setWatchpoints makes a stopped task trap after each access to the first byte of one of points.
func (e *execution) setWatchpoints(taskID int, points watchpoints) {
	const enabled, loadOrStore = 1, 3 << 16
	var control uintptr
	var err error
	for index, point := range points {
		if point.address != 0 {
			control |= enabled<<(2*index) | loadOrStore<<(4*index)
			err = errors.Join(err, setDebugRegister(taskID, index, uintptr(point.address)))
		}
	}
	err = errors.Join(err, setDebugRegister(taskID, controlRegister, control))
	e.watchpoints[taskID], e.usesBlocks = points, e.usesBlocks || err != nil && !errors.Is(err, unix.ESRCH)
}

// prepareBlockCount reports whether the count that c returns at address must be exact. Otherwise the caller stores an inexact
// one, and then calls watchCount unless that is nil.
func (c *call) prepareBlockCount(address uint64) (needsExactCount bool, watchCount func()) {
	if c.request.HasExactBlocks || c.usesBlocks || c.owner.reportsFieldUses || c.isLoggedListing() {
		return c.request.HasExactBlocks, nil
	}
	points := c.watchpoints[c.taskID]
	index := slices.IndexFunc(points[:], func(point watchpoint) bool {
		return point.address == address || c.registers.Rsp-redZoneLength-point.address < maxStackLength || !point.isIntact(c.taskID)
	})
	if index < 0 || c.owner.hasThreads || c.owner.sharesMemory { // The registers of another running task cannot be set.
		return true, nil
	}
	return false, func() {
		points[index] = watchpoint{address, c.readMemory(address, int(unsafe.Sizeof(unix.Stat_t{}.Blocks)))}
		c.setWatchpoints(c.taskID, points)
	}
}

// recordWrittenCounts treats a count in the buffers of a write as used, because a load by the kernel causes no trap.
func (c *call) recordWrittenCounts() {
	for _, point := range c.watchpoints[c.taskID] {
		containsPoint := func(buffer unix.RemoteIovec) bool { return point.address-uint64(buffer.Base) < uint64(buffer.Len) }
		c.usesBlocks = c.usesBlocks || point.address != 0 && slices.ContainsFunc(c.listWriteBuffers(), containsPoint) && point.isIntact(c.taskID)
	}
}

// recordSentCounts treats every count that the task holds as used.
func (c *call) recordSentCounts() {
	for _, point := range c.watchpoints[c.taskID] {
		c.usesBlocks = c.usesBlocks || point.address != 0 && point.isIntact(c.taskID)
	}
}

// isLoggedListing reports whether the task is an ls that prints to the log, where no count affects the verdict.
func (c *call) isLoggedListing() bool {
	program, _ := os.Readlink(ptrace.GetTaskDirectory(c.taskID) + "/exe") // The task may have been killed.
	output, outputErr := os.Stat(ptrace.GetDescriptorPath(c.taskID, 1))
	log, logErr := c.log.Stat()
	return path.Base(program) == "ls" && outputErr == nil && logErr == nil && os.SameFile(output, log)
}

// handleTrap reports whether a watchpoint has caused the SIGTRAP of a task. A store leaves another value, and a load does not.
func (e *execution) handleTrap(taskID int) bool {
	points, isWatched := e.watchpoints[taskID]
	var status [8]byte
	if _, err := unix.PtracePeekUser(taskID, debugRegisterOffset+8*statusRegister, status[:]); err != nil || !isWatched || status[0]&0xf == 0 {
		return false
	}
	for index, point := range points {
		if status[0]>>index&1 != 0 {
			e.usesBlocks, points[index] = e.usesBlocks || point.isIntact(taskID), watchpoint{}
		}
	}
	_ = setDebugRegister(taskID, statusRegister, 0) // The next call fails likewise.
	e.setWatchpoints(taskID, points)
	return true
}
