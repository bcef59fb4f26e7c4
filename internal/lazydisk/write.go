package lazydisk

import (
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
)

// Create implements disk.Disk.
func (d *Disk) Create(path string) error {
	return disk.WrapError("create", path, d.createInode(path, disk.File))
}

// Mkdir implements disk.Disk.
func (d *Disk) Mkdir(path string) error {
	return disk.WrapError("mkdir", path, d.createInode(path, disk.Directory))
}

func (d *Disk) resolveFreeEntry(path string) (entry, error) {
	e, err := d.resolveEntry(path)
	if e.inode != nil {
		return e, syscall.EEXIST
	}
	return e, err
}

func (d *Disk) createInode(path string, kind disk.Kind) error {
	e, err := d.resolveFreeEntry(path)
	if err != nil {
		return err
	}
	key := creation{path: path, kind: kind}
	key.taskIndex, key.callIndex = d.engine.AllocateIdentity()
	if d.created[key] == nil {
		d.created[key] = &inode{kind: kind, content: content{sectorSize: d.sectorSize}}
	}
	d.writeEntry(e, d.created[key])
	return nil
}

// Link implements disk.Disk.
func (d *Disk) Link(path, newPath string) error {
	source, err := d.resolveInode(path, disk.Absent)
	if err != nil {
		return disk.WrapError("link", path, err)
	}
	destination, err := d.resolveFreeEntry(newPath)
	if err == nil && source.inode.kind == disk.Directory {
		err = syscall.EPERM
	}
	if err == nil {
		d.writeEntry(destination, source.inode)
	}
	return disk.WrapError("link", path, err)
}

// Unlink implements disk.Disk.
func (d *Disk) Unlink(path string) error {
	return disk.WrapError("unlink", path, d.removeEntry(path, disk.File))
}

// Rmdir implements disk.Disk.
func (d *Disk) Rmdir(path string) error {
	return disk.WrapError("rmdir", path, d.removeEntry(path, disk.Directory))
}

func (d *Disk) removeEntry(path string, kind disk.Kind) error {
	e, err := d.resolveInode(path, kind)
	if err == nil {
		err = d.checkRemovable(e)
	}
	if err == nil {
		d.writeEntry(e, nil)
	}
	return err
}

func (d *Disk) checkRemovable(e entry) error {
	if e.parent == nil {
		return syscall.EBUSY
	}
	for _, name := range e.inode.getCandidateNames() {
		if d.readEntry(e.inode, name) != nil {
			return syscall.ENOTEMPTY
		}
	}
	return nil
}

// Rename implements disk.Disk.
func (d *Disk) Rename(path, newPath string) error {
	return disk.WrapError("rename", path, d.renameEntry(path, newPath))
}

func (d *Disk) renameEntry(path, newPath string) error {
	source, err := d.resolveInode(path, disk.Absent)
	if err != nil {
		return err
	}
	destination, err := d.resolveEntry(newPath)
	switch {
	case err != nil:
		return err
	case source.parent == nil:
		return syscall.EBUSY
	case destination.inode == source.inode:
		return nil
	case strings.HasPrefix(newPath, path+"/"):
		return syscall.EINVAL
	case destination.inode != nil:
		if err = checkKind(destination.inode, source.inode.kind); err == nil {
			err = d.checkRemovable(destination)
		}
		if err != nil {
			return err
		}
	}
	d.writeEntry(destination, source.inode)
	d.writeEntry(source, nil)
	return nil
}

// WriteAt implements disk.Disk.
func (d *Disk) WriteAt(path string, data []byte, offset int64) error {
	file, err := d.resolveContent(path, offset)
	if err == nil && len(data) > 0 {
		file.addEdits(d.engine, edit{offset: offset, data: string(data)})
	}
	return disk.WrapError("write", path, err)
}

// Truncate implements disk.Disk.
func (d *Disk) Truncate(path string, size int64) error {
	file, err := d.resolveContent(path, size)
	if err == nil {
		file.addEdits(d.engine, edit{isTrim: true, offset: size}, edit{offset: size})
	}
	return disk.WrapError("truncate", path, err)
}

// Trim implements disk.Disk.
func (d *Disk) Trim(path string, size int64) error {
	file, err := d.resolveContent(path, size)
	if err == nil {
		file.addEdits(d.engine, edit{isTrim: true, offset: size})
	}
	return disk.WrapError("truncate", path, err)
}

// SetAttribute implements disk.Disk.
func (d *Disk) SetAttribute(path, name, value string) error {
	e, err := d.resolveInode(path, disk.Absent)
	if err == nil {
		e.inode.attributes.getField(name).getRegister(d.table).Set(d.engine, attribute{value, true})
	}
	return disk.WrapError("setxattr", path, err)
}
