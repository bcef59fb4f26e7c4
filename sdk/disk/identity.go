package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Identifier is a Disk that tells its files from their copies.
type Identifier interface {
	// IdentifyFile returns a text that a crash, a restart and a rename keep, and that a copy of the file at path does not have.
	// A snapshot of a volume keeps it too.
	IdentifyFile(path string) (string, error)
}

// IdentifyFile implements Identifier with the inode number and, where the file system stores it, the time of the creation.
// The device number can change at a boot.
func (d *OS) IdentifyFile(name string) (string, error) {
	var status unix.Statx_t
	err := d.callOnFile("statx", name, unix.O_RDONLY, func(descriptor int) error {
		// In a checker, a mask of only some fields declares that the verdict uses times, which costs one run per file of each image.
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	})
	return fmt.Sprintf("%d-%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), err
}
