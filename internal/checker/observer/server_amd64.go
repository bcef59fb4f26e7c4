package observer

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// IsSupported is whether the observer knows the system calls and registers of this architecture.
const IsSupported = true

const exitSignalBase = 128

// init takes over an observer or a launcher process, in test binaries too.
func init() {
	var err error
	switch {
	case len(os.Args) == 7 && os.Args[1] == observerArgument:
		runtime.LockOSThread() // A tracer is a thread.
		err = serveRuns(os.Args[2:5], os.Args[5], os.Args[6])
	case len(os.Args) > 2 && (os.Args[1] == launcherArgument || os.Args[1] == widenedLauncherArgument):
		runtime.LockOSThread()
		err = launchChecker(os.Args[2:], os.Args[1] == widenedLauncherArgument)
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "observer:", err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

// server runs one checker repeatedly.
type server struct {
	tracer
	workspace
	imageDirectory, outputPath string
	log                        *os.File
	// launcher is about to execute the checker. warmed is nil, or a checker that is about to touch its inputs.
	launcher, warmed *template
	// isForkUnsafe is whether a fork has behaved unlike a new process.
	isForkUnsafe bool
	// widenedLauncher is nil until the first runWidened, during which widensReads is set.
	widenedLauncher               *template
	widensReads, isWideningUnsafe bool
	command                       []string
	// readablePaths has the files that verifyOpenedFile has read.
	readablePaths map[string]bool
	// fixedDirectories is true for the directories on read-only mounts, which hold no input and which a walk need not examine again.
	fixedDirectories map[string]bool
	// softwareDirectories caches isSoftwareDirectory.
	softwareDirectories map[string]bool
	// visitedPaths has the arguments of recordLocalFile, and localFiles its results since the last reply.
	visitedPaths map[localFileUse]bool
	localFiles   []string
	// isMachinePathListed has the elements of all Run.MachinePaths, and machinePaths those since the last reply.
	isMachinePathListed map[string]bool
	machinePaths        []string
	scanBuffer          [1 << 16]byte
}

func serveRuns(command []string, logPath, workDirectory string) (err error) {
	s := &server{
		command: command, outputPath: command[2], readablePaths: map[string]bool{}, visitedPaths: map[localFileUse]bool{},
		fixedDirectories: map[string]bool{}, softwareDirectories: map[string]bool{}, isMachinePathListed: map[string]bool{},
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(command[1]))
	if err != nil {
		return err
	}
	s.imageDirectory = filepath.Join(parent, filepath.Base(command[1]))
	if s.workspace, err = enterWorkspace(command[0], parent, workDirectory); err != nil {
		return err
	}
	// The checker inherits no descriptor of the user's shell.
	descriptors, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range descriptors {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil {
			unix.CloseOnExec(descriptor)
		}
	}
	if s.log, err = os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	if s.launcher, err = s.startLauncher(launcherArgument, command, s.log); err != nil {
		return fmt.Errorf("start the checker under ptrace: %w", err)
	}
	defer func() {
		s.killTemplate(s.launcher)
		s.killTemplate(s.widenedLauncher)
		s.killTemplate(s.warmed)
	}()
	requests, replies := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for {
		var request Request
		if err := requests.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		result, err := s.runRequest(request)
		result.CPUTime = s.measureCPUTime()
		result.MachinePaths = s.machinePaths
		s.machinePaths = nil
		if result.LocalFiles, s.localFiles = s.localFiles, nil; err == nil {
			err = replies.Encode(result)
		}
		if err != nil {
			return err
		}
	}
}

func (s *server) measureCPUTime() (total time.Duration) {
	for _, who := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		var usage unix.Rusage
		_ = unix.Getrusage(who, &usage) // It cannot fail for these arguments.
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	if s.warmed != nil {
		total += sandbox.MeasureProcess(s.warmed.pid).CPUTime
	}
	return total
}

// execution is the state of one run.
type execution struct {
	*server
	*inputs
	machineEvidence
	faultEvidence
	request Request
	rootID  int
	root    *process
	// tasks maps the ID of each live thread to its process.
	tasks map[int]*process
	// earlyTasks have stopped before their creator reported them.
	earlyTasks map[int]bool
	// listings holds the records that each open directory has yet to return.
	listings map[listingKey][][]byte
	// hasSideEffect is whether the checker has done something that a fork would not repeat.
	hasSideEffect, requestsFork, mustRepeat bool
	// usesBlocks, usesTimes and mayUseTimes become the fields of Run.
	usesBlocks, usesTimes, mayUseTimes bool
	// watchpoints is indexed by the ID of a task.
	watchpoints map[int]watchpoints
	// unfinishedCalls holds the call that each task is making, if its result is needed.
	unfinishedCalls map[int]*call
	// newPaths were missing when the checker first changed them. They are a side effect only while they exist.
	newPaths []string
	// createdPaths are removed after the run.
	createdPaths pathSet
	// readCount and isAbandoned belong to countRead.
	readCount   int
	isAbandoned bool
}

func (s *server) runChecker(request Request) (Run, error) {
	e := &execution{
		server: s, request: request, root: &process{}, earlyTasks: map[int]bool{}, listings: map[listingKey][][]byte{},
		machineEvidence: machineEvidence{missingPaths: map[string]MissingPath{}, missingScratchFiles: map[string]Search{}}, unfinishedCalls: map[int]*call{}, createdPaths: pathSet{},
		watchpoints: map[int]watchpoints{},
	}
	var err error
	if e.inputs, err = indexInputs(s.imageDirectory, s.outputPath, request); err != nil {
		return Run{}, err
	}
	defer e.releaseInodes()
	defer s.pinToCurrentCore()()
	if err := e.forkRoot(); err != nil {
		return Run{}, err
	}
	var rootStatus unix.WaitStatus
	for len(e.tasks) > 0 {
		stop, err := s.waitForAnyTask()
		switch e.recordSignal(stop); {
		case err != nil:
		case stop.Status.Stopped() && e.tasks[e.rootID] == nil:
			err = unix.Kill(stop.TaskID, unix.SIGKILL)
		case stop.Status.Stopped():
			err = e.handleStop(stop)
		case stop.TaskID == e.rootID:
			rootStatus = stop.Status
			e.recordExit(e.root, stop.Status)
			delete(e.tasks, stop.TaskID)
			for id := range e.tasks {
				_ = unix.Kill(id, unix.SIGKILL) // It may have ended.
			}
		default:
			e.recordExit(e.tasks[stop.TaskID], stop.Status)
			delete(e.tasks, stop.TaskID)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) { // A stopped task can be killed at any time.
			return Run{}, err
		}
	}
	if e.mustRepeat {
		maps.Copy(e.createdPaths, s.warmed.createdPaths)
		s.killTemplate(s.warmed)
		s.warmed, s.isForkUnsafe = nil, true
	}
	return e.describeRun(rootStatus), e.removeCreatedFiles()
}

// killTemplate also reaps the process, so that its processor time counts as the observer's.
func (s *server) killTemplate(suspended *template) {
	if suspended != nil && unix.Kill(suspended.pid, unix.SIGKILL) == nil {
		_, _ = s.waitForTask(suspended.pid)
	}
}

func (e *execution) describeRun(rootStatus unix.WaitStatus) Run {
	result := Run{
		MustRepeat: e.mustRepeat, Status: rootStatus.ExitStatus(), Accesses: e.listAccesses(e.root), HasModifiedImage: e.isModified,
		OpenedPaths: e.listOpenedPaths(), RemovedPaths: e.removedPaths,
		HasWidenedReads: e.widensReads, isAbandoned: e.isAbandoned, MachineFault: e.fault, UsesBlocks: e.usesBlocks, UsesTimes: e.usesTimes,
		MayUseTimes: e.mayUseTimes,
	}
	result.TimedPaths, result.TimedAncestors = e.listTimedPaths()
	e.recordMissingInterpreter()
	e.missingArguments = slices.DeleteFunc(e.missingArguments, e.isOwnMissingFile)
	e.describeMachine(&result, e.createdPaths)
	if rootStatus.Signaled() {
		result.Status = exitSignalBase + int(rootStatus.Signal())
	}
	result.IsPlainStatus = result.Status <= exitSignalBase || !slices.Contains(e.endingSignals, unix.Signal(result.Status-exitSignalBase))
	return result
}

// pinToCurrentCore keeps the observer and the next checker on one core, until the result is called. They never run
// at the same time, and a wake-up on another core would take longer than most system calls. Errors only cost time.
func (s *server) pinToCurrentCore() (unpin func()) {
	var permitted, current unix.CPUSet
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	current.Set(int(core))
	_ = errors.Join(unix.SchedGetaffinity(0, &permitted), unix.SchedSetaffinity(0, &current),
		unix.SchedSetaffinity(cmp.Or(s.warmed, s.launcher).pid, &current))
	return func() { _ = unix.SchedSetaffinity(0, &permitted) }
}

// forkRoot starts the checker's first process from the most advanced template.
func (e *execution) forkRoot() (err error) {
	source := cmp.Or(e.warmed, e.launcher)
	if err := e.log.Truncate(0); err != nil {
		return err
	}
	if _, err := e.log.Write(source.output); err != nil {
		return err
	}
	if e.rootID, err = e.forkTemplate(source); err != nil {
		return fmt.Errorf("fork the checker: %s", err.Error()) // ESRCH is fatal here, so it is not wrapped.
	}
	e.tasks = map[int]*process{e.rootID: e.root}
	e.root.ownCPULimit, e.root.reportsFieldUses, e.searches = source.ownCPULimit, source.reportsFieldUses, source.searches
	return nil
}

// handleStop resumes a task, unless it is unknown or becomes a template.
func (e *execution) handleStop(stop ptrace.Event) error {
	owner := e.tasks[stop.TaskID]
	if owner == nil {
		e.earlyTasks[stop.TaskID] = true
		return nil
	}
	unfinished := e.unfinishedCalls[stop.TaskID]
	delete(e.unfinishedCalls, stop.TaskID)
	if unfinished != nil && stop.Status.StopSignal() == ptrace.ReturnSignal {
		return errors.Join(unfinished.finishCall(), ptrace.ContinueTask(stop.TaskID, 0))
	}
	switch event := stop.Status.TrapCause(); event {
	case unix.PTRACE_EVENT_SECCOMP:
		return e.handleCall(stop.TaskID, owner)
	case unix.PTRACE_EVENT_FORK, unix.PTRACE_EVENT_VFORK, unix.PTRACE_EVENT_CLONE, unix.PTRACE_EVENT_EXEC:
		if event == unix.PTRACE_EVENT_EXEC {
			owner.attemptedProgram, owner.lastMissingName, owner.reportsFieldUses = "", "", false
			delete(e.watchpoints, stop.TaskID)
			// The kernel looks up the interpreter of a script without a further call.
			if program, err := os.Readlink(ptrace.GetTaskDirectory(stop.TaskID) + "/exe"); err == nil {
				e.recordMachinePath(resolution{absolutePath: program}, executes)
			}
		}
		otherID, err := unix.PtraceGetEventMsg(stop.TaskID)
		if err == nil && event != unix.PTRACE_EVENT_EXEC {
			err = e.addTask(stop.TaskID, int(otherID))
		} else if int(otherID) != stop.TaskID {
			delete(e.tasks, int(otherID)) // A thread that calls execve takes the ID of its group's leader.
		}
		return errors.Join(err, ptrace.ContinueTask(stop.TaskID, 0))
	}
	if stop.Status.StopSignal() == unix.SIGTRAP && e.handleTrap(stop.TaskID) {
		return ptrace.ContinueTask(stop.TaskID, 0)
	}
	if stop.Status.StopSignal() == unix.SIGSEGV {
		e.recordMemoryFault()
	}
	if stop.Status.StopSignal() == unix.SIGPIPE {
		owner.isInterrupted = true
	}
	return ptrace.ContinueTask(stop.TaskID, int(stop.Status.StopSignal()))
}

// addTask registers and starts a new thread or process.
func (e *execution) addTask(creatorID, id int) error {
	owner := e.tasks[creatorID]
	if unix.Access(fmt.Sprintf("/proc/%d/task/%d", creatorID, id), unix.F_OK) == nil {
		owner.hasThreads = true
	} else {
		owner = owner.addChild()
	}
	if slices.Contains(e.killedProcesses, e.tasks[creatorID]) {
		e.killedProcesses = append(e.killedProcesses, owner)
	}
	e.tasks[id] = owner
	if !e.earlyTasks[id] {
		if status, err := e.waitForTask(id); err != nil || !status.Stopped() {
			delete(e.tasks, id)
			return err
		}
	}
	delete(e.earlyTasks, id)
	if points, isWatched := e.watchpoints[creatorID]; isWatched {
		e.setWatchpoints(id, points)
	}
	return ptrace.ContinueTask(id, 0)
}

// handleCall records the accesses of the system call that a task is about to make.
func (e *execution) handleCall(id int, owner *process) error {
	c := &call{execution: e, taskID: id, owner: owner}
	if err := unix.PtraceGetRegs(id, &c.registers); err != nil {
		return err
	}
	if c.usesInheritedState() {
		e.abandonFork()
		return nil
	}
	wasTouched := e.isTouched
	c.recordWrittenCounts()
	if err := c.interpretCall(); err != nil {
		return err
	}
	if needsTemplate := e.request.AllowsFork && e.warmed == nil && !e.isForkUnsafe; needsTemplate && !wasTouched && id == e.rootID {
		if e.requestsFork {
			return c.suspendRoot(inheritedState{})
		}
		if inherited := e.findInheritedState(); inherited != nil {
			return c.suspendRoot(*inherited)
		}
	}
	if c.usesPosition && len(e.tasks) > 1 {
		// No other task that shares the file position starts a read before this one has returned.
		return e.completeCall(id, c.finishCall)
	}
	if c.handleReturn != nil {
		e.unfinishedCalls[id] = c
		return ptrace.ContinueUntilReturn(id)
	}
	return ptrace.ContinueTask(id, 0)
}

// suspendRoot makes the first process a template that is about to make c, and continues the run in its first fork.
func (c *call) suspendRoot(inherited inheritedState) error {
	output, err := io.ReadAll(io.NewSectionReader(c.log, 0, maxTemplateOutputLength))
	if err != nil {
		return err
	}
	c.recordScratchSearches(c.createdPaths)
	c.warmed = &template{
		pid: c.taskID, registers: c.registers, output: output, createdPaths: c.createdPaths, inherited: inherited,
		process: *c.root, searches: c.searches,
	}
	c.root = &process{}
	c.createdPaths = pathSet{}
	if err := c.protectMappings(c.warmed); err != nil {
		return err
	}
	return c.forkRoot()
}
