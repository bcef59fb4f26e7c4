package capture

import "golang.org/x/sys/unix"

// This architecture has no system call with these numbers.
const pauseCall, vforkCall, openCall = -2, -3, -7

// listLegacyCallTypes returns the part of listCallTypes that newer architectures lack.
func listLegacyCallTypes(Request) map[uint64]callType { return nil }

// These calls do not exist either.
const pollCall, selectCall, epollWaitCall = -4, -5, -6

func getStackPointer(registers *unix.PtraceRegs) *uint64 { return &registers.Sp }
