package ptrace

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The DWARF numbers of two registers.
const (
	StackPointerNumber  = 31
	ReturnAddressNumber = 30
)

// GetArgumentRegister returns the register of the system call argument with index.
func GetArgumentRegister(r *unix.PtraceRegs, index int) *uint64 { return &r.Regs[index] }

// GetCallNumber returns the number of the system call that a task has entered.
func GetCallNumber(r *unix.PtraceRegs) uint64 { return r.Regs[8] }

// GetResult returns the result of the system call that has returned.
func GetResult(r *unix.PtraceRegs) int64 { return int64(r.Regs[0]) }

// GetFrameRegisters returns, by their DWARF numbers, the registers from which compilers compute a frame.
func GetFrameRegisters(r *unix.PtraceRegs) map[uint64]uint64 {
	const framePointer = 29
	return map[uint64]uint64{
		framePointer: r.Regs[framePointer], ReturnAddressNumber: r.Regs[ReturnAddressNumber], StackPointerNumber: r.Sp,
	}
}

// SkipCall makes the system call that a task has entered with the registers r fail with errno.
func SkipCall(taskID int, r unix.PtraceRegs, errno unix.Errno) error {
	const systemCallSet = 0x404 // NT_ARM_SYSTEM_CALL
	number := int32(-1)
	vector := unix.Iovec{Base: (*byte)(unsafe.Pointer(&number)), Len: uint64(unsafe.Sizeof(number))}
	_, _, failure := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SETREGSET, uintptr(taskID), systemCallSet,
		uintptr(unsafe.Pointer(&vector)), 0, 0)
	if failure != 0 {
		return failure
	}
	r.Regs[0] = -uint64(errno)
	return unix.PtraceSetRegs(taskID, &r)
}
