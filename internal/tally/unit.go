package tally

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/statespace"
)

// PayloadTag is the first byte of the payload of a unit that Execute runs. A version byte and a payload in
// JSON follow it. The version also covers the formats of the blobs and the meaning of regions.
const PayloadTag = 't'

const payloadVersion = '2'

// Each blob of the tally's units is one of these lines, followed by CBOR.
const (
	batchHeader    = "crashcut-tally-batch\n"
	progressHeader = "crashcut-tally-progress\n"
	stateHeader    = "crashcut-tally-state\n"
)

// payload is a count task, a region task with its classes, or the state of a join unit.
type payload struct {
	Count   *countTask  `json:"count,omitempty"`
	Region  *regionTask `json:"region,omitempty"`
	Classes job.Hash    `json:"classes,omitzero"`
	State   job.Hash    `json:"state,omitzero"`
}

func (p payload) newUnit(blobs ...job.Hash) job.Unit {
	encoded, _ := json.Marshal(p) // It holds only integers and hashes.
	return job.Unit{Payload: append([]byte{PayloadTag, payloadVersion}, encoded...), Blobs: slices.DeleteFunc(blobs, job.Hash.IsZero)}
}

// blobStore is the part of a job.Environment that the units of the tally use.
type blobStore interface {
	getBlob(hash job.Hash) ([]byte, error)
	putBlob(data []byte) (job.Hash, error)
}

type environmentBlobs struct {
	ctx         context.Context
	environment job.Environment
}

func (b environmentBlobs) getBlob(hash job.Hash) ([]byte, error) {
	return job.ReadBlob(b.ctx, b.environment, hash)
}

func (b environmentBlobs) putBlob(data []byte) (job.Hash, error) {
	return b.environment.PutBlob(b.ctx, data)
}

// inputError is an error that no retry removes.
type inputError struct{ error }

// unitRun is the execution of one unit.
type unitRun struct {
	blobs       blobStore
	policy      policy
	loadTallier func(classesHash job.Hash, newSpace spaceConstructor) (*tallier, error)
	meter       statespace.Meter
	result      job.Result
	// parts holds the regions that the verdicts are of, in the last unit of a job.
	parts []part
}

func (u *unitRun) runUnit(unit job.Unit) error {
	if encoded, isVersion1 := bytes.CutPrefix(unit.Payload, []byte{PayloadTag, '1'}); isVersion1 {
		return u.runVersion1Task(encoded)
	}
	encoded, hasHeader := bytes.CutPrefix(unit.Payload, []byte{PayloadTag, payloadVersion})
	if !hasHeader {
		return inputError{fmt.Errorf("payload %.16q is not a tally unit of version %c", unit.Payload, payloadVersion)}
	}
	var p payload
	if err := json.Unmarshal(encoded, &p); err != nil {
		return inputError{fmt.Errorf("invalid tally payload: %w", err)}
	}
	switch {
	case p.Count != nil:
		return u.runCountTask(*p.Count)
	case p.Region == nil:
		return u.runJoin(p.State, unit.Blobs)
	}
	t, err := u.loadTallier(p.Classes, statespace.NewSpace)
	if err != nil {
		return err
	}
	return u.runRegionTask(t, *p.Region)
}

// finishRun returns the result of a unit whose work ended with err.
func (u *unitRun) finishRun(err error) (job.Result, error) {
	if _, isFinal := errors.AsType[inputError](err); isFinal {
		return job.Result{Error: err.Error()}, nil
	} else if err != nil {
		return job.Result{}, err
	}
	u.result.Summary.Statistics.SubproblemCount = u.meter.SubproblemCount
	return u.result, nil
}

func (u *unitRun) putRecord(header string, record any) (job.Hash, error) {
	return u.blobs.putBlob(append([]byte(header), statespace.EncodeRecord(record)...))
}

func decodeBlob(data []byte, header string, record any) error {
	if err := statespace.DecodeRecord(bytes.TrimPrefix(data, []byte(header)), record); err != nil {
		return inputError{fmt.Errorf("invalid blob with the header %q: %w", header, err)}
	}
	return nil
}

// storeProgress passes output to the join unit, and makes the job retain the batches that it names.
func (u *unitRun) storeProgress(output progress) error {
	hash, err := u.putRecord(progressHeader, output)
	u.result.Outputs = []job.Hash{hash}
	if len(output.Waiting) > 0 {
		u.result.Outputs = append(u.result.Outputs, output.Waiting[0].Batch)
	}
	return err
}
