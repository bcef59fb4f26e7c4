// Package namerules states once how paths resolve and when a call on names fails. The trace's
// namespace, whole images and lazy disks all apply it, and so return the same syscall.Errno. Each
// function checks its preconditions in the order in which Linux does, and changes nothing.
package namerules

import (
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
)

// Tree is one server's directory tree, with inodes of type I. The zero I is no inode.
type Tree[I comparable] interface {
	GetRoot() I
	GetInodeKind(inode I) disk.Kind
	// LookUpName returns the zero I if directory has no such entry.
	LookUpName(directory I, name string) I
	HasEntries(directory I) bool
}

// Entry is a resolved path. Child is zero if the name does not exist, and Directory is zero for the root.
type Entry[I comparable] struct {
	Directory, Child I
	Name             string
}

func isZero[I comparable](inode I) bool {
	var zero I
	return inode == zero
}

// ResolveEntry follows path, whose last component need not exist.
func ResolveEntry[I comparable](tree Tree[I], path string) (Entry[I], error) {
	if err := disk.ValidatePath(path); err != nil {
		return Entry[I]{}, err
	}
	entry := Entry[I]{Child: tree.GetRoot()}
	for rest := path[1:]; rest != ""; {
		if err := CheckKind(tree, entry.Child, disk.Directory); err != nil {
			return Entry[I]{}, err
		}
		entry.Name, rest, _ = strings.Cut(rest, "/")
		entry.Directory, entry.Child = entry.Child, tree.LookUpName(entry.Child, entry.Name)
	}
	return entry, nil
}

// CheckKind returns the error of opening inode as expected. disk.Absent accepts files and directories.
// Symbolic links are never followed.
func CheckKind[I comparable](tree Tree[I], inode I, expected disk.Kind) error {
	if isZero(inode) {
		return syscall.ENOENT
	}
	switch kind := tree.GetInodeKind(inode); {
	case kind == disk.Symlink:
		return syscall.ELOOP
	case kind == expected || expected == disk.Absent:
		return nil
	case expected == disk.Directory:
		return syscall.ENOTDIR
	}
	return syscall.EISDIR
}

// OpenInode returns the inode of path, which must satisfy CheckKind.
func OpenInode[I comparable](tree Tree[I], path string, expected disk.Kind) (I, error) {
	entry, err := ResolveEntry(tree, path)
	if err == nil {
		err = CheckKind(tree, entry.Child, expected)
	}
	return entry.Child, err
}

// GetKind implements disk.Disk.GetKind.
func GetKind[I comparable](tree Tree[I], path string) (disk.Kind, error) {
	switch entry, err := ResolveEntry(tree, path); {
	case !isZero(entry.Child):
		return tree.GetInodeKind(entry.Child), nil
	case err == syscall.ENOENT: //nolint:errorlint // ResolveEntry returns bare error numbers.
		return disk.Absent, nil
	default:
		return disk.Absent, disk.WrapError("stat", path, err)
	}
}

// CheckCreation returns the entry that create, mkdir or symlink sets.
func CheckCreation[I comparable](tree Tree[I], path string) (Entry[I], error) {
	entry, err := ResolveEntry(tree, path)
	if !isZero(entry.Child) {
		err = syscall.EEXIST
	}
	return entry, err
}

// CheckRemoval returns the entry that unlink clears, or rmdir if expectsDirectory is set.
func CheckRemoval[I comparable](tree Tree[I], path string, expectsDirectory bool) (Entry[I], error) {
	entry, err := ResolveEntry(tree, path)
	if err == nil {
		err = checkRemovable(tree, entry, expectsDirectory)
	}
	return entry, err
}

func checkRemovable[I comparable](tree Tree[I], entry Entry[I], expectsDirectory bool) error {
	if isZero(entry.Child) {
		return syscall.ENOENT
	}
	switch isDirectory := tree.GetInodeKind(entry.Child) == disk.Directory; {
	case isDirectory && !expectsDirectory:
		return syscall.EISDIR
	case !isDirectory && expectsDirectory:
		return syscall.ENOTDIR
	case isZero(entry.Directory):
		return syscall.EBUSY
	case isDirectory && tree.HasEntries(entry.Child):
		return syscall.ENOTEMPTY
	}
	return nil
}

func resolveEntries[I comparable](tree Tree[I], path, newPath string) (source, destination Entry[I], err error) {
	if source, err = ResolveEntry(tree, path); err == nil {
		destination, err = ResolveEntry(tree, newPath)
	}
	return source, destination, err
}

// CheckLink returns the entries of a link, which sets destination to source.Child.
func CheckLink[I comparable](tree Tree[I], path, newPath string) (source, destination Entry[I], err error) {
	switch source, destination, err = resolveEntries(tree, path, newPath); {
	case err != nil:
	case isZero(source.Child):
		err = syscall.ENOENT
	case !isZero(destination.Child):
		err = syscall.EEXIST
	case tree.GetInodeKind(source.Child) == disk.Directory:
		err = syscall.EPERM
	}
	return source, destination, err
}

// CheckRename returns the entries of a rename. It does nothing if they have the same Child, and
// otherwise clears source and sets destination to source.Child.
func CheckRename[I comparable](tree Tree[I], path, newPath string) (source, destination Entry[I], err error) {
	switch source, destination, err = resolveEntries(tree, path, newPath); {
	case err != nil:
	case isZero(source.Directory) || isZero(destination.Directory):
		err = syscall.EBUSY
	case isZero(source.Child):
		err = syscall.ENOENT
	case strings.HasPrefix(newPath, path+"/"):
		err = syscall.EINVAL
	case strings.HasPrefix(path, newPath+"/"):
		err = syscall.ENOTEMPTY
	case !isZero(destination.Child) && destination.Child != source.Child:
		err = checkRemovable(tree, destination, tree.GetInodeKind(source.Child) == disk.Directory)
	}
	return source, destination, err
}
