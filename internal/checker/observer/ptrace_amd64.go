package observer

import (
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	launcherArgument = "crashcut-launch"
	exitNotFound     = 127
	// maxTemplateOutputLength bounds what each run repeats of the output of a template.
	maxTemplateOutputLength = 1 << 20

	// instructionLength is that of the instruction syscall.
	instructionLength = 2
)

// tracer receives the status changes of all traced tasks.
type tracer struct {
	// deferred holds those that arrived during a wait for another task.
	deferred []ptrace.Event
	// lastCPUTime belongs to the latest result of waitForTask.
	lastCPUTime time.Duration
}

func (t *tracer) waitForAnyTask() (next ptrace.Event, err error) {
	if len(t.deferred) == 0 {
		return ptrace.ReceiveEvent(0)
	}
	next, t.deferred = t.deferred[0], t.deferred[1:]
	return next, nil
}

// waitForTask reaps other tasks meanwhile, because the end of a leader is reported only after that of its threads.
func (t *tracer) waitForTask(id int) (unix.WaitStatus, error) {
	for {
		if index := slices.IndexFunc(t.deferred, func(other ptrace.Event) bool { return other.TaskID == id }); index >= 0 {
			status := t.deferred[index].Status
			t.lastCPUTime = t.deferred[index].CPUTime
			t.deferred = slices.Delete(t.deferred, index, index+1)
			return status, nil
		}
		next, err := ptrace.ReceiveEvent(0)
		if err != nil {
			return 0, err
		}
		t.deferred = append(t.deferred, next)
	}
}

// stepTask resumes a task until its next event, or the return of its system call.
func (t *tracer) stepTask(id int) (unix.WaitStatus, error) {
	if err := ptrace.ContinueUntilReturn(id); err != nil {
		return 0, err
	}
	return t.waitForTask(id)
}

// completeCall resumes a task, and returns when its system call has.
func (t *tracer) completeCall(id int, handleReturn func() error) error {
	status, err := t.stepTask(id)
	if err != nil {
		return err
	}
	if status.StopSignal() == ptrace.ReturnSignal {
		return errors.Join(handleReturn(), ptrace.ContinueTask(id, 0))
	}
	t.deferred = append(t.deferred, ptrace.Event{TaskID: id, Status: status, CPUTime: t.lastCPUTime})
	return nil
}

// resumeUntilCall resumes a template until the seccomp filter stops it. It discards signals.
func (t *tracer) resumeUntilCall(id int) error {
	for {
		if err := ptrace.ContinueTask(id, 0); err != nil {
			return err
		}
		if status, err := t.waitForTask(id); err != nil || status.TrapCause() == unix.PTRACE_EVENT_SECCOMP {
			return err
		}
	}
}

// template is a process that stays stopped before a system call, which each of its forks then makes.
type template struct {
	pid       int
	registers unix.PtraceRegs
	// output is what the process has printed.
	output []byte
	// createdPaths are the files that it had created when it asked to be forked.
	createdPaths pathSet
	// inherited is empty if it has asked to be forked.
	inherited inheritedState
	// process and searches are its history.
	process
	searches []Search
}

// startLauncher returns a template that is about to execute command under the seccomp filter.
func (t *tracer) startLauncher(argument string, command []string, log *os.File) (*template, error) {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer null.Close()
	launcher := &template{}
	launcher.pid, err = syscall.ForkExec(ProgramPath, append([]string{ProgramPath, argument}, command...), &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{null.Fd(), log.Fd(), log.Fd()},
		Sys: &syscall.SysProcAttr{Ptrace: true, Setpgid: true},
	})
	if err != nil {
		return nil, err
	}
	if _, err = t.waitForTask(launcher.pid); err == nil {
		err = unix.PtraceSetOptions(launcher.pid, ptrace.BasicOptions) // The other threads of its Go runtime stay untraced.
	}
	for err == nil && launcher.registers.Orig_rax != unix.SYS_EXECVE {
		err = errors.Join(t.resumeUntilCall(launcher.pid), unix.PtraceGetRegs(launcher.pid, &launcher.registers))
	}
	return launcher, errors.Join(err, unix.PtraceSetOptions(launcher.pid, ptrace.AllOptions))
}

// getRestartRegisters returns the registers with which a task, after another system call, makes that of t.
func (t *template) getRestartRegisters() unix.PtraceRegs {
	restart := t.registers
	restart.Rip -= instructionLength
	restart.Rax = restart.Orig_rax
	restart.Orig_rax = ^uint64(0)
	return restart
}

// injectCall makes source execute a system call that no signal interrupts and the filter permits, and then stop at its own again.
func (t *tracer) injectCall(source *template, number uint64, arguments ...uint64) error {
	registers, restart := source.registers, source.getRestartRegisters()
	registers.Orig_rax = number
	for index, argument := range arguments {
		*ptrace.GetArgumentRegister(&registers, index) = argument
	}
	if err := unix.PtraceSetRegs(source.pid, &registers); err != nil {
		return err
	}
	if _, err := t.stepTask(source.pid); err != nil {
		return err
	}
	if err := unix.PtraceGetRegs(source.pid, &registers); err != nil {
		return err
	}
	if int64(registers.Rax) < 0 {
		return syscall.Errno(-registers.Rax)
	}
	return errors.Join(unix.PtraceSetRegs(source.pid, &restart), t.resumeUntilCall(source.pid))
}

// forkTemplate makes source call clone, and returns the ID of the running child, whose parent is this process.
func (t *tracer) forkTemplate(source *template) (int, error) {
	clone, restart := source.registers, source.getRestartRegisters()
	clone.Orig_rax, clone.Rdi, clone.Rsi = unix.SYS_CLONE, unix.CLONE_PARENT|uint64(unix.SIGCHLD), 0
	var childID uint
	for childID == 0 {
		if err := unix.PtraceSetRegs(source.pid, &clone); err != nil {
			return 0, err
		}
		status, err := t.stepTask(source.pid)
		if err == nil && status.TrapCause() == unix.PTRACE_EVENT_FORK {
			if childID, err = unix.PtraceGetEventMsg(source.pid); err == nil {
				_, err = t.stepTask(source.pid)
			}
		} else if err == nil {
			err = getCloneError(source.pid)
		}
		if err != nil {
			return 0, err
		}
		if err := errors.Join(unix.PtraceSetRegs(source.pid, &restart), t.resumeUntilCall(source.pid)); err != nil {
			return 0, err
		}
	}
	_, err := t.waitForTask(int(childID))
	return int(childID), errors.Join(err, unix.PtraceSetRegs(int(childID), &restart), ptrace.ContinueTask(int(childID), 0))
}

// getCloneError returns the error of the clone that has failed in a task, or nil if a signal has interrupted it.
func getCloneError(id int) error {
	const restartCode = 513 // ERESTARTNOINTR
	var registers unix.PtraceRegs
	if err := unix.PtraceGetRegs(id, &registers); err != nil || -registers.Rax == restartCode {
		return err
	}
	return syscall.Errno(-registers.Rax)
}

// launchChecker is the body of the launcher.
func launchChecker(command []string, widensReads bool) error {
	signal.Notify(make(chan os.Signal, 1)) // The checker may signal its process group. Its execve resets the handlers.
	arguments, argumentsErr := syscall.SlicePtrFromStrings(command)
	environment, environmentErr := syscall.SlicePtrFromStrings(os.Environ())
	message := []byte("the checker or its interpreter cannot be executed\n")
	if err := errors.Join(argumentsErr, environmentErr, installFilter(widensReads)); err != nil {
		return err
	}
	executeOrExit(&arguments[0], &environment[0], message)
	return nil
}

// executeOrExit continues in a fork that has only this thread, so it must not enter the Go scheduler.
//
//go:nosplit
//go:norace
func executeOrExit(arguments, environment **byte, message []byte) {
	path := *arguments
	_, _, _ = syscall.RawSyscall(unix.SYS_EXECVE,
		uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(arguments)), uintptr(unsafe.Pointer(environment)))
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, 2, uintptr(unsafe.Pointer(unsafe.SliceData(message))), uintptr(len(message)))
	_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, exitNotFound, 0, 0)
}

// installFilter makes this thread and its descendants stop at each call that has a handler, is newer
// than lastKnownCall or uses another ABI.
func installFilter(widensReads bool) error {
	if widensReads {
		if err := installTransferFilter(); err != nil {
			return err
		}
	}
	var numbers []uint32
	for number := range uint64(lastKnownCall + 1) {
		if widensReads && slices.Contains(transferCalls, number) {
			continue
		}
		if handlers[number] != nil || descriptorArguments[number] != nil || idArguments[number] != nil || idResults[number] {
			numbers = append(numbers, uint32(number))
		}
	}
	return sandbox.FilterSystemCalls(numbers, lastKnownCall, unix.SECCOMP_RET_TRACE, unix.SECCOMP_RET_TRACE|ptrace.ForeignABIMessage)
}
