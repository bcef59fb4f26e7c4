package ptrace

import "golang.org/x/sys/unix"

// The DWARF numbers of two registers.
const (
	StackPointerNumber  = 7
	ReturnAddressNumber = 16
)

// GetArgumentRegister returns the register of the system call argument with index.
func GetArgumentRegister(r *unix.PtraceRegs, index int) *uint64 {
	return [...]*uint64{&r.Rdi, &r.Rsi, &r.Rdx, &r.R10, &r.R8, &r.R9}[index]
}

// GetCallNumber returns the number of the system call that a task has entered.
func GetCallNumber(r *unix.PtraceRegs) uint64 { return r.Orig_rax }

// GetResult returns the result of the system call that has returned.
func GetResult(r *unix.PtraceRegs) int64 { return int64(r.Rax) }

// GetFrameRegisters returns, by their DWARF numbers, the registers from which compilers compute a frame.
func GetFrameRegisters(r *unix.PtraceRegs) map[uint64]uint64 {
	const baseRegister, framePointer = 3, 6
	return map[uint64]uint64{baseRegister: r.Rbx, framePointer: r.Rbp, ReturnAddressNumber: r.Rip, StackPointerNumber: r.Rsp}
}

// SkipCall makes the system call that a task has entered with the registers r fail with errno.
func SkipCall(taskID int, r unix.PtraceRegs, errno unix.Errno) error {
	r.Orig_rax, r.Rax = ^uint64(0), -uint64(errno)
	return unix.PtraceSetRegs(taskID, &r)
}
