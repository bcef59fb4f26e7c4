//go:build amd64 || arm64

package capture

import (
	"encoding/binary"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
)

// call is a system call of a task, from its entry to its return.
type call struct {
	*tracer
	callType
	task      *task
	registers unix.PtraceRegs
	entryTime time.Duration
	// isDelayed is whether the call has waited for other steps, or in a hold.
	isDelayed bool
	// startRecordCount is the length of the log when its hold or its execution began, or 0. It includes the step that
	// was active at the entry, whose effect the task may have seen.
	startRecordCount int
	// isReordered is whether the call counts in a Hold.ReorderedCount.
	isReordered bool

	// decode sets the other fields. step.Op is 0 unless the call is a step. handleResult, if not nil, runs on success.
	step         Step
	handleResult func(result int64)
	// isPlainOpen marks an open with O_CREAT of a file that exists.
	isPlainOpen bool
	// sleepDuration is positive for a sleep that the start of a hold ends. isInterrupted marks one that it has ended.
	sleepDuration time.Duration
	isInterrupted bool
	// readOperand is nil, or the traced file that the call reads or looks up.
	readOperand *operand
	// ignoresAccessErrors is set while the operand of a read is resolved.
	ignoresAccessErrors bool
	// awaitsLauncher marks a write of an MPI rank to its launcher. Other steps execute meanwhile, since it may need them.
	awaitsLauncher bool
	// spliceLength, unless 0, replaces the length argument of a splice while that executes.
	spliceLength uint64
}

// fileStatus is the zero value for a file that does not exist.
type fileStatus unix.Stat_t

func readStatus(filePath string) (status fileStatus) {
	_ = unix.Stat(filePath, (*unix.Stat_t)(&status)) // The task's call fails likewise.
	return status
}

func readLinkStatus(filePath string) (status fileStatus) {
	_ = unix.Lstat(filePath, (*unix.Stat_t)(&status)) // The task's call fails likewise.
	return status
}

func (s fileStatus) getKey() FileKey { return FileKey{s.Dev, s.Ino} }

func (s fileStatus) getType() uint32 { return s.Mode & unix.S_IFMT }

// operand is what a path or a descriptor refers to at the entry of a call.
type operand struct {
	Location
	fileStatus
	// absolutePath is real. For a pipe or a socket without a name it is the kernel's description, and not absolute.
	absolutePath string
}

func (o operand) isTraced() bool { return o.Server != Untraced }

// argument says how a call names a file.
type argument struct {
	// descriptorIndex and pathIndex are noArgument if the call lacks that part.
	descriptorIndex, pathIndex int
	followsLastLink            bool
}

// noArgument is the index of an argument that a variant of a call does not have.
const noArgument = -1

func (c *call) decodeCall() {
	c.step, c.handleResult, c.awaitsLauncher = Step{}, nil, false
	c.spliceLength, c.readOperand = 0, nil
	c.decode(c)
}

func (c *call) executeCall() {
	if c.step.Op == 0 && c.handleResult == nil {
		resumeTask(c.task)
		return
	}
	if c.spliceLength > 0 {
		c.setSpliceLength(c.registers, c.spliceLength)
	}
	c.task.pendingCall = c
	_ = ptrace.ContinueUntilReturn(c.task.id)
}

// denyCall makes c fail with errno instead of executing.
func (c *call) denyCall(errno unix.Errno) {
	_ = ptrace.SkipCall(c.task.id, c.registers, errno)
}

// getArgument returns 0 for noArgument.
func (c *call) getArgument(index int) uint64 {
	if index == noArgument {
		return 0
	}
	return *ptrace.GetArgumentRegister(&c.registers, index)
}

// checkAccess reports an error of the tracer's access to the task, unless that has been killed.
func (c *call) checkAccess(err error) {
	if err != nil && !c.ignoresAccessErrors && unix.PtraceGetRegs(c.task.id, new(unix.PtraceRegs)) == nil {
		c.rejectCall("cannot inspect a process that is set-user-ID or not dumpable: %v", err)
	}
}

func (c *call) readMemory(address uint64, length int) []byte {
	data, err := ptrace.ReadMemory(c.task.id, address, length)
	c.checkAccess(err)
	return data
}

// readWord returns 0 for an invalid address.
func (c *call) readWord(address uint64) uint64 {
	var word [8]byte
	copy(word[:], c.readMemory(address, len(word)))
	return binary.NativeEndian.Uint64(word[:])
}

func (c *call) readString(index int) string {
	text, err := ptrace.ReadString(c.task.id, c.getArgument(index))
	c.checkAccess(err)
	return text
}

// findLinkedOperand returns the file that a link in /proc refers to, even if that has no name any more.
func (c *call) findLinkedOperand(linkPath string) operand {
	target, err := os.Readlink(linkPath)
	if !os.IsNotExist(err) {
		c.checkAccess(err)
	}
	status := readStatus(linkPath)
	formerPath, hasSuffix := strings.CutSuffix(target, deletedSuffix)
	if hasSuffix && readLinkStatus(target).getKey() != status.getKey() {
		target = formerPath
	}
	return operand{c.LocatePath(target), status, target}
}

// deletedSuffix follows the path of a file in /proc after its unlink.
const deletedSuffix = " (deleted)"

func (c *call) findDescriptor(descriptor uint64) operand {
	return c.findLinkedOperand(ptrace.GetDescriptorPath(c.task.id, int32(descriptor)))
}

func (c *call) findOperand(a argument) operand {
	directory, filePath := int32(unix.AT_FDCWD), ""
	if a.descriptorIndex != noArgument {
		directory = int32(c.getArgument(a.descriptorIndex))
	}
	if a.pathIndex != noArgument {
		filePath = c.readString(a.pathIndex)
	}
	return c.resolvePath(directory, filePath, a.followsLastLink)
}

// resolveFlagsOffset is that of the field resolve in struct open_how.
const resolveFlagsOffset = 16

// resolvePath walks rest as the kernel is about to. An empty path names the directory descriptor itself.
func (c *call) resolvePath(directory int32, rest string, followsLastLink bool) operand {
	root := "/"
	if c.name == "openat2" && c.readWord(c.getArgument(2)+resolveFlagsOffset)&unix.RESOLVE_IN_ROOT != 0 {
		root = c.findDescriptor(uint64(directory)).absolutePath
	}
	current := root
	if !path.IsAbs(rest) {
		start := c.findDescriptor(uint64(directory))
		if current = start.absolutePath; rest == "" || !path.IsAbs(current) {
			return start
		}
	}
	if directory, name := path.Split(rest); root == "/" && name != "" && directory != "" {
		if !path.IsAbs(directory) {
			directory = current + "/" + directory
		}
		if hasNoLink(directory) {
			current = path.Clean(directory)
			rest = name
		}
	}
	for linkCount := 0; rest != "" && linkCount <= ptrace.MaxLinkCount; {
		if path.IsAbs(rest) {
			current = root
		}
		var name string
		name, rest, _ = strings.Cut(strings.TrimLeft(rest, "/"), "/")
		rest = strings.TrimLeft(rest, "/")
		if name == ".." && current == root {
			continue
		}
		next := path.Join(current, name)
		if next == "/proc/self" || next == "/proc/thread-self" {
			next = ptrace.GetTaskDirectory(c.task.id)
		}
		switch target, err := os.Readlink(next); {
		case err != nil || rest == "" && !followsLastLink:
			current = next
		case rest == "" && strings.HasPrefix(next, "/proc/"):
			return c.findLinkedOperand(next)
		default:
			rest = target + "/" + rest
			linkCount++
		}
	}
	return operand{c.LocatePath(current), readLinkStatus(current), current}
}

// hasNoLink reports whether directory exists, and its path has no symbolic link. That spares a readlink per name.
func hasNoLink(directory string) bool {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, directory, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	return err == nil && unix.Close(descriptor) == nil
}

// declareStep makes c a step on target.
func (c *call) declareStep(op trace.Op, target operand, handleResult func(result int64)) {
	c.step, c.handleResult = c.newStep(op, target), handleResult
}

func (c *call) newStep(op trace.Op, target operand) Step {
	p := c.task.process
	step := Step{Task: c.task.name, Op: op, Path: target.absolutePath, IsLauncher: launcherPattern.MatchString(p.program)}
	if target.getType() == unix.S_IFREG {
		step.File = target.getKey()
	}
	if c.task.name == p.name && p.parent != nil && launcherPattern.MatchString(p.parent.program) {
		step.Launcher, step.PassedBarrierCount = p.parent.name, p.barrierPhase/2
	}
	return step
}

func (c *call) newRecord(kind RecordKind, file FileKey, event trace.Event) Record {
	p := c.task.process
	record := Record{kind, event, file, c.task.name, p.name, c.name, p.program, nil, nil, 0}
	if c.RecordsStacks && event.Op != 0 {
		record.Stack = c.unwindStack()
		record.PythonStack = c.readPythonStack()
	}
	if c.step.IsPureSync {
		record.StartIndex = c.startRecordCount
	}
	return record
}

func (c *call) addRecord(kind RecordKind, file FileKey, event trace.Event) {
	record := c.newRecord(kind, file, event)
	if c.activeCall == nil || c.activeCall == c {
		c.writeRecord(record)
	} else {
		c.deferredRecords = append(c.deferredRecords, record)
	}
}

// addFileEvent records an event on the inode of target.
func (c *call) addFileEvent(target operand, event trace.Event) {
	event.Process = target.Server
	c.invalidatePages(target.getKey(), event)
	c.addRecord(EventRecord, target.getKey(), event)
}

func (c *call) rejectCall(format string, arguments ...any) {
	c.setError("%s by %s: %s", c.name, c.task.process.program, fmt.Sprintf(format, arguments...))
}

// rejectChange makes the success of c an error if target is traced, because no persistence model describes change.
func (c *call) rejectChange(change string, target operand) {
	if target.isTraced() {
		c.handleResult = func(int64) { c.rejectUnmodelled(change, target) }
	}
}

func (c *call) rejectUnmodelled(change string, target operand) {
	c.rejectCall("%s is not modelled, and can change %s; if recovery does not need that file, pass --exclude", change, target.absolutePath)
}
