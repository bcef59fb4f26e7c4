package sandbox

import (
	"errors"
	"fmt"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeAccess has every right of Landlock ABI 2 that changes the file system.
const writeAccess = unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_REFER |
	unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE |
	unix.LANDLOCK_ACCESS_FS_MAKE_CHAR | unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK | unix.LANDLOCK_ACCESS_FS_MAKE_DIR |
	unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SOCK | unix.LANDLOCK_ACCESS_FS_MAKE_FIFO |
	unix.LANDLOCK_ACCESS_FS_MAKE_SYM

// minimumLandlockVersion is the first ABI that permits a rename between directories.
const minimumLandlockVersion = 2

// socketLandlockVersion is the first ABI that can deny the use of a Unix socket that another process has bound to a path.
// A read-only mount does not prevent that.
const socketLandlockVersion = 9

// dropPrivileges restricts the programs that the calling thread starts. They have no capabilities and
// cannot gain any. The mounts confine them. Where the kernel has Landlock it is a second barrier, which
// also denies them mount(2) in a user namespace of their own.
func dropPrivileges(rules policy) error {
	// A new session keyring would hide the user's keys too, but it counts against a quota of 200.
	if err := denySystemCalls(unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY); err != nil {
		return fmt.Errorf("deny access to the keyrings: %w", err)
	}
	if err := errors.Join(
		unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}),
		unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0),
		unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0),
	); err != nil {
		return fmt.Errorf("drop capabilities: %w", err)
	}
	if rules.ScratchBytes < math.MaxInt64 {
		if err := keepProcessesDumpable(); err != nil {
			return fmt.Errorf("keep the descriptors of the program visible: %w", err)
		}
	}
	if getLandlockVersion() < socketLandlockVersion && rules.mayExposeSockets() {
		if err := denyUnixSockets(rules.PermitsStreamSockets); err != nil {
			return fmt.Errorf("deny Unix sockets: %w", err)
		}
	}
	if getLandlockVersion() < minimumLandlockVersion {
		return nil
	}
	handledAccess := uint64(writeAccess)
	if getLandlockVersion() >= socketLandlockVersion {
		handledAccess |= unix.LANDLOCK_ACCESS_FS_RESOLVE_UNIX
	}
	permittedAccess := map[string]uint64{rules.ScratchDirectory: handledAccess, "/dev": unix.LANDLOCK_ACCESS_FS_WRITE_FILE}
	for _, directory := range rules.listTemporaryDirectories() {
		permittedAccess[directory] = writeAccess // A readable path can be mounted below it. The own sockets need no right.
	}
	if err := restrictWrites(handledAccess, permittedAccess); err != nil {
		return fmt.Errorf("apply the Landlock rules: %w", err)
	}
	return nil
}

// getLandlockVersion returns the ABI version, or -1 without Landlock.
func getLandlockVersion() int {
	version, _, _ := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	return int(version)
}

// restrictWrites leaves the calling thread only the given rights of handledAccess below each directory.
func restrictWrites(handledAccess uint64, permittedAccess map[string]uint64) error {
	attributes := unix.LandlockRulesetAttr{Handled_access_fs: handledAccess}
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0)
	if errno != 0 {
		return errno
	}
	for directory, access := range permittedAccess {
		descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		rule := unix.LandlockPathBeneathAttr{Allowed_access: access, Parent_fd: int32(descriptor)}
		_, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
		if errno != 0 {
			return errno
		}
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
