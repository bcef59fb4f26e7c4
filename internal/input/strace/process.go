package strace

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
)

// process is a thread group. Its threads share memory, and so one clock.
type process struct {
	// program is the base name of the executable.
	program     string
	clock       clock
	threadCount int
	children    []*process
	// signalHandlers holds the address of the function that handles each signal.
	signalHandlers map[string]string
	mappings       []mapping
	// splicedOutput is the buffer of the last vmsplice to the standard output, which a write may repeat.
	splicedOutput []byte
	// isLauncher is whether program matches launcherPattern. mpiRank is the child of a launcher that the process is or
	// descends from, or nil.
	isLauncher bool
	mpiRank    *process
	mpiJob     *mpiJob
	// mpiCaller is nil until the process makes a profiled call.
	mpiCaller *mpiCaller
	relay     relayState
	// isFilter and isSelector are whether the command line matches filterPattern and selectorPattern.
	isFilter, isSelector bool
}

// thread holds the state that clone either shares or copies.
type thread struct {
	process *process
	// descriptors keeps closed entries. strace names the target of every descriptor that is used, and
	// every call that returns one for a file replaces the entry.
	descriptors      map[int]descriptorEntry
	workingDirectory *workingDirectory
	// isImporting is whether Python is listing a directory to find a module.
	isImporting bool
	// makedirsDepth counts the nested calls of Python's os.makedirs.
	makedirsDepth int
}

// workingDirectory is a traced directory, which follows renames, or else an absolute path.
type workingDirectory struct {
	file *file
	path string
}

func (m *model) newFirstThread(directory string) *thread {
	first := &thread{
		process:          &process{program: "strace", clock: m.timeline.newClock(), threadCount: 1, signalHandlers: map[string]string{}, mpiJob: newMPIJob()},
		descriptors:      map[int]descriptorEntry{1: {description: &openDescription{target: m.outputTarget}}},
		workingDirectory: &workingDirectory{m.findFile(m.locatePath(directory)), directory},
	}
	if m.input != nil {
		first.descriptors[0] = descriptorEntry{description: new(*m.input)}
	}
	return first
}

func (c *call) hasAnyFlag(flag string) bool {
	for index := range c.arguments {
		if c.hasFlag(index, flag) {
			return true
		}
	}
	return false
}

// startThread models fork, vfork, clone and clone3.
func (m *model) startThread(parent *thread, c *call) {
	child := *parent
	if !c.hasAnyFlag("CLONE_THREAD") {
		p := parent.process
		child.process = &process{
			program: p.program, isLauncher: p.isLauncher, mpiRank: p.mpiRank, clock: slices.Clone(p.clock),
			signalHandlers: maps.Clone(p.signalHandlers), mpiJob: p.mpiJob,
		}
		p.children = append(p.children, child.process)
		child.process.relay.readClock = slices.Clone(m.timeline.getEventOrder(p.clock))
		for _, inherited := range p.mappings {
			child.process.addMapping(inherited)
		}
	}
	child.copyState(!c.hasAnyFlag("CLONE_FILES"), !c.hasAnyFlag("CLONE_FS"))
	if c.result == unknownResult {
		m.unnamedThreads = append(m.unnamedThreads, &child)
	} else {
		m.addThread(int(c.getResult()), &child)
	}
}

func (m *model) addThread(pid int, t *thread) {
	m.threads[pid] = t
	t.process.threadCount++
}

// findThread returns the thread with an ID, or nil. A new thread can run although its creator is
// killed before clone returns the ID, so an unknown ID belongs to the latest such call.
func (m *model) findThread(pid int) *thread {
	if last := len(m.unnamedThreads) - 1; m.threads[pid] == nil && last >= 0 {
		m.addThread(pid, m.unnamedThreads[last])
		m.unnamedThreads = m.unnamedThreads[:last]
	}
	return m.threads[pid]
}

func (t *thread) copyState(copiesDescriptors, copiesDirectory bool) {
	if copiesDescriptors {
		t.descriptors = maps.Clone(t.descriptors)
	}
	if copiesDirectory {
		t.workingDirectory = new(*t.workingDirectory)
	}
}

func (m *model) unshareState(t *thread, c *call) {
	t.copyState(c.hasFlag(0, "CLONE_FILES"), c.hasFlag(0, "CLONE_FS"))
}

func executeProgram(pathIndex int) func(*model, *thread, *call) {
	return func(_ *model, t *thread, c *call) {
		p, wasLauncher := t.process, t.process.isLauncher
		p.program, p.mappings, p.threadCount = path.Base(string(c.getBytes(pathIndex))), nil, 1
		clear(p.signalHandlers)
		commandLine := c.formatCommandLine(p.program, pathIndex+1)
		p.isFilter, p.isSelector = filterPattern.MatchString(commandLine), selectorPattern.MatchString(commandLine)
		p.isLauncher = launcherPattern.MatchString(p.program)
		if wasLauncher && !p.isLauncher {
			p.mpiRank = p
		} else if p.isLauncher && !wasLauncher && p.mpiRank == nil {
			p.mpiJob = newMPIJob()
			p.mpiJob.mergesErrors = t.mergesErrors()
		}
	}
}

func (m *model) endThread(t *thread, c *call) {
	if t.process.threadCount--; t.process.threadCount == 0 {
		m.endProcess(t, c)
		m.releaseChannel(t, nameChannel(fmt.Sprint("/proc/", c.pid)))
	}
}

// endProcess models exit_group too, because another process can see the end of a stream or get a lock
// before strace reports the exit.
func (m *model) endProcess(t *thread, _ *call) {
	t.process.mappings = nil
	for _, number := range t.listDescriptorNumbers() {
		m.closeEntry(t, number)
	}
}

var childPIDPattern = regexp.MustCompile(`si_pid=(\d+)`)

// joinChild models wait4 and waitid.
func (m *model) joinChild(t *thread, c *call) {
	pid := c.getResult()
	if c.name == "waitid" {
		if match := childPIDPattern.FindStringSubmatch(c.getArgument(2)); match != nil {
			pid = c.parseInteger(match[1])
		}
	}
	if child := m.threads[int(pid)]; child != nil {
		t.process.clock.mergeClock(child.process.clock)
	}
}

// joinEndedChildren orders what p does next after its children that have ended.
func (p *process) joinEndedChildren() {
	p.children = slices.DeleteFunc(p.children, func(child *process) bool {
		if child.threadCount == 0 {
			p.clock.mergeClock(child.clock)
		}
		return child.threadCount == 0
	})
}

// observeMissingChildren models a wait that fails with ECHILD, as it does after the children's end if SIGCHLD is ignored.
func (m *model) observeMissingChildren(t *thread, c *call) {
	idIndex := 0
	if c.name == "waitid" {
		idIndex = 1
	}
	if d := c.getDescriptor(idIndex); d.number <= 0 || c.hasFlag(0, "P_PGID") {
		for _, child := range t.process.children {
			t.process.clock.mergeClock(child.clock)
		}
		t.process.joinEndedChildren()
	} else if child := m.findProcess(c, d); slices.Contains(t.process.children, child) {
		t.process.clock.mergeClock(child.clock)
	}
}

var signalHandlerPattern = regexp.MustCompile(`sa_handler=(?:(0x\w+)|SIG_)`)

func (*model) setSignalHandler(t *thread, c *call) {
	if match := signalHandlerPattern.FindStringSubmatch(c.getArgument(1)); match != nil {
		t.process.signalHandlers[c.getArgument(0)] = match[1]
	}
}

// receiveChildSignal models the delivery of SIGCHLD, and sigtimedwait. strace also prints a signal that has no handler.
// A runtime with one handler for all signals, as that of Go, does not wait for them.
func (m *model) receiveChildSignal(t *thread, c *call) {
	handler := t.process.signalHandlers["SIGCHLD"]
	isHandled := c.name == childSignalCall && handler != "" && handler != t.process.signalHandlers["SIGURG"]
	if !isHandled && c.comment != "(SIGCHLD)" {
		return
	}
	if match := childPIDPattern.FindStringSubmatch(c.getArgument(1)); match == nil {
		t.process.joinEndedChildren()
	} else if child := m.threads[int(c.parseInteger(match[1]))]; child != nil {
		t.process.clock.mergeClock(child.process.clock)
	}
}

func changeDirectory(argument pathArgument) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		directory := m.resolveArgument(t, c, argument, true)
		*t.workingDirectory = workingDirectory{m.findFile(m.locatePath(directory)), directory}
	}
}
