package image

import (
	"lakemoor.example/crashcut/internal/model/namerules"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

// This file holds the calls of memoryDisk that change directory entries, and its namerules.Tree.

func (d *memoryDisk) GetRoot() persistence.Inode { return d.root }

func (d *memoryDisk) GetInodeKind(id persistence.Inode) disk.Kind { return d.getInode(id).kind }

func (d *memoryDisk) LookUpName(directory persistence.Inode, name string) persistence.Inode {
	return d.getInode(directory).entries.getValue(name)
}

func (d *memoryDisk) HasEntries(directory persistence.Inode) bool {
	return len(d.getInode(directory).entries) > 0
}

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

func (d *memoryDisk) setEntry(entry namerules.Entry[persistence.Inode], child persistence.Inode) {
	d.getWritableInode(entry.Directory).entries.setValue(entry.Name, child)
}

func (d *memoryDisk) createInode(path string, kind disk.Kind) error {
	entry, err := namerules.CheckCreation(d, path)
	if err == nil {
		d.setEntry(entry, ^persistence.Inode(len(d.created)))
		d.created = append(d.created, &inode{kind: kind, isPrivate: true})
	}
	return err
}

func (d *memoryDisk) removeEntry(path string, expectsDirectory bool) error {
	entry, err := namerules.CheckRemoval(d, path, expectsDirectory)
	if err == nil {
		d.setEntry(entry, 0)
	}
	return err
}

func (d *memoryDisk) linkEntry(path, newPath string) error {
	source, destination, err := namerules.CheckLink(d, path, newPath)
	if err == nil {
		d.setEntry(destination, source.Child)
	}
	return err
}

func (d *memoryDisk) renameEntry(path, newPath string) error {
	source, destination, err := namerules.CheckRename(d, path, newPath)
	if err == nil && source.Child != destination.Child {
		d.setEntry(source, 0)
		d.setEntry(destination, source.Child)
	}
	return err
}
