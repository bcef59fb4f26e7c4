package capture

// This architecture has no system call with these numbers.
const pauseCall, vforkCall = -2, -3

// listLegacyCallTypes returns the part of listCallTypes that newer architectures lack.
func listLegacyCallTypes(Request) map[uint64]callType { return nil }
