package tally

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
)

const unitKind job.Kind[payload] = "tally"

// Each blob of the tally's units is one of these lines, followed by CBOR.
const (
	batchHeader    = "crashcut-tally-batch\n"
	progressHeader = "crashcut-tally-progress\n"
	stateHeader    = "crashcut-tally-state\n"
)

// payload is a count task, the start of the total, the state of a join unit, or another task with Classes.
type payload struct {
	Count       *countTask   `json:"count,omitempty"`
	Region      *regionTask  `json:"region,omitempty"`
	Attempt     *attemptTask `json:"attempt,omitempty"`
	StartsTotal bool         `json:"starts_total,omitempty"`
	Classes     digest.Hash  `json:"classes,omitzero"`
	State       digest.Hash  `json:"state,omitzero"`
}

// unitBlobs is the part of a job.Environment that the units of the tally use.
type unitBlobs interface {
	getBlob(hash digest.Hash) ([]byte, error)
	putBlob(data []byte) (digest.Hash, error)
}

type environmentBlobs struct {
	ctx         context.Context
	environment job.Environment
}

func (b environmentBlobs) getBlob(hash digest.Hash) ([]byte, error) {
	return job.ReadBlob(b.ctx, b.environment, hash)
}

func (b environmentBlobs) putBlob(data []byte) (digest.Hash, error) {
	return b.environment.PutBlob(b.ctx, data)
}

// inputError is an error that no retry removes.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// unitRun is the execution of one unit.
type unitRun struct {
	blobs       unitBlobs
	policy      policy
	loadGraph   func() (*persistence.Graph, error)
	loadTallier func(classesHash digest.Hash) (*tallier, error)
	workBudget  statespace.WorkBudget
	result      job.Result
	// parts holds the regions that the verdicts are of, in the last unit of a job.
	parts []part
}

// runInterruptibly ends the counts of run when ctx ends.
func (u *unitRun) runInterruptibly(ctx context.Context, run func() error) error {
	return statespace.RunInterruptibly(ctx, func(interrupt *statespace.Interrupt) error {
		u.workBudget.Interrupt = interrupt
		return run()
	})
}

func (u *unitRun) decodeAndRun(unit job.Unit) error {
	p, err := unitKind.DecodeArguments(unit)
	if err != nil {
		return err
	}
	return u.runUnit(p, unit.Blobs)
}

func (u *unitRun) runUnit(p payload, blobs []digest.Hash) error {
	switch {
	case p.Count != nil:
		return u.runCountTask(*p.Count)
	case p.StartsTotal:
		return u.startTotal()
	case p.Region == nil && p.Attempt == nil:
		return u.runJoin(p.State, blobs)
	}
	t, err := u.loadTallier(p.Classes)
	if err != nil {
		return err
	}
	if p.Attempt != nil {
		return u.runAttempt(t, *p.Attempt, p.Classes)
	}
	return u.runRegionTask(t, *p.Region, p.Classes)
}

func (u *unitRun) addClassesUnit(p payload) {
	u.result.Children = append(u.result.Children, unitKind.NewUnit(p, p.Classes))
}

// finishRun returns the result of a unit whose work ended with err.
func (u *unitRun) finishRun(err error) (job.Result, error) {
	if _, isFinal := errors.AsType[inputError](err); isFinal {
		return job.NewErrorResult(report.Summary{}, err), nil
	} else if err != nil {
		return job.Result{}, err
	}
	u.result.Summary.Statistics.SubproblemCount = u.workBudget.SubproblemCount
	return u.result.WrapUnits(func(unit job.Unit) job.Unit { unit.OnlyCounts = true; return unit }), nil
}

func (u *unitRun) putRecord(header string, record any) (digest.Hash, error) {
	return u.blobs.putBlob(append([]byte(header), codec.MustMarshal(record)...))
}

func decodeBlob(data []byte, header string, record any) error {
	if err := codec.Unmarshal(bytes.TrimPrefix(data, []byte(header)), record); err != nil {
		return inputError{fmt.Errorf("invalid blob with the header %q: %w", header, err)}
	}
	return nil
}

// storeProgress passes output to the join unit, and makes the job retain the batches that it names.
func (u *unitRun) storeProgress(output progress) error {
	hash, err := u.putRecord(progressHeader, output)
	u.result.Outputs = []digest.Hash{hash}
	if waiting := slices.Concat(output.Waiting, output.WaitingTotal); len(waiting) > 0 {
		u.result.Outputs = append(u.result.Outputs, waiting[0].Batch)
	}
	return err
}
