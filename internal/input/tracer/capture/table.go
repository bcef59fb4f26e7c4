//go:build amd64 || arm64

package capture

import (
	"maps"
	"path"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/trace"
)

// callType describes a system call. decode runs at its entry, and again after a delay.
type callType struct {
	name   string
	decode func(*call)
}

// The usual ways to name a file, in calls with and without the suffix "at".
var (
	firstPath, secondPath        = argument{noArgument, 0, false}, argument{noArgument, 1, false}
	firstPathAt, secondPathAt    = argument{0, 1, false}, argument{2, 3, false}
	followedPath, followedPathAt = argument{noArgument, 0, true}, argument{0, 1, true}
	firstDescriptor              = argument{0, noArgument, false}
)

// listCallTypes returns the system calls at which the program of request stops, by their numbers.
func listCallTypes(request Request) map[uint64]callType {
	callTypes := maps.Clone(commonCallTypes)
	maps.Copy(callTypes, listLegacyCallTypes(request))
	if request.RecordsCloses {
		callTypes[unix.SYS_CLOSE] = callType{"close", decodeClose(0)}
		callTypes[unix.SYS_DUP3] = callType{"dup3", decodeClose(1)}
	}
	if request.Rerun != nil {
		callTypes[unix.SYS_CONNECT] = callType{"connect", decodeConnect}
		callTypes[unix.SYS_SENDTO] = callType{"sendto", decodeDestination(4)}
		callTypes[unix.SYS_SENDMSG] = callType{"sendmsg", decodeMessages}
		callTypes[unix.SYS_SENDMMSG] = callType{"sendmmsg", decodeMessages}
		callTypes[unix.SYS_NANOSLEEP] = callType{"nanosleep", decodeSleep}
		callTypes[unix.SYS_CLOCK_NANOSLEEP] = callType{"clock_nanosleep", decodeSleep}
		callTypes[unix.SYS_PSELECT6] = callType{"pselect6", decodeSleep}
	}
	return callTypes
}

// listCallConditions returns the arguments without which the decoder of a frequent call does nothing, so that it needs no stop.
func listCallConditions(request Request) []sandbox.CallCondition {
	const ioctlWriteBit = 1 << 30
	conditions := []sandbox.CallCondition{
		{Number: unix.SYS_LSEEK, ArgumentIndex: 2, Mask: ^uint32(unix.SEEK_SET | unix.SEEK_CUR), HasBit: true},
		{Number: unix.SYS_IOCTL, ArgumentIndex: 1, Mask: ioctlWriteBit, HasBit: true},
		{Number: unix.SYS_MMAP, ArgumentIndex: 3, Mask: unix.MAP_ANONYMOUS},
		{Number: unix.SYS_MPROTECT, ArgumentIndex: 2, Mask: unix.PROT_WRITE, HasBit: true},
	}
	if request.Rerun != nil {
		const untracedSleepFlag = 1 << 30 // See preload/mpi_sends.c.
		conditions = append(conditions,
			sandbox.CallCondition{Number: unix.SYS_SENDTO, ArgumentIndex: 5, Mask: ^uint32(0), HasBit: true},
			sandbox.CallCondition{Number: unix.SYS_CLOCK_NANOSLEEP, ArgumentIndex: 1, Mask: untracedSleepFlag})
	}
	return conditions
}

var commonCallTypes = map[uint64]callType{
	unix.SYS_EXECVE:          {"execve", decodeExecution(0)},
	unix.SYS_EXECVEAT:        {"execveat", decodeExecution(1)},
	unix.SYS_SETITIMER:       {"setitimer", decodeSetitimer},
	unix.SYS_TIMER_SETTIME:   {"timer_settime", decodeSettime},
	unix.SYS_TIMERFD_SETTIME: {"timerfd_settime", decodeSettime},

	unix.SYS_OPENAT:  {"openat", decodeOpen(followedPathAt)},
	unix.SYS_OPENAT2: {"openat2", decodeOpen(followedPathAt)},

	unix.SYS_READ:       {"read", decodeRead},
	unix.SYS_READV:      {"readv", decodeRead},
	unix.SYS_PREAD64:    {"pread64", decodeDescriptorRead},
	unix.SYS_PREADV:     {"preadv", decodeDescriptorRead},
	unix.SYS_PREADV2:    {"preadv2", decodeDescriptorRead},
	unix.SYS_GETDENTS64: {"getdents64", decodeDescriptorRead},
	unix.SYS_FSTAT:      {"fstat", decodeDescriptorRead},
	unix.SYS_LSEEK:      {"lseek", decodeSeek},
	unix.SYS_NEWFSTATAT: {"newfstatat", decodeLookup(followedPathAt)},
	unix.SYS_STATX:      {"statx", decodeLookup(followedPathAt)},
	unix.SYS_FACCESSAT:  {"faccessat", decodeLookup(followedPathAt)},
	unix.SYS_FACCESSAT2: {"faccessat2", decodeLookup(followedPathAt)},
	unix.SYS_READLINKAT: {"readlinkat", decodeLookup(firstPathAt)},

	unix.SYS_WRITE:           {"write", decodeWrite(noArgument, noArgument)},
	unix.SYS_WRITEV:          {"writev", decodeWrite(noArgument, noArgument)},
	unix.SYS_PWRITE64:        {"pwrite64", decodeWrite(3, noArgument)},
	unix.SYS_PWRITEV:         {"pwritev", decodeWrite(3, noArgument)},
	unix.SYS_PWRITEV2:        {"pwritev2", decodeWrite(3, 5)},
	unix.SYS_COPY_FILE_RANGE: {"copy_file_range", decodeCopy(0, 1, 2, 3)},
	unix.SYS_SPLICE:          {"splice", decodeCopy(0, 1, 2, 3)},
	unix.SYS_SENDFILE:        {"sendfile", decodeCopy(1, 2, 0, noArgument)},
	unix.SYS_VMSPLICE:        {"vmsplice", decodeVmsplice},

	unix.SYS_TRUNCATE:  {"truncate", decodeTruncate(followedPath)},
	unix.SYS_FTRUNCATE: {"ftruncate", decodeTruncate(firstDescriptor)},
	unix.SYS_FALLOCATE: {"fallocate", decodeFallocate},
	unix.SYS_SETXATTR:  {"setxattr", decodeSetxattr(followedPath)},
	unix.SYS_LSETXATTR: {"lsetxattr", decodeSetxattr(firstPath)},
	unix.SYS_FSETXATTR: {"fsetxattr", decodeSetxattr(firstDescriptor)},

	unix.SYS_FSYNC:            {"fsync", decodeFileSync(trace.Fsync)},
	unix.SYS_FDATASYNC:        {"fdatasync", decodeFileSync(trace.Fdatasync)},
	unix.SYS_SYNCFS:           {"syncfs", decodeSyncfs},
	unix.SYS_SYNC:             {"sync", decodeSyncfs},
	unix.SYS_MSYNC:            {"msync", decodeMsync},
	unix.SYS_MMAP:             {"mmap", decodeMmap},
	unix.SYS_MREMAP:           {"mremap", decodeRemap},
	unix.SYS_REMAP_FILE_PAGES: {"remap_file_pages", decodeRemap},
	unix.SYS_MPROTECT:         {"mprotect", decodeMprotect},
	unix.SYS_PKEY_MPROTECT:    {"pkey_mprotect", decodeMprotect},

	unix.SYS_MKDIRAT:   {"mkdirat", decodeCreation(trace.Mkdir, firstPathAt)},
	unix.SYS_SYMLINKAT: {"symlinkat", decodeCreation(trace.Symlink, argument{1, 2, false})},
	unix.SYS_UNLINKAT:  {"unlinkat", decodeRemoval(firstPathAt)},
	unix.SYS_LINKAT:    {"linkat", decodeNewName(trace.Link, firstPathAt, secondPathAt, 4)},
	unix.SYS_RENAMEAT:  {"renameat", decodeNewName(trace.Rename, firstPathAt, secondPathAt, noArgument)},
	unix.SYS_RENAMEAT2: {"renameat2", decodeNewName(trace.Rename, firstPathAt, secondPathAt, 4)},

	unix.SYS_MKNODAT:        {"mknodat", decodeMknod(firstPathAt)},
	unix.SYS_BIND:           {"bind", decodeBind},
	unix.SYS_IOCTL:          {"ioctl", decodeIoctl},
	unix.SYS_REMOVEXATTR:    {"removexattr", decodeUnmodelledAttribute(followedPath, 1)},
	unix.SYS_LREMOVEXATTR:   {"lremovexattr", decodeUnmodelledAttribute(firstPath, 1)},
	unix.SYS_FREMOVEXATTR:   {"fremovexattr", decodeUnmodelledAttribute(firstDescriptor, 1)},
	unix.SYS_REMOVEXATTRAT:  {"removexattrat", decodeUnmodelledAttribute(followedPathAt, 3)},
	unix.SYS_SETXATTRAT:     {"setxattrat", decodeUnmodelledAttribute(followedPathAt, 3)},
	unix.SYS_IO_URING_SETUP: {"io_uring_setup", decodeAsynchronousIO},
	unix.SYS_IO_SUBMIT:      {"io_submit", decodeAsynchronousIO},

	unix.SYS_CHROOT:     {"chroot", decodeMountChange},
	unix.SYS_PIVOT_ROOT: {"pivot_root", decodeMountChange},
	unix.SYS_MOUNT:      {"mount", decodeMountChange},
	unix.SYS_MOVE_MOUNT: {"move_mount", decodeMountChange},
	unix.SYS_SETNS:      {"setns", decodeSetns},

	unix.SYS_FCHMOD:    {"fchmod", decodeModeChange(firstDescriptor)},
	unix.SYS_FCHMODAT:  {"fchmodat", decodeModeChange(followedPathAt)},
	unix.SYS_FCHMODAT2: {"fchmodat2", decodeModeChange(followedPathAt)},
	unix.SYS_UTIMENSAT: {"utimensat", decodeMetadataChange(followedPathAt)},
}

func decodeExecution(pathIndex int) func(*call) {
	return func(c *call) {
		if c.task.nextProgram = path.Base(c.readString(pathIndex)); c.task.id == c.rootID {
			c.checkAccess(unix.PtraceSetOptions(c.rootID, ptrace.AllOptions|unix.PTRACE_O_TRACEEXIT))
		}
	}
}
