package observer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"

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
	// editResult, if not nil, runs when such a call returns.
	editResult func() error
}

func (c *call) recordAccesses() {
	message, err := unix.PtraceGetEventMsg(c.taskID)
	if handle := handlers[c.registers.Orig_rax]; err == nil && (handle == nil || message == foreignABIMessage) {
		c.markOpaque()
	} else if err == nil {
		handle(c)
	}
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
	c.addAccess(target, image.Access{Kind: image.ContentAccess, Offset: int64(min(offset, limit)), Length: int64(min(length, limit))})
}

func (c *call) getArgument(index int) uint64 {
	r := &c.registers
	return [...]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}[index]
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
func (c *call) getPosition() (position uint64) {
	c.usesPosition = true
	information, err := os.ReadFile(c.getTaskDirectory() + "/fdinfo/" + strconv.Itoa(int(int32(c.getArgument(0)))))
	if _, scanErr := fmt.Sscanf(string(information), "pos: %d", &position); err != nil || scanErr != nil {
		c.markOpaque()
	}
	return position
}

// resolution is the end of the walk along a path.
type resolution struct {
	// absolutePath has no symbolic link before its last name. It is empty if the walk ended earlier.
	absolutePath string
	// directory and target are nil unless they are inputs.
	directory, target *input
}

// resolvePath walks filePath as the kernel is about to, and records each lookup in a directory of the image.
func (c *call) resolvePath(descriptor int32, filePath string, followsLastLink bool) resolution {
	current := "/"
	var directory, target *input
	if !path.IsAbs(filePath) {
		if target = c.findLinkedInput(c.getDescriptorPath(descriptor)); filePath == "" {
			return resolution{target: target}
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
		if directory = target; name != "." && name != ".." {
			c.addAccess(directory, image.Access{Kind: image.LookupAccess, Path: name})
		}
		var status unix.Stat_t
		if err := unix.Lstat(next, &status); errors.Is(err, unix.ENOENT) && strings.TrimLeft(rest, "/") == "" {
			return resolution{absolutePath: next, directory: directory}
		} else if err != nil {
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
			return resolution{target: c.findLinkedInput(next)}
		}
		if rest = content + rest; path.IsAbs(content) {
			current, target = "/", nil
		}
	}
	return resolution{current, directory, target}
}

// abandonWalk ends a walk at an error. The kernel's own walk ends there too, unless the error is the observer's.
func (c *call) abandonWalk(err error) resolution {
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) && !errors.Is(err, unix.EACCES) {
		c.markOpaque()
	}
	return resolution{}
}
