package observer

import (
	"bytes"
	"errors"
	"os"
	"path"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/image"
)

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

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
	case message == foreignABIMessage:
		c.markOpaque()
	case handlers[number] != nil:
		handlers[number](c)
	case idArguments[number] != nil || idResults[number]:
		return c.translateIDs()
	default:
		c.markOpaque()
	}
	if c.isAllocating {
		c.handleReturn = c.recordAllocation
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
		c.isOpaque, c.isModified, c.isTouched = true, true, true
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
	if offset <= uint64(target.readLength) {
		target.readLength = max(target.readLength, int64(min(offset+min(length, limit), limit)))
	}
	c.addAccess(target, image.Access{Kind: image.ContentAccess, Offset: int64(min(offset, limit)), Length: int64(min(length, limit))})
}

func getArgumentRegister(r *unix.PtraceRegs, index int) *uint64 {
	return [...]*uint64{&r.Rdi, &r.Rsi, &r.Rdx, &r.R10, &r.R8, &r.R9}[index]
}

func (c *call) getArgument(index int) uint64 { return *getArgumentRegister(&c.registers, index) }

func (c *call) writeMemory(address uint64, data []byte) error {
	local := unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	_, err := unix.ProcessVMWritev(c.taskID, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
	return err
}

// readMemory returns up to length bytes of the task. An invalid address gives none, and makes the call fail.
func (c *call) readMemory(address uint64, length int) []byte {
	data := make([]byte, length+1)
	local, remote := unix.Iovec{Base: &data[0], Len: uint64(length)}, unix.RemoteIovec{Base: uintptr(address), Len: length}
	length, err := unix.ProcessVMReadv(c.taskID, []unix.Iovec{local}, []unix.RemoteIovec{remote}, 0)
	if err != nil && !errors.Is(err, unix.EFAULT) {
		c.markOpaque()
	}
	return data[:max(length, 0)]
}

func (c *call) readString(address uint64) string {
	// A chunk does not cross a page, so the end of a mapping cannot make its read fail.
	const chunkSize = 256
	var text []byte
	for len(text) < unix.PathMax {
		start := address + uint64(len(text))
		chunk, _, isComplete := bytes.Cut(c.readMemory(start, int(chunkSize-start%chunkSize)), []byte{0})
		if text = append(text, chunk...); isComplete || len(chunk) == 0 {
			break
		}
	}
	return string(text)
}

func (c *call) getTaskDirectory() string { return "/proc/" + strconv.Itoa(c.taskID) }

// getDescriptorPath returns the link in /proc to a descriptor of the task, which may be AT_FDCWD.
func (c *call) getDescriptorPath(descriptor int32) string {
	if descriptor == unix.AT_FDCWD {
		return c.getTaskDirectory() + "/cwd"
	}
	return c.getTaskDirectory() + "/fd/" + strconv.Itoa(int(descriptor))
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
	return c.findLinkedInput(c.getDescriptorPath(int32(c.getArgument(index))))
}

// getPosition returns the file position of the descriptor in the first argument.
func (c *call) getPosition() uint64 {
	c.usesPosition = true
	var information [len("pos:\t9223372036854775807\n")]byte
	descriptor, err := unix.Open(c.getTaskDirectory()+"/fdinfo/"+strconv.Itoa(int(int32(c.getArgument(0)))), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		_, err = unix.Read(descriptor, information[:])
		err = errors.Join(err, unix.Close(descriptor))
	}
	text, _, _ := strings.Cut(strings.TrimPrefix(string(information[:]), "pos:\t"), "\n")
	position, parseErr := strconv.ParseUint(text, 10, 64)
	if err != nil || parseErr != nil {
		c.markOpaque()
	}
	return position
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
		if target = c.findLinkedInput(c.getDescriptorPath(descriptor)); filePath == "" {
			return resolution{absolutePath: c.getDescriptorPath(descriptor), target: target}
		}
		var err error
		if current, err = os.Readlink(c.getDescriptorPath(descriptor)); err != nil {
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
			next = c.getTaskDirectory()
		}
		if c.warmed != nil && strings.HasPrefix(next, "/proc/") && name == strconv.Itoa(c.warmed.pid) && !strings.Contains(next, "/fd") {
			c.mustRepeat = true // The checker means its own directory, but names that of the template.
		}
		if directory = target; name != "." && name != ".." {
			c.addAccess(directory, image.Access{Kind: image.LookupAccess, Path: name})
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
			continue
		}
		content, err := os.Readlink(next)
		if linkCount++; err != nil || linkCount > maxLinkCount {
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

// abandonWalk ends a walk at an error. The kernel's own walk ends there too, unless the error is the observer's.
func (c *call) abandonWalk(err error) resolution {
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) && !errors.Is(err, unix.EACCES) {
		c.markOpaque()
	}
	return resolution{}
}
