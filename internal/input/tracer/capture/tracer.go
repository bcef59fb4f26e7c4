//go:build amd64 || arm64

package capture

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
)

const (
	// The period between two tests of a hold doubles while no event arrives.
	minPollPeriod, maxPollPeriod = 30 * time.Microsecond, 2 * time.Millisecond
	// bufferSize is a multiple of the page size that fits in the cache of a core.
	bufferSize = 256 << 10
	// x32CallBit selects a second table of system calls.
	x32CallBit = 0x40000000
)

// tracer is the state of one run.
type tracer struct {
	Request
	callTypes map[uint64]callType
	startTime time.Time
	rootID    int
	tasks     map[int]*task
	// activeCall is the one step other than a pure sync that the kernel is executing, or nil. queuedCalls follow it.
	activeCall  *call
	queuedCalls []*call
	holder      holder
	// lastRunnable is nil, or the task that has ended the latest sample. It most likely ends the next one too.
	lastRunnable *task

	encoder *gob.Encoder
	// dataWriter receives the data of each write before its record, whose Event has the Length instead.
	dataWriter  *bufio.Writer
	buffer      [bufferSize]byte
	recordCount int
	// deferredRecords follow those of activeCall, whose effect their tasks may have seen.
	deferredRecords []Record
	summary         Summary
	journal         journalWriter

	input, output FileKey
	// isInherited holds the files that the tracer has inherited, whose other users are not traced.
	isInherited map[FileKey]bool
	// isInitialFile holds the regular files that the traced directories start with. No other can have a name outside them.
	isInitialFile map[FileKey]bool
	// inheritedStreams is empty in a rerun.
	inheritedStreams map[FileKey]int
	// isEmulatedLink holds the files that stand for one inode, because emulateNewName has copied it.
	// isStaleCopy holds its copies of files that were in use, and may have changed since.
	isEmulatedLink, isStaleCopy map[FileKey]bool
	// libraryPath is that of Request.PreloadedLibrary, or "".
	libraryPath string
	// isRankOutput holds the standard outputs that an MPI launcher has given to its ranks.
	isRankOutput map[FileKey]bool
	// hasSharedMapping is set once any process has had a shared mapping of a traced file.
	hasSharedMapping bool
	mappedFiles      []*mappedFile
	modules          map[string]*module
	// hasNetworkConnection is set once any task of a rerun has connected a socket to an IP address.
	hasNetworkConnection bool
}

// runTracer traces the program of request, and writes the log to directory.
func runTracer(request Request, directory string) error {
	file, err := os.Create(filepath.Join(directory, recordsName))
	if err != nil {
		return err
	}
	dataFile, err := os.Create(filepath.Join(directory, dataName))
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	t := &tracer{
		Request: request, callTypes: listCallTypes(request), encoder: gob.NewEncoder(writer),
		input: readStatus("/proc/self/fd/0").getKey(), output: readStatus("/proc/self/fd/1").getKey(),
		isRankOutput: map[FileKey]bool{}, modules: map[string]*module{}, dataWriter: bufio.NewWriter(dataFile),
		isEmulatedLink: map[FileKey]bool{}, isStaleCopy: map[FileKey]bool{}, isInitialFile: map[FileKey]bool{},
	}
	if err := t.prepareFiles(directory); err != nil {
		return err
	}
	if t.isInherited, err = listInheritedFiles(); err != nil {
		return err
	}
	t.summary.IsBarrierCaller = map[string]bool{}
	if t.libraryPath, err = installLibrary(request.PreloadedLibrary); err != nil {
		return err
	}
	if t.rootID, err = startLauncher(directory, listPreloadVariables(request.Environment, t.libraryPath)); err != nil {
		return err
	}
	t.tasks = map[int]*task{t.rootID: {id: t.rootID, name: "0", process: &process{name: "0"}, hasStopped: true}}
	t.startTime = time.Now()
	if err := t.serveEvents(); err != nil {
		return err
	}
	t.recordStores()
	if held := t.holder.heldCall; held != nil {
		t.discardCalls(held.task)
	}
	if t.Rerun != nil && t.summary.Error == "" {
		t.summary.UnreachedStarts = slices.DeleteFunc(slices.Clone(t.Rerun.StepIndexes), func(index int) bool {
			step := t.Rerun.Baseline[index]
			return t.holder.isMatched[index] || step.Op != StartOp && !step.IsRead()
		})
	}
	return errors.Join(writer.Flush(), file.Close(), t.dataWriter.Flush(), dataFile.Close(),
		writeValue(filepath.Join(directory, summaryName), t.summary))
}

// prepareFiles starts the journal or undoes it, and records the initial files.
func (t *tracer) prepareFiles(directory string) error {
	if t.Rerun == nil {
		t.summary.ChangedDirectories, t.summary.UnwritablePaths = map[string]bool{}, map[string]bool{}
		t.journal = journalWriter{Journal: &t.summary.Journal, directory: directory, isSaved: map[string]bool{}}
		for _, root := range t.Roots {
			t.summary.RootCopies = append(t.summary.RootCopies, t.journal.copyPath(root))
		}
		t.summary.InheritedFiles, t.inheritedStreams = map[int]InheritedFile{}, listInheritedStreams()
		inputErr := t.saveDescriptor(unix.Stdin)
		if err := t.saveDescriptor(unix.Stderr); err != nil {
			return fmt.Errorf("standard error: %w", err)
		}
		var mountErr error
		t.summary.MountPoints, mountErr = listMountPoints()
		if err := errors.Join(inputErr, mountErr, visitInheritedDescriptors(t.saveDescriptor)); err != nil {
			return err
		}
	} else {
		t.holder = holder{Rerun: t.Rerun, matcher: newMatcher(t.Rerun.Baseline, t.Rerun.Plan), stepTimes: map[string]time.Duration{}}
		if err := restorePreimages(t.Rerun.Preimages); err != nil {
			return err
		}
		if err := t.Rerun.replaceDescriptors(); err != nil {
			return err
		}
	}
	return t.WalkFiles(func(absolutePath string, location Location) error {
		event := trace.Event{Process: location.Server, Path: location.Path}
		status := readLinkStatus(absolutePath)
		t.isInitialFile[status.getKey()] = status.getType() == unix.S_IFREG
		t.writeRecord(Record{Kind: InitialRecord, Event: event, File: status.getKey()})
		return nil
	})
}

func (t *tracer) writeRecord(record Record) {
	if t.recordCount++; t.summary.Error != "" {
		return
	}
	if err := t.encoder.Encode(record); err != nil {
		t.setError("write the log: %v", err)
	}
}

// setError keeps the first error. The baseline continues, because a kill could damage the user's files.
func (t *tracer) setError(format string, arguments ...any) {
	if t.summary.Error == "" {
		t.summary.Error = fmt.Sprintf(format, arguments...)
	}
}

// serveEvents returns when all tasks have ended, or a rerun has an error.
func (t *tracer) serveEvents() error {
	pollPeriod := minPollPeriod
	for isIdle := false; t.Rerun == nil || t.summary.Error == ""; {
		for ; t.activeCall == nil && len(t.deferredRecords) > 0; t.deferredRecords = t.deferredRecords[1:] {
			t.writeRecord(t.deferredRecords[0])
		}
		if held := t.holder.heldCall; held != nil && t.activeCall == nil {
			if held.startRecordCount == 0 {
				t.recordStores()
				held.startRecordCount = t.recordCount
			}
			if len(t.queuedCalls) == 0 {
				t.updateHold(pollPeriod > 2*minPollPeriod)
			}
		}
		t.startQueuedCall()
		if t.holder.isProbeOverdue() {
			t.setError("the run has not ended after its skipped sleeps")
		}
		var options uintptr
		if t.holder.heldCall != nil && t.activeCall == nil || !t.holder.probeEndTime.IsZero() {
			if options = unix.WNOHANG; isIdle {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pollPeriod))), nil) // A signal only shortens the period.
			}
		}
		event, err := ptrace.ReceiveEvent(options)
		if errors.Is(err, unix.ECHILD) {
			break
		} else if err != nil {
			return err
		}
		if isIdle = event.TaskID == 0; isIdle {
			pollPeriod = min(2*pollPeriod, maxPollPeriod)
		} else {
			pollPeriod = minPollPeriod
			t.handleEvent(t.getTask(event.TaskID), event.Status)
		}
	}
	return nil
}

func (t *tracer) getTask(id int) *task {
	if t.tasks[id] == nil {
		t.tasks[id] = &task{id: id}
	}
	return t.tasks[id]
}

// A ptrace request for a stopped task fails only if that has been killed. Its end is then the next event.

func resumeTask(current *task) { _ = ptrace.ContinueTask(current.id, 0) }

func (t *tracer) handleEvent(current *task, status unix.WaitStatus) {
	current.isSuspended = false
	switch cause := int(status >> 16); {
	case !status.Stopped():
		t.removeTask(current)
		if current.id == t.rootID && status.Signaled() {
			t.setError("%s failed: signal: %v", t.Arguments[0], status.Signal())
		} else if current.id == t.rootID && status != 0 {
			t.setError("%s failed: exit status %d", t.Arguments[0], status.ExitStatus())
		}
	case status.StopSignal() == ptrace.ReturnSignal || cause == unix.PTRACE_EVENT_EXIT:
		// A killed task skips the stop at the return, but its registers have the result at its exit.
		t.finishCall(current)
		if cause == unix.PTRACE_EVENT_EXIT {
			t.completeStarts(current)
			t.handleExit(current)
		}
		resumeTask(current)
	case !current.hasStopped:
		if current.hasStopped = true; current.process != nil {
			t.startTask(current)
		}
	case cause == unix.PTRACE_EVENT_SECCOMP:
		t.beginCall(current)
	case cause == unix.PTRACE_EVENT_STOP && status.StopSignal() != unix.SIGTRAP:
		current.isSuspended = true
		_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_LISTEN, uintptr(current.id), 0, 0, 0, 0)
	case cause == unix.PTRACE_EVENT_STOP:
		current.saveInterruptedCall()
		resumeTask(current)
	case cause != 0:
		if id, err := unix.PtraceGetEventMsg(current.id); err == nil && cause == unix.PTRACE_EVENT_EXEC {
			t.replaceProgram(current, t.getTask(int(id)))
			t.restoreLibrary(current)
			t.startTask(current)
			return
		} else if err == nil {
			t.addChild(current, int(id), cause == unix.PTRACE_EVENT_VFORK)
		}
		resumeTask(current)
	default:
		current.saveInterruptedCall()
		_ = ptrace.ContinueTask(current.id, int(status.StopSignal()))
	}
}

// addChild names a new task, and resumes it if its first stop has arrived earlier.
func (t *tracer) addChild(parent *task, childID int, blocksParent bool) {
	if !strings.Contains(readTaskFile(childID, "status"), fmt.Sprintf("\nTracerPid:\t%d\n", os.Getpid())) {
		return // Its end has already been reported.
	}
	child := t.getTask(childID)
	child.blocksParent = blocksParent
	parent.childCount++
	parent.lastChild = child
	child.name, child.process = fmt.Sprint(parent.name, ".", parent.childCount), parent.process
	if unix.Access(fmt.Sprint(ptrace.GetTaskDirectory(parent.id), "/task/", childID), unix.F_OK) != nil {
		child.process = &process{name: child.name, program: parent.process.program, parent: parent.process}
		child.pythonStack = parent.pythonStack
	}
	if child.hasStopped {
		t.startTask(child)
	}
}

// handleExit adopts a child whose event the kill of current has suppressed, and which would otherwise stay stopped.
func (t *tracer) handleExit(current *task) {
	for text := range strings.FieldsSeq(readTaskFile(current.id, "children")) {
		childID, _ := strconv.Atoi(text) // The kernel has formatted it.
		if child := t.tasks[childID]; child == nil || child.process == nil {
			t.addChild(current, childID, false)
		}
	}
}

// replaceProgram handles an execve of caller, which continues with the ID of leader.
func (t *tracer) replaceProgram(leader, caller *task) {
	p := leader.process
	leader.blocksParent = false
	leader.pythonStack = 0
	if launcherPattern.MatchString(p.program) && !launcherPattern.MatchString(caller.nextProgram) {
		t.summary.HasRanks = true
		t.isRankOutput[readStatus(ptrace.GetDescriptorPath(leader.id, 1)).getKey()] = true
	}
	if p.program = caller.nextProgram; caller != leader {
		t.discardCalls(leader)
		t.removeTask(caller)
	}
}

func (t *tracer) removeTask(ended *task) {
	ended.blocksParent = false
	t.discardCalls(ended)
	if delete(t.tasks, ended.id); ended.process != nil && ended.name == ended.process.name {
		t.writeRecord(Record{Kind: ExitRecord, Task: ended.name, Process: ended.name, Program: ended.process.program})
	}
}

func (t *tracer) discardCalls(ended *task) {
	isDiscarded := func(c *call) bool { return c != nil && c.task == ended }
	if t.queuedCalls, ended.pendingCall = slices.DeleteFunc(t.queuedCalls, isDiscarded), nil; isDiscarded(t.activeCall) {
		t.activeCall = nil
	}
	t.holder.furtherStarts = slices.DeleteFunc(t.holder.furtherStarts, func(start heldStart) bool { return start.task == ended })
	if isDiscarded(t.holder.heldCall) {
		t.recordHold(true)
		t.holder.endHold()
	}
}

// beginCall handles the stop of current at the entry of a system call.
func (t *tracer) beginCall(current *task) {
	c := &call{tracer: t, task: current, entryTime: time.Since(t.startTime)}
	message, err := unix.PtraceGetEventMsg(current.id)
	if errors.Join(err, unix.PtraceGetRegs(current.id, &c.registers)) != nil {
		return
	}
	if c.callType = t.callTypes[ptrace.GetCallNumber(&c.registers)]; c.decode == nil || message == ptrace.ForeignABIMessage {
		t.setError("%s makes 32-bit system calls, which are not supported", current.process.program)
	} else {
		c.decodeCall()
	}
	if c.step.Op == 0 {
		if c.readOperand == nil || t.admitRead(c) {
			c.executeCall()
		}
	} else if t.Rerun == nil || t.admitCall(c) {
		c.isDelayed, t.queuedCalls = t.activeCall != nil, append(t.queuedCalls, c)
	}
}

// startQueuedCall lets the kernel execute the next step, unless it is executing one.
func (t *tracer) startQueuedCall() {
	for t.activeCall == nil && len(t.queuedCalls) > 0 {
		c := t.queuedCalls[0]
		if t.queuedCalls = t.queuedCalls[1:]; c.isDelayed {
			c.decodeCall() // Its paths, descriptors and file position may have changed.
		}
		if c.step.Op != 0 {
			t.recordStores()
			if !c.step.IsPureSync && !c.awaitsLauncher {
				t.activeCall = c
			}
			c.startRecordCount, c.step.HasPeers = cmp.Or(c.startRecordCount, t.recordCount), t.hasPeers(c.task)
			c.step.IsAwaited = t.Rerun == nil && !c.step.HasPeers && t.sampleOtherTasks(c.task) == awaitingState
		}
		c.executeCall()
	}
}

// finishCall handles the return of the pending call of current, if it has one.
func (t *tracer) finishCall(current *task) {
	c := current.pendingCall
	var registers unix.PtraceRegs
	if c == nil || unix.PtraceGetRegs(current.id, &registers) != nil {
		return
	}
	if c.spliceLength > 0 { // A system call preserves its argument registers.
		c.setSpliceLength(registers, c.getArgument(spliceLengthIndex))
	}
	if c.isInterrupted {
		_ = ptrace.SkipCall(current.id, registers, 0) // This also prevents its restart.
	}
	result := ptrace.GetResult(&registers)
	if current.pendingCall = nil; result >= 0 && c.handleResult != nil {
		c.handleResult(result)
	}
	if t.activeCall == c {
		t.activeCall = nil
	}
	if c.step.Op != 0 {
		c.step.StartTime, c.step.EndTime = c.entryTime, time.Since(t.startTime)
		c.step.HasSucceeded = !c.isPlainOpen && (result > 0 || result == 0 && c.step.Op != trace.Write)
		c.step.EnteredBarrierCount = (current.process.barrierPhase + 1) / 2
		if c.step.Op == trace.Mark {
			c.step.OutputLength = max(result, 0)
			if current.outputLength += c.step.OutputLength; t.Rerun != nil {
				t.holder.matchOutput(current.name, current.outputLength)
			}
		}
		t.summary.Steps = append(t.summary.Steps, c.step)
	}
}
