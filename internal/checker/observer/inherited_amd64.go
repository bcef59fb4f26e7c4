package observer

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// A library such as MPI starts a thread, opens sockets and maps shared memory when it is loaded, and most checkers use none of them.
// A fork lacks the thread, and shares the rest with all other forks. It equals a new process as long as it leaves them alone: a
// thread that waits for descriptors without a timeout can be woken only through one of those, or by a signal. The first such use
// ends the fork, and the run is repeated in a new process.

// inheritedState is what the forks of a template must not use.
type inheritedState struct {
	// descriptions has the result of describeDescriptor for each open file.
	descriptions map[string]bool
	threadIDs    []int
	// mappings are the shared writable ones, which the template has made read-only.
	mappings []sharedMapping
}

type sharedMapping struct{ start, end uint64 }

// descriptorArguments has the arguments of the system calls that can change the state of an open file, or wake its waiter.
var descriptorArguments = map[uint64][]int{
	unix.SYS_READ: {0}, unix.SYS_READV: {0}, unix.SYS_PREADV2: {0}, unix.SYS_LSEEK: {0}, unix.SYS_GETDENTS: {0}, unix.SYS_GETDENTS64: {0},
	unix.SYS_WRITE: {0}, unix.SYS_WRITEV: {0}, unix.SYS_PWRITE64: {0}, unix.SYS_PWRITEV: {0}, unix.SYS_PWRITEV2: {0},
	unix.SYS_FTRUNCATE: {0}, unix.SYS_FALLOCATE: {0}, unix.SYS_IOCTL: {0}, unix.SYS_MMAP: {4},
	unix.SYS_SENDFILE: {0, 1}, unix.SYS_SPLICE: {0, 2}, unix.SYS_COPY_FILE_RANGE: {0, 2}, unix.SYS_VMSPLICE: {0},
	unix.SYS_BIND: {0}, unix.SYS_LISTEN: {0}, unix.SYS_CONNECT: {0}, unix.SYS_SENDTO: {0}, unix.SYS_SENDMSG: {0}, unix.SYS_SENDMMSG: {0},
	// These stop only for that reason.
	unix.SYS_RECVFROM: {0}, unix.SYS_RECVMSG: {0}, unix.SYS_RECVMMSG: {0}, unix.SYS_ACCEPT: {0}, unix.SYS_ACCEPT4: {0}, unix.SYS_SHUTDOWN: {0},
	unix.SYS_EPOLL_CTL: {0, 2}, unix.SYS_FLOCK: {0},
}

// passiveAnonymousFiles are the files without an inode of their own that no timer, signal or other process can make ready.
var passiveAnonymousFiles = []string{"anon_inode:[eventpoll]", "anon_inode:[eventfd]"}

// describeDescriptor returns a text that is equal for the descriptors of one open file, or "" if the descriptor is not open.
func describeDescriptor(taskID int, descriptor int32) string {
	link, _ := os.Readlink(ptrace.GetDescriptorPath(taskID, descriptor))
	if slices.Contains(passiveAnonymousFiles, link) {
		return fmt.Sprint(descriptor, link)
	}
	return link
}

// findInheritedState returns nil unless the first process is about to touch its inputs, and a fork of it behaves as a new
// checker would until it uses that state.
func (e *execution) findInheritedState() *inheritedState {
	if !e.isTouched {
		return nil
	}
	children, _ := os.ReadFile(fmt.Sprint("/proc/", e.rootID, "/task/", e.rootID, "/children")) // Some kernels lack the file.
	if e.hasSideEffect || len(children) > 0 || slices.ContainsFunc(e.newPaths, pathExists) {
		return nil
	}
	state := &inheritedState{descriptions: map[string]bool{}}
	for id, owner := range e.tasks {
		if id == e.rootID {
			continue
		}
		if owner != e.root || !isWaitingForDescriptors(id) {
			return nil
		}
		state.threadIDs = append(state.threadIDs, id)
	}
	if !state.addDescriptors(e.rootID, e.log) || !state.addMappings(e.rootID) {
		return nil
	}
	return state
}

func pathExists(absolutePath string) bool {
	_, err := os.Lstat(absolutePath)
	return err == nil
}

// isWaitingForDescriptors reports whether a task is blocked in a poll without a timeout.
func isWaitingForDescriptors(taskID int) bool {
	text, _ := os.ReadFile(ptrace.GetTaskDirectory(taskID) + "/syscall") // An empty text does not parse.
	var number uint64
	var arguments [4]uint64
	if _, err := fmt.Sscanf(string(text), "%d %v %v %v %v", &number, &arguments[0], &arguments[1], &arguments[2], &arguments[3]); err != nil {
		return false
	}
	switch number {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(arguments[3]) < 0
	case unix.SYS_POLL:
		return int32(arguments[2]) < 0
	case unix.SYS_PPOLL:
		return arguments[2] == 0
	default:
		return false
	}
}

// addDescriptors adds the open files of a process, apart from log and devices, and reports whether all are passive.
func (s *inheritedState) addDescriptors(pid int, log *os.File) bool {
	entries, listErr := os.ReadDir(fmt.Sprint("/proc/", pid, "/fd"))
	logInfo, logErr := log.Stat()
	if errors.Join(listErr, logErr) != nil {
		return false
	}
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name()) // The kernel formats it.
		description := describeDescriptor(pid, int32(descriptor))
		info, err := os.Stat(ptrace.GetDescriptorPath(pid, int32(descriptor)))
		if err != nil || strings.HasPrefix(description, "anon_inode:") {
			return false
		}
		if !os.SameFile(info, logInfo) && info.Mode()&os.ModeCharDevice == 0 {
			s.descriptions[description] = true
		}
	}
	return true
}

// addMappings adds the shared writable mappings of a process, and reports whether none of them is executable.
func (s *inheritedState) addMappings(pid int) bool {
	text, err := os.ReadFile(fmt.Sprint("/proc/", pid, "/maps"))
	for line := range strings.Lines(string(text)) {
		addresses, permissions, _ := strings.Cut(line, " ")
		if permissions[1] != 'w' || permissions[3] != 's' {
			continue
		}
		var mapping sharedMapping
		if _, err := fmt.Sscanf(addresses, "%x-%x", &mapping.start, &mapping.end); err != nil || permissions[2] == 'x' {
			return false
		}
		s.mappings = append(s.mappings, mapping)
	}
	return err == nil
}

// protectMappings makes a store to the shared memory of source fault.
func (t *tracer) protectMappings(source *template) error {
	for _, mapping := range source.inherited.mappings {
		if err := t.injectCall(source, unix.SYS_MPROTECT, mapping.start, mapping.end-mapping.start, unix.PROT_READ); err != nil {
			return fmt.Errorf("protect the shared memory of the checker: %s", err.Error()) // ESRCH is fatal here, so it is not wrapped.
		}
	}
	return nil
}

// usesInheritedState reports whether c uses an open file or a thread of the template.
func (c *call) usesInheritedState() bool {
	if c.warmed == nil {
		return false
	}
	state, number := &c.warmed.inherited, c.registers.Orig_rax
	namesThread := func(index int) bool { return slices.Contains(state.threadIDs, int(int32(c.getArgument(index)))) }
	namesFile := func(index int) bool {
		return state.descriptions[describeDescriptor(c.taskID, int32(c.getArgument(index)))]
	}
	return slices.ContainsFunc(idArguments[number], namesThread) ||
		len(state.descriptions) > 0 && slices.ContainsFunc(descriptorArguments[number], namesFile)
}

// recordMemoryFault handles a SIGSEGV or an EFAULT, which the protection of the template's mappings may have caused.
func (e *execution) recordMemoryFault() {
	if e.warmed != nil && len(e.warmed.inherited.mappings) > 0 {
		e.abandonFork()
	}
}

// abandonFork ends a fork that could otherwise wait for a thread that it lacks.
func (e *execution) abandonFork() {
	e.mustRepeat = true
	_ = unix.Kill(e.rootID, unix.SIGKILL) // It may have ended.
}
