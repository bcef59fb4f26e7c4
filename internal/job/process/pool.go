package process

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	// processesPerSlot is the number of processes that one unit usually needs: an explorer and an auditor.
	processesPerSlot = 2
	// A process is retired after idleTimeout without a use, or after maximumUseCount uses.
	idleTimeout     = 2 * time.Second
	maximumUseCount = 256
	// All idle processes together have at most baseIdleBytes, and idleBytesPerSlot for each slot.
	baseIdleBytes, idleBytesPerSlot = 896 << 20, 128 << 20
	// sandboxTimeout bounds the wait for an answer of a sandbox's init process.
	sandboxTimeout = 10 * time.Second
)

// Request describes the process that a unit needs.
type Request struct {
	// Path is the program, and InputPath the only other file that it needs. InputPath may be empty.
	Path, InputPath string
	Argument        string
	// ReuseKey and Role are equal for the requests that one process may serve. Without a key it serves only this one.
	ReuseKey string
	Role     int
	// Section is the part of the input that the unit uses. A process that has last served the same one is preferred.
	Section string
	// RequiresNewProcess excludes the processes that have served a request.
	RequiresNewProcess bool
}

// lease is the state of a process from a Pool.
type lease struct {
	pool     *Pool
	reuseKey string
	role     int
	section  string
	useCount int
	// stopKill detaches the process from the context of its current use.
	stopKill func() bool
	expiry   *time.Timer
}

// Pool starts processes, and keeps a bounded number of idle processes and empty sandboxes. It is safe for concurrent use.
type Pool struct {
	scratchRoot string
	limits      *sandbox.Limits
	slotCount   int
	retirements sync.WaitGroup

	mutex sync.Mutex
	// idle and residents are in the order of release.
	idle      []*Process
	residents []*Resident
	sandboxes []*sandbox.Reusable
	isClosed  bool
}

// NewPool returns a pool for slotCount concurrent units; for 0 it keeps nothing. limits may be nil if no process is
// confined. The directories of the processes are below scratchRoot. The caller must call Close.
func NewPool(scratchRoot string, limits *sandbox.Limits, slotCount int) *Pool {
	return &Pool{scratchRoot: scratchRoot, limits: limits, slotCount: slotCount}
}

// PrepareSandboxes starts the sandboxes for the first unit of each slot, whose files will be in blobDirectory.
func (p *Pool) PrepareSandboxes(blobDirectory string) error {
	blobDirectory, err := resolvePath(blobDirectory)
	for count := 0; err == nil && p.limits != nil && count < processesPerSlot*p.slotCount; count++ {
		var started *sandbox.Reusable
		if started, err = p.startSandbox([]string{p.scratchRoot, blobDirectory}); err == nil {
			p.keepSandbox(started)
		}
	}
	return err
}

// Acquire returns a process, in a sandbox if isConfined. The end of ctx kills it. The caller must call Release or Stop.
func (p *Pool) Acquire(ctx context.Context, request Request, isConfined bool) (acquired *Process, err error) {
	if acquired = p.takeIdleProcess(request); acquired == nil {
		p.StopSurplusProcesses(request.ReuseKey)
		start := p.startUnconfined
		if isConfined {
			start = p.startConfined
		}
		if acquired, err = start(request); err != nil {
			return nil, err
		}
		acquired.lease = lease{pool: p, reuseKey: request.ReuseKey, role: request.Role}
	}
	acquired.useCount, acquired.section = acquired.useCount+1, request.Section
	acquired.stopKill = context.AfterFunc(ctx, acquired.controller.kill)
	return acquired, nil
}

// takeIdleProcess returns nil if no idle process may serve request.
func (p *Pool) takeIdleProcess(request Request) *Process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := -1
	for candidate, idle := range p.idle {
		if idle.reuseKey == request.ReuseKey && idle.role == request.Role && (index < 0 || idle.section == request.Section) {
			index = candidate
		}
	}
	switch {
	case index < 0:
		return nil
	case request.RequiresNewProcess:
		p.retireProcess(index)
		return nil
	}
	taken := p.removeIdleProcess(index)
	taken.IsReused, taken.HasSection, taken.earlierCPUTime = true, taken.section == request.Section, taken.usage.CPUTime
	return taken
}

// StopSurplusProcesses precedes the start of a process. It ends the oldest idle processes without keptKey, until only the other slots'
// share remains. The new process then gets their pages, which on a virtual machine cost a fiftieth of untouched ones.
func (p *Pool) StopSurplusProcesses(keptKey string) {
	var surplus []*Process
	p.mutex.Lock()
	for index := 0; index < len(p.idle) && len(p.idle) > processesPerSlot*(p.slotCount-1); {
		if p.idle[index].reuseKey == keptKey {
			index++
		} else {
			surplus = append(surplus, p.removeIdleProcess(index))
		}
	}
	p.mutex.Unlock()
	for _, stopped := range surplus {
		_ = stopped.Stop() // The error only describes the exit.
	}
}

// StopIdleProcesses returns when all idle and retired processes have exited. No process may be in use meanwhile.
func (p *Pool) StopIdleProcesses() {
	p.mutex.Lock()
	for len(p.idle) > 0 {
		p.retireProcess(0)
	}
	p.retireResidents(0)
	p.mutex.Unlock()
	p.retirements.Wait()
}

// removeIdleProcess requires p.mutex.
func (p *Pool) removeIdleProcess(index int) *Process {
	removed := p.idle[index]
	removed.expiry.Stop()
	p.idle = slices.Delete(p.idle, index, index+1)
	return removed
}

// retireProcess requires p.mutex.
func (p *Pool) retireProcess(index int) {
	retired := p.removeIdleProcess(index)
	p.retirements.Go(func() { _ = retired.Stop() }) // The error only describes the exit.
}

func (p *Pool) startUnconfined(request Request) (*Process, error) {
	directory, err := os.MkdirTemp(p.scratchRoot, "process")
	if err != nil {
		return nil, err
	}
	command := sandbox.NewUnconfinedCommand(context.Background(), directory, request.Path, request.Argument)
	started, err := commandController{command, directory}.startCommand()
	if err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	started.Directory, started.InputPath = directory, request.InputPath
	return started, nil
}

// resolvePath returns the absolute form of path without symbolic links. The empty path and the running program's remain.
func resolvePath(path string) (string, error) {
	if path == "" || path == sandbox.OwnProgramPath {
		return path, nil
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func (p *Pool) startConfined(request Request) (*Process, error) {
	path, pathErr := resolvePath(request.Path)
	inputPath, inputErr := resolvePath(request.InputPath)
	if err := errors.Join(pathErr, inputErr); err != nil {
		return nil, err
	}
	program := sandbox.Program{Path: path, InputPath: inputPath, Arguments: []string{request.Argument}}
	for {
		selected, isNew, err := p.takeSandbox(program)
		if err != nil {
			return nil, err
		}
		started, err := startProcess(func(stdin, stdout, stderr *os.File) (controller, error) {
			return &sandboxController{pool: p, sandbox: selected}, selected.StartProgram(program, stdin, stdout, stderr)
		})
		if err == nil {
			started.Directory, started.InputPath = selected.Directory, sandbox.InputPath
			return started, nil
		}
		if selected.Close(); isNew { // An idle sandbox may have been killed.
			return nil, err
		}
	}
}

func (p *Pool) takeSandbox(program sandbox.Program) (selected *sandbox.Reusable, isNew bool, err error) {
	p.mutex.Lock()
	if index := slices.IndexFunc(p.sandboxes, func(empty *sandbox.Reusable) bool { return empty.CanRun(program) }); index >= 0 {
		selected = p.sandboxes[index]
		p.sandboxes = slices.Delete(p.sandboxes, index, index+1)
	}
	p.mutex.Unlock()
	if selected != nil {
		return selected, false, nil
	}
	selected, err = p.startSandbox(program.ListSourceDirectories([]string{p.scratchRoot}))
	return selected, true, err
}

func (p *Pool) startSandbox(sourceDirectories []string) (started *sandbox.Reusable, err error) {
	err = runWithTimerSlack(func() (err error) {
		started, err = sandbox.StartReusable(*p.limits, p.scratchRoot, sourceDirectories)
		return err
	})
	return started, err
}

// keepSandbox adds an empty sandbox to the pool, in place of the oldest one if the pool is full.
func (p *Pool) keepSandbox(empty *sandbox.Reusable) {
	var excess *sandbox.Reusable
	p.mutex.Lock()
	if p.sandboxes = append(p.sandboxes, empty); p.isClosed || len(p.sandboxes) > processesPerSlot*p.slotCount {
		excess, p.sandboxes = p.sandboxes[0], p.sandboxes[1:]
	}
	p.mutex.Unlock()
	if excess != nil {
		excess.Close()
	}
}

// detachContext reports whether the context of the current use has left the process alive.
func (p *Process) detachContext() bool {
	isAlive := p.stopKill == nil || p.stopKill()
	if p.stopKill = nil; !isAlive {
		p.controller.kill() // The context's own call may not have begun.
	}
	return isAlive
}

// Release ends the current use, and returns its processor time. The process stays alive if its pool may reuse it.
// The caller must not use it afterwards.
func (p *Process) Release() (cpuSeconds float64) {
	if p.exitError == nil && p.reuseKey != "" && p.pool.slotCount > 0 && p.useCount < maximumUseCount && p.detachContext() {
		p.usage = p.controller.measure()
		if cpuSeconds := p.GetCPUSeconds(); p.usage.Exit == "" && p.pool.keepProcess(p) {
			return cpuSeconds
		}
	}
	_ = p.Stop() // The error only describes the exit.
	return p.GetCPUSeconds()
}

// keepProcess reports whether it has added released to the idle processes. It retires the oldest ones that exceed the bounds.
func (p *Pool) keepProcess(released *Process) bool {
	if entries, err := os.ReadDir(released.Directory); err != nil || len(entries) > 0 { // No unit would be charged for the files.
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return false
	}
	released.expiry = time.AfterFunc(idleTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.idle, released); index >= 0 {
			p.retireProcess(index)
		}
	})
	p.idle = append(p.idle, released)
	for len(p.idle) > processesPerSlot*p.slotCount || p.sumIdleBytes() > baseIdleBytes+idleBytesPerSlot*int64(p.slotCount) {
		p.retireProcess(0)
	}
	return true
}

// sumIdleBytes requires p.mutex.
func (p *Pool) sumIdleBytes() (byteCount int64) {
	for _, idle := range p.idle {
		byteCount += idle.usage.MemoryBytes
	}
	return byteCount
}

// Close ends the idle processes and the empty sandboxes. The others end when they are released.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	for len(p.idle) > 0 {
		p.retireProcess(0)
	}
	p.retireResidents(0)
	for _, empty := range p.sandboxes {
		p.retirements.Go(func() { empty.Close() })
	}
	p.sandboxes = nil
	p.mutex.Unlock()
	p.retirements.Wait()
}
