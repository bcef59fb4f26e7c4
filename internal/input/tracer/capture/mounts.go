//go:build amd64 || arm64

package capture

import (
	"errors"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/trace"
)

// Each private directory of a rerun is a mount, so a link or a rename between two of them would fail with EXDEV, which no
// real run gets. The tracer emulates such a call with a copy. That is exact unless the program uses the identity of the
// inode: if it opens a file that was in use during the copy, changes a file through one of several names, or moves a directory that
// is in use. The rerun is then rejected.

// findMountPoint returns the mount point of directory outside the sandbox.
func (j *Journal) findMountPoint(directory string) (found string) {
	for _, mountPoint := range j.MountPoints {
		if len(mountPoint) > len(found) && sandbox.IsWithin(directory, mountPoint) {
			found = mountPoint
		}
	}
	return found
}

// readMountID returns 0 if directory does not exist.
func readMountID(directory string) uint64 {
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status) // The task's call fails likewise.
	return status.Mnt_id
}

// crossesSandboxMounts reports whether only the sandbox has the two names on different mounts.
func (c *call) crossesSandboxMounts(source, destination operand) bool {
	if c.Rerun == nil || !path.IsAbs(source.absolutePath) || !path.IsAbs(destination.absolutePath) {
		return false
	}
	sourceDirectory, destinationDirectory := path.Dir(source.absolutePath), path.Dir(destination.absolutePath)
	sourceID, destinationID := readMountID(sourceDirectory), readMountID(destinationDirectory)
	return sourceID != destinationID && sourceID != 0 && destinationID != 0 &&
		c.Rerun.findMountPoint(sourceDirectory) == c.Rerun.findMountPoint(destinationDirectory)
}

// emulateNewName replaces the link or rename c, for which crossesSandboxMounts holds.
func (c *call) emulateNewName(op trace.Op, source, destination operand, flags uint64) {
	if op == trace.Link {
		flags = unix.RENAME_NOREPLACE
	}
	switch isReferenced := c.isReferenced(source.absolutePath); {
	case source.getType() == 0:
		c.denyCall(unix.ENOENT)
	case op == trace.Link && source.getType() == unix.S_IFDIR:
		c.denyCall(unix.EPERM)
	case isReadOnly(path.Dir(destination.absolutePath)) || op == trace.Rename && isReadOnly(path.Dir(source.absolutePath)):
		c.denyCall(unix.EACCES) // admitChange has rejected the rerun unless the directory is unwritable outside too.
	case flags&^unix.RENAME_NOREPLACE != 0 || isReferenced && source.getType() != unix.S_IFREG:
		c.rejectCall("the sandbox has %s, which is in use, and %s on different mounts", source.absolutePath, destination.absolutePath)
	default:
		errno, err := renameCopy(source.absolutePath, destination.absolutePath, uint(flags))
		if err == nil && errno == 0 && op == trace.Rename {
			err = sandbox.RemoveTree(source.absolutePath)
		}
		if err != nil {
			c.rejectCall("the sandbox has %s and %s on different mounts: %v", source.absolutePath, destination.absolutePath, err)
		}
		if copyKey := readLinkStatus(destination.absolutePath).getKey(); errno == 0 && source.getType() == unix.S_IFREG {
			c.isStaleCopy[copyKey] = isReferenced || c.isStaleCopy[source.getKey()]
			if op == trace.Link || source.Nlink > 1 || c.isEmulatedLink[source.getKey()] {
				c.isEmulatedLink[source.getKey()], c.isEmulatedLink[copyKey] = true, true
			}
		}
		c.denyCall(errno)
	}
}

// renameCopy gives a copy of sourcePath the name destinationPath. errno is the result of that rename.
func renameCopy(sourcePath, destinationPath string, flags uint) (errno unix.Errno, err error) {
	directory, err := os.MkdirTemp(path.Dir(destinationPath), ".crashcut")
	if err != nil {
		return 0, err
	}
	copyPath := path.Join(directory, "copy")
	if err = CopyTree(sourcePath, copyPath); err == nil {
		errno, _ = errors.AsType[unix.Errno](unix.Renameat2(unix.AT_FDCWD, copyPath, unix.AT_FDCWD, destinationPath, flags))
	}
	return errno, errors.Join(err, sandbox.RemoveTree(directory))
}

// isReferenced reports whether a task has a descriptor, a mapping or its working directory at or below absolutePath.
func (t *tracer) isReferenced(absolutePath string) bool {
	for id := range t.tasks {
		directory := ptrace.GetTaskDirectory(id)
		linkPaths := []string{directory + "/cwd"}
		entries, _ := os.ReadDir(directory + "/fd") // The task may have ended.
		for _, entry := range entries {
			linkPaths = append(linkPaths, directory+"/fd/"+entry.Name())
		}
		for _, linkPath := range linkPaths {
			if target, err := os.Readlink(linkPath); err == nil && sandbox.IsWithin(strings.TrimSuffix(target, deletedSuffix), absolutePath) {
				return true
			}
		}
		if mappings := readTaskFile(id, "maps"); strings.Contains(mappings, " "+absolutePath+"\n") || strings.Contains(mappings, " "+absolutePath+"/") {
			return true
		}
	}
	return false
}
