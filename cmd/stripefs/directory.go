package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// topDirectoryFlag is FS_TOPDIR_FL of linux/fs.h, the attribute T of chattr(1).
const topDirectoryFlag = 0x00020000

// makeSpreadDirectory returns a new directory in parentPath that ext4 puts in a block group of its own. Concurrent
// recordings would otherwise allocate and sync their inodes in the same blocks; see journal/recording-speed.md.
func makeSpreadDirectory(parentPath string) (string, error) {
	parent, err := os.Open(parentPath)
	if err != nil {
		return "", err
	}
	defer parent.Close()
	if flags, err := unix.IoctlGetUint32(int(parent.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(parent.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topDirectoryFlag)) // Other file systems refuse the hint.
	}
	return os.MkdirTemp(parentPath, "") // The hash of the name selects the group.
}
