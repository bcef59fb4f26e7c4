package observer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
)

// A library may read megabytes to test a magic number. The observer therefore removes all access to the pages that a large
// read has filled, and records their bytes only when the checker needs them back. Bytes that it unmaps before have no
// effect on the run. See journal/unused-reads.md.

// minProtectedLength is the size from which the C library maps an allocation by itself.
const minProtectedLength = 128 << 10

// maxProtectionCount bounds the cost for a checker that uses all it reads.
const maxProtectionCount = 8

// repeatedMoveInstruction is "rep movsb", the one copy that the observer follows.
var repeatedMoveInstruction = []byte{0xf3, 0xa4}

// span is memory that holds the bytes of a file from offset on.
type span struct{ start, end, offset uint64 }

func (s span) overlapsRange(start, length uint64) bool {
	return start < s.end && (start >= s.start || length > s.start-start)
}

// protectedRead is a read whose bytes in spans its process cannot access. The reading task stops at each call meanwhile, and
// the other threads at each one that transfers data.
type protectedRead struct {
	*call
	target *input
	spans  []span
	// stoppedID is the thread whose stop is being handled.
	stoppedID int
}

// canProtectBuffer reports whether c, a read of requestedLength bytes into one buffer, gets protectBuffer.
func (c *call) canProtectBuffer(requestedLength uint64) bool {
	return requestedLength >= minProtectedLength && c.protected == nil && c.protectionCount < maxProtectionCount
}

// protectBuffer runs at the return of a read of requestedLength bytes at offset, and records the part that it leaves accessible.
func (c *call) protectBuffer(target *input, offset, requestedLength, length uint64) error {
	address := c.getArgument(1)
	if c.protectionCount++; int64(length) < minProtectedLength || !c.isPrivateAllocation(address, length) {
		c.addRead(target, offset, requestedLength)
		return nil
	}
	c.protected = &protectedRead{call: c, target: target, stoppedID: c.taskID}
	for id, owner := range c.tasks {
		c.mayHaveStaleFault[id] = c.mayHaveStaleFault[id] || owner == c.owner
	}
	err := c.protected.addSpan(span{address, address + length - 1, offset})
	c.addRead(target, offset+length-1, requestedLength-length+1) // The result of the call depends on the size.
	return err
}

// isPrivateAllocation reports whether the memory is in one writable mapping of its own, which the heap and the stack are not.
func (c *call) isPrivateAllocation(address, length uint64) bool {
	information, err := procfs.NewProc(c.taskID)
	if err != nil {
		return false
	}
	mappings, _ := information.ProcMaps() // The task may have been killed.
	return slices.ContainsFunc(mappings, func(m *procfs.ProcMap) bool {
		return uint64(m.StartAddr) <= address && address+length <= uint64(m.EndAddr) && m.Pathname == "" &&
			*m.Perms == procfs.ProcMapPermissions{Read: true, Write: true, Private: true}
	})
}

// addSpan protects the whole pages of filled, and records the rest.
func (p *protectedRead) addSpan(filled span) error {
	const pageMask = trace.PageSize - 1
	inner := span{start: (filled.start + pageMask) &^ pageMask, end: filled.end &^ pageMask}
	if inner.offset = filled.offset + inner.start - filled.start; inner.start >= inner.end {
		p.recordSpan(filled)
		return nil
	}
	p.recordSpan(span{filled.start, inner.start, filled.offset})
	p.recordSpan(span{inner.end, filled.end, filled.offset + inner.end - filled.start})
	p.spans = append(p.spans, inner)
	return p.setProtection(inner, unix.PROT_NONE)
}

func (p *protectedRead) recordSpan(used span) {
	if used.start < used.end {
		p.addRead(p.target, used.offset, used.end-used.start)
	}
}

// releaseSpans records all protected bytes, and makes them accessible.
func (p *protectedRead) releaseSpans() (err error) {
	p.protected = nil
	for _, used := range p.spans {
		p.recordSpan(used)
		err = cmp.Or(err, p.setProtection(used, unix.PROT_READ|unix.PROT_WRITE))
	}
	return err
}

// setProtection makes the task call mprotect. The task must not be at the entry of a call.
func (p *protectedRead) setProtection(pages span, protection uint64) error {
	var saved unix.PtraceRegs
	if err := unix.PtraceGetRegs(p.stoppedID, &saved); err != nil {
		return err
	}
	registers := saved
	registers.Rip, registers.Rax, registers.Orig_rax = p.registers.Rip-instructionLength, unix.SYS_MPROTECT, ^uint64(0)
	registers.Rdi, registers.Rsi, registers.Rdx = pages.start, pages.end-pages.start, protection
	var signalMask uint64
	err := cmp.Or(p.transferSignalMask(unix.PTRACE_GETSIGMASK, &signalMask), p.transferSignalMask(unix.PTRACE_SETSIGMASK, new(^uint64(0))),
		unix.PtraceSetRegs(p.stoppedID, &registers), p.stepToCallBoundary(), p.stepToCallBoundary(), unix.PtraceGetRegs(p.stoppedID, &registers))
	if err == nil && registers.Rax != 0 {
		p.addFault("mprotect failed with %q", unix.Errno(-registers.Rax).Error())
	}
	return cmp.Or(err, unix.PtraceSetRegs(p.stoppedID, &saved), p.transferSignalMask(unix.PTRACE_SETSIGMASK, &signalMask))
}

func (p *protectedRead) transferSignalMask(request uintptr, mask *uint64) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, request, uintptr(p.stoppedID), unsafe.Sizeof(*mask), uintptr(unsafe.Pointer(mask)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// stepToCallBoundary resumes the task until the next entry or return of a call. It returns ESRCH if the task ends.
func (p *protectedRead) stepToCallBoundary() error {
	for {
		status, err := p.stepTask(p.stoppedID)
		if err == nil && !status.Stopped() {
			p.deferred = append(p.deferred, ptrace.Event{TaskID: p.stoppedID, Status: status, CPUTime: p.lastCPUTime})
			return unix.ESRCH
		}
		if err != nil || status.StopSignal() == ptrace.ReturnSignal {
			return err
		}
	}
}

// handleCallBoundary handles the entry or the return of any call. It releases the spans before one that could access them.
func (p *protectedRead) handleCallBoundary() error {
	next := &call{}
	if err := unix.PtraceGetRegs(p.stoppedID, &next.registers); err != nil || unix.Errno(-next.registers.Rax) != unix.ENOSYS {
		return err
	}
	overlapsArguments := func(index int) bool {
		return slices.ContainsFunc(p.spans, func(s span) bool { return s.overlapsRange(next.getArgument(index), next.getArgument(index+1)) })
	}
	switch number := next.registers.Orig_rax; {
	case number == unix.SYS_MUNMAP:
		address, length := next.getArgument(0), next.getArgument(1)
		p.spans = slices.DeleteFunc(p.spans, func(s span) bool {
			return address%trace.PageSize == 0 && length < 1<<46 && address <= s.start && s.end <= address+length
		})
		if len(p.spans) == 0 {
			p.protected = nil
		}
		if !overlapsArguments(0) {
			return nil
		}
	case number == unix.SYS_MMAP && next.getArgument(3)&unix.MAP_FIXED == 0, number == unix.SYS_READ && !overlapsArguments(1),
		number == unix.SYS_BRK, number == unix.SYS_LSEEK, number == unix.SYS_CLOSE, number == unix.SYS_EXIT_GROUP:
		return nil
	}
	return p.releaseBeforeCall()
}

// releaseBeforeCall is releaseSpans at the entry of a call, which the thread then makes again.
func (p *protectedRead) releaseBeforeCall() error {
	var skipped unix.PtraceRegs
	if err := unix.PtraceGetRegs(p.stoppedID, &skipped); err != nil {
		return err
	}
	repeated := skipped
	skipped.Orig_rax = ^uint64(0)
	repeated.Rip, repeated.Rax, repeated.Orig_rax = repeated.Rip-instructionLength, repeated.Orig_rax, ^uint64(0)
	return cmp.Or(unix.PtraceSetRegs(p.stoppedID, &skipped), p.stepToCallBoundary(), unix.PtraceSetRegs(p.stoppedID, &repeated), p.releaseSpans())
}

// handleFault handles a SIGSEGV, which the task must not receive. One with another cause recurs when the spans are released.
func (p *protectedRead) handleFault() error {
	const directionFlag = 1 << 10
	var registers unix.PtraceRegs
	if err := unix.PtraceGetRegs(p.stoppedID, &registers); err != nil {
		return err
	}
	// The processor may report a fault before it has copied all bytes that precede the page.
	index := slices.IndexFunc(p.spans, func(s span) bool { return s.overlapsRange(registers.Rsi, min(registers.Rcx, trace.PageSize)) })
	instruction, _ := ptrace.ReadMemory(p.stoppedID, registers.Rip, len(repeatedMoveInstruction)) // The fault may be in fetching it.
	isCopy := bytes.Equal(instruction, repeatedMoveInstruction) && registers.Eflags&directionFlag == 0
	if index < 0 || !isCopy {
		return p.releaseSpans()
	}
	source, shift := p.spans[index], registers.Rdi-registers.Rsi
	start, length := max(source.start, registers.Rsi), min(registers.Rcx, source.end-registers.Rsi)
	destination := span{start + shift, registers.Rdi + length, source.offset + start - source.start}
	isDisjoint := shift >= length && -shift >= length
	if !isDisjoint || !p.isPrivateAllocation(registers.Rdi, length) || copyMemory(p.stoppedID, registers.Rdi, registers.Rsi, length) != nil {
		return p.releaseSpans()
	}
	registers.Rsi, registers.Rdi, registers.Rcx = registers.Rsi+length, registers.Rdi+length, registers.Rcx-length
	return cmp.Or(unix.PtraceSetRegs(p.stoppedID, &registers), p.addSpan(destination))
}

// copyMemory copies within a task. Unlike process_vm_readv, its file in /proc ignores the protection.
func copyMemory(taskID int, destination, source, length uint64) error {
	memory, err := os.Open(fmt.Sprint(ptrace.GetTaskDirectory(taskID), "/mem"))
	if err != nil {
		return err
	}
	buffer := make([]byte, min(length, 1<<20))
	for done := uint64(0); done < length && err == nil; done += uint64(len(buffer)) {
		buffer = buffer[:min(uint64(len(buffer)), length-done)]
		if _, err = memory.ReadAt(buffer, int64(source+done)); err == nil {
			err = ptrace.WriteMemory(taskID, destination+done, buffer)
		}
	}
	return errors.Join(err, memory.Close())
}

// handleProtectionStop reports whether it has handled a stop of a task of owner, which must then resume without a signal.
func (e *execution) handleProtectionStop(stop ptrace.Event, owner *process) (isHandled bool, err error) {
	p, signal := e.protected, stop.Status.StopSignal()
	mayBeStale := e.mayHaveStaleFault[stop.TaskID]
	if signal == unix.SIGSEGV {
		const accessErrorCode = 2 // SEGV_ACCERR
		if information, _ := readSignalInformation(stop.TaskID); information.code != accessErrorCode {
			return false, nil
		}
		delete(e.mayHaveStaleFault, stop.TaskID)
	}
	if p == nil || p.owner != owner {
		return signal == ptrace.ReturnSignal || signal == unix.SIGSEGV && mayBeStale, nil
	}
	p.stoppedID = stop.TaskID
	switch isReader := stop.TaskID == p.taskID; {
	case signal == ptrace.ReturnSignal && isReader:
		return true, p.handleCallBoundary()
	case signal == unix.SIGSEGV && isReader:
		return true, p.handleFault()
	case signal == unix.SIGSEGV:
		return true, p.releaseSpans()
	case stop.Status.TrapCause() == unix.PTRACE_EVENT_SECCOMP && !isReader:
		return true, p.releaseBeforeCall()
	}
	return signal == ptrace.ReturnSignal, nil
}

// resumeTask is ptrace.ContinueTask. A task with a protected read also stops at each call.
func (e *execution) resumeTask(id, signal int) error {
	if e.protected != nil && e.protected.taskID == id {
		return unix.PtraceSyscall(id, signal)
	}
	return ptrace.ContinueTask(id, signal)
}
