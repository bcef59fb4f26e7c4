package lazydisk

import (
	"slices"
	"syscall"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/namerules"
	"lakemoor.example/crashcut/sdk/disk"
)

// Disk is one server's lazy disk. It implements disk.Disk.
type Disk struct {
	*resolver
	root       *Inode
	sectorSize int64
	// created gives the runs of one task the same inode for the same creation, so that their writes merge.
	created map[creation]*Inode
}

type creation struct {
	taskIndex, callIndex int
	path                 string
	kind                 disk.Kind
}

// NewDisks returns the disks of all servers of the engine's graph.
func NewDisks(engine *branch.Engine) []*Disk {
	graph := engine.Table.GetGraph()
	inodes := indexInodes(graph)
	var disks []*Disk
	shared := &resolver{engine: engine, table: engine.Table}
	for index, server := range graph.Trace.Servers {
		disks = append(disks, &Disk{shared, &inodes[graph.GetRoot(index)], int64(server.SectorSize), map[creation]*Inode{}})
	}
	return disks
}

// GetRoot implements namerules.Tree.
func (d *Disk) GetRoot() *Inode { return d.root }

// GetInodeKind implements namerules.Tree.
func (d *Disk) GetInodeKind(inode *Inode) disk.Kind { return inode.kind }

// LookUpName implements namerules.Tree.
func (d *Disk) LookUpName(directory *Inode, name string) *Inode {
	return directory.entries.readField(d.engine, name)
}

// HasEntries implements namerules.Tree.
func (d *Disk) HasEntries(directory *Inode) bool {
	return slices.ContainsFunc(directory.getCandidateNames(d.engine), func(name string) bool { return d.LookUpName(directory, name) != nil })
}

// GetKind implements disk.Disk.
func (d *Disk) GetKind(path string) (disk.Kind, error) { return namerules.GetKind(d, path) }

// GetSize implements disk.Disk.
func (d *Disk) GetSize(path string) (int64, error) {
	inode, err := namerules.OpenInode(d, path, disk.File)
	if err != nil {
		return 0, disk.WrapError("stat", path, err)
	}
	return d.getSize(&inode.content), nil
}

// List implements disk.Disk.
func (d *Disk) List(path string) ([]string, error) {
	inode, err := namerules.OpenInode(d, path, disk.Directory)
	if err != nil {
		return nil, disk.WrapError("list", path, err)
	}
	var names []string
	for _, name := range inode.getCandidateNames(d.engine) {
		if d.LookUpName(inode, name) != nil {
			names = append(names, name)
		}
	}
	return names, nil
}

// VisitNames calls visit for each name that a directory can have, with the condition under which
// it does. Unlike List, it does not branch on the names.
func (d *Disk) VisitNames(path string, visit func(name string, exists guard.Guard)) error {
	inode, err := namerules.OpenInode(d, path, disk.Directory)
	if err != nil {
		return disk.WrapError("list", path, err)
	}
	for _, name := range inode.getCandidateNames(d.engine) {
		register, exists := inode.entries.fields[name].getRegister(d.table), guard.True
		if child, isWritten := register.GetLocal(); !isWritten {
			for child, condition := range register.Committed.VisitCases {
				if child == nil {
					exists = condition.Not()
				}
			}
		} else if child == nil {
			exists = guard.False
		}
		visit(name, exists)
	}
	return nil
}

// ReadAt implements disk.Disk.
func (d *Disk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	inode, err := namerules.OpenInode(d, path, disk.File)
	if err == nil && offset < 0 {
		err = syscall.EINVAL
	}
	d.readCount++
	d.latestRead = Read{Disk: d, Path: path, Offset: offset, Length: int64(len(buffer)), Err: disk.WrapError("read", path, err)}
	if err != nil {
		return 0, d.latestRead.Err
	}
	return d.readAt(&inode.content, buffer, offset), nil
}

// GetAttribute implements disk.Disk.
func (d *Disk) GetAttribute(path, name string) (string, error) {
	inode, err := namerules.OpenInode(d, path, disk.Absent)
	if err != nil {
		return "", disk.WrapError("getxattr", path, err)
	}
	if result := inode.attributes.readField(d.engine, name); result.isPresent {
		return result.value, nil
	}
	return "", disk.WrapError("getxattr", path, syscall.ENODATA)
}

// Fsync implements disk.Disk. A second crash has a trace of its own, so it only checks the path.
func (d *Disk) Fsync(path string) error {
	_, err := namerules.OpenInode(d, path, disk.Absent)
	return disk.WrapError("fsync", path, err)
}

// Fdatasync implements disk.Disk.
func (d *Disk) Fdatasync(path string) error { return d.Fsync(path) }

// Syncfs implements disk.Disk.
func (d *Disk) Syncfs() error { return nil }
