package lifecycle

import (
	"fmt"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/sdk/disk"
)

// readAheadLength is the number of bytes that a scratchDisk reads at once. An oracle reads each sector by itself, and each
// read of a real directory takes three system calls.
const readAheadLength = 64 << 10

// scratchDisk is a real directory whose syncs only check their path. Syncfs would flush all other files of the machine.
// Like the disk of an image, it is not safe for concurrent use.
type scratchDisk struct {
	*disk.OS
	// names is the disk of the image. It follows each change of a name, so that only another program can make the two differ.
	// removalError is set if a change has succeeded in the directory alone.
	names        disk.Disk
	removalError error
	// cachedData is at cachedOffset in the file at cachedPath.
	cachedPath   string
	cachedOffset int64
	cachedData   []byte
}

func (*scratchDisk) Syncfs() error                 { return nil }
func (d *scratchDisk) Fdatasync(path string) error { return d.Fsync(path) }

func (d *scratchDisk) Fsync(path string) error {
	if kind, err := d.GetKind(path); kind == disk.File || kind == disk.Directory {
		return err
	}
	return d.OS.Fsync(path)
}

func (d *scratchDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 || len(buffer) >= readAheadLength || offset < 0 {
		return d.OS.ReadAt(path, buffer, offset)
	}
	if path != d.cachedPath || offset < d.cachedOffset || offset-d.cachedOffset > int64(len(d.cachedData)-len(buffer)) {
		if d.cachedData == nil {
			d.cachedData = make([]byte, readAheadLength)
		}
		length, err := d.OS.ReadAt(path, d.cachedData[:readAheadLength], offset)
		if err != nil {
			return d.clearCache().ReadAt(path, buffer, offset)
		}
		d.cachedPath, d.cachedOffset, d.cachedData = path, offset, d.cachedData[:length]
	}
	return copy(buffer, d.cachedData[offset-d.cachedOffset:]), nil
}

// clearCache precedes each call that can change the bytes at an existing path. It returns the directory.
func (d *scratchDisk) clearCache() disk.Disk {
	d.cachedData = d.cachedData[:0]
	return d.OS
}

// changeNames applies change to the directory and, if that succeeds, to d.names.
func (d *scratchDisk) changeNames(change func(disk.Disk) error) error {
	if err := change(d.clearCache()); err != nil {
		return err
	}
	if err := change(d.names); err != nil {
		d.removalError = fmt.Errorf("%w: %w", image.ErrEntryRemoved, err)
	}
	return nil
}

func (d *scratchDisk) Create(path string) error {
	return d.changeNames(func(target disk.Disk) error { return target.Create(path) })
}

func (d *scratchDisk) Mkdir(path string) error {
	return d.changeNames(func(target disk.Disk) error { return target.Mkdir(path) })
}

func (d *scratchDisk) Unlink(path string) error {
	return d.changeNames(func(target disk.Disk) error { return target.Unlink(path) })
}

func (d *scratchDisk) Rmdir(path string) error {
	return d.changeNames(func(target disk.Disk) error { return target.Rmdir(path) })
}

func (d *scratchDisk) Link(path, newPath string) error {
	return d.changeNames(func(target disk.Disk) error { return target.Link(path, newPath) })
}

func (d *scratchDisk) Rename(path, newPath string) error {
	return d.changeNames(func(target disk.Disk) error { return target.Rename(path, newPath) })
}

func (d *scratchDisk) Truncate(path string, size int64) error {
	return d.clearCache().Truncate(path, size)
}
func (d *scratchDisk) Trim(path string, size int64) error { return d.clearCache().Trim(path, size) }

func (d *scratchDisk) WriteAt(path string, data []byte, offset int64) error {
	return d.clearCache().WriteAt(path, data, offset)
}
