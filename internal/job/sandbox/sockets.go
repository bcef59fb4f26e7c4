package sandbox

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"
)

// PermitStreamSockets lets the programs of command create connection-oriented Unix sockets on every kernel. The caller
// must check their calls of connect. It has no effect on an unconfined command.
func PermitStreamSockets(command *exec.Cmd) {
	if command.Err != nil || command.Args[0] != initProgramName {
		return
	}
	var rules policy
	decodeErr := json.Unmarshal([]byte(command.Args[1]), &rules)
	rules.PermitsStreamSockets = true
	encodedPolicy, err := json.Marshal(rules)
	command.Args[1], command.Err = string(encodedPolicy), errors.Join(decodeErr, err)
}

// mayExposeSockets reports whether a readable path is, or can contain, a socket of the machine.
func (p policy) mayExposeSockets() bool {
	return p.Replica == nil && slices.ContainsFunc(p.ReadablePaths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || !info.Mode().IsRegular()
	})
}

// denyUnixSockets replaces the right of socketLandlockVersion. A filter cannot read an address, so it denies each Unix
// socket that could be given one. The ends of a connection-oriented socketpair stay connected to each other.
func denyUnixSockets(permitsStreamSockets bool) error {
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	const typeMask = 0xf                                             // The other bits are flags.
	if err := denySystemCalls(unix.SYS_IO_URING_SETUP); err != nil { // Its operations pass no filter.
		return err
	}
	deny := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES)}
	allow := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	streamAction := deny
	if permitsStreamSockets {
		streamAction = allow
	}
	// UCX's transports for shared memory need a datagram socket, and MPI_Init aborts without it, even in a reader that is one
	// process. A variable of the user replaces this one.
	if err := os.Setenv("UCX_TLS", "self"); err != nil {
		return err
	}
	var filter []unix.SockFilter
	for _, rule := range []struct {
		number       uint32
		streamAction unix.SockFilter
	}{{unix.SYS_SOCKET, streamAction}, {unix.SYS_SOCKETPAIR, allow}} {
		filter = append(filter, []unix.SockFilter{
			{Code: load, K: numberOffset}, {Code: jumpIfEqual, K: rule.number, Jf: 8},
			{Code: load, K: getArgumentOffset(0)}, {Code: jumpIfEqual, K: unix.AF_UNIX, Jf: 6},
			{Code: load, K: getArgumentOffset(1)}, {Code: unix.BPF_ALU | unix.BPF_AND, K: typeMask},
			{Code: jumpIfEqual, K: unix.SOCK_STREAM, Jt: 2}, {Code: jumpIfEqual, K: unix.SOCK_SEQPACKET, Jt: 1},
			deny, rule.streamAction,
		}...)
	}
	return InstallFilter(append(filter, allow))
}
