package image

import (
	"strings"
	"syscall"

	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

// This file holds the calls of memoryDisk that change directory entries. Each checks its
// preconditions in the order in which Linux does, so that it returns the same errno.

func (d *memoryDisk) Create(path string) error {
	return disk.WrapError("create", path, d.createInode(path, disk.File))
}

func (d *memoryDisk) Mkdir(path string) error {
	return disk.WrapError("mkdir", path, d.createInode(path, disk.Directory))
}

func (d *memoryDisk) Unlink(path string) error {
	return disk.WrapError("unlink", path, d.removeEntry(path, false))
}

func (d *memoryDisk) Rmdir(path string) error {
	return disk.WrapError("rmdir", path, d.removeEntry(path, true))
}

func (d *memoryDisk) Link(path, newPath string) error {
	return disk.WrapError("link", path, d.linkEntry(path, newPath))
}

func (d *memoryDisk) Rename(path, newPath string) error {
	return disk.WrapError("rename", path, d.renameEntry(path, newPath))
}

func (d *memoryDisk) setEntry(target entry, child persistence.Inode) {
	d.getWritableInode(target.directory).entries.setValue(target.name, child)
}

func (d *memoryDisk) isDirectory(id persistence.Inode) bool {
	return d.getInode(id).kind == disk.Directory
}

func (d *memoryDisk) createInode(path string, kind disk.Kind) error {
	target, err := d.resolveEntry(path)
	if err != nil {
		return err
	}
	if target.child != 0 {
		return syscall.EEXIST
	}
	id := ^persistence.Inode(len(d.created))
	d.created = append(d.created, &inode{kind: kind, isPrivate: true})
	d.setEntry(target, id)
	return nil
}

func (d *memoryDisk) checkRemoval(target entry, expectsDirectory bool) error {
	switch {
	case target.child == 0:
		return syscall.ENOENT
	case d.isDirectory(target.child) && !expectsDirectory:
		return syscall.EISDIR
	case !d.isDirectory(target.child) && expectsDirectory:
		return syscall.ENOTDIR
	case target.directory == 0:
		return syscall.EBUSY
	case len(d.getInode(target.child).entries) > 0:
		return syscall.ENOTEMPTY
	}
	return nil
}

func (d *memoryDisk) removeEntry(path string, expectsDirectory bool) error {
	target, err := d.resolveEntry(path)
	if err == nil {
		err = d.checkRemoval(target, expectsDirectory)
	}
	if err == nil {
		d.setEntry(target, 0)
	}
	return err
}

func (d *memoryDisk) resolveEntries(path, newPath string) (source, target entry, err error) {
	if source, err = d.resolveEntry(path); err == nil {
		target, err = d.resolveEntry(newPath)
	}
	return source, target, err
}

func (d *memoryDisk) linkEntry(path, newPath string) error {
	source, target, err := d.resolveEntries(path, newPath)
	switch {
	case err != nil:
		return err
	case source.child == 0:
		return syscall.ENOENT
	case target.child != 0:
		return syscall.EEXIST
	case d.isDirectory(source.child):
		return syscall.EPERM
	}
	d.setEntry(target, source.child)
	return nil
}

func (d *memoryDisk) renameEntry(path, newPath string) error {
	source, target, err := d.resolveEntries(path, newPath)
	switch {
	case err != nil:
		return err
	case source.directory == 0 || target.directory == 0:
		return syscall.EBUSY
	case source.child == 0:
		return syscall.ENOENT
	case strings.HasPrefix(newPath, path+"/"):
		return syscall.EINVAL
	case strings.HasPrefix(path, newPath+"/"):
		return syscall.ENOTEMPTY
	case source.child == target.child:
		return nil
	case target.child != 0:
		if err := d.checkRemoval(target, d.isDirectory(source.child)); err != nil {
			return err
		}
	}
	d.setEntry(source, 0)
	d.setEntry(target, source.child)
	return nil
}
