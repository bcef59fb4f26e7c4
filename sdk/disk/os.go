package disk

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/beneath"
)

// OS is a Disk on a real directory. The kernel confines every path to that directory and follows no
// symbolic link. Its methods are safe for concurrent use.
type OS struct {
	root int
	// resourceErrno is the first result for GetResourceError, or 0.
	resourceErrno atomic.Uintptr
}

var _ Disk = (*OS)(nil)

const (
	fileMode      = 0o644
	directoryMode = 0o755
)

// OpenDirectory returns the disk whose root is the existing directory root.
func OpenDirectory(root string) (*OS, error) {
	descriptor, err := unix.Open(root, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, WrapError("open", root, err)
	}
	return &OS{root: descriptor}, nil
}

// Close releases the root directory.
func (d *OS) Close() error {
	descriptor := d.root
	d.root = -1
	return unix.Close(descriptor)
}

// ErrResource matches each result of GetResourceError.
var ErrResource = errors.New("a call on the local disk failed")

// GetResourceError returns the first error of any call that came from the machine instead of the
// directory's content, such as a full disk, or nil.
func (d *OS) GetResourceError() error {
	if errno := d.resourceErrno.Load(); errno != 0 {
		return fmt.Errorf("%w: %w", ErrResource, unix.Errno(errno))
	}
	return nil
}

// runSystemCall repeats call while it returns EINTR.
func (d *OS) runSystemCall(call func() error) error {
	for {
		err := call()
		switch errno, _ := errors.AsType[unix.Errno](err); errno {
		case unix.EINTR:
			continue
		case 0, unix.ENOENT, unix.EEXIST, unix.ENOTDIR, unix.EISDIR, unix.ENOTEMPTY, unix.ENODATA, unix.EINVAL, unix.ENAMETOOLONG,
			unix.ERANGE, unix.E2BIG, unix.EPERM, unix.EBUSY, unix.EXDEV, unix.ELOOP, unix.EOPNOTSUPP, unix.ENXIO: // The arguments or the content cause these.
		default:
			d.resourceErrno.CompareAndSwap(0, uintptr(errno))
		}
		return err
	}
}

func (d *OS) openPath(name string, flags int) (descriptor int, err error) {
	if err := ValidatePath(name); err != nil {
		return -1, err
	}
	var mode uint32
	if flags&unix.O_CREAT != 0 {
		mode = fileMode
	}
	err = d.runSystemCall(func() (err error) {
		descriptor, err = beneath.OpenPath(d.root, getRelativePath(name), flags, mode)
		return err
	})
	return descriptor, err
}

func getRelativePath(name string) string {
	if name == "/" {
		return "."
	}
	return name[1:]
}

// callOnFile runs call on a descriptor of name that is opened with flags.
func (d *OS) callOnFile(operation, name string, flags int, call func(descriptor int) error) error {
	descriptor, err := d.openPath(name, flags)
	if err != nil {
		return WrapError(operation, name, err)
	}
	err = d.runSystemCall(func() error { return call(descriptor) })
	if closeErr := unix.Close(descriptor); err == nil {
		err = closeErr
	}
	return WrapError(operation, name, err)
}

// callOnEntry runs call on a descriptor of the parent of name, and the last component of name.
func (d *OS) callOnEntry(name string, call func(directory int, base string) error) error {
	if err := ValidatePath(name); err != nil {
		return err
	}
	directory, err := d.openPath(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return d.runSystemCall(func() error { return call(directory, path.Base(getRelativePath(name))) })
}

func (d *OS) callOnEntries(name, newName string, call func(int, string, int, string) error) error {
	return d.callOnEntry(name, func(directory int, base string) error {
		return d.callOnEntry(newName, func(newDirectory int, newBase string) error {
			return call(directory, base, newDirectory, newBase)
		})
	})
}

func (d *OS) getStatus(name string) (status unix.Stat_t, err error) {
	err = d.callOnFile("stat", name, unix.O_PATH|unix.O_NOFOLLOW, func(descriptor int) error {
		return unix.Fstat(descriptor, &status)
	})
	return status, err
}

// GetKind implements Disk.
func (d *OS) GetKind(name string) (Kind, error) {
	status, err := d.getStatus(name)
	if errors.Is(err, unix.ENOENT) {
		return Absent, nil
	}
	if err != nil {
		return Absent, err
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		return File, nil
	case unix.S_IFDIR:
		return Directory, nil
	case unix.S_IFLNK:
		return Symlink, nil
	}
	return Absent, WrapError("stat", name, unix.EOPNOTSUPP)
}

// GetSize implements Disk.
func (d *OS) GetSize(name string) (int64, error) {
	status, err := d.getStatus(name)
	if err == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR {
		return 0, WrapError("stat", name, unix.EISDIR)
	}
	return status.Size, err
}

// List implements Disk.
func (d *OS) List(name string) ([]string, error) {
	descriptor, err := d.openPath(name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, WrapError("list", name, err)
	}
	directory := os.NewFile(uintptr(descriptor), name)
	defer directory.Close()
	names, err := directory.Readdirnames(-1)
	slices.Sort(names)
	return names, err
}

// ReadAt implements Disk.
func (d *OS) ReadAt(name string, buffer []byte, offset int64) (total int, err error) {
	err = d.callOnFile("read", name, unix.O_RDONLY, func(descriptor int) error {
		for {
			count, err := unix.Pread(descriptor, buffer[total:], offset+int64(total))
			if err != nil {
				return err
			}
			if total += count; count == 0 || total == len(buffer) {
				return nil
			}
		}
	})
	return total, err
}

// GetAttribute implements Disk.
func (d *OS) GetAttribute(name, attribute string) (value string, err error) {
	err = d.callOnFile("getxattr", name, unix.O_RDONLY, func(descriptor int) error {
		buffer := make([]byte, 512)
		length, err := unix.Fgetxattr(descriptor, attribute, buffer)
		if errors.Is(err, unix.ERANGE) {
			buffer = make([]byte, MaxAttributeLength)
			length, err = unix.Fgetxattr(descriptor, attribute, buffer)
		}
		if err == nil {
			value = string(buffer[:length])
		}
		return err
	})
	return value, err
}

// Create implements Disk.
func (d *OS) Create(name string) error {
	return d.callOnFile("create", name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, func(int) error { return nil })
}

// Mkdir implements Disk.
func (d *OS) Mkdir(name string) error {
	return WrapError("mkdir", name, d.callOnEntry(name, func(directory int, base string) error {
		return unix.Mkdirat(directory, base, directoryMode)
	}))
}

// Symlink creates a symbolic link at name whose content is target.
func (d *OS) Symlink(target, name string) error {
	return WrapError("symlink", name, d.callOnEntry(name, func(directory int, base string) error {
		return unix.Symlinkat(target, directory, base)
	}))
}

// Link implements Disk.
func (d *OS) Link(name, newName string) error {
	return WrapError("link", name, d.callOnEntries(name, newName, func(directory int, base string, newDirectory int, newBase string) error {
		return unix.Linkat(directory, base, newDirectory, newBase, 0)
	}))
}

// Unlink implements Disk.
func (d *OS) Unlink(name string) error {
	return WrapError("unlink", name, d.callOnEntry(name, func(directory int, base string) error {
		return unix.Unlinkat(directory, base, 0)
	}))
}

// Rmdir implements Disk.
func (d *OS) Rmdir(name string) error {
	if name == "/" {
		return WrapError("rmdir", name, unix.EBUSY)
	}
	return WrapError("rmdir", name, d.callOnEntry(name, func(directory int, base string) error {
		return unix.Unlinkat(directory, base, unix.AT_REMOVEDIR)
	}))
}

// Rename implements Disk.
func (d *OS) Rename(name, newName string) error {
	return WrapError("rename", name, d.callOnEntries(name, newName, unix.Renameat))
}

// WriteAt implements Disk.
func (d *OS) WriteAt(name string, data []byte, offset int64) error {
	return d.callOnFile("write", name, unix.O_WRONLY, func(descriptor int) error {
		for {
			count, err := unix.Pwrite(descriptor, data, offset)
			if err != nil || count == len(data) {
				return err
			}
			data, offset = data[count:], offset+int64(count)
		}
	})
}

// Truncate implements Disk.
func (d *OS) Truncate(name string, size int64) error {
	return d.callOnFile("truncate", name, unix.O_WRONLY, func(descriptor int) error { return unix.Ftruncate(descriptor, size) })
}

// Trim implements Disk.
func (d *OS) Trim(name string, size int64) error {
	return d.callOnFile("truncate", name, unix.O_WRONLY, func(descriptor int) error {
		var status unix.Stat_t
		if err := unix.Fstat(descriptor, &status); err != nil || status.Size <= size {
			return err
		}
		return unix.Ftruncate(descriptor, size)
	})
}

// SetAttribute implements Disk.
func (d *OS) SetAttribute(name, attribute, value string) error {
	return d.callOnFile("setxattr", name, unix.O_RDONLY, func(descriptor int) error {
		return unix.Fsetxattr(descriptor, attribute, []byte(value), 0)
	})
}

// Fsync implements Disk.
func (d *OS) Fsync(name string) error { return d.callOnFile("fsync", name, unix.O_RDONLY, unix.Fsync) }

// Fdatasync implements Disk.
func (d *OS) Fdatasync(name string) error {
	return d.callOnFile("fdatasync", name, unix.O_RDONLY, unix.Fdatasync)
}

// Syncfs implements Disk.
func (d *OS) Syncfs() error { return WrapError("syncfs", "/", unix.Syncfs(d.root)) }
