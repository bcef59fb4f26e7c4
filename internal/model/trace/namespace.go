package trace

import (
	"errors"
	"fmt"
	"syscall"

	"lakemoor.example/crashcut/internal/model/namerules"
	"lakemoor.example/crashcut/sdk/disk"
)

// Inode identifies a file, directory or symbolic link among all servers of a trace. 0 is none.
// Server i has the root i+1; the other inodes are numbered in the order of their creation.
type Inode int32

// Operands are the inodes and directory entries that a disk call acts on.
type Operands struct {
	// Inode is what Path names, after the call if the call creates it.
	Inode Inode
	// Directory and Name are the entry of Path, and NewDirectory and NewName that of NewPath.
	Directory, NewDirectory Inode
	Name, NewName           string
	// Replaced is what NewPath named before a rename. It equals Inode if the rename does nothing.
	Replaced Inode
}

// Namespace resolves the paths of a trace's disk calls as they execute.
type Namespace struct {
	inodes  []namespaceInode
	handles map[handleKey]Inode
	trees   []serverTree
}

type namespaceInode struct {
	kind    disk.Kind
	entries map[string]Inode
}

type handleKey struct{ server, handle int32 }

// NewNamespace returns the namespace of serverCount empty disks.
func NewNamespace(serverCount int) *Namespace {
	namespace := &Namespace{inodes: make([]namespaceInode, 1), handles: map[handleKey]Inode{}}
	for range serverCount {
		namespace.trees = append(namespace.trees, serverTree{namespace, namespace.addInode(disk.Directory)})
	}
	return namespace
}

// GetRoot returns the root directory of a server.
func GetRoot(server int) Inode { return Inode(server + 1) }

// GetKind returns the type of inode.
func (n *Namespace) GetKind(inode Inode) disk.Kind { return n.inodes[inode].kind }

// GetEntries returns the current entries of a directory. Apply modifies the map.
func (n *Namespace) GetEntries(directory Inode) map[string]Inode { return n.inodes[directory].entries }

func (n *Namespace) addInode(kind disk.Kind) Inode {
	inode := namespaceInode{kind: kind}
	if kind == disk.Directory {
		inode.entries = map[string]Inode{}
	}
	n.inodes = append(n.inodes, inode)
	return Inode(len(n.inodes) - 1)
}

// Apply executes the effect that the disk call event has on names. If Linux would reject the call,
// it changes nothing and returns an error that wraps the syscall.Errno.
func (n *Namespace) Apply(event *Event) (Operands, error) {
	operands, err := n.applyCall(event)
	if errors.Is(err, syscall.ELOOP) {
		err = fmt.Errorf("symbolic links are not followed: %w", err)
	}
	switch {
	case err == nil:
		return operands, nil
	case event.Op == Link || event.Op == Rename:
		return Operands{}, fmt.Errorf("%v %.300q to %.300q: %w", event.Op, event.Path, event.NewPath, err)
	}
	return Operands{}, fmt.Errorf("%v %.300q: %w", event.Op, event.Path, err)
}

func (n *Namespace) applyCall(event *Event) (operands Operands, err error) {
	if event.Op == Syncfs {
		return operands, nil
	}
	key := handleKey{event.Process, event.Handle}
	isRemoval := event.Op == Unlink || event.Op == Rmdir || event.Op == Rename
	if event.Handle != 0 && !isRemoval {
		if operands.Inode = n.handles[key]; operands.Inode == 0 {
			return operands, fmt.Errorf("handle %d: %w", event.Handle, syscall.EBADF)
		}
		return operands, n.trees[event.Process].checkInodeCall(event.Op, operands.Inode)
	}
	if operands, err = n.applyPathCall(event); err == nil && event.Handle != 0 {
		if n.handles[key] = operands.Inode; event.Op == Rename {
			n.handles[key] = operands.Replaced
		}
	}
	return operands, err
}

func (n *Namespace) applyPathCall(event *Event) (Operands, error) {
	err := disk.ValidatePath(event.Path)
	if err == nil && (event.Op == Link || event.Op == Rename) {
		err = disk.ValidatePath(event.NewPath)
	}
	if err != nil {
		return Operands{}, fmt.Errorf("a path must be absolute and clean, with at most %d bytes per name: %w", disk.MaxNameLength, err)
	}
	tree := &n.trees[event.Process]
	var source, destination namerules.Entry[Inode]
	switch event.Op {
	case Create, Mkdir, Symlink:
		if source, err = namerules.CheckCreation(tree, event.Path); err == nil {
			source.Child = n.addInode(createdKinds[event.Op])
			n.inodes[source.Directory].entries[source.Name] = source.Child
		}
	case Unlink, Rmdir:
		if source, err = namerules.CheckRemoval(tree, event.Path, event.Op == Rmdir); err == nil {
			delete(n.inodes[source.Directory].entries, source.Name)
		}
	case Link:
		if source, destination, err = namerules.CheckLink(tree, event.Path, event.NewPath); err == nil {
			n.inodes[destination.Directory].entries[destination.Name] = source.Child
		}
	case Rename:
		source, destination, err = namerules.CheckRename(tree, event.Path, event.NewPath)
		if err == nil && source.Child != destination.Child {
			n.inodes[destination.Directory].entries[destination.Name] = source.Child
			delete(n.inodes[source.Directory].entries, source.Name)
		}
	default:
		if source, err = namerules.ResolveEntry(tree, event.Path); err == nil {
			err = tree.checkInodeCall(event.Op, source.Child)
		}
	}
	return Operands{
		Inode: source.Child, Directory: source.Directory, Name: source.Name,
		Replaced: destination.Child, NewDirectory: destination.Directory, NewName: destination.Name,
	}, err
}

var createdKinds = map[Op]disk.Kind{Create: disk.File, Mkdir: disk.Directory, Symlink: disk.Symlink}

// serverTree is the namerules.Tree of one server.
type serverTree struct {
	namespace *Namespace
	root      Inode
}

func (t *serverTree) GetRoot() Inode { return t.root }

func (t *serverTree) GetInodeKind(inode Inode) disk.Kind { return t.namespace.GetKind(inode) }

func (t *serverTree) LookUpName(directory Inode, name string) Inode {
	return t.namespace.GetEntries(directory)[name]
}

func (t *serverTree) HasEntries(directory Inode) bool {
	return len(t.namespace.GetEntries(directory)) > 0
}

// checkInodeCall checks a call that changes no directory entry.
func (t *serverTree) checkInodeCall(op Op, inode Inode) error {
	expected := disk.Absent
	if op == Write || op == Truncate {
		expected = disk.File
	} else if op != Setxattr && !op.IsSync() {
		return fmt.Errorf("the call takes no handle: %w", syscall.EINVAL)
	}
	return namerules.CheckKind(t, inode, expected)
}

// CheckFileRange returns the syscall.Errno of a call that makes a file hold length bytes at offset, or nil.
func CheckFileRange(offset int64, length int) error {
	switch {
	case offset < 0:
		return syscall.EINVAL
	case offset > MaxFileSize-int64(length):
		return syscall.EFBIG
	}
	return nil
}
