package disk

import "golang.org/x/sys/unix"

// Allocator is a Disk that can set space aside.
type Allocator interface {
	// Allocate makes an existing file occupy at least size bytes, and changes neither its size nor its content.
	Allocate(path string, size int64) error
}

// statBlockSize is the unit of unix.Stat_t.Blocks.
const statBlockSize = 512

// Allocate implements Allocator. It requests only the missing bytes, because XFS needs free space for the whole requested range.
func (d *OS) Allocate(name string, size int64) error {
	return d.callOnFile("fallocate", name, unix.O_WRONLY, func(descriptor int) error {
		var status unix.Stat_t
		err := unix.Fstat(descriptor, &status)
		allocatedSize := status.Blocks * statBlockSize
		if err != nil || allocatedSize >= size {
			return err
		}
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, allocatedSize, size-allocatedSize)
	})
}
