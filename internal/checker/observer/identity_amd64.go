package observer

import (
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// A template has its own ID in memory: the C library stores the thread ID at start-up, and programs store the process ID.
// The checker therefore sees its first process under the ID of the template, in the arguments and results of all calls.

// idArguments holds the indexes of the arguments that are process, thread or process group IDs.
var idArguments = map[uint64][]int{
	unix.SYS_KILL: {0}, unix.SYS_TKILL: {0}, unix.SYS_TGKILL: {0, 1}, unix.SYS_RT_SIGQUEUEINFO: {0}, unix.SYS_RT_TGSIGQUEUEINFO: {0, 1},
	unix.SYS_PIDFD_SEND_SIGNAL: {}, unix.SYS_PRCTL: {}, // These stop only for recordKillRequest.
	unix.SYS_SETRLIMIT:  {}, // This stops only for recordCPULimit.
	unix.SYS_PIDFD_OPEN: {0}, unix.SYS_PRLIMIT64: {0}, unix.SYS_GETPRIORITY: {1}, unix.SYS_SETPRIORITY: {1},
	unix.SYS_PROCESS_VM_READV: {0}, unix.SYS_PROCESS_VM_WRITEV: {0}, unix.SYS_SETPGID: {0, 1}, unix.SYS_GETPGID: {0}, unix.SYS_GETSID: {0},
	unix.SYS_SCHED_GETAFFINITY: {0}, unix.SYS_SCHED_SETAFFINITY: {0}, unix.SYS_SCHED_GETPARAM: {0}, unix.SYS_SCHED_SETPARAM: {0},
	unix.SYS_SCHED_GETSCHEDULER: {0}, unix.SYS_SCHED_SETSCHEDULER: {0}, unix.SYS_SCHED_GETATTR: {0}, unix.SYS_SCHED_SETATTR: {0},
}

// idResults marks the calls that return such an ID.
var idResults = map[uint64]bool{
	unix.SYS_GETPID: true, unix.SYS_GETTID: true, unix.SYS_GETPPID: true,
	unix.SYS_GETPGRP: true, unix.SYS_GETPGID: true, unix.SYS_GETSID: true, unix.SYS_SETSID: true,
}

// translateIDs handles the calls of idArguments and idResults.
func (c *call) translateIDs() error {
	number := c.registers.Orig_rax
	if number == unix.SYS_SETSID || number == unix.SYS_SETPGID { // A fork does not lead the group of its template.
		c.hasSideEffect = true
	}
	if c.warmed == nil {
		return nil
	}
	if idResults[number] {
		c.handleReturn = func(registers *unix.PtraceRegs) error {
			if registers.Rax != uint64(c.rootID) {
				return nil
			}
			registers.Rax = uint64(c.warmed.pid)
			return unix.PtraceSetRegs(c.taskID, registers)
		}
	}
	translated := c.registers
	for _, index := range idArguments[number] {
		switch argument := ptrace.GetArgumentRegister(&translated, index); int(int32(*argument)) {
		case c.warmed.pid:
			*argument = uint64(c.rootID)
		case -c.warmed.pid:
			*argument = uint64(-c.rootID)
		}
	}
	if translated == c.registers {
		return nil
	}
	// The caller expects a system call to preserve the registers of its arguments.
	translateResult := c.handleReturn
	c.handleReturn = func(registers *unix.PtraceRegs) error {
		registers.Rdi, registers.Rsi = c.registers.Rdi, c.registers.Rsi
		if err := unix.PtraceSetRegs(c.taskID, registers); err != nil || translateResult == nil {
			return err
		}
		return translateResult(registers)
	}
	return unix.PtraceSetRegs(c.taskID, &translated)
}
