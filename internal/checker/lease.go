package checker

import (
	"context"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/model/trace"
)

// Lease is one unit's use of a runner whose runs are forks of the checker where that is possible. The runner, with the loaded
// libraries and the last image, then serves later units of the same job.
type Lease struct {
	*Runner
	// IsReused is whether an earlier unit has started the runner.
	IsReused bool

	resident *process.Resident
	// stopKill detaches the runner from the unit's context.
	stopKill       func() bool
	earlierCPUTime time.Duration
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
	lease := &Lease{resident: resident}
	if lease.Runner, lease.IsReused = resident.Server.(*Runner); !lease.IsReused {
		lease.Runner, err = StartForking(context.WithoutCancel(ctx), resident.Launcher, recorded.Checker, resident.Launcher.ScratchDirectory)
		if err != nil {
			resident.Stop()
			return nil, err
		}
		resident.Server = lease.Runner
	}
	lease.Reference = reference
	lease.earlierCPUTime = lease.cpuTime
	lease.stopKill = context.AfterFunc(ctx, lease.cancel)
	return lease, nil
}

// Release ends the use, and returns its processor time. A runner that has returned an error is stopped.
func (l *Lease) Release() (cpuSeconds float64) {
	cpuSeconds = (l.cpuTime - l.earlierCPUTime).Seconds()
	l.Reference = Reference{}
	l.finalFiles = nil
	if l.stopKill() && !l.hasError {
		l.resident.Release()
	} else {
		l.resident.Stop()
	}
	return cpuSeconds
}

// Stop is Close for a process.Resident.
func (r *Runner) Stop() { r.Close() }
