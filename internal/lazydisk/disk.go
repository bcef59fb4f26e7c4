package lazydisk

import (
	"strings"
	"syscall"

	"lakemoor.example/crashcut/internal/branch"
	"lakemoor.example/crashcut/internal/guard"
	"lakemoor.example/crashcut/sdk/disk"
)

// Disk is one server's lazy disk. It implements disk.Disk.
type Disk struct {
	*resolver
	root       *inode
	sectorSize int64
	// created gives the runs of one task the same inode for the same creation, so that their writes merge.
	created map[creation]*inode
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
		disks = append(disks, &Disk{shared, &inodes[graph.GetRoot(index)], int64(server.SectorSize), map[creation]*inode{}})
	}
	return disks
}

// entry is a resolved path. The root has no parent.
type entry struct {
	parent *inode
	name   string
	inode  *inode
}

func (d *Disk) readEntry(directory *inode, name string) *inode {
	if field := directory.entries[name]; field != nil {
		return field.getRegister(d.table).Get(d.engine)
	}
	return nil
}

func (d *Disk) writeEntry(e entry, child *inode) {
	e.parent.entries.getField(e.name).getRegister(d.table).Set(d.engine, child)
}

// resolveParent follows path up to its last component, which it does not read.
func (d *Disk) resolveParent(path string) (entry, error) {
	if err := disk.ValidatePath(path); err != nil {
		return entry{}, err
	}
	if path == "/" {
		return entry{inode: d.root}, nil
	}
	for directory, rest := d.root, path[1:]; ; {
		name, remainder, hasMore := strings.Cut(rest, "/")
		if !hasMore {
			return entry{parent: directory, name: name}, nil
		}
		if directory, rest = d.readEntry(directory, name), remainder; directory == nil {
			return entry{}, syscall.ENOENT
		} else if directory.kind != disk.Directory {
			return entry{}, syscall.ENOTDIR
		}
	}
}

// resolveEntry follows path. Its last component need not exist.
func (d *Disk) resolveEntry(path string) (entry, error) {
	e, err := d.resolveParent(path)
	if e.parent != nil {
		e.inode = d.readEntry(e.parent, e.name)
	}
	return e, err
}

// resolveInode follows a path that must exist and, unless kind is disk.Absent, be of that kind.
func (d *Disk) resolveInode(path string, kind disk.Kind) (entry, error) {
	e, err := d.resolveEntry(path)
	switch {
	case err != nil:
		return e, err
	case e.inode == nil:
		return e, syscall.ENOENT
	}
	return e, checkKind(e.inode, kind)
}

func checkKind(i *inode, kind disk.Kind) error {
	switch {
	case kind == disk.File && i.kind == disk.Directory:
		return syscall.EISDIR
	case kind == disk.Directory && i.kind != disk.Directory:
		return syscall.ENOTDIR
	}
	return nil
}

// GetKind implements disk.Disk.
func (d *Disk) GetKind(path string) (disk.Kind, error) {
	switch e, err := d.resolveEntry(path); {
	case e.inode != nil:
		return e.inode.kind, nil
	case err == syscall.ENOENT: //nolint:errorlint // resolveEntry returns bare error numbers.
		return disk.Absent, nil
	default:
		return disk.Absent, disk.WrapError("stat", path, err)
	}
}

// GetSize implements disk.Disk.
func (d *Disk) GetSize(path string) (int64, error) {
	e, err := d.resolveInode(path, disk.File)
	if err != nil {
		return 0, disk.WrapError("stat", path, err)
	}
	return d.getSize(&e.inode.content), nil
}

// List implements disk.Disk.
func (d *Disk) List(path string) ([]string, error) {
	e, err := d.resolveInode(path, disk.Directory)
	if err != nil {
		return nil, disk.WrapError("list", path, err)
	}
	var names []string
	for _, name := range e.inode.getCandidateNames() {
		if d.readEntry(e.inode, name) != nil {
			names = append(names, name)
		}
	}
	return names, nil
}

// VisitNames calls visit for each name that a directory can have, with the condition under which
// it does. Unlike List, it does not branch on the names.
func (d *Disk) VisitNames(path string, visit func(name string, exists guard.Guard)) error {
	e, err := d.resolveInode(path, disk.Directory)
	if err != nil {
		return disk.WrapError("list", path, err)
	}
	for _, name := range e.inode.getCandidateNames() {
		register, exists := e.inode.entries[name].getRegister(d.table), guard.True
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
	e, err := d.resolveContent(path, offset)
	if err != nil {
		return 0, disk.WrapError("read", path, err)
	}
	return d.readAt(e, buffer, offset), nil
}

func (d *Disk) resolveContent(path string, offset int64) (*content, error) {
	e, err := d.resolveInode(path, disk.File)
	switch {
	case err != nil:
		return nil, err
	case offset < 0:
		return nil, syscall.EINVAL
	}
	return &e.inode.content, nil
}

// GetAttribute implements disk.Disk.
func (d *Disk) GetAttribute(path, name string) (string, error) {
	e, err := d.resolveInode(path, disk.Absent)
	if err != nil {
		return "", disk.WrapError("getxattr", path, err)
	}
	if field := e.inode.attributes[name]; field != nil {
		if result := field.getRegister(d.table).Get(d.engine); result.isPresent {
			return result.value, nil
		}
	}
	return "", disk.WrapError("getxattr", path, syscall.ENODATA)
}

// Fsync implements disk.Disk. A second crash is out of scope, so it only checks the path.
func (d *Disk) Fsync(path string) error {
	_, err := d.resolveInode(path, disk.Absent)
	return disk.WrapError("fsync", path, err)
}

// Fdatasync implements disk.Disk.
func (d *Disk) Fdatasync(path string) error { return d.Fsync(path) }

// Syncfs implements disk.Disk.
func (d *Disk) Syncfs() error { return nil }
