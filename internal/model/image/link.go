package image

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// ErrLinkLeavesImage marks an image that cannot be written to a real directory, because a program could follow
// one of its symbolic links to a file outside.
var ErrLinkLeavesImage = errors.New("leads out of the traced directories; trace its target with --server, or leave the link out with --exclude")

// FormatLinkTarget returns the target, as a trace stores it, of a link to an absolute path on any server.
// An absolute target starts at the root of the link's own server, whose parent holds all servers.
func FormatLinkTarget(serverName, path string) string { return "/../" + serverName + path }

// readLinkTarget returns what the link n holds in a real directory, where it has depth ancestors below its
// server's root. The result is relative, so that it stays valid wherever the image is.
func (d *memoryDisk) readLinkTarget(n *inode, depth int) (target string, isAbsolute bool) {
	content := make([]byte, n.size)
	n.readData(content, 0, d.sectorSize)
	if isAbsolute = content[0] == '/'; isAbsolute {
		return "." + strings.Repeat("/..", depth) + string(content), true
	}
	return string(content), false
}

// getConfinedLinkTarget returns what the link n, at linkPath from the root of source, holds in a real directory.
func (i *Image) getConfinedLinkTarget(source *memoryDisk, n *inode, linkPath string) (string, error) {
	stored, isAbsolute := source.readLinkTarget(n, 0)
	if isAbsolute {
		stored = stored[1:]
	}
	if isAbsolute && !i.isPathOfServer(source.name, stored) || i.leavesImage(source.name+"/"+linkPath) {
		return "", fmt.Errorf("the symbolic link to %q %w", stored, ErrLinkLeavesImage)
	}
	target, _ := source.readLinkTarget(n, strings.Count(linkPath, "/"))
	return target, nil
}

// isPathOfServer reports whether the first name of absolutePath is "..", or one that the trace uses in the
// server's root. Any other path is one of the machine on which the trace was recorded.
func (i *Image) isPathOfServer(serverName, absolutePath string) bool {
	getFirstName := func(path string) string {
		name, _, _ := strings.Cut(strings.TrimLeft(path, "/"), "/")
		return name
	}
	name := getFirstName(absolutePath)
	usesName := func(event trace.Event) bool {
		return i.trace.Processes[event.Process] == serverName && (getFirstName(event.Path) == name || getFirstName(event.NewPath) == name)
	}
	return name == ".." || slices.ContainsFunc(i.trace.Setup, usesName) || slices.ContainsFunc(i.trace.Events, usesName)
}

// leavesImage reports whether resolving path from the image directory reaches anything but that directory and
// its servers. A missing name counts as a directory, since recovery may create it.
func (i *Image) leavesImage(path string) bool {
	var source *memoryDisk
	var ancestors []*inode // From the root of source to the current directory.
	for linkCount := 0; path != "" && linkCount <= maxLinkCount; {
		var name string
		switch name, path, _ = strings.Cut(path, "/"); {
		case name == "" || name == ".":
		case len(ancestors) == 0:
			index := slices.IndexFunc(i.disks, func(d memoryDisk) bool { return d.name == name })
			if index < 0 {
				return true
			}
			source = &i.disks[index]
			ancestors = append(ancestors, source.getInode(source.root))
		case name == "..":
			ancestors = ancestors[:len(ancestors)-1]
		default:
			child := &inode{}
			if id := ancestors[len(ancestors)-1].entries.getValue(name); id != 0 {
				child = source.getInode(id)
			}
			if child.kind == disk.Symlink {
				target, _ := source.readLinkTarget(child, len(ancestors)-1)
				path, linkCount = target+"/"+path, linkCount+1
			} else {
				ancestors = append(ancestors, child)
			}
		}
	}
	return false
}
