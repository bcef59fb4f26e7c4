//go:build amd64 || arm64

package capture

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// readTimeout returns an upper bound of the time until the wait of t for an event times out, or 0 if t is in no such wait.
// A plain sleep is none.
func (t *task) readTimeout() time.Duration {
	number, a := t.readBlockedCall()
	var timeout time.Duration
	switch command := a[1] & futexCommandMask; {
	case number == pollCall:
		timeout = time.Duration(int32(a[2])) * time.Millisecond
	case number == epollWaitCall || number == unix.SYS_EPOLL_PWAIT:
		timeout = time.Duration(int32(a[3])) * time.Millisecond
	case number == selectCall && int32(a[0]) > 0:
		timeout = t.readDuration(a[4], time.Microsecond)
	case number == unix.SYS_PSELECT6 && int32(a[0]) > 0:
		timeout = t.readDuration(a[4], time.Nanosecond)
	case number == unix.SYS_PPOLL || number == unix.SYS_RT_SIGTIMEDWAIT:
		timeout = t.readDuration(a[2], time.Nanosecond)
	case number == unix.SYS_EPOLL_PWAIT2 || number == unix.SYS_SEMTIMEDOP || number == unix.SYS_FUTEX && command == futexWait:
		timeout = t.readDuration(a[3], time.Nanosecond)
	case number == unix.SYS_FUTEX && command == futexWaitBitset:
		const realTimeFlag = 256
		clock := int32(unix.CLOCK_MONOTONIC)
		if a[1]&realTimeFlag != 0 {
			clock = unix.CLOCK_REALTIME
		}
		timeout = t.readTimeUntil(a[3], clock)
	}
	return max(timeout, 0)
}

// readBlockedCall returns the number and the arguments of the system call in which t is blocked. number is -1 if there is none.
func (t *task) readBlockedCall() (number int, a [5]uint64) {
	if _, err := fmt.Sscan(readTaskFile(t.id, "syscall"), &number, &a[0], &a[1], &a[2], &a[3], &a[4]); err != nil {
		return -1, a
	}
	return number, a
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
