package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// notification is struct seccomp_notif.
type notification struct {
	id        uint64
	taskID    uint32
	_         uint32
	number    int32
	_         uint32
	_         uint64
	arguments [6]uint64
}

// notificationResponse is struct seccomp_notif_resp.
type notificationResponse struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// lookupCalls take a directory descriptor and a path. The Go runtime and its standard library use no other lookups.
var lookupCalls = []uint32{
	unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
}

// unwatchedMarker is the unused sixth argument of the listener's own lookups, which must not wait for the listener.
const unwatchedMarker = 0x63726173

// LookupVisitor receives what a Go program is about to do.
type LookupVisitor struct {
	// VisitPath gets each path that it examines, or opens without O_CREAT, and VisitNewDirectory each that it passes to mkdirat.
	VisitPath, VisitNewDirectory func(path string)
	// VisitListing gets each directory that it lists, except in os.RemoveAll.
	VisitListing func(absolutePath string)
	// VisitStandardInput gets the link in /proc of a task's descriptor 0, if the task reads that descriptor or opens it by a path.
	VisitStandardInput func(linkPath string)
}

// WatchLookups returns the result of runCommand. Meanwhile it calls visitor for the Go programs that runCommand starts, apart
// from the init process of a sandbox. It needs Linux 5.5.
func WatchLookups(runCommand func() error, visitor LookupVisitor) error {
	listeners, result := make(chan int, 1), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, because its filter cannot be removed.
		listener, err := installListener(standardInputFilter, append([]uint32{unix.SYS_MKDIRAT, unix.SYS_GETDENTS64}, lookupCalls...), 0)
		if err != nil {
			close(listeners)
			result <- err
			return
		}
		listeners <- listener
		result <- runCommand()
	}()
	if listener, isInstalled := <-listeners; isInstalled {
		defer unix.Close(listener)
		for len(result) == 0 {
			serveNotification(listener, func(n *notification) {
				commandLine, _ := os.ReadFile(fmt.Sprint("/proc/", n.taskID, "/cmdline")) // A task that has ended has none.
				if !bytes.HasPrefix(commandLine, []byte(initProgramName+"\x00")) {
					visitor.visitCall(n)
				}
			})
		}
	}
	return <-result
}

// WatchOwnLookups is WatchLookups for the rest of this process. visitPath must make none of the lookupCalls. It needs Linux 5.7.
func WatchOwnLookups(visitPath func(path string)) error {
	runtime.LockOSThread() // PR_SET_NO_NEW_PRIVS applies to one thread.
	defer runtime.UnlockOSThread()
	listener, err := installListener(nil, lookupCalls, unix.SECCOMP_FILTER_FLAG_TSYNC|unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH)
	go func() {
		for err == nil {
			serveNotification(listener, LookupVisitor{VisitPath: visitPath}.visitCall)
		}
	}()
	return err
}

var standardInputPaths = []string{"/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"}

// standardInputFilter notifies the listener of a read of descriptor 0, and continues after its end for any other call.
var standardInputFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_READ, Jf: 3},
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: getArgumentOffset(0)}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Jf: 1},
	{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
}

func installListener(prefix []unix.SockFilter, calls []uint32, flags uintptr) (listener int, err error) {
	exemption := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: getArgumentOffset(5)}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: unwatchedMarker, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	filter, err := buildFilter(calls, ^uint32(0), unix.SECCOMP_RET_USER_NOTIF, unix.SECCOMP_RET_ALLOW)
	if err == nil {
		listener, err = addFilter(slices.Concat(exemption, prefix, filter), flags|unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	}
	if err != nil {
		return 0, fmt.Errorf("install a seccomp listener: %w", err)
	}
	return listener, nil
}

// serveNotification does nothing after a short timeout, or if a signal interrupts it or the notifying call.
func serveNotification(listener int, visitCall func(*notification)) {
	const timeoutMilliseconds = 10
	callListener := func(request uintptr, argument unsafe.Pointer) unix.Errno {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
		return errno
	}
	var n notification
	descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	if _, err := unix.Poll(descriptors, timeoutMilliseconds); err != nil || descriptors[0].Revents&unix.POLLIN == 0 ||
		callListener(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) != 0 {
		return
	}
	visitCall(&n)
	response := notificationResponse{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	for errno := unix.EINTR; errno == unix.EINTR; {
		errno = callListener(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
	}
}

func (v LookupVisitor) visitCall(n *notification) {
	switch n.number {
	case unix.SYS_READ:
		v.VisitStandardInput(ptrace.GetDescriptorPath(int(n.taskID), 0))
	case unix.SYS_GETDENTS64:
		if descriptor := int32(n.arguments[0]); !isOpenForRemoval(n.taskID, descriptor) {
			v.VisitListing(readUnwatchedLink(ptrace.GetDescriptorPath(int(n.taskID), descriptor)))
		}
	default:
		v.visitLookup(n)
	}
}

// isOpenForRemoval reports whether the descriptor of a task has O_NOFOLLOW and O_DIRECTORY, as those of os.RemoveAll do.
// A listing through os.Root has only the former.
func isOpenForRemoval(taskID uint32, descriptor int32) bool {
	info, _ := os.ReadFile(fmt.Sprint("/proc/", taskID, "/fdinfo/", descriptor)) // A closed descriptor has no flags.
	var position, flags int64
	_, _ = fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags)
	return flags&unix.O_NOFOLLOW != 0 && flags&unix.O_DIRECTORY != 0
}

func (v LookupVisitor) visitLookup(n *notification) {
	path, err := ptrace.ReadString(int(n.taskID), n.arguments[1])
	if isCreation := n.number == unix.SYS_OPENAT && n.arguments[2]&unix.O_CREAT != 0; err == nil && !isCreation && path != "" {
		if directory := int32(n.arguments[0]); directory != unix.AT_FDCWD && !filepath.IsAbs(path) {
			path = filepath.Join(readUnwatchedLink(ptrace.GetDescriptorPath(int(n.taskID), directory)), path)
		}
		switch {
		case n.number == unix.SYS_MKDIRAT:
			v.VisitNewDirectory(path)
		case n.number == unix.SYS_OPENAT && v.VisitStandardInput != nil && slices.Contains(standardInputPaths, path):
			v.VisitStandardInput(ptrace.GetDescriptorPath(int(n.taskID), 0))
		default:
			v.VisitPath(path)
		}
	}
}

// readUnwatchedLink returns the target of the link at the absolute linkPath, or linkPath if it cannot be read.
func readUnwatchedLink(linkPath string) string {
	var target [unix.PathMax]byte
	name := append([]byte(linkPath), 0)
	length, _, errno := unix.Syscall6(unix.SYS_READLINKAT, 0, uintptr(unsafe.Pointer(&name[0])), uintptr(unsafe.Pointer(&target[0])),
		uintptr(len(target)), 0, unwatchedMarker)
	if errno != 0 {
		return linkPath
	}
	return string(target[:length])
}
