package observer

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// machineEvidence is what the system calls of one run show about the machine, as opposed to the image.
type machineEvidence struct {
	missingPaths map[string]MissingPath
	// missingArguments are the missing paths that a process has tried to open, and has on its command line.
	missingArguments []string
	// missingSoftware is the first program, library, module or file that the checker has tried to use in vain.
	missingSoftware string
	// lastSearch is what the checker has searched in vain, unless it has found a file or used an input since. Libraries
	// search for optional programs, so it counts only if the checker then fails.
	lastSearch string
	// searches is a part of Run.FailedSearches. So are the missingScratchFiles, by their paths, unless the run creates them.
	searches            []Search
	missingScratchFiles map[string]Search
	// previousMissingName is the last name of the latest missing path.
	previousMissingName string
	// executesInput is whether the checker has tried to execute a path of the image, which explains an exit status of 127.
	executesInput bool
	// hasOpenedScript is whether the interpreter has opened the checker's file in this run, not counting a template.
	hasOpenedScript bool
	resourceError   unix.Errno
}

// describeMachine sets the fields of result that concern the machine.
func (m *machineEvidence) describeMachine(result *Run, createdPaths pathSet) {
	for _, missingPath := range slices.Sorted(maps.Keys(m.missingPaths)) {
		if createdPaths.containsPath(missingPath) {
			continue
		}
		result.MissingPaths = append(result.MissingPaths, m.missingPaths[missingPath])
		if slices.Contains(m.missingArguments, missingPath) {
			result.FailedSearches = append(result.FailedSearches, Search{Name: missingPath, IsDemanded: true})
		}
	}
	result.MissingSoftware, result.ResourceError = m.missingSoftware, uintptr(m.resourceError)
	m.recordScratchSearches(createdPaths)
	result.FailedSearches = append(result.FailedSearches, m.searches...)
	if m.lastSearch != "" {
		result.FailedSearches = append(result.FailedSearches, Search{Name: m.lastSearch})
	}
}

func (m *machineEvidence) addMissingSoftware(name string) {
	m.missingSoftware = cmp.Or(m.missingSoftware, name)
}

// recordExit handles the end of a task of owner. Shells and the dynamic linker exit with 127 for what they cannot find.
func (m *machineEvidence) recordExit(owner *process, status unix.WaitStatus) {
	if owner != nil && owner.lastMissingName == m.lastSearch && (status.Signal() == unix.SIGKILL || status.Signal() == unix.SIGTERM) {
		m.lastSearch = "" // The signal has interrupted the search.
	}
	if owner == nil || !status.Exited() {
		return
	}
	m.addMissingSoftware(owner.attemptedProgram)
	if status.ExitStatus() == exitNotFound && !m.executesInput {
		m.addMissingSoftware(owner.lastMissingName)
	}
}

// recordMissingInterpreter tests the program in the #! line of the checker, which the kernel looks up without a further call.
func (e *execution) recordMissingInterpreter() {
	firstLine, _, _ := bytes.Cut(bytes.TrimPrefix(e.script, []byte("#!")), []byte("\n"))
	if fields := strings.Fields(string(firstLine)); len(fields) > 0 && unix.Access(fields[0], unix.F_OK) != nil {
		e.missingPaths[fields[0]] = MissingPath{Path: fields[0], IsNamed: true}
		e.addMissingSoftware(fields[0])
	}
}

// recordLookup handles the resolution of a path.
func (c *call) recordLookup(file resolution, use pathUse) {
	filePath := cmp.Or(file.missingPath, file.absolutePath)
	c.hasOpenedScript = c.hasOpenedScript || use&opens != 0 && file.requestedPath == c.checkerPath
	if file.target != nil || file.directory != nil || sandbox.IsWithin(filePath, c.imageDirectory) {
		c.executesInput = c.executesInput || use&executes != 0
		return
	}
	c.recordMachinePath(file, use)
	if use&executes != 0 && !c.isScratchPath(filePath) {
		c.owner.attemptedProgram = path.Base(filePath)
	}
	switch {
	case file.missingPath != "":
		c.recordMissingPath(file, use)
	case use&readsStatus != 0 && strings.HasSuffix(filePath, "-packages") && !c.isTouched:
		c.lastSearch = "a Python module" // Python tests the time of each directory, and then searches its cached listing.
	case filePath != "" && !c.isScratchPath(filePath) && !strings.HasPrefix(filePath, "/dev/"):
		c.lastSearch = ""
		c.completeProgramSearch(file.requestedPath, use)
		// Python only tests the time of a compiled module's source.
		c.recordLocalFile(filePath, use&(opens|executes) != 0 || strings.HasSuffix(filePath, ".py"))
	}
}

func (c *call) recordMissingPath(file resolution, use pathUse) {
	missingPath := file.missingPath
	if use&modifies != 0 && file.absolutePath == "" { // A new file needs its directory.
		missingPath = path.Dir(missingPath)
	}
	topName, _, _ := strings.Cut(missingPath[1:], "/")
	if use&modifies != 0 && file.absolutePath != "" {
		return
	}
	if c.recordMissingUserFile(missingPath, file.requestedPath, use); c.isScratchPath(missingPath) { // It may be in /dev/shm.
		return
	}
	if topName == "proc" || topName == "dev" {
		return
	}
	directory, name := path.Dir(missingPath), path.Base(missingPath)
	switch {
	case use&opens == 0 && c.isProgramDirectory(directory):
		c.owner.searchedProgram, c.owner.lastMissingName, c.lastSearch = name, name, name
	case strings.Contains(name, ".so") && topName != "etc":
		c.owner.lastMissingName = name
	case name == c.previousMissingName && !c.isTouched && !strings.Contains(directory, "/locale"):
		c.lastSearch = name // An interpreter tries each directory of its modules.
	}
	c.previousMissingName = name
	isArgument := slices.Contains(c.readCommandLine()[1:], file.requestedPath)
	isNamed := isArgument || path.IsAbs(file.requestedPath) && bytes.Contains(c.script, []byte(file.requestedPath))
	if use&opens != 0 && isArgument && topName != "sys" {
		c.missingArguments = append(c.missingArguments, missingPath)
	} else if use&opens != 0 && isNamed && !c.isOwnMissingFile(missingPath) {
		c.lastSearch = missingPath
	}
	if !isNamed && topName == "etc" && path.IsAbs(file.requestedPath) && !strings.HasPrefix(path.Clean(file.requestedPath), "/etc/") &&
		c.isInstalledSoftware(file.requestedPath) {
		return // A link in an installed package leads to its own setting.
	}
	known := c.missingPaths[missingPath]
	c.missingPaths[missingPath] = MissingPath{missingPath, known.IsNamed || isNamed, known.IsOpened || use&(opens|executes|modifies) != 0}
}

// readCommandLine returns at least one element.
func (c *call) readCommandLine() []string {
	commandLine, _ := os.ReadFile(ptrace.GetTaskDirectory(c.taskID) + "/cmdline") // The task may have been killed.
	return strings.Split(string(commandLine), "\x00")
}

// isOwnMissingFile reports whether damage can have kept the checker from creating missingPath.
func (e *execution) isOwnMissingFile(missingPath string) bool {
	return e.isTouched && isTemporaryPath(missingPath)
}

// writeData handles write and writev. A shell that finds a command in no directory starts no process; it only writes to its
// standard error, wherever that leads. The lines of "set -x" begin with a plus sign.
func (c *call) writeData() {
	if c.isAllocating = true; c.getArgument(0) == uint64(unix.Stderr) && string(c.readMemory(c.getArgument(1), 1)) != "+" {
		c.addMissingSoftware(c.precedingSearch)
	}
}

func (c *call) markAllocating() { c.isAllocating = true }

// recordAllocation handles the result of a call that needs space, a process or an open file.
func (c *call) recordAllocation(registers *unix.PtraceRegs) error {
	isFork := slices.Contains([]uint64{unix.SYS_FORK, unix.SYS_VFORK, unix.SYS_CLONE, unix.SYS_CLONE3}, c.registers.Orig_rax)
	switch errno := unix.Errno(-registers.Rax); {
	case errno == unix.ENOSPC || errno == unix.EDQUOT || errno == unix.ENFILE || errno == unix.ENOMEM || errno == unix.EAGAIN && isFork:
		c.resourceError = errno
	case errno == unix.EROFS && !strings.Contains(c.file.absolutePath, "/__pycache__"):
		c.lastSearch = "write access to " + c.file.absolutePath
	}
	return nil
}

// hasInheritedLimit reports whether the worker limits one of resources, and the checker has not lowered that limit for the task.
func (c *call) hasInheritedLimit(resources ...int) bool {
	return slices.ContainsFunc(resources, func(resource int) bool {
		var inherited, current unix.Rlimit
		return unix.Prlimit(c.launcher.pid, resource, nil, &inherited) == nil && inherited.Cur != unix.RLIM_INFINITY &&
			unix.Prlimit(c.taskID, resource, nil, &current) == nil && current.Cur >= inherited.Cur
	})
}

// exceedsInheritedLimit reports whether a resource limit of the worker explains errno. It does not explain a mapping that is
// larger than the machine's memory, such as one with a damaged length.
func (c *call) exceedsInheritedLimit(errno unix.Errno) bool {
	if errno == unix.ENOMEM && c.registers.Orig_rax == unix.SYS_MMAP {
		var machine unix.Sysinfo_t
		return c.hasInheritedLimit(unix.RLIMIT_AS, unix.RLIMIT_DATA) && unix.Sysinfo(&machine) == nil && c.getArgument(1) <= machine.Totalram
	}
	return errno == unix.EMFILE && c.hasInheritedLimit(unix.RLIMIT_NOFILE) || errno == unix.EFBIG && c.hasInheritedLimit(unix.RLIMIT_FSIZE)
}
