package ptrace

import "golang.org/x/sys/unix"

// GetArgumentRegister returns the register of the system call argument with index.
func GetArgumentRegister(r *unix.PtraceRegs, index int) *uint64 {
	return [...]*uint64{&r.Rdi, &r.Rsi, &r.Rdx, &r.R10, &r.R8, &r.R9}[index]
}
