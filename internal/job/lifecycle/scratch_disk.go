package lifecycle

import "lakemoor.example/crashcut/sdk/disk"

// readAheadLength is the number of bytes that a scratchDisk reads at once. An oracle reads each sector by itself, and each
// read of a real directory takes three system calls.
const readAheadLength = 64 << 10

// scratchDisk is a real directory whose syncs only check their path. Syncfs would flush all other files of the machine.
// Like the disk of an image, it is not safe for concurrent use.
type scratchDisk struct {
	disk.Disk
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
	return d.Disk.Fsync(path)
}

func (d *scratchDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 || len(buffer) >= readAheadLength || offset < 0 {
		return d.Disk.ReadAt(path, buffer, offset)
	}
	if path != d.cachedPath || offset < d.cachedOffset || offset-d.cachedOffset > int64(len(d.cachedData)-len(buffer)) {
		if d.cachedData == nil {
			d.cachedData = make([]byte, readAheadLength)
		}
		length, err := d.Disk.ReadAt(path, d.cachedData[:readAheadLength], offset)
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
	return d.Disk
}

func (d *scratchDisk) Unlink(path string) error          { return d.clearCache().Unlink(path) }
func (d *scratchDisk) Rename(path, newPath string) error { return d.clearCache().Rename(path, newPath) }
func (d *scratchDisk) Truncate(path string, size int64) error {
	return d.clearCache().Truncate(path, size)
}
func (d *scratchDisk) Trim(path string, size int64) error { return d.clearCache().Trim(path, size) }

func (d *scratchDisk) WriteAt(path string, data []byte, offset int64) error {
	return d.clearCache().WriteAt(path, data, offset)
}
