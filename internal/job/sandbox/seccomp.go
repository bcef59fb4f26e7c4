package sandbox

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

var auditArchitectures = map[string]uint32{
	"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64, "ppc64le": unix.AUDIT_ARCH_PPC64LE,
	"riscv64": unix.AUDIT_ARCH_RISCV64, "s390x": unix.AUDIT_ARCH_S390X,
}

const (
	// The offsets of two fields of struct seccomp_data.
	numberOffset, architectureOffset = 0, 4
	// x32SystemCallBit selects a second system call table on amd64.
	x32SystemCallBit = 0x40000000
)

// denySystemCalls makes the calls with the given numbers, and all calls of another ABI, fail with ENOSYS in the
// calling thread and its descendants. It also sets no_new_privs.
func denySystemCalls(numbers ...uint32) error {
	const deny = unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)
	return FilterSystemCalls(numbers, x32SystemCallBit-1, deny, deny)
}

// getArgumentOffset returns the offset in struct seccomp_data of the lower half of the argument at index.
func getArgumentOffset(index uint32) uint32 {
	const firstArgumentOffset, argumentSize = 16, 8
	if cpu.IsBigEndian {
		return firstArgumentOffset + index*argumentSize + argumentSize/2
	}
	return firstArgumentOffset + index*argumentSize
}

// keepProcessesDumpable makes PR_SET_DUMPABLE succeed without an effect. It would hide a process's descriptors from
// measureUnnamedFiles.
func keepProcessesDumpable() error {
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	return InstallFilter([]unix.SockFilter{
		{Code: load, K: numberOffset}, {Code: jumpIfEqual, K: unix.SYS_PRCTL, Jf: 3},
		{Code: load, K: getArgumentOffset(0)}, {Code: jumpIfEqual, K: unix.PR_SET_DUMPABLE, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO}, {Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	})
}

// CallCondition selects the calls with Number by whether the lower half of one argument has any bit of Mask.
type CallCondition struct {
	Number, ArgumentIndex, Mask uint32
	HasBit                      bool
}

// FilterSystemCalls applies the seccomp action to the calls in numbers and to those above lastNumber, and foreignAction
// to all calls of another ABI. It allows a call that fails its element of conditions. It affects the calling thread and its descendants,
// and sets no_new_privs.
func FilterSystemCalls(numbers []uint32, lastNumber, action, foreignAction uint32, conditions ...CallCondition) error {
	filter, err := buildFilter(numbers, lastNumber, action, foreignAction, conditions...)
	if err != nil {
		return err
	}
	return InstallFilter(filter)
}

func buildFilter(numbers []uint32, lastNumber, action, foreignAction uint32, conditions ...CallCondition) ([]unix.SockFilter, error) {
	architecture, isKnown := auditArchitectures[runtime.GOARCH]
	if !isKnown {
		return nil, fmt.Errorf("the architecture %s is not supported", runtime.GOARCH)
	}
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	matched := unix.SockFilter{Code: unix.BPF_RET, K: action}
	filter := []unix.SockFilter{
		{Code: load, K: architectureOffset}, {Code: jumpIfEqual, K: architecture, Jt: 1}, {Code: unix.BPF_RET, K: foreignAction},
		{Code: load, K: numberOffset}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: lastNumber, Jf: 1}, matched,
	}
	allowed := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	for _, condition := range conditions {
		outcomes := []unix.SockFilter{matched, allowed}
		if !condition.HasBit {
			slices.Reverse(outcomes)
		}
		filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: condition.Number, Jf: 4},
			unix.SockFilter{Code: load, K: getArgumentOffset(condition.ArgumentIndex)},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JSET, K: condition.Mask, Jf: 1}, outcomes[0], outcomes[1])
	}
	for _, number := range numbers {
		filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: number, Jf: 1}, matched)
	}
	return append(filter, allowed), nil
}

// InstallFilter adds a seccomp filter to the calling thread and its descendants.
func InstallFilter(filter []unix.SockFilter) error {
	_, err := addFilter(filter, 0)
	return err
}

// addFilter is InstallFilter with further flags of seccomp(2), whose result it returns.
func addFilter(filter []unix.SockFilter, flags uintptr) (int, error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without SPEC_ALLOW, Linux before 5.16 disables speculative store bypass, which slows the program.
	flags |= unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
