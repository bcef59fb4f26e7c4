package capture

import (
	"fmt"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// listMounts is cached, because a traced program cannot mount.
var listMounts = sync.OnceValues(procfs.GetMounts)

// ReadFileSystemDevice returns the device of the file system that has filePath. Unlike st_dev, it is equal for all subvolumes of a btrfs.
func ReadFileSystemDevice(filePath string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, filePath, 0, unix.STATX_MNT_ID, &status); err != nil {
		return 0, err
	}
	mounts, err := listMounts()
	major, minor := status.Dev_major, status.Dev_minor // A pipe has no mount.
	for _, mount := range mounts {
		if uint64(mount.MountID) == status.Mnt_id {
			_, err = fmt.Sscanf(mount.MajorMinorVer, "%d:%d", &major, &minor)
		}
	}
	return unix.Mkdev(major, minor), err
}
