// Package beneath opens paths that must stay below a directory.
package beneath

import (
	"errors"
	"strings"

	"golang.org/x/sys/unix"
)

// OpenPath is openat(2) for a clean relative path without "..". It follows no symbolic link, and sets O_CLOEXEC.
func OpenPath(directory int, path string, flags int, mode uint32) (descriptor int, err error) {
	flags |= unix.O_CLOEXEC
	how := unix.OpenHow{Flags: uint64(flags), Mode: uint64(mode), Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	if descriptor, err = unix.Openat2(directory, path, &how); errors.Is(err, unix.ENOSYS) {
		return openEachName(directory, path, flags, mode)
	}
	return descriptor, err
}

// openEachName is OpenPath without openat2(2), which Linux before 5.6 and systemd's RestrictSUIDSGID deny.
func openEachName(directory int, path string, flags int, mode uint32) (int, error) {
	name, rest, hasRest := strings.Cut(path, "/")
	if name == ".." {
		return -1, unix.EXDEV
	}
	if !hasRest {
		return openName(directory, name, flags, mode)
	}
	child, err := openName(directory, name, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(child)
	return openEachName(child, rest, flags, mode)
}

func openName(directory int, name string, flags int, mode uint32) (int, error) {
	descriptor, err := unix.Openat(directory, name, flags|unix.O_NOFOLLOW, mode)
	var status unix.Stat_t
	if errors.Is(err, unix.ENOTDIR) && unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		status.Mode&unix.S_IFMT == unix.S_IFLNK {
		err = unix.ELOOP
	}
	return descriptor, err
}
