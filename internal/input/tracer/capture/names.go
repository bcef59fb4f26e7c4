//go:build amd64 || arm64

package capture

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
)

// addNameEvent records an event that changes the name of target. Its File is the inode that has the name afterwards.
func (c *call) addNameEvent(target operand, event trace.Event) {
	event.Process, event.Path = target.Server, target.Path
	status := readLinkStatus(target.absolutePath)
	if bit := DescribeSpecialMode(status.Mode); bit != "" {
		c.rejectUnmodelled(bit, target)
	}
	c.addRecord(EventRecord, status.getKey(), event)
}

// declareNameEvent makes c a step that records event, if target is traced.
func (c *call) declareNameEvent(target operand, event trace.Event) {
	if target.isTraced() {
		c.declareStep(event.Op, target, func(int64) { c.addNameEvent(target, event) })
	}
}

func (c *call) getOpenFlags(a argument) uint64 {
	switch flags := c.getArgument(a.pathIndex + 1); c.name {
	case "creat":
		return unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC
	case "openat2":
		return c.readWord(flags)
	default:
		return flags
	}
}

// fuseDevice is that of /dev/fuse, which every mount of a FUSE file system needs.
var fuseDevice = unix.Mkdev(10, 229)

func decodeOpen(a argument) func(*call) {
	return func(c *call) {
		flags := c.getOpenFlags(a)
		canChange := flags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) != 0
		if c.declareRead(a); flags&unix.O_PATH != 0 || !canChange && c.Rerun == nil {
			return
		}
		switch target := c.findOperand(a); {
		case c.Rerun != nil && target.getType() == unix.S_IFIFO && isReadOnly(target.absolutePath):
			c.rejectCall("the FIFO %s is outside the sandbox", target.absolutePath)
			c.denyCall(unix.EACCES)
		case target.getType() == unix.S_IFCHR && target.Rdev == fuseDevice:
			// The tracer would wait in its lookups for the server that it has stopped.
			c.rejectCall("a FUSE file system cannot be mounted or served inside a trace; mount it before crashcut starts")
			c.denyCall(unix.EPERM)
		case c.isStaleCopy[target.getKey()]:
			c.rejectCall("the sandbox has %s and its former name on different mounts", target.absolutePath)
		case !canChange:
		case target.isTraced() && target.getType() == unix.S_IFIFO: // Its creation is refused, and its open may wait for a step.
		case !target.isTraced() && target.getType() == 0 && flags&unix.O_CREAT != 0:
			c.prepareEntryChange(target)
		case !target.isTraced():
			c.prepareInodeChange(target)
			c.rejectOuterLink(target)
		case flags&unix.O_TMPFILE == unix.O_TMPFILE:
			c.handleResult = func(descriptor int64) {
				c.addRecord(AnonymousRecord, c.findDescriptor(uint64(descriptor)).getKey(), trace.Event{})
			}
		case flags&(unix.O_CREAT|unix.O_TRUNC) != 0:
			c.isPlainOpen = target.getType() != 0 && flags&unix.O_TRUNC == 0
			c.declareStep(trace.Create, target, func(int64) {
				if target.getType() == 0 {
					c.addNameEvent(target, trace.Event{Op: trace.Create})
				} else if flags&unix.O_TRUNC != 0 && target.Size > 0 {
					c.addFileEvent(target, trace.Event{Op: trace.Truncate})
				}
			})
		}
	}
}

// decodeCreation returns the decoder of mkdir or symlink.
func decodeCreation(op trace.Op, a argument) func(*call) {
	return func(c *call) {
		target, event := c.findOperand(a), trace.Event{Op: op}
		if op == trace.Symlink {
			event.Name = c.readString(0)
		}
		c.prepareCreation(target)
		c.declareNameEvent(target, event)
	}
}

// decodeRemoval returns the decoder of unlink or rmdir. The type of the file tells which of them can succeed.
func decodeRemoval(a argument) func(*call) {
	return func(c *call) {
		target, op := c.findOperand(a), trace.Unlink
		c.handleLibraryNotice(target.absolutePath)
		var entries []os.DirEntry
		if target.getType() == unix.S_IFDIR {
			op = trace.Rmdir
			entries, _ = os.ReadDir(target.absolutePath) // The journal reports an unreadable directory.
		}
		if len(entries) == 0 && target.getType() != 0 {
			c.prepareEntryChange(target)
		}
		if target.isTraced() && target.Path == "/" {
			c.rejectRootChange(target)
			return
		}
		c.declareNameEvent(target, trace.Event{Op: op})
	}
}

// decodeNewName returns the decoder of link or rename.
func decodeNewName(op trace.Op, sourceArgument, destinationArgument argument, flagsIndex int) func(*call) {
	return func(c *call) {
		flags, a := c.getArgument(flagsIndex), sourceArgument
		a.followsLastLink = op == trace.Link && flags&unix.AT_SYMLINK_FOLLOW != 0
		switch source, destination := c.findOperand(a), c.findOperand(destinationArgument); {
		case op == trace.Rename && c.containsRoot(source):
			c.rejectRootChange(source)
		case op == trace.Rename && c.containsRoot(destination):
			c.rejectRootChange(destination)
		case !source.isTraced() && !destination.isTraced():
			c.prepareEntryChange(source)
			c.prepareEntryChange(destination)
			if c.prepareCommonMount(source, destination); c.crossesSandboxMounts(source, destination) {
				c.emulateNewName(op, source, destination, flags)
			}
		case source.Server != destination.Server:
			c.handleResult = func(int64) {
				const format = "%s and %s are not on one server; trace a directory that holds both, or exclude both"
				c.rejectCall(format, source.absolutePath, destination.absolutePath)
			}
		case op == trace.Rename && flags&unix.RENAME_EXCHANGE != 0:
			c.rejectChange("RENAME_EXCHANGE", source)
		case op == trace.Rename && flags&unix.RENAME_WHITEOUT != 0:
			c.rejectChange("RENAME_WHITEOUT", source)
		case op == trace.Link && source.getType() != 0 && source.Nlink == 0:
			c.rejectChange("naming a file from O_TMPFILE", destination)
		default:
			c.declareNameEvent(source, trace.Event{Op: op, NewPath: destination.Path})
			c.step.NewPath = destination.absolutePath
		}
	}
}

// containsRoot reports whether target is a traced directory or one of its ancestors.
func (c *call) containsRoot(target operand) bool {
	return slices.ContainsFunc(c.Roots, func(root string) bool {
		_, isInside := GetRelativePath(target.absolutePath, root)
		return isInside && target.absolutePath != ""
	})
}

// rejectRootChange makes the success of c an error, because calls are located by the paths of the traced directories.
func (c *call) rejectRootChange(target operand) {
	c.handleResult = func(int64) {
		c.rejectCall("removing or renaming %s, which is or contains a traced directory, is not modelled; trace its parent", target.absolutePath)
	}
}

// decodeMountChange handles the calls after which a path can name another file for the task than for the tracer.
func decodeMountChange(c *call) {
	c.handleResult = func(int64) {
		c.rejectCall("a change of the root directory or the mounts is not supported; run crashcut inside the container")
	}
}

func decodeSetns(c *call) {
	if types := uint32(c.getArgument(1)); types == 0 || types&unix.CLONE_NEWNS != 0 {
		decodeMountChange(c)
	}
}

// rejectOuterLink makes the success of c an error if the untraced target is a hard link to a traced file.
func (c *call) rejectOuterLink(target operand) {
	if target.isTraced() || target.getType() != unix.S_IFREG || target.Nlink < 2 {
		return
	}
	c.handleResult = func(int64) {
		if err := c.findOuterLinkError(target.absolutePath, target.getKey()); err != nil {
			c.rejectCall("%v", err)
		}
	}
}

// findOuterLinkError returns an error if the file with key, which is at the untraced outerPath, also has a traced name.
func (t *tracer) findOuterLinkError(outerPath string, key FileKey) (err error) {
	_ = t.WalkFiles(func(absolutePath string, _ Location) error { // The final snapshot reports an unreadable directory.
		if err == nil && readLinkStatus(absolutePath).getKey() == key {
			err = fmt.Errorf("%s is a hard link to %s; trace both names, or exclude both", outerPath, absolutePath)
		}
		return nil
	})
	return err
}

func (c *call) createSpecialFile(target operand) {
	c.prepareCreation(target)
	c.rejectChange("creating a special file", target)
}

func decodeMknod(a argument) func(*call) {
	return func(c *call) {
		target := c.findOperand(a)
		if fileType := c.getArgument(a.pathIndex+1) & unix.S_IFMT; fileType != 0 && fileType != unix.S_IFREG {
			c.createSpecialFile(target)
			return
		}
		c.prepareCreation(target)
		c.declareNameEvent(target, trace.Event{Op: trace.Create})
	}
}

func decodeBind(c *call) {
	if socketPath := c.readSocketPath(c.getArgument(1), c.getArgument(2)); socketPath != "" {
		c.createSpecialFile(c.resolvePath(unix.AT_FDCWD, socketPath, false))
	}
}
