package strace

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notificationListener is the descriptor of seccomp_unotify(2).
type notificationListener int

// notification is struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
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

// installNotificationFilter makes the exits, syncs and polls for a child of this thread and its descendants wait for the listener.
func installNotificationFilter() (notificationListener, error) {
	const argumentsOffset, argumentSize = 16, 8
	const load, skipUnlessEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	var filter []unix.SockFilter
	// A rule matches if the bits of mask in one argument equal value. strace itself waits with __WALL.
	for _, rule := range []struct{ number, argumentIndex, mask, value uint32 }{
		{number: unix.SYS_EXIT_GROUP}, {number: unix.SYS_FSYNC}, {number: unix.SYS_FDATASYNC}, {number: unix.SYS_SYNC}, {number: unix.SYS_SYNCFS},
		{unix.SYS_WAIT4, 2, unix.WNOHANG | unix.WALL, unix.WNOHANG},
		{unix.SYS_WAITID, 3, unix.WNOHANG, unix.WNOHANG},
		{unix.SYS_KILL, 1, ^uint32(0), 0},
	} {
		filter = append(filter,
			unix.SockFilter{Code: load}, unix.SockFilter{Code: skipUnlessEqual, K: rule.number, Jf: 4},
			unix.SockFilter{Code: load, K: argumentsOffset + argumentSize*rule.argumentIndex},
			unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: rule.mask},
			unix.SockFilter{Code: skipUnlessEqual, K: rule.value, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// Without WAIT_KILLABLE_RECV, a signal would make a delayed call fail with EINTR.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return notificationListener(descriptor), nil
}

// receiveNotification returns false after timeout, and if a signal has interrupted this call or the notifying one.
func (l notificationListener) receiveNotification(timeout time.Duration) (received notification, exists bool) {
	descriptors := []unix.PollFd{{Fd: int32(l), Events: unix.POLLIN}}
	if _, err := unix.Ppoll(descriptors, new(unix.NsecToTimespec(int64(timeout))), nil); err != nil || descriptors[0].Revents&unix.POLLIN == 0 {
		return received, false
	}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(l), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&received)))
	return received, errno == 0
}

// continueCall lets the kernel execute a call. Apart from EINTR, it fails only if the caller has been killed.
func (l notificationListener) continueCall(notificationID uint64) {
	response := notificationResponse{id: notificationID, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(l), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
	}
}
