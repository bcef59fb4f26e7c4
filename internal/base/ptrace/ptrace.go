// Package ptrace controls and inspects the tasks (threads) that a seccomp filter stops at their system calls.
// The tracer of programs and the observer of checkers both build on it. All calls must come from the tracing thread.
package ptrace

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// BasicOptions trace one thread, and kill it when its tracer ends.
	BasicOptions = unix.PTRACE_O_TRACESECCOMP | unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_EXITKILL
	// AllOptions also trace its descendants.
	AllOptions = BasicOptions | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
		unix.PTRACE_O_TRACEEXEC
	// ReturnSignal marks the stop at the return of a system call.
	ReturnSignal = unix.SIGTRAP | 0x80
	// ForeignABIMessage is the event message of a system call with the numbers of another architecture.
	ForeignABIMessage = 1
	// MaxLinkCount is the number of symbolic links that Linux follows in one path.
	MaxLinkCount = 40
)

// Event is a stop or the end of a task.
type Event struct {
	TaskID int
	Status unix.WaitStatus
	// CPUTime is that of the process and its reaped children.
	CPUTime time.Duration
}

// The tasks run during the calls of ReceiveEvent and resumeTask. They bypass the Go scheduler, whose monitor thread
// would otherwise wake every 20 µs to hand the processor to goroutines that a tracer does not have.

// ReceiveEvent waits for any task. With WNOHANG in options, TaskID is 0 if no event is pending.
func ReceiveEvent(options uintptr) (Event, error) {
	for {
		var status unix.WaitStatus
		var usage unix.Rusage
		const anyTask = ^uintptr(0)
		id, _, errno := unix.RawSyscall6(unix.SYS_WAIT4, anyTask, uintptr(unsafe.Pointer(&status)), unix.WALL|options,
			uintptr(unsafe.Pointer(&usage)), 0, 0)
		if errno == 0 {
			return Event{int(id), status, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}, nil
		} else if errno != unix.EINTR {
			return Event{}, errno
		}
	}
}

func resumeTask(request uintptr, taskID, signal int) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, request, uintptr(taskID), 0, uintptr(signal), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// ContinueTask resumes a task until its next event, and delivers signal unless that is 0.
func ContinueTask(taskID, signal int) error { return resumeTask(unix.PTRACE_CONT, taskID, signal) }

// ContinueUntilReturn resumes a task until its next event, or the return of its system call.
func ContinueUntilReturn(taskID int) error { return resumeTask(unix.PTRACE_SYSCALL, taskID, 0) }

func listLocalVectors(data []byte) []unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	return []unix.Iovec{vector}
}

// WriteMemory copies data to address in a task.
func WriteMemory(taskID int, address uint64, data []byte) error {
	remote := []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}
	_, err := unix.ProcessVMWritev(taskID, listLocalVectors(data), remote, 0)
	return err
}

// ReadMemory returns up to length bytes of a task. An invalid address gives none, and makes the task's call fail.
func ReadMemory(taskID int, address uint64, length int) ([]byte, error) {
	return FillBuffer(taskID, address, make([]byte, length))
}

// FillBuffer is ReadMemory into data, of which it returns a prefix.
func FillBuffer(taskID int, address uint64, data []byte) ([]byte, error) {
	remote := []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}
	length, err := unix.ProcessVMReadv(taskID, listLocalVectors(data), remote, 0)
	if errors.Is(err, unix.EFAULT) {
		err = nil
	}
	return data[:max(length, 0)], err
}

// ReadString is ReadMemory for a string of at most PATH_MAX bytes that ends with a zero byte.
func ReadString(taskID int, address uint64) (string, error) {
	// A chunk does not cross a page, so the end of a mapping cannot make its read fail.
	const chunkSize = 256
	var text []byte
	for {
		start := address + uint64(len(text))
		data, err := ReadMemory(taskID, start, int(chunkSize-start%chunkSize))
		chunk, _, isComplete := bytes.Cut(data, []byte{0})
		if text = append(text, chunk...); isComplete || len(chunk) == 0 || len(text) >= unix.PathMax {
			return string(text), err
		}
	}
}

// GetTaskDirectory returns the directory of a task in /proc.
func GetTaskDirectory(taskID int) string { return "/proc/" + strconv.Itoa(taskID) }

// GetDescriptorPath returns the link in /proc to a descriptor of a task, which may be AT_FDCWD.
func GetDescriptorPath(taskID int, descriptor int32) string {
	if descriptor == unix.AT_FDCWD {
		return GetTaskDirectory(taskID) + "/cwd"
	}
	return GetTaskDirectory(taskID) + "/fd/" + strconv.Itoa(int(descriptor))
}

// ReadDescription returns the file position and the status flags of a descriptor of a task.
func ReadDescription(taskID int, descriptor int32) (position, flags int64, err error) {
	var buffer [len("pos:\t9223372036854775807\nflags:\t037777777777\n")]byte
	informationPath := GetTaskDirectory(taskID) + "/fdinfo/" + strconv.Itoa(int(descriptor))
	file, err := unix.Open(informationPath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, 0, err
	}
	length, err := unix.Read(file, buffer[:])
	if err = errors.Join(err, unix.Close(file)); err == nil {
		_, err = fmt.Sscanf(string(buffer[:length]), "pos: %d\nflags: %o", &position, &flags)
	}
	return position, flags, err
}
