package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
)

// recording has the jobs of a batch, and all that their units have read, written and returned.
type recording struct {
	Submissions []api.Submission
	// Inputs has the content of each submission's Spec.Trace.
	Inputs [][]byte
	// Scripts maps the hash of a recorded trace to that of its script.
	Scripts map[digest.Hash]digest.Hash
	Units   map[digest.Hash]*recordedUnit

	mutex sync.Mutex
	// jobs is indexed by the target and the script. gaps has each time for which a started job had no sleeping unit.
	jobs                       map[[2]digest.Hash]jobActivity
	gaps                       []time.Duration
	unitCount, busyNanoseconds atomic.Int64
}

type jobActivity struct {
	sleepingCount int
	changedAt     time.Time
}

// recordedUnit is also the job.Environment that records it.
type recordedUnit struct {
	job.Environment `json:"-"`
	Reads           []digest.Hash
	Outputs         [][]byte
	Result          job.Result

	mutex sync.Mutex
}

func (u *recordedUnit) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	u.mutex.Lock()
	u.Reads = append(u.Reads, hash)
	u.mutex.Unlock()
	return u.Environment.GetBlobPath(ctx, hash)
}

func (u *recordedUnit) PutBlob(ctx context.Context, data []byte) (digest.Hash, error) {
	u.mutex.Lock()
	u.Outputs = append(u.Outputs, append([]byte(nil), data...))
	u.mutex.Unlock()
	return u.Environment.PutBlob(ctx, data)
}

// getKey does not depend on whether the job's trace had been recorded when unit was granted.
func (r *recording) getKey(spec job.Spec, unit job.Unit) digest.Hash {
	if script, isRecorded := r.Scripts[spec.Trace]; isRecorded {
		spec.Trace = script
	}
	return digest.HashBytes(codec.MustMarshal([]any{spec.Trace, spec.Options, unit}))
}

// recordUnit is the job.Executor that fills r.
func (r *recording) recordUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (_ job.Result, err error) {
	recorded := &recordedUnit{Environment: environment}
	if recorded.Result, err = analysis.ExecuteUnit(ctx, spec, unit, recorded); err != nil {
		return job.Result{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hash := recorded.Result.Summary.GetRecordedTrace(); !hash.IsZero() {
		if r.Scripts[hash] = r.Scripts[spec.Trace]; spec.IsScript {
			r.Scripts[hash] = spec.Trace
		}
	}
	r.Units[r.getKey(spec, unit)] = recorded
	return recorded.Result, nil
}

// replayUnit is the job.Executor that sleeps instead of computing.
func (r *recording) replayUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
	recorded := r.Units[r.getKey(spec, unit)]
	if recorded == nil {
		return job.Result{Error: fmt.Sprintf("the recording lacks a unit of the kind %s", unit.DescribeKind())}, nil
	}
	for _, output := range recorded.Outputs {
		if _, err := environment.PutBlob(ctx, output); err != nil {
			return job.Result{}, err
		}
	}
	for _, hash := range recorded.Reads {
		if hash == r.Submissions[0].Spec.Target {
			hash = spec.Target
		} else if !r.Scripts[hash].IsZero() && !slices.Contains(unit.Blobs, hash) { // It may not have been recorded yet.
			hash = spec.Trace
		}
		if _, err := environment.GetBlobPath(ctx, hash); err != nil {
			return job.Result{}, err
		}
	}
	duration := min(time.Duration(recorded.Result.Summary.Statistics.CPUSeconds**timeScale*float64(time.Second)), *maximumDuration)
	r.addSleepingUnits(spec, 1)
	time.Sleep(duration)
	r.addSleepingUnits(spec, -1)
	r.unitCount.Add(1)
	r.busyNanoseconds.Add(int64(duration))
	return recorded.Result, nil
}

func (r *recording) addSleepingUnits(spec job.Spec, count int) {
	key := [2]digest.Hash{spec.Target, cmp.Or(r.Scripts[spec.Trace], spec.Trace)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, hasStarted := r.jobs[key]
	if hasStarted && previous.sleepingCount == 0 {
		r.gaps = append(r.gaps, time.Since(previous.changedAt))
	}
	r.jobs[key] = jobActivity{previous.sleepingCount + count, time.Now()}
}
