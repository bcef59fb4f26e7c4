package reference

import (
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
)

// The inode numbers of every memoryDisk that have a fixed meaning.
const (
	noInode = iota
	rootInode
)

type inode struct {
	kind       disk.Kind
	data       []byte
	entries    map[string]int
	attributes map[string]string
}

func (i *inode) resizeData(size int64) {
	if size <= int64(len(i.data)) {
		i.data = i.data[:size]
	} else {
		i.data = append(i.data, make([]byte, size-int64(len(i.data)))...)
	}
}

func (i *inode) writeAt(data []byte, offset int64) {
	if len(data) > 0 {
		i.resizeData(max(int64(len(i.data)), offset+int64(len(data))))
		copy(i.data[offset:], data)
	}
}

// memoryDisk implements disk.Disk.
type memoryDisk struct{ inodes []*inode }

func newMemoryDisk() *memoryDisk {
	d := &memoryDisk{}
	d.addInode(disk.Absent)
	d.addInode(disk.Directory)
	return d
}

func (d *memoryDisk) addInode(kind disk.Kind) int {
	d.inodes = append(d.inodes, &inode{kind: kind, entries: map[string]int{}, attributes: map[string]string{}})
	return len(d.inodes) - 1
}

func (d *memoryDisk) cloneDisk() *memoryDisk {
	copied := &memoryDisk{}
	for _, current := range d.inodes {
		copied.inodes = append(copied.inodes, &inode{current.kind, slices.Clone(current.data), maps.Clone(current.entries), maps.Clone(current.attributes)})
	}
	return copied
}

func (d *memoryDisk) changeEntries(changes []entryChange) {
	for _, change := range changes {
		if entries := d.inodes[change.directory].entries; change.child == noInode {
			delete(entries, change.name)
		} else {
			entries[change.name] = change.child
		}
	}
}

func (d *memoryDisk) resolvePath(name string) (int, error) {
	number := rootInode
	for component := range strings.FieldsFuncSeq(name, func(r rune) bool { return r == '/' }) {
		if d.inodes[number].kind != disk.Directory {
			return noInode, syscall.ENOTDIR
		}
		if number = d.inodes[number].entries[component]; number == noInode {
			return noInode, syscall.ENOENT
		}
	}
	return number, nil
}

// openInode returns the inode at a path, which must be of the expected kind.
func (d *memoryDisk) openInode(name string, expected disk.Kind) (*inode, error) {
	number, err := d.resolvePath(name)
	switch {
	case err != nil:
		return nil, err
	case d.inodes[number].kind == expected:
		return d.inodes[number], nil
	case expected == disk.File:
		return nil, syscall.EISDIR
	}
	return nil, syscall.ENOTDIR
}

func (d *memoryDisk) GetKind(name string) (disk.Kind, error) {
	number, err := d.resolvePath(name)
	if number == noInode && err != syscall.ENOTDIR { //nolint:errorlint // resolve does not wrap.
		err = nil
	}
	return d.inodes[number].kind, err
}

func (d *memoryDisk) GetSize(name string) (int64, error) {
	file, err := d.openInode(name, disk.File)
	if err != nil {
		return 0, err
	}
	return int64(len(file.data)), nil
}

func (d *memoryDisk) List(name string) ([]string, error) {
	directory, err := d.openInode(name, disk.Directory)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(directory.entries)), nil
}

func (d *memoryDisk) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	file, err := d.openInode(name, disk.File)
	if err != nil {
		return 0, err
	}
	return copy(buffer, file.data[min(offset, int64(len(file.data))):]), nil
}

func (d *memoryDisk) GetAttribute(name, attribute string) (string, error) {
	number, err := d.resolvePath(name)
	if err != nil {
		return "", err
	}
	value, exists := d.inodes[number].attributes[attribute]
	if !exists {
		return "", syscall.ENODATA
	}
	return value, nil
}

func (d *memoryDisk) SetAttribute(name, attribute, value string) error {
	number, err := d.resolvePath(name)
	if err == nil {
		d.inodes[number].attributes[attribute] = value
	}
	return err
}

func (d *memoryDisk) addEntry(name string, number int) error {
	directory, err := d.openInode(path.Dir(name), disk.Directory)
	if err != nil {
		return err
	}
	if name == "/" || directory.entries[path.Base(name)] != noInode {
		return syscall.EEXIST
	}
	directory.entries[path.Base(name)] = number
	return nil
}

func (d *memoryDisk) Create(name string) error { return d.addEntry(name, d.addInode(disk.File)) }
func (d *memoryDisk) Mkdir(name string) error  { return d.addEntry(name, d.addInode(disk.Directory)) }

func (d *memoryDisk) Link(name, newName string) error {
	number, err := d.resolvePath(name)
	if err != nil {
		return err
	}
	if d.inodes[number].kind == disk.Directory {
		return syscall.EPERM
	}
	return d.addEntry(newName, number)
}

func (d *memoryDisk) removeEntry(name string, expected disk.Kind) error {
	removed, err := d.openInode(name, expected)
	if err != nil {
		return err
	}
	if len(removed.entries) > 0 {
		return syscall.ENOTEMPTY
	}
	d.clearEntry(name)
	return nil
}

// clearEntry removes a name that exists.
func (d *memoryDisk) clearEntry(name string) {
	directory, _ := d.resolvePath(path.Dir(name))
	delete(d.inodes[directory].entries, path.Base(name))
}

func (d *memoryDisk) Unlink(name string) error { return d.removeEntry(name, disk.File) }
func (d *memoryDisk) Rmdir(name string) error  { return d.removeEntry(name, disk.Directory) }

func (d *memoryDisk) Rename(name, newName string) error {
	number, err := d.resolvePath(name)
	if err != nil {
		return err
	}
	if strings.HasPrefix(newName, name+"/") {
		return syscall.EINVAL
	}
	replaced, _ := d.resolvePath(newName)
	if replaced == number {
		return nil
	}
	if replaced != noInode {
		if err := d.removeEntry(newName, d.inodes[number].kind); err != nil {
			return err
		}
	}
	if err := d.addEntry(newName, number); err != nil {
		return err
	}
	d.clearEntry(name)
	return nil
}

func (d *memoryDisk) changeFile(name string, change func(*inode)) error {
	file, err := d.openInode(name, disk.File)
	if err == nil {
		change(file)
	}
	return err
}

func (d *memoryDisk) WriteAt(name string, data []byte, offset int64) error {
	return d.changeFile(name, func(file *inode) { file.writeAt(data, offset) })
}

func (d *memoryDisk) Truncate(name string, size int64) error {
	return d.changeFile(name, func(file *inode) { file.resizeData(size) })
}

func (d *memoryDisk) Trim(name string, size int64) error {
	return d.changeFile(name, func(file *inode) { file.resizeData(min(size, int64(len(file.data)))) })
}

func (d *memoryDisk) Fsync(name string) error {
	_, err := d.resolvePath(name)
	return err
}

func (d *memoryDisk) Fdatasync(name string) error { return d.Fsync(name) }
func (d *memoryDisk) Syncfs() error               { return nil }
