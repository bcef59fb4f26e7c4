package image

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/beneath"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

const (
	fileMode, directoryMode = 0o644, 0o755
	// openFlags keep the updater inside its directory, whatever another process puts there.
	openFlags = unix.O_NOFOLLOW | unix.O_CLOEXEC | unix.O_NONBLOCK
	// chunkSize is the unit in which files are compared and written.
	chunkSize = 1 << 16
)

// Updater makes a real directory equal to one image after another. It compares contents, so the
// directory may change in any way between two updates. It follows no symbolic link there, and
// returns ErrLinkLeavesImage instead of creating one that leads out of the directory.
// The zero Updater is ready for use, and is not safe for concurrent use.
type Updater struct {
	// IsDirectoryUnchanged states that the directory is as the last update, which succeeded, has left it.
	// The next update then visits only the chunks in which the two images differ.
	IsDirectoryUnchanged bool

	image  *Image
	source *memoryDisk
	// root is the descriptor of source's directory.
	root int
	// firstPaths holds the path from root of each inode that is up to date.
	firstPaths map[persistence.Inode]string
	// files holds the regular files of this update by server and first path, and previousFiles those of the last, if they are valid.
	files, previousFiles map[[2]string]*inode
	expected, actual     [chunkSize]byte
}

// UpdateDirectory makes the entry name of parent a directory that holds exactly one subdirectory
// per server, with the current content of its disk in image. It keeps holes.
func (u *Updater) UpdateDirectory(parent *os.File, name string, image *Image) error {
	var top inode
	for index := range image.disks {
		top.entries.setValue(image.disks[index].name, image.disks[index].root)
	}
	directory, err := u.openDirectory(int(parent.Fd()), name, &top)
	if err != nil {
		return fmt.Errorf("write image to %s: %w", path.Join(parent.Name(), name), err)
	}
	defer unix.Close(directory)
	return u.updateDisks(directory, path.Join(parent.Name(), name), image)
}

// WriteDirectory stores the current content of each server's disk in directory/SERVERNAME, which
// must not exist. It creates directory if necessary, keeps holes, and follows no symbolic link.
func (i *Image) WriteDirectory(directory string) error {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	for index := range i.disks {
		if err := os.Mkdir(path.Join(directory, i.disks[index].name), directoryMode); err != nil {
			return err
		}
	}
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer parent.Close()
	return new(Updater).updateDisks(int(parent.Fd()), directory, i)
}

func (u *Updater) updateDisks(directory int, directoryPath string, image *Image) error {
	if u.files, u.previousFiles = map[[2]string]*inode{}, u.files; !u.IsDirectoryUnchanged {
		u.previousFiles = nil
	}
	for index := range image.disks {
		u.image, u.source, u.firstPaths = image, &image.disks[index], map[persistence.Inode]string{}
		if err := u.updateEntry(directory, u.source.name, u.source.root, "."); err != nil {
			return fmt.Errorf("write image to %s: %w", path.Join(directoryPath, u.source.name), err)
		}
	}
	return nil
}

// updateEntry makes the entry name of parent equal to the inode id, whose path from the root is entryPath.
func (u *Updater) updateEntry(parent int, name string, id persistence.Inode, entryPath string) (err error) {
	n := u.source.getInode(id)
	firstPath, isLink := u.firstPaths[id]
	if !isLink {
		u.firstPaths[id] = entryPath
	}
	switch {
	case isLink && n.kind == disk.Directory:
		return fmt.Errorf("directory %q also has the name %q: no persistence model permits the state", firstPath, entryPath)
	case n.kind == disk.Directory:
		return u.updateSubdirectory(parent, name, n, entryPath)
	case isLink:
		if err = u.removeEntry(parent, name); err == nil {
			err = u.linkFile(firstPath, parent, name)
		}
	case n.kind == disk.Symlink:
		err = u.updateSymbolicLink(parent, name, n, entryPath)
	default:
		key := [2]string{u.source.name, entryPath}
		if previous := u.previousFiles[key]; previous != n {
			err = u.updateFile(parent, name, n, previous)
		}
		if !n.isPrivate {
			u.files[key] = n
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", entryPath, err)
	}
	return nil
}

func (u *Updater) updateSubdirectory(parent int, name string, n *inode, entryPath string) error {
	directory, err := u.openDirectory(parent, name, n)
	if err != nil {
		return fmt.Errorf("%s: %w", entryPath, err)
	}
	defer unix.Close(directory)
	if entryPath == "." {
		u.root = directory
	}
	for _, entry := range n.entries {
		if err := u.updateEntry(directory, entry.key, entry.value, path.Join(entryPath, entry.key)); err != nil {
			return err
		}
	}
	return nil
}

func (u *Updater) updateSymbolicLink(parent int, name string, n *inode, entryPath string) error {
	target, err := u.image.getConfinedLinkTarget(u.source, n, entryPath)
	if err := errors.Join(err, u.removeEntry(parent, name)); err != nil {
		return err
	}
	return unix.Symlinkat(target, parent, name)
}

// linkFile adds the entry name of parent for the file at firstPath.
func (u *Updater) linkFile(firstPath string, parent int, name string) error {
	directory, err := beneath.OpenPath(u.root, path.Dir(firstPath), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return unix.Linkat(directory, path.Base(firstPath), parent, name, 0)
}

// openEntry opens the entry name of parent if it has mode, no other name, and the attributes of n.
// Otherwise it replaces the entry with an empty one. It returns the descriptor and the size.
func (u *Updater) openEntry(parent int, name string, mode uint32, n *inode) (descriptor int, size int64, err error) {
	flags, isDirectory := unix.O_RDWR|openFlags, mode&unix.S_IFMT == unix.S_IFDIR
	if isDirectory {
		flags = unix.O_RDONLY | unix.O_DIRECTORY | openFlags
	}
	if descriptor, err = unix.Openat(parent, name, flags, 0); err == nil {
		var status unix.Stat_t
		// Comparing a sparse file would read its holes.
		if unix.Fstat(descriptor, &status) == nil && status.Mode == mode && u.hasAttributes(descriptor, n) &&
			(isDirectory || status.Nlink == 1 && status.Size <= chunkSize+2*int64(len(n.sectors))*u.source.sectorSize) {
			return descriptor, status.Size, nil
		}
		err = unix.Close(descriptor)
	}
	if !errors.Is(err, unix.ENOENT) {
		if err := u.removeEntry(parent, name); err != nil {
			return 0, 0, err
		}
	}
	if !isDirectory {
		flags |= unix.O_CREAT | unix.O_EXCL
	} else if err := unix.Mkdirat(parent, name, directoryMode); err != nil {
		return 0, 0, err
	}
	if descriptor, err = unix.Openat(parent, name, flags, fileMode); err != nil {
		return 0, 0, err
	}
	err = unix.Fchmod(descriptor, mode&^unix.S_IFMT) // The umask must not affect a verdict.
	for _, attribute := range n.attributes {
		err = errors.Join(err, unix.Fsetxattr(descriptor, attribute.key, []byte(*attribute.value), 0))
	}
	if err != nil {
		return 0, 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, 0, nil
}

// hasAttributes reports whether the open inode has the attributes of n, and no other in the user namespace.
func (u *Updater) hasAttributes(descriptor int, n *inode) bool {
	// The kernel allocates a buffer of the size that it is offered, so the sizes here are small.
	length, err := unix.Flistxattr(descriptor, u.actual[:1024])
	if err != nil {
		return false
	}
	for name := range strings.SplitSeq(string(u.actual[:length]), "\x00") {
		if strings.HasPrefix(name, "user.") && n.attributes.getValue(name) == nil {
			return false
		}
	}
	for _, attribute := range n.attributes {
		length, err := unix.Fgetxattr(descriptor, attribute.key, u.actual[:min(len(*attribute.value)+1, chunkSize)])
		if err != nil || string(u.actual[:length]) != *attribute.value {
			return false
		}
	}
	return true
}

// openDirectory opens or creates a directory, and removes its entries that n does not have.
func (u *Updater) openDirectory(parent int, name string, n *inode) (int, error) {
	directory, _, err := u.openEntry(parent, name, unix.S_IFDIR|directoryMode, n)
	if err != nil {
		return 0, err
	}
	if err := u.removeOtherEntries(directory, n); err != nil {
		return 0, errors.Join(err, unix.Close(directory))
	}
	return directory, nil
}

func (u *Updater) removeOtherEntries(directory int, n *inode) error {
	var names []string
	for {
		length, err := unix.ReadDirent(directory, u.actual[:])
		if err != nil {
			return err
		}
		if length == 0 {
			break
		}
		_, _, names = unix.ParseDirent(u.actual[:length], -1, names)
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return n.entries.getValue(name) != 0 }) {
		if err := u.removeEntry(directory, name); err != nil {
			return err
		}
	}
	return nil
}

// removeEntry removes the entry name of parent, if there is one, with all below it and whatever its modes are.
func (u *Updater) removeEntry(parent int, name string) error {
	err := unix.Unlinkat(parent, name, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	if !errors.Is(err, unix.EISDIR) {
		return err
	}
	u.previousFiles = nil // Those below the directory are removed with it.
	handle, err := unix.Openat(parent, name, unix.O_PATH|unix.O_DIRECTORY|openFlags, 0)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	if err := unix.Chmod(fmt.Sprintf("/proc/self/fd/%d", handle), directoryMode); err != nil {
		return err
	}
	directory, err := unix.Openat(handle, ".", unix.O_RDONLY|unix.O_DIRECTORY|openFlags, 0)
	if err != nil {
		return err
	}
	return errors.Join(u.removeOtherEntries(directory, &inode{}), unix.Close(directory), unix.Unlinkat(parent, name, unix.AT_REMOVEDIR))
}

// updateFile writes the chunks in which a regular file differs from n. previous is nil, or the content that it has.
func (u *Updater) updateFile(parent int, name string, n, previous *inode) error {
	descriptor, oldSize, err := u.openEntry(parent, name, unix.S_IFREG|fileMode, n)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	for offset := int64(0); offset < n.size; offset += chunkSize {
		if offset >= oldSize { // The rest reads as zeros, so holes need no write.
			index, _ := n.sectors.findKey(offset)
			if index == len(n.sectors) {
				break
			}
			offset = n.sectors[index].key
		}
		expected := u.expected[:min(chunkSize, n.size-offset)]
		if offset < oldSize && previous != nil && slices.EqualFunc(n.getChunkSectors(offset), previous.getChunkSectors(offset), shareMemory) {
			continue
		}
		n.readData(expected, offset, u.source.sectorSize)
		if offset < oldSize {
			if length, err := unix.Pread(descriptor, u.actual[:len(expected)], offset); err == nil && bytes.Equal(u.actual[:length], expected) {
				continue
			}
		}
		for written := 0; written < len(expected); {
			length, err := unix.Pwrite(descriptor, expected[written:], offset+int64(written))
			if err != nil {
				return err
			}
			written += length
		}
	}
	if oldSize == n.size {
		return nil
	}
	return unix.Ftruncate(descriptor, n.size)
}

func (n *inode) getChunkSectors(offset int64) sortedMap[int64, *sector] {
	first, _ := n.sectors.findKey(offset)
	end, _ := n.sectors.findKey(offset + chunkSize)
	return n.sectors[first:end]
}

// shareMemory reports whether two sectors have one offset and the same immutable bytes.
func shareMemory(a, b keyValue[int64, *sector]) bool {
	return a.key == b.key && len(a.value.data) == len(b.value.data) && &a.value.data[0] == &b.value.data[0]
}
