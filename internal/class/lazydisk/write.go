package lazydisk

import (
	"lakemoor.example/crashcut/internal/model/namerules"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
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

func (d *Disk) writeEntry(entry namerules.Entry[*Inode], child *Inode) {
	d.engine.RecordWrite(&entry.Directory.listing)
	entry.Directory.entries.writeField(d.engine, entry.Name, child)
}

func (d *Disk) createInode(path string, kind disk.Kind) error {
	entry, err := namerules.CheckCreation(d, path)
	if err != nil {
		return err
	}
	key := creation{path: path, kind: kind}
	key.taskIndex, key.callIndex = d.engine.AllocateIdentity()
	if d.created[key] == nil {
		d.created[key] = &Inode{kind: kind, content: content{sectorSize: d.sectorSize, initial: new(persistence.InodeState)}}
	}
	d.writeEntry(entry, d.created[key])
	return nil
}

// Link implements disk.Disk.
func (d *Disk) Link(path, newPath string) error {
	source, destination, err := namerules.CheckLink(d, path, newPath)
	if err == nil {
		d.writeEntry(destination, source.Child)
	}
	return disk.WrapError("link", path, err)
}

// Unlink implements disk.Disk.
func (d *Disk) Unlink(path string) error {
	return disk.WrapError("unlink", path, d.removeEntry(path, false))
}

// Rmdir implements disk.Disk.
func (d *Disk) Rmdir(path string) error {
	return disk.WrapError("rmdir", path, d.removeEntry(path, true))
}

func (d *Disk) removeEntry(path string, expectsDirectory bool) error {
	entry, err := namerules.CheckRemoval(d, path, expectsDirectory)
	if err == nil {
		d.writeEntry(entry, nil)
	}
	return err
}

// Rename implements disk.Disk.
func (d *Disk) Rename(path, newPath string) error {
	source, destination, err := namerules.CheckRename(d, path, newPath)
	if err == nil && source.Child != destination.Child {
		d.writeEntry(destination, source.Child)
		d.writeEntry(source, nil)
	}
	return disk.WrapError("rename", path, err)
}

// openRange returns the content of the file that a call makes hold length bytes at offset.
func (d *Disk) openRange(path string, offset int64, length int) (*content, error) {
	inode, err := namerules.OpenInode(d, path, disk.File)
	if err != nil {
		return nil, err
	}
	return &inode.content, trace.CheckFileRange(offset, length)
}

// WriteAt implements disk.Disk.
func (d *Disk) WriteAt(path string, data []byte, offset int64) error {
	file, err := d.openRange(path, offset, len(data))
	if err == nil && len(data) > 0 {
		file.addEdits(d.engine, edit{offset: offset, data: string(data)})
	}
	return disk.WrapError("write", path, err)
}

// Truncate implements disk.Disk.
func (d *Disk) Truncate(path string, size int64) error {
	file, err := d.openRange(path, size, 0)
	if err == nil {
		file.addEdits(d.engine, edit{isTrim: true, offset: size}, edit{offset: size})
	}
	return disk.WrapError("truncate", path, err)
}

// Trim implements disk.Disk.
func (d *Disk) Trim(path string, size int64) error {
	file, err := d.openRange(path, min(size, 0), 0) // A size above the largest file changes nothing.
	if err == nil {
		file.addEdits(d.engine, edit{isTrim: true, offset: size})
	}
	return disk.WrapError("truncate", path, err)
}

// SetAttribute implements disk.Disk.
func (d *Disk) SetAttribute(path, name, value string) error {
	inode, err := namerules.OpenInode(d, path, disk.Absent)
	if err == nil {
		inode.attributes.writeField(d.engine, name, attribute{value, true})
	}
	return disk.WrapError("setxattr", path, err)
}
