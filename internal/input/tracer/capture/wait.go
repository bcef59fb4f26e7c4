//go:build amd64 || arm64

package capture

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// taskState orders the states of a task by how certain it is that the task cannot continue.
type taskState int

const (
	// runnableState includes each wait that can time out, or that the kernel or an untraced process may end.
	runnableState taskState = iota
	// blockedState is any other wait. In a rerun, only a traced task can end it.
	blockedState
	// awaitingState is a wait for a child, a signal or a pipe between traced processes. That holds in the baseline too.
	awaitingState
)

// wait describes a system call in which a task sleeps. The zero value stands for a running task, or a plain sleep.
type wait struct {
	state taskState
	// timeout is an upper bound of the time until the call times out, or 0 if it cannot.
	timeout time.Duration
}

// unknownWait is each call outside the closed list of classifyCall.
var unknownWait = wait{timeout: maxAwaitedTimeout}

// blockedCall is a system call with its arguments. number is -1 outside any.
type blockedCall struct {
	number    int
	arguments [5]uint64
}

// readBlockedCall returns the system call in which t sleeps or is stopped.
func (t *task) readBlockedCall() (c blockedCall) {
	a := &c.arguments
	if _, err := fmt.Sscan(readTaskFile(t.id, "syscall"), &c.number, &a[0], &a[1], &a[2], &a[3], &a[4]); err != nil {
		return blockedCall{number: -1}
	}
	if c.number == unix.SYS_RESTART_SYSCALL && c.arguments == t.interruptedCall.arguments {
		return t.interruptedCall
	}
	return c
}

// saveInterruptedCall precedes the end of a stop for a signal, after which the kernel may resume a wait as restart_syscall.
func (t *task) saveInterruptedCall() { t.interruptedCall = t.readBlockedCall() }

// readWait returns what current waits for, apart from the timers of its process.
func (t *tracer) readWait(current *task) wait {
	c := current.readBlockedCall()
	if c.number < 0 {
		return wait{}
	}
	result := t.classifyCall(current, c)
	expectedLetter := "S"
	if current.isInVfork() {
		expectedLetter = "D"
	}
	if result == (wait{}) || !strings.Contains(readTaskFile(current.id, "status"), "\nState:\t"+expectedLetter) {
		return wait{}
	}
	return result
}

// isInVfork reports whether t waits for its child to execute a program. Any other clone sleeps only briefly, for the kernel's locks.
func (t *task) isInVfork() bool { return t.lastChild != nil && t.lastChild.blocksParent }

// classifyCall has the closed list of the calls whose timeouts are known.
func (t *tracer) classifyCall(current *task, c blockedCall) wait {
	a := c.arguments
	// waitUnless takes the state of a call whose timeout, at address, is absent.
	waitUnless := func(address uint64, unit time.Duration, state taskState) wait {
		if address == 0 {
			return wait{state: state}
		}
		return wait{timeout: current.readDuration(address, unit)}
	}
	pollFor := func(milliseconds uint64) wait {
		if int32(milliseconds) < 0 {
			return wait{state: t.getSocketState()}
		}
		return wait{timeout: time.Duration(int32(milliseconds)) * time.Millisecond}
	}
	if c.isSleep() {
		return wait{}
	}
	switch c.number {
	case unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND, pauseCall:
		return wait{state: awaitingState}
	case vforkCall, unix.SYS_CLONE, unix.SYS_CLONE3:
		if current.isInVfork() {
			return wait{state: awaitingState}
		}
		return wait{}
	case unix.SYS_FLOCK, unix.SYS_FCNTL:
		return wait{state: blockedState}
	case unix.SYS_FUTEX:
		return current.classifyFutex(a[1], a[3])
	case unix.SYS_RT_SIGTIMEDWAIT:
		return waitUnless(a[2], time.Nanosecond, blockedState)
	case unix.SYS_SEMTIMEDOP:
		return waitUnless(a[3], time.Nanosecond, runnableState)
	case unix.SYS_MQ_TIMEDSEND, unix.SYS_MQ_TIMEDRECEIVE:
		return current.waitUntil(a[4], unix.CLOCK_REALTIME, runnableState)
	case unix.SYS_SEMOP, unix.SYS_MSGSND, unix.SYS_MSGRCV, unix.SYS_OPENAT, unix.SYS_OPENAT2, openCall:
		return wait{}
	case pollCall:
		return pollFor(a[2])
	case epollWaitCall, unix.SYS_EPOLL_PWAIT:
		return pollFor(a[3])
	case unix.SYS_EPOLL_PWAIT2:
		return waitUnless(a[3], time.Nanosecond, t.getSocketState())
	case unix.SYS_PPOLL:
		return waitUnless(a[2], time.Nanosecond, t.getSocketState())
	case selectCall:
		return waitUnless(a[4], time.Microsecond, t.getSocketState())
	case unix.SYS_PSELECT6:
		return waitUnless(a[4], time.Nanosecond, t.getSocketState())
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_ACCEPT, unix.SYS_ACCEPT4,
		unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_VMSPLICE:
		return t.classifyDescriptor(current, int32(a[0]))
	case unix.SYS_SPLICE:
		return t.classifyTransfer(current, a[0], a[2])
	case unix.SYS_SENDFILE, unix.SYS_TEE:
		return t.classifyTransfer(current, a[0], a[1])
	}
	return unknownWait
}

func (t *task) classifyFutex(operation, timeoutAddress uint64) wait {
	const commandMask, realTimeFlag = 0x7f, 256
	const waitCommand, lockCommand, waitBitsetCommand = 0, 6, 9
	switch operation & commandMask {
	case waitCommand:
		if timeoutAddress != 0 {
			return wait{timeout: t.readDuration(timeoutAddress, time.Nanosecond)}
		}
		return wait{state: blockedState}
	case waitBitsetCommand:
		if operation&realTimeFlag == 0 {
			return t.waitUntil(timeoutAddress, unix.CLOCK_MONOTONIC, blockedState)
		}
		return t.waitUntil(timeoutAddress, unix.CLOCK_REALTIME, blockedState)
	case lockCommand:
		return t.waitUntil(timeoutAddress, unix.CLOCK_REALTIME, blockedState)
	}
	return unknownWait
}

// waitUntil returns a wait whose deadline on clock is at address. Without one, it has state.
func (t *task) waitUntil(address uint64, clock int32, state taskState) wait {
	if address == 0 {
		return wait{state: state}
	}
	return wait{timeout: max(t.readTimeUntil(address, clock), 0)}
}

// getSocketState returns the state of a wait without a timeout that a socket can end. The timers of TCP can delay its data.
func (t *tracer) getSocketState() taskState {
	if t.hasNetworkConnection {
		return runnableState
	}
	return blockedState
}

// classifyDescriptor returns the wait of a call that reads or writes descriptor.
func (t *tracer) classifyDescriptor(current *task, descriptor int32) wait {
	linkPath := ptrace.GetDescriptorPath(current.id, descriptor)
	target, _ := os.Readlink(linkPath) // A closed descriptor has no type.
	switch status := readStatus(linkPath); {
	case strings.HasPrefix(target, "pipe:") && !t.isInherited[status.getKey()]:
		return wait{state: awaitingState}
	case strings.HasPrefix(target, "anon_inode:"):
		return wait{state: blockedState}
	case status.getType() == unix.S_IFSOCK:
		timeout, err := current.readSocketTimeout(descriptor)
		if err != nil {
			return unknownWait
		} else if timeout == 0 {
			return wait{state: t.getSocketState()}
		}
		return wait{timeout: timeout}
	case status.getType() == unix.S_IFIFO, status.getType() == unix.S_IFREG, status.getKey() == t.output:
		return wait{} // Any process can open a FIFO with a name.
	}
	return unknownWait
}

// classifyTransfer returns the wait of a call that copies between two descriptors.
func (t *tracer) classifyTransfer(current *task, first, second uint64) wait {
	return wait{timeout: max(t.classifyDescriptor(current, int32(first)).timeout, t.classifyDescriptor(current, int32(second)).timeout)}
}

// readSocketTimeout returns the higher of SO_RCVTIMEO and SO_SNDTIMEO.
func (t *task) readSocketTimeout(descriptor int32) (time.Duration, error) {
	thread, err := procfs.NewProc(t.id)
	if err != nil {
		return 0, err
	}
	status, err := thread.NewStatus()
	if err != nil {
		return 0, err
	}
	processDescriptor, err := unix.PidfdOpen(status.TGID, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(processDescriptor)
	socket, err := unix.PidfdGetfd(processDescriptor, int(descriptor), 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	receiveTimeout, receiveErr := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
	sendTimeout, sendErr := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_SNDTIMEO)
	return time.Duration(max(receiveTimeout.Nano(), sendTimeout.Nano())), errors.Join(receiveErr, sendErr)
}

// readTimeUntil returns the time until clock reaches the timespec at address, or 0 for an invalid clock.
func (t *task) readTimeUntil(address uint64, clock int32) time.Duration {
	var now unix.Timespec
	if unix.ClockGettime(clock, &now) != nil {
		return 0
	}
	return t.readDuration(address, time.Nanosecond) - time.Duration(now.Nano())
}

// readDuration returns the timespec or timeval at address, whose second field counts units. It returns 0 for an invalid
// address, and for a value that overflows.
func (t *task) readDuration(address uint64, unit time.Duration) time.Duration {
	const fieldSize, maxSeconds = 8, math.MaxInt64/uint64(time.Second) - 1
	data, _ := ptrace.ReadMemory(t.id, address, 2*fieldSize) // An error leaves data short.
	if len(data) < 2*fieldSize || binary.NativeEndian.Uint64(data) > maxSeconds {
		return 0
	}
	return time.Duration(binary.NativeEndian.Uint64(data))*time.Second + time.Duration(binary.NativeEndian.Uint64(data[fieldSize:]))*unit
}
