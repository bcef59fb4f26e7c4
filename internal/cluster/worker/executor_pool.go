package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	// executorBaseBytes is the memory of an executor that does not count toward the limit of its unit.
	executorBaseBytes  = 64 << 20
	memoryPollInterval = 50 * time.Millisecond
)

func getExecutorMemoryLimit(limits sandbox.Limits) int64 {
	return limits.MemoryBytes + executorBaseBytes
}

// executorProcess is the worker's end of one executor.
type executorProcess struct {
	*process.Process
	processID int
	kill      context.CancelFunc
	directory string
	pool      *executorPool
	// lastJobID is empty before the first unit.
	lastJobID string
}

// executorPool has at most one executor per slot. It is safe for concurrent use.
type executorPool struct {
	arguments []string
	// config has the parent of the executors' directories as ScratchRoot.
	config executorConfig

	// executorIDs maps a process ID to its executorProcess. startMutex is held from a start until its ID is stored.
	executorIDs sync.Map
	startMutex  sync.Mutex

	mutex sync.Mutex
	// idle is in the order of release.
	idle     []*executorProcess
	isClosed bool
}

func (p *executorPool) startExecutor() (_ *executorProcess, err error) {
	config := p.config
	if config.ScratchRoot, err = os.MkdirTemp(config.ScratchRoot, "slot"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	command := sandbox.NewUnconfinedCommand(ctx, config.ScratchRoot, sandbox.OwnProgramPath, p.arguments...)
	started := &executorProcess{kill: cancel, directory: config.ScratchRoot, pool: p}
	p.startMutex.Lock()
	if started.Process, err = process.StartCommand(command); err == nil {
		started.processID = command.Process.Pid
		p.executorIDs.Store(started.processID, started)
	}
	p.startMutex.Unlock()
	if err != nil {
		cancel()
		return nil, errors.Join(err, os.Remove(config.ScratchRoot))
	}
	_ = started.Send(executeMessage, codec.MustMarshal(config)) // The first unit detects the end of the process.
	return started, nil
}

// stopExecutor returns the description of the exit. The sandboxes end with their parent.
func (e *executorProcess) stopExecutor() error {
	e.kill()
	exit := e.Stop()
	e.pool.executorIDs.CompareAndDelete(e.processID, e)
	if sandbox.RemoveTree(e.directory) != nil { // A sandbox may still have been writing.
		time.AfterFunc(time.Second, func() { _ = sandbox.RemoveTree(e.directory) }) // What remains is removed with the scratch root.
	}
	return exit
}

// prepareExecutors starts those of the first units.
func (p *executorPool) prepareExecutors(count int) error {
	for range count {
		started, err := p.startExecutor()
		if err != nil {
			return err
		}
		p.releaseExecutor(started)
	}
	return nil
}

// takeExecutor returns nil if none is idle. It prefers one that has the graph and the targets of the job.
func (p *executorPool) takeExecutor(jobID string) *executorProcess {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	index := 0
	for candidate, idle := range p.idle {
		if idle.lastJobID == jobID {
			index = candidate
		}
	}
	taken := p.idle[index]
	p.idle = slices.Delete(p.idle, index, index+1)
	return taken
}

func (p *executorPool) releaseExecutor(released *executorProcess) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		_ = released.stopExecutor() // The error only describes the exit.
	} else {
		p.idle = append(p.idle, released)
	}
}

// closePool ends the idle executors. The others end when they are released.
func (p *executorPool) closePool() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idle {
		_ = idle.stopExecutor() // The error only describes the exit.
	}
	p.idle, p.isClosed = nil, true
}

// executeUnit is execution.Runner.Execute in an executor, which the end of ctx kills.
func (p *executorPool) executeUnit(ctx context.Context, grant api.Grant, blobs execution.Blobs, table job.Table) (job.Result, error) {
	for selected := p.takeExecutor(grant.ID.JobID); ; selected = nil {
		var err error
		isNew := selected == nil
		if isNew {
			if selected, err = p.startExecutor(); err != nil {
				return job.Result{}, fmt.Errorf("%w: start an executor: %w", execution.ErrEnvironment, err)
			}
		}
		var reply executorReply
		if _, err = os.Stat(selected.directory); err == nil { // A cleaner of temporary files may have removed it.
			reply, err = selected.runUnit(ctx, grant, blobs, table, p.config.Sandbox)
		}
		if err == nil {
			selected.lastJobID = grant.ID.JobID
			p.releaseExecutor(selected)
			return *reply.Result, reply.getError()
		}
		exit := selected.stopExecutor()
		switch {
		case ctx.Err() != nil:
			return job.Result{}, context.Cause(ctx)
		case !isNew: // It may have been killed while it was idle, or have had the memory of an earlier unit.
		case errors.Is(err, errOverLimit):
			return job.Result{}, err
		default:
			return job.Result{}, fmt.Errorf("the process of the unit has ended %w", exit)
		}
	}
}

var errOverLimit = errors.New("the unit was stopped")

// runUnit returns an error if the executor has ended, or must end.
func (e *executorProcess) runUnit(
	ctx context.Context, grant api.Grant, blobs execution.Blobs, table job.Table, limits sandbox.Limits,
) (reply executorReply, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopKill := context.AfterFunc(ctx, e.kill)
	go func() {
		for ; ctx.Err() == nil; waitForDuration(ctx, memoryPollInterval) {
			if sandbox.MeasureProcess(e.processID).MemoryBytes > getExecutorMemoryLimit(limits) {
				cancel(fmt.Errorf("%w: its trace and results need more than the memory limit of %d MiB", errOverLimit, limits.MemoryBytes>>20))
			}
		}
	}()
	server := unitServer{blobs: blobs, table: table, outputLimit: max(limits.MemoryBytes, limits.ScratchBytes)}
	defer server.releaseBlobs()
	err = e.Send(executeMessage, codec.MustMarshal(executorTask{Spec: grant.Spec, Unit: grant.Unit}))
	for err == nil {
		var kind messageKind
		var body []byte
		if kind, body, err = receiveMessage(e.Receive); err == nil && kind == executeMessage {
			err = codec.Unmarshal(body, &reply)
			break
		} else if err == nil {
			if body, err = server.answerMessage(ctx, kind, body); err == nil {
				err = e.Send(kind, body)
			}
		}
	}
	if !stopKill() {
		return reply, context.Cause(ctx)
	}
	return reply, err
}

// unitServer answers the messages of one unit.
type unitServer struct {
	blobs    execution.Blobs
	table    job.Table
	releases []func()
	// output is the start of the next blob. The worker keeps a unit's blobs in memory, so outputLimit bounds their sum.
	output                   []byte
	outputBytes, outputLimit int64
}

func (s *unitServer) answerMessage(ctx context.Context, kind messageKind, body []byte) (_ []byte, err error) {
	var reply executorReply
	var blobError error
	switch kind {
	case acquireMessage:
		var hash digest.Hash
		var release func()
		if err = codec.Unmarshal(body, &hash); err == nil {
			if reply.Path, release, blobError = s.blobs.Acquire(ctx, hash); blobError == nil {
				s.releases = append(s.releases, release)
			}
		}
	case appendMessage:
		var part []byte
		err = codec.Unmarshal(body, &part)
		if s.output, s.outputBytes = append(s.output, part...), s.outputBytes+int64(len(part)); s.outputBytes > s.outputLimit {
			err = fmt.Errorf("%w: its outputs exceed the limit of %d MiB", errOverLimit, s.outputLimit>>20)
		}
	case putMessage:
		reply.Hash, blobError = s.blobs.Put(ctx, s.output)
		s.output = nil
	default:
		var request job.TableRequest
		if err = codec.Unmarshal(body, &request); err == nil {
			reply.Values = s.table.Exchange(ctx, request)
		}
	}
	reply.Error = newRemoteError(blobError)
	return codec.MustMarshal(reply), err
}

func (s *unitServer) releaseBlobs() {
	for _, release := range s.releases {
		release()
	}
}
