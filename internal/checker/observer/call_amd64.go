package observer

import (
	"errors"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/image"
)

// call is a system call that a task is about to make.
type call struct {
	*execution
	taskID    int
	owner     *process
	registers unix.PtraceRegs
	// usesPosition is whether the call reads an input at the file position, or moves that position.
	usesPosition bool
	// isAllocating is whether the call can fail for lack of a resource of the machine.
	isAllocating bool
	// file is the last one that the call uses.
	file resolution
	// precedingSearch is the searchedProgram of the process before this call.
	precedingSearch string
	// handleReturn, if not nil, runs when the call returns.
	handleReturn func(*unix.PtraceRegs) error
}

func (c *call) interpretCall() error {
	message, err := unix.PtraceGetEventMsg(c.taskID)
	number := c.registers.Orig_rax
	c.precedingSearch, c.owner.searchedProgram = c.owner.searchedProgram, ""
	c.recordKillRequest()
	c.recordCPULimit()
	switch {
	case err != nil:
		return err
	case message == ptrace.ForeignABIMessage:
		c.markOpaque()
	case handlers[number] != nil:
		handlers[number](c)
	case idArguments[number] != nil || idResults[number]:
		return c.translateIDs()
	case descriptorArguments[number] != nil:
	default:
		c.markOpaque()
	}
	if c.isAllocating {
		c.handleReturn = c.recordAllocation
		c.watchOverwrite()
	}
	c.watchResult()
	return nil
}

// finishCall runs c.handleReturn for a task that has stopped at the return of c.
func (c *call) finishCall() error {
	if c.handleReturn == nil {
		return nil
	}
	var registers unix.PtraceRegs
	if err := unix.PtraceGetRegs(c.taskID, &registers); err != nil {
		return err
	}
	return c.handleReturn(&registers)
}

// markOpaque makes the run depend on the whole image.
func (c *call) markOpaque() {
	if unix.PtraceGetRegs(c.taskID, new(unix.PtraceRegs)) == nil { // A task that has been killed does not make its call.
		c.isOpaque, c.isModified, c.isTouched, c.removedPaths = true, true, true, []string{"/"}
	}
}

// addAccess records an access to target, unless that is nil.
func (c *call) addAccess(target *input, access image.Access) {
	if target == nil {
		return
	}
	c.lastSearch = ""
	if access.Path = path.Join(target.path, access.Path); target.isOutput {
		access = image.Access{Kind: image.OutputAccess}
	}
	if c.accessCount++; c.accessCount > maxAccessCount {
		c.markOpaque()
	} else {
		c.owner.steps = append(c.owner.steps, step{access: access})
	}
}

func (c *call) addRead(target *input, offset, length uint64) {
	if target == nil || target.isDirectory {
		return
	}
	if target.isWritable {
		c.addAccess(target, image.Access{Kind: image.StatusAccess})
	}
	const limit = image.WholeLength
	start := min(offset, limit)
	for gap := range target.overwritten.iterateGaps(byteRange{start, start + min(length, limit)}) {
		c.addAccess(target, image.Access{Kind: image.ContentAccess, Offset: int64(gap.start), Length: int64(gap.end - gap.start)})
	}
}

func (c *call) getArgument(index int) uint64 { return *ptrace.GetArgumentRegister(&c.registers, index) }

// readMemory returns up to length bytes of the task. An invalid address gives none, and makes the call fail.
func (c *call) readMemory(address uint64, length int) []byte {
	data, err := ptrace.ReadMemory(c.taskID, address, length)
	if err != nil {
		c.markOpaque()
	}
	return data
}

func (c *call) readString(address uint64) string {
	text, err := ptrace.ReadString(c.taskID, address)
	if err != nil {
		c.markOpaque()
	}
	return text
}

// findLinkedInput returns the input that a link in /proc refers to, even if it has no name any more, or nil.
func (c *call) findLinkedInput(linkPath string) *input {
	var status unix.Stat_t
	err := unix.Stat(linkPath, &status)
	if err == nil {
		return c.findInput(&status)
	}
	if !errors.Is(err, unix.ENOENT) {
		c.markOpaque()
	}
	return nil
}

// findDescriptorInput returns the input that the descriptor in an argument refers to, or nil.
func (c *call) findDescriptorInput(index int) *input {
	return c.findLinkedInput(ptrace.GetDescriptorPath(c.taskID, int32(c.getArgument(index))))
}

// getPosition returns the file position of the descriptor in the first argument.
func (c *call) getPosition() uint64 {
	c.usesPosition = true
	position, _, err := ptrace.ReadDescription(c.taskID, int32(c.getArgument(0)))
	if err != nil {
		c.markOpaque()
	}
	return uint64(position)
}

// resolution is the end of the walk along a path.
type resolution struct {
	// absolutePath has no symbolic link before its last name, or is a link in /proc. It is empty if the walk ended earlier.
	absolutePath string
	// requestedPath is the argument of the call. missingPath is its absolute form if the walk has ended at a missing name.
	requestedPath, missingPath string
	// directory and target are nil unless they are inputs.
	directory, target *input
}

// resolvePath walks filePath as the kernel is about to, and records each lookup in a directory of the image.
func (c *call) resolvePath(descriptor int32, filePath string, followsLastLink bool) resolution {
	current := "/"
	var directory, target *input
	if !path.IsAbs(filePath) {
		if target = c.findLinkedInput(ptrace.GetDescriptorPath(c.taskID, descriptor)); filePath == "" {
			return resolution{absolutePath: ptrace.GetDescriptorPath(c.taskID, descriptor), target: target}
		}
		var err error
		if current, err = os.Readlink(ptrace.GetDescriptorPath(c.taskID, descriptor)); err != nil {
			return c.abandonWalk(err)
		}
	}
	for rest, linkCount := filePath, 0; strings.TrimLeft(rest, "/") != ""; {
		name, remainder, hasSlash := strings.Cut(strings.TrimLeft(rest, "/"), "/")
		if rest = remainder; hasSlash {
			rest = "/" + remainder
		}
		next := path.Join(current, name)
		if next == "/proc/self" || next == "/proc/thread-self" {
			next = ptrace.GetTaskDirectory(c.taskID)
		}
		if c.warmed != nil && strings.HasPrefix(next, "/proc/") && name == strconv.Itoa(c.warmed.pid) && !strings.Contains(next, "/fd") {
			c.mustRepeat = true // The checker means its own directory, but names that of the template.
		}
		if directory = target; name != "." && name != ".." {
			c.addAccess(directory, image.Access{Kind: image.LookupAccess, Path: name})
		}
		if c.fixedDirectories[next] {
			current, target = next, nil
			continue
		}
		var status unix.Stat_t
		switch err := unix.Lstat(next, &status); {
		case errors.Is(err, unix.ENOENT) && strings.TrimLeft(rest, "/") == "":
			return resolution{absolutePath: next, missingPath: next, directory: directory}
		case errors.Is(err, unix.ENOENT):
			return resolution{missingPath: path.Join(next, rest)}
		case err != nil:
			return c.abandonWalk(err)
		}
		if status.Mode&unix.S_IFMT != unix.S_IFLNK || rest == "" && !followsLastLink {
			current, target = next, c.findInput(&status)
			c.classifyDirectory(next, &status)
			continue
		}
		content, err := os.Readlink(next)
		if linkCount++; err != nil || linkCount > ptrace.MaxLinkCount {
			return c.abandonWalk(err)
		}
		if rest == "" && strings.HasPrefix(next, "/proc/") {
			return resolution{absolutePath: next, target: c.findLinkedInput(next)}
		}
		if rest = content + rest; path.IsAbs(content) {
			current, target = "/", nil
		}
	}
	return resolution{absolutePath: current, directory: directory, target: target}
}

// classifyDirectory adds a directory to s.fixedDirectories, once. status is that of absolutePath.
func (s *server) classifyDirectory(absolutePath string, status *unix.Stat_t) {
	if _, isKnown := s.fixedDirectories[absolutePath]; isKnown || status.Mode&unix.S_IFMT != unix.S_IFDIR || strings.HasPrefix(absolutePath, "/proc/") {
		return
	}
	var mount unix.Statfs_t
	s.fixedDirectories[absolutePath] = unix.Statfs(absolutePath, &mount) == nil && mount.Flags&unix.ST_RDONLY != 0
}

// abandonWalk ends a walk at an error. The kernel's own walk ends there too, unless the error is the observer's.
func (c *call) abandonWalk(err error) resolution {
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) && !errors.Is(err, unix.EACCES) {
		c.markOpaque()
	}
	return resolution{}
}
