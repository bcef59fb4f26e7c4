package disk

import "golang.org/x/sys/unix"

// Allocator is a Disk that can set space aside.
type Allocator interface {
	// Allocate makes an existing file occupy at least size bytes, and changes neither its size nor its content.
	Allocate(path string, size int64) error
}

// Allocate implements Allocator.
func (d *OS) Allocate(name string, size int64) error {
	return d.callOnFile("fallocate", name, unix.O_WRONLY, func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, size)
	})
}
