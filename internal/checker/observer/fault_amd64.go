package observer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// The values of si_code: SI_USER, SI_QUEUE, SI_TKILL, and for SIGBUS, BUS_ADRERR and BUS_MCEERR_AO.
const userSignalCode, queuedSignalCode, threadSignalCode, addressErrorCode, lastBusErrorCode = 0, -1, -6, 2, 5

// allProcesses is the target of a kill that reaches every process.
const allProcesses = -1

// maxTransferLength is the number of bytes after which Linux ends any write.
const maxTransferLength = 0x7ffff000

// nonFatalSignals end no process by default.
var nonFatalSignals = []unix.Signal{unix.SIGSTOP, unix.SIGTSTP, unix.SIGCONT, unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH}

// faultEvidence detects the faults of the machine that a checker cannot tell from damage to the image.
type faultEvidence struct {
	// fault is Run.MachineFault.
	fault string
	// endedTasks has the IDs of the checker's former tasks, whose signals may still be pending.
	endedTasks []int
	// endingSignals has the signal that ended each of those, or -1. It omits the checker's own kills of its children.
	endingSignals []unix.Signal
	// killedProcesses are those for which the checker has requested SIGKILL, and the children that they were creating.
	killedProcesses []*process
}

// signalInformation is siginfo_t. source holds si_addr, or si_pid in its lower half.
type signalInformation struct {
	_, _, code, _ int32
	source        uint64
	_             [104]byte
}

func (f *faultEvidence) addFault(format string, arguments ...any) {
	f.fault = cmp.Or(f.fault, fmt.Sprintf(format, arguments...))
}

// recordKillRequest notes the targets of the checker's own SIGKILL, because ptrace does not show the sender of that signal.
func (c *call) recordKillRequest() {
	signalIndex, targetID := 1, int(int32(c.getArgument(0)))
	switch c.registers.Orig_rax {
	case unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_RT_SIGQUEUEINFO:
	case unix.SYS_TGKILL, unix.SYS_RT_TGSIGQUEUEINFO:
		signalIndex = 2
	case unix.SYS_PIDFD_SEND_SIGNAL:
		information, _ := os.ReadFile(fmt.Sprint(ptrace.GetTaskDirectory(c.taskID), "/fdinfo/", targetID))
		_, text, _ := strings.Cut(string(information), "\nPid:")
		if _, err := fmt.Sscan(text, &targetID); err != nil || c.getArgument(3) != 0 {
			targetID = allProcesses
		}
	case unix.SYS_PRCTL:
		if targetID = c.taskID; c.getArgument(0) != unix.PR_SET_PDEATHSIG {
			return
		}
	default:
		return
	}
	if unix.Signal(int32(c.getArgument(signalIndex))) != unix.SIGKILL {
		return
	}
	if targetID == 0 {
		groupID, _ := unix.Getpgid(c.taskID) // The task may have been killed.
		targetID = -groupID
	} else if c.warmed != nil && targetID == -c.warmed.pid {
		targetID = -c.rootID
	}
	for id, owner := range c.tasks {
		if groupID, _ := unix.Getpgid(id); targetID == id || targetID == -groupID || targetID == allProcesses {
			c.killedProcesses = append(c.killedProcesses, owner)
		}
	}
}

// recordCPULimit notes an RLIMIT_CPU that the checker sets. The kernel enforces it with SIGXCPU and SIGKILL.
func (c *call) recordCPULimit() {
	resourceIndex, target := 0, c.owner
	if c.registers.Orig_rax == unix.SYS_PRLIMIT64 {
		resourceIndex, target = 1, cmp.Or(c.tasks[int(int32(c.getArgument(0)))], c.owner)
	} else if c.registers.Orig_rax != unix.SYS_SETRLIMIT {
		return
	}
	if int32(c.getArgument(resourceIndex)) != unix.RLIMIT_CPU {
		return
	}
	limit := new(unix.Rlimit)
	if _, err := binary.Decode(c.readMemory(c.getArgument(resourceIndex+1), binary.Size(limit)), binary.NativeEndian, limit); err == nil {
		target.ownCPULimit = limit
	}
}

// recordSignal examines each status of a task before the observer acts on it.
func (e *execution) recordSignal(stop ptrace.Event) {
	owner, status := e.tasks[stop.TaskID], stop.Status
	if !status.Stopped() {
		e.endedTasks = append(e.endedTasks, stop.TaskID)
		if owner == e.root || status.Signal() != unix.SIGKILL || !slices.Contains(e.killedProcesses, owner) {
			e.endingSignals = append(e.endingSignals, status.Signal())
		}
	}
	switch {
	case owner == nil || e.tasks[e.rootID] == nil || e.isAbandoned: // The observer ends the remaining tasks.
	case status.Stopped() && status.StopSignal()&^0x80 != unix.SIGTRAP && !slices.Contains(nonFatalSignals, status.StopSignal()):
		e.recordDelivery(stop.TaskID, status.StopSignal())
	case owner == e.root: // Run.Status has its signal.
	case owner.ownCPULimit != nil && 2*stop.CPUTime.Seconds() >= float64(owner.ownCPULimit.Cur): // The kernel only samples the time for a limit.
	case status.Signal() == unix.SIGXCPU,
		status.Signal() == unix.SIGKILL && !slices.Contains(e.killedProcesses, owner):
		e.addFault("one of its processes was ended by the signal %q", status.Signal())
	}
}

// recordDelivery handles a task that is about to receive signal.
func (e *execution) recordDelivery(id int, signal unix.Signal) {
	var information signalInformation
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(id), 0, uintptr(unsafe.Pointer(&information)), 0, 0)
	switch code, senderID := information.code, int(int32(information.source)); {
	case errno != 0: // The task has been killed.
	case code == userSignalCode || code == queuedSignalCode || code == threadSignalCode:
		if e.tasks[senderID] == nil && !slices.Contains(e.endedTasks, senderID) {
			e.addFault("one of its processes received the signal %q from outside", signal)
		}
	case signal == unix.SIGBUS && code >= addressErrorCode && code <= lastBusErrorCode && !isPastEndOfFile(id, information.source):
		e.addFault("a page of a mapped file could not be read or allocated")
	}
}

// isPastEndOfFile reports whether address is known to be in a page of a task's mapping that its file does not reach.
func isPastEndOfFile(id int, address uint64) bool {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", id)) // The task may have been killed.
	for line := range strings.Lines(string(mappings)) {
		var start, end, offset, inode uint64
		var permissions, device string
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &start, &end, &permissions, &offset, &device, &inode); err != nil ||
			address < start || address >= end {
			continue
		}
		_, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "/")
		descriptorPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", id)) // The pattern is valid.
		for _, path := range append([]string{"/" + name}, descriptorPaths...) {
			var status unix.Stat_t
			if unix.Stat(path, &status) == nil && status.Ino == inode {
				return (offset+address-start)&^uint64(unix.Getpagesize()-1) >= uint64(status.Size)
			}
		}
	}
	return false
}

// watchResult extends c.handleReturn, so that it also detects an I/O error or a short write.
func (c *call) watchResult() {
	number, handleReturn := c.registers.Orig_rax, c.handleReturn
	isAnonymous := number == unix.SYS_MMAP && c.getArgument(3)&unix.MAP_ANONYMOUS != 0
	if handlers[number] == nil || number == unix.SYS_LSEEK || isAnonymous && !c.hasInheritedLimit(unix.RLIMIT_AS, unix.RLIMIT_DATA) {
		return
	}
	c.handleReturn = func(registers *unix.PtraceRegs) error {
		switch errno := unix.Errno(-registers.Rax); {
		case errno == unix.EIO && !c.hasFileType(unix.S_IFCHR), // A terminal gives EIO when its other end is closed.
			errno == unix.ESTALE, errno == unix.EUCLEAN, errno == unix.EBADMSG, errno == unix.ENFILE:
			c.addFault("a system call failed with %q", errno.Error())
		case errno == unix.EFAULT:
			c.recordMemoryFault()
		case c.exceedsInheritedLimit(errno):
			c.resourceError = errno
		case registers.Rax < c.getWriteLength() && c.hasFileType(unix.S_IFREG):
			c.addFault("a write stored only %d bytes, for lack of space", registers.Rax)
		case c.widensReads && int64(registers.Rax) >= 0 && (number == unix.SYS_OPEN || number == unix.SYS_OPENAT || number == unix.SYS_OPENAT2):
			c.verifyOpenedFile()
		}
		if handleReturn == nil {
			return nil
		}
		return handleReturn(registers)
	}
}

// verifyOpenedFile reads an installed file once, because the reads of a widened run do not stop.
func (c *call) verifyOpenedFile() {
	const maxVerifiedLength = 1 << 30
	path := c.file.absolutePath
	if c.file.target != nil || c.readablePaths[path] || c.isScratchPath(path) {
		return
	}
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG || status.Blocks == 0 {
		return
	}
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if _, err := io.CopyN(io.Discard, file, maxVerifiedLength); errors.Is(err, unix.EIO) {
		c.addFault("%v", err)
	} else {
		c.readablePaths[path] = true
	}
}

// hasFileType reports whether the first argument is a descriptor of a file with that type.
func (c *call) hasFileType(fileType uint32) bool {
	var status unix.Stat_t
	return unix.Stat(ptrace.GetDescriptorPath(c.taskID, int32(c.getArgument(0))), &status) == nil && status.Mode&unix.S_IFMT == fileType
}

// listWriteBuffers returns the memory that the call reads if it is a write.
func (c *call) listWriteBuffers() (buffers []unix.RemoteIovec) {
	const maxVectorCount = 1024
	switch c.registers.Orig_rax {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return []unix.RemoteIovec{{Base: uintptr(c.getArgument(1)), Len: int(c.getArgument(2))}}
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		vectors := c.readMemory(c.getArgument(1), int(min(c.getArgument(2), maxVectorCount))*unix.SizeofIovec)
		for ; len(vectors) >= unix.SizeofIovec; vectors = vectors[unix.SizeofIovec:] {
			buffers = append(buffers, unix.RemoteIovec{Base: uintptr(binary.NativeEndian.Uint64(vectors)), Len: int(binary.NativeEndian.Uint64(vectors[8:]))})
		}
	}
	return buffers
}

// getWriteLength returns the result that the call has if it is a complete write, or else 0.
func (c *call) getWriteLength() (length uint64) {
	for _, buffer := range c.listWriteBuffers() {
		length += uint64(buffer.Len)
	}
	return min(length, maxTransferLength)
}
