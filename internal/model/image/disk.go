package image

import (
	"syscall"

	"lakemoor.example/crashcut/internal/model/namerules"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/pattern"
)

// memoryDisk is a copy-on-write disk.Disk over the inodes of a Builder.
type memoryDisk struct {
	name       string
	sectorSize int64
	root       persistence.Inode
	// inodes belongs to the image, whose disks use disjoint elements. created holds new inodes, under negative numbers.
	inodes, created []*inode
	isChanged       bool
}

func (d *memoryDisk) getInode(id persistence.Inode) *inode {
	if id < 0 {
		return d.created[^id]
	}
	return d.inodes[id]
}

func (d *memoryDisk) getWritableInode(id persistence.Inode) *inode {
	n := d.getInode(id)
	if d.isChanged = true; !n.isPrivate {
		n = n.cloneInode()
		n.isPrivate, d.inodes[id] = true, n
	}
	return n
}

func (d *memoryDisk) openInode(operation, path string, expected disk.Kind) (persistence.Inode, *inode, error) {
	id, err := namerules.OpenInode(d, path, expected)
	if err != nil {
		return 0, nil, disk.WrapError(operation, path, err)
	}
	return id, d.getInode(id), nil
}

func (d *memoryDisk) GetKind(path string) (disk.Kind, error) { return namerules.GetKind(d, path) }

func (d *memoryDisk) GetSize(path string) (int64, error) {
	_, file, err := d.openInode("stat", path, disk.File)
	if err != nil {
		return 0, err
	}
	return file.size, nil
}

func (d *memoryDisk) List(path string) ([]string, error) {
	_, directory, err := d.openInode("list", path, disk.Directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(directory.entries))
	for index, element := range directory.entries {
		names[index] = element.key
	}
	return names, nil
}

func (d *memoryDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	_, file, err := d.openInode("read", path, disk.File)
	if err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, disk.WrapError("read", path, syscall.EINVAL)
	}
	buffer = buffer[:max(0, min(int64(len(buffer)), file.size-offset))]
	file.readData(buffer, offset, d.sectorSize)
	return len(buffer), nil
}

func (d *memoryDisk) GetAttribute(path, name string) (string, error) {
	_, n, err := d.openInode("getxattr", path, disk.Absent)
	if err != nil {
		return "", err
	}
	if value := n.attributes.getValue(name); value != nil {
		return *value, nil
	}
	return "", disk.WrapError("getxattr", path, syscall.ENODATA)
}

func (d *memoryDisk) SetAttribute(path, name, value string) error {
	id, _, err := d.openInode("setxattr", path, disk.Absent)
	if err == nil {
		d.getWritableInode(id).attributes.setValue(name, &value)
	}
	return err
}

// openRange is openInode for a call that makes the file hold length bytes at offset.
func (d *memoryDisk) openRange(operation, path string, offset int64, length int) (persistence.Inode, error) {
	id, _, err := d.openInode(operation, path, disk.File)
	if err != nil {
		return 0, err
	}
	return id, disk.WrapError(operation, path, trace.CheckFileRange(offset, length))
}

func (d *memoryDisk) WriteAt(path string, data []byte, offset int64) error {
	if int64(len(data)) >= d.sectorSize {
		return d.WriteImmutableAt(path, pattern.CloneBytes(data), offset)
	}
	id, err := d.openRange("write", path, offset, len(data))
	if err == nil {
		d.getWritableInode(id).writeData(data, offset, d.sectorSize)
	}
	return err
}

// WriteImmutableAt is WriteAt for data that never changes, and that the disk may therefore retain.
func (d *memoryDisk) WriteImmutableAt(path string, data []byte, offset int64) error {
	id, err := d.openRange("write", path, offset, len(data))
	if err == nil {
		d.getWritableInode(id).shareData(data, offset, d.sectorSize)
	}
	return err
}

func (d *memoryDisk) Truncate(path string, size int64) error {
	id, err := d.openRange("truncate", path, size, 0)
	if err == nil {
		d.getWritableInode(id).setSize(size, d.sectorSize)
	}
	return err
}

func (d *memoryDisk) Trim(path string, size int64) error {
	_, file, err := d.openInode("truncate", path, disk.File)
	if err != nil || file.size <= size {
		return err
	}
	return d.Truncate(path, size)
}

func (d *memoryDisk) Fsync(path string) error {
	_, _, err := d.openInode("fsync", path, disk.Absent)
	return err
}

func (d *memoryDisk) Fdatasync(path string) error {
	_, _, err := d.openInode("fdatasync", path, disk.Absent)
	return err
}

func (d *memoryDisk) Syncfs() error { return nil }
