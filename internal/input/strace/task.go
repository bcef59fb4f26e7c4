package strace

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// taskStatus is what proc(5) shows of a running thread.
type taskStatus struct {
	threadID, processID, parentID, tracerID int
	isTraced                                bool
	// isBlocked is whether the thread waits for another, or has ended. One that only sleeps continues by itself.
	isBlocked bool
	// awaitedID is the process or thread whose end it waits for, or 0.
	awaitedID int
	// timedDescriptorCount is the first argument of a pselect6 with a timeout, or 0.
	timedDescriptorCount int
	switchCount          int
}

// readTaskFile returns "" if the thread has ended.
func readTaskFile(threadID int, name string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/%s", threadID, name))
	return string(content)
}

func parseIntegers(texts []string) []int {
	values := make([]int, len(texts))
	for index, text := range texts {
		value, _ := strconv.ParseUint(text, 0, 64) // The kernel has formatted it.
		values[index] = int(value)
	}
	return values
}

func readTaskStatus(threadID int) taskStatus {
	fields := map[string]string{}
	for line := range strings.Lines(readTaskFile(threadID, "status")) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	values := parseIntegers([]string{fields["Tgid"], fields["PPid"], fields["TracerPid"], fields["voluntary_ctxt_switches"]})
	s := taskStatus{threadID: threadID, processID: values[0], parentID: values[1], tracerID: values[2], switchCount: values[3]}
	s.isTraced = s.tracerID != 0
	switch state, _, _ := strings.Cut(fields["State"], " "); state {
	case "Z", "": // The parent learns of an exit only after the tracer.
		s.isBlocked = !s.isTraced
	case "S", "D":
		var arguments [6]uint64
		if values = parseIntegers(strings.Fields(readTaskFile(threadID, "syscall"))); len(values) > len(arguments) {
			for index := range arguments {
				arguments[index] = uint64(values[index+1])
			}
			s.isBlocked = state == "S" && !isSleep(values[0], arguments)
			if values[0] == unix.SYS_PSELECT6 && arguments[4] != 0 {
				s.timedDescriptorCount = int(arguments[0])
			}
			if s.isBlocked {
				s.awaitedID = getAwaitedID(threadID, values[0], arguments)
			} else if children := listThreadChildren(threadID); isFork(values[0]) && len(children) > 0 {
				s.isBlocked, s.awaitedID = true, children[len(children)-1]
			}
		}
	}
	return s
}

func isSleep(number int, arguments [6]uint64) bool {
	return number == unix.SYS_NANOSLEEP || number == unix.SYS_CLOCK_NANOSLEEP || number == unix.SYS_PSELECT6 && arguments[0] == 0
}

func readProgramName(processID int) string {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", processID)) // The process may have ended.
	return filepath.Base(program)
}

// isShellPause reports whether task is a shell in "read -t" that the exit of the process childID cannot end. Such a
// shell continues by itself, although its handler of SIGCHLD would reap the child meanwhile.
func isShellPause(task taskStatus, childID int) bool {
	if task.timedDescriptorCount == 0 {
		return false
	}
	inputPath := fmt.Sprintf("/proc/%d/fd/%d", task.processID, task.timedDescriptorCount-1)
	input, err := os.Stat(inputPath)
	if err != nil || !slices.Contains([]string{"bash", "zsh"}, readProgramName(task.processID)) || input.Mode().Type() == fs.ModeSocket {
		return false
	}
	isWriter := func(descriptorPath string) bool {
		link, linkErr := os.Lstat(descriptorPath)
		target, err := os.Stat(descriptorPath)
		return linkErr == nil && err == nil && link.Mode()&unix.S_IWUSR != 0 && os.SameFile(target, input)
	}
	childPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", childID)) // The pattern is valid.
	return input.Mode().Type() != fs.ModeNamedPipe || isWriter(inputPath) || !slices.ContainsFunc(childPaths, isWriter)
}

// isFork reports whether a system call can be a vfork, which blocks until the child executes a program or ends.
func isFork(number int) bool {
	const amd64Vfork = 58
	return number == unix.SYS_CLONE || number == unix.SYS_CLONE3 || runtime.GOARCH == "amd64" && number == amd64Vfork
}

// getAwaitedID returns taskStatus.awaitedID for a system call. pthread_join waits on a futex that holds the thread's ID.
func getAwaitedID(threadID, number int, arguments [6]uint64) int {
	const futexPrivateFlag = 128
	switch {
	case number == unix.SYS_WAIT4:
		return max(int(int32(arguments[0])), 0)
	case number == unix.SYS_WAITID && arguments[0] == unix.P_PID:
		return int(int32(arguments[1]))
	case number == unix.SYS_WAITID && arguments[0] == unix.P_PIDFD:
		_, text, _ := strings.Cut(readTaskFile(threadID, fmt.Sprint("fdinfo/", int32(arguments[1]))), "\nPid:")
		return parseIntegers(append(strings.Fields(text), "0"))[0]
	case number == unix.SYS_FUTEX && arguments[1]&futexPrivateFlag == 0:
		return int(int32(arguments[2]))
	}
	return 0
}

func listThreads(processID int) []int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID)) // The process may have ended.
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return parseIntegers(names)
}

func listThreadChildren(threadID int) []int {
	return parseIntegers(strings.Fields(readTaskFile(threadID, "children")))
}

// listChildren returns the children of each thread of a process, the oldest first.
func listChildren(processID int) (children []int) {
	for _, threadID := range listThreads(processID) {
		children = append(children, listThreadChildren(threadID)...)
	}
	return children
}

// listSharedRegions returns the device and the inode of each shared writable mapping of a process.
func listSharedRegions(processID int) (regions []string) {
	for line := range strings.Lines(readTaskFile(processID, "maps")) {
		if fields := strings.Fields(line); len(fields) > 5 && fields[1] == "rw-s" && !filePointerPattern.MatchString(fields[5]) {
			regions = append(regions, fields[3]+" "+fields[4])
		}
	}
	return regions
}

// listMemoryPeers returns the process of task, and the traced ones that share writable memory with it.
func listMemoryPeers(task taskStatus) []int {
	peers, regions := []int{task.processID}, listSharedRegions(task.processID)
	isShared := func(region string) bool { return slices.Contains(regions, region) }
	if len(regions) == 0 {
		return peers
	}
	for _, processID := range listDescendants(task.tracerID) {
		if processID != task.processID && slices.ContainsFunc(listSharedRegions(processID), isShared) {
			peers = append(peers, processID)
		}
	}
	return peers
}

// listPipes returns the name of the pipe, if any, that is the standard input or output of a process. For a shell it returns all
// pipes of that direction, because a shell holds them in other descriptors while it starts a pipeline or redirects a command.
func listPipes(processID, descriptorNumber int) (names []string) {
	pattern := strconv.Itoa(descriptorNumber)
	if slices.Contains([]string{"dash", "bash", "zsh", "busybox"}, readProgramName(processID)) {
		pattern = "*"
	}
	descriptorPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/%s", processID, pattern)) // The pattern is valid.
	for _, descriptorPath := range descriptorPaths {
		name, _ := os.Readlink(descriptorPath) // The descriptor may have been closed.
		link, err := os.Lstat(descriptorPath)
		if err == nil && strings.HasPrefix(name, "pipe:") && (link.Mode()&unix.S_IWUSR != 0) == (descriptorNumber == unix.Stdout) {
			names = append(names, name)
		}
	}
	return names
}

// listOutputPipes returns the pipes that task and its traced ancestors print into.
func listOutputPipes(task taskStatus) (names []string) {
	for ; task.isTraced; task = readTaskStatus(task.parentID) {
		names = append(names, listPipes(task.processID, unix.Stdout)...)
	}
	return names
}

// listOutputReaders returns the processes of the pipeline stages that follow listOutputPipes(task).
func listOutputReaders(task taskStatus) (readerIDs []int) {
	readersByPipe := map[string][]int{}
	for _, processID := range listDescendants(task.tracerID) {
		for _, name := range listPipes(processID, unix.Stdin) {
			readersByPipe[name] = append(readersByPipe[name], processID)
		}
	}
	for names := listOutputPipes(task); len(names) > 0; names = names[1:] {
		for _, processID := range readersByPipe[names[0]] {
			readerIDs, names = append(readerIDs, processID), append(names, listPipes(processID, unix.Stdout)...)
			for _, childID := range listChildren(processID) {
				// An exiting child loses its descriptors before its parent continues.
				if _, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/0", childID)); err != nil {
					readerIDs = append(readerIDs, childID)
				}
			}
		}
		delete(readersByPipe, names[0])
	}
	return readerIDs
}

func listDescendants(processID int) []int {
	descendants := listChildren(processID)
	for index := 0; index < len(descendants); index++ {
		descendants = append(descendants, listChildren(descendants[index])...)
	}
	return descendants
}

// taskSample caches the threads of each process.
type taskSample map[int][]taskStatus

func (s taskSample) listTasks(processID int) []taskStatus {
	if s[processID] == nil {
		for _, threadID := range listThreads(processID) {
			s[processID] = append(s[processID], readTaskStatus(threadID))
		}
	}
	return s[processID]
}
