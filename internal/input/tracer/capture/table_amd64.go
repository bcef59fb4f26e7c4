package capture

import (
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
)

const pauseCall, vforkCall, openCall = unix.SYS_PAUSE, unix.SYS_VFORK, unix.SYS_OPEN

const pollCall, selectCall, epollWaitCall = unix.SYS_POLL, unix.SYS_SELECT, unix.SYS_EPOLL_WAIT

func getStackPointer(registers *unix.PtraceRegs) *uint64 { return &registers.Rsp }

// listLegacyCallTypes returns the part of listCallTypes that newer architectures lack.
func listLegacyCallTypes(request Request) map[uint64]callType {
	callTypes := map[uint64]callType{
		unix.SYS_ALARM:     {"alarm", decodeAlarm},
		unix.SYS_OPEN:      {"open", decodeOpen(followedPath)},
		unix.SYS_CREAT:     {"creat", decodeOpen(followedPath)},
		unix.SYS_STAT:      {"stat", decodeLookup(followedPath)},
		unix.SYS_LSTAT:     {"lstat", decodeLookup(firstPath)},
		unix.SYS_ACCESS:    {"access", decodeLookup(followedPath)},
		unix.SYS_READLINK:  {"readlink", decodeLookup(firstPath)},
		unix.SYS_MKDIR:     {"mkdir", decodeCreation(trace.Mkdir, firstPath)},
		unix.SYS_SYMLINK:   {"symlink", decodeCreation(trace.Symlink, secondPath)},
		unix.SYS_RMDIR:     {"rmdir", decodeRemoval(firstPath)},
		unix.SYS_UNLINK:    {"unlink", decodeRemoval(firstPath)},
		unix.SYS_LINK:      {"link", decodeNewName(trace.Link, firstPath, secondPath, noArgument)},
		unix.SYS_RENAME:    {"rename", decodeNewName(trace.Rename, firstPath, secondPath, noArgument)},
		unix.SYS_MKNOD:     {"mknod", decodeMknod(firstPath)},
		unix.SYS_CHMOD:     {"chmod", decodeModeChange(followedPath)},
		unix.SYS_UTIME:     {"utime", decodeMetadataChange(followedPath)},
		unix.SYS_UTIMES:    {"utimes", decodeMetadataChange(followedPath)},
		unix.SYS_FUTIMESAT: {"futimesat", decodeMetadataChange(followedPathAt)},
	}
	if request.RecordsCloses {
		callTypes[unix.SYS_DUP2] = callType{"dup2", decodeClose(1)}
	}
	if request.Rerun != nil {
		callTypes[unix.SYS_SELECT] = callType{"select", decodeSleep}
	}
	return callTypes
}
