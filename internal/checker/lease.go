package checker

import (
	"cmp"
	"context"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// Lease is one unit's use of a runner whose runs are forks of the checker where that is possible. The runner, with the loaded
// libraries and the last image, then serves later units of the same job.
type Lease struct {
	*residentRunner
	resident *process.Resident
	// stopKill detaches the runner from the unit's context.
	stopKill       func() bool
	earlierCPUTime time.Duration
}

// residentRunner is the process.Resident.Server of a checker.
type residentRunner struct {
	*Runner
	// StartTime is that of the first run, which loads the libraries.
	StartTime time.Duration
}

func (r *residentRunner) Stop() { r.Close() }

// Run is Runner.Run, and sets StartTime.
func (r *residentRunner) Run(img *image.Image, output []byte) (*task.Failure, error) {
	defer func(start time.Time) { r.StartTime = cmp.Or(r.StartTime, time.Since(start)) }(time.Now())
	return r.Runner.Run(img, output)
}

// HashIdentity returns a hash of all that the runs of t's checker depend on within one job, apart from their inputs.
func HashIdentity(t *trace.Trace) digest.Hash {
	return digest.HashBytes(codec.MustMarshal([][]byte{t.Checker, t.Workload.Files[SurroundingsFile]}))
}

// Acquire returns a runner of the checker of reference.Graph. It requires observer.IsSupported. The end of ctx kills the checker.
// The caller must call Release.
func Acquire(ctx context.Context, environment job.Environment, reference Reference) (*Lease, error) {
	recorded := reference.Graph.Trace
	resident, err := environment.AcquireResident(HashIdentity(recorded).String())
	if err != nil {
		return nil, err
	}
	if resident.Server == nil {
		started, err := StartForking(context.WithoutCancel(ctx), resident.Launcher, recorded.Checker, resident.Launcher.ScratchDirectory)
		if err != nil {
			resident.Stop()
			return nil, err
		}
		resident.Server = &residentRunner{Runner: started}
	}
	lease := &Lease{residentRunner: resident.Server.(*residentRunner), resident: resident}
	lease.Reference = reference
	lease.earlierCPUTime = lease.cpuTime
	lease.stopKill = context.AfterFunc(ctx, lease.cancel)
	return lease, nil
}

// Release ends the use, and returns its processor time. A runner that has returned an error is stopped.
func (l *Lease) Release() (cpuSeconds float64) {
	cpuSeconds = (l.cpuTime - l.earlierCPUTime).Seconds()
	l.Reference = Reference{}
	l.uncrashedStates = nil
	if l.stopKill() && !l.hasError {
		l.resident.Release()
	} else {
		l.resident.Stop()
	}
	return cpuSeconds
}
