package strace

import (
	"math"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// noTimeout is the timeout of a call that waits without a limit.
const noTimeout time.Duration = math.MaxInt64

// readTimeout returns the timeout of the system call in which a thread is blocked. For a deadline, that is the remaining time.
func readTimeout(threadID, number int, arguments [6]uint64) time.Duration {
	const amd64Poll, amd64EpollWait = 7, 232
	const futexWait, futexWaitBitset, futexOperationMask, futexClockRealtime = 0, 9, 127, 256
	convertMilliseconds := func(argument uint64) time.Duration {
		if int32(argument) < 0 {
			return noTimeout
		}
		return time.Duration(int32(argument)) * time.Millisecond
	}
	switch isAMD64 := runtime.GOARCH == "amd64"; {
	case isAMD64 && number == amd64Poll:
		return convertMilliseconds(arguments[2])
	case isAMD64 && number == amd64EpollWait, number == unix.SYS_EPOLL_PWAIT:
		return convertMilliseconds(arguments[3])
	case number == unix.SYS_PPOLL, number == unix.SYS_RT_SIGTIMEDWAIT:
		return readTimespec(threadID, arguments[2])
	case number == unix.SYS_EPOLL_PWAIT2, number == unix.SYS_FUTEX && arguments[1]&futexOperationMask == futexWait:
		return readTimespec(threadID, arguments[3])
	case number == unix.SYS_PSELECT6:
		return readTimespec(threadID, arguments[4])
	case number == unix.SYS_FUTEX && arguments[1]&futexOperationMask == futexWaitBitset:
		var now unix.Timespec
		if arguments[1]&futexClockRealtime != 0 {
			now = unix.NsecToTimespec(time.Now().UnixNano())
		} else {
			_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It cannot fail for this clock.
		}
		return readTimespec(threadID, arguments[3]) - time.Duration(now.Nano())
	}
	return noTimeout
}

// readTimespec returns the struct timespec at address in a thread, or noTimeout if there is none.
func readTimespec(threadID int, address uint64) time.Duration {
	var value unix.Timespec
	const size = unsafe.Sizeof(value)
	local := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&value)), Len: uint64(size)}}
	_, err := unix.ProcessVMReadv(threadID, local, []unix.RemoteIovec{{Base: uintptr(address), Len: int(size)}}, 0)
	if err != nil || value.Sec >= int64(noTimeout/time.Second) {
		return noTimeout
	}
	return time.Duration(value.Nano())
}
