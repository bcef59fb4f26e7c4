package oracle

import (
	"bytes"
	"crypto/subtle"
	"fmt"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/stripefs"
)

// interruptedData is what a crash has left of the extent of one rank in an uncommitted step.
type interruptedData uint8

const (
	incompleteData interruptedData = iota
	// damagedData and intactData have the full size.
	damagedData
	intactData
)

// isInterrupted reports whether the last step that had started can be saved again. latest is the result of FindLatest.
func (r *checkpointRestart) isInterrupted(latest *checkpoint.Step) bool {
	return !r.followsAbandonedStep && (latest == nil || latest.Number < r.getLastStep().number)
}

// describeLastStep returns the manifest that the last step has, or would have had.
func (r *checkpointRestart) describeLastStep() *checkpoint.Step {
	last := r.getLastStep()
	step := &checkpoint.Step{Number: last.number, Layout: last.getLayout(), Sizes: make([]int64, len(last.ranks))}
	for rank, saved := range last.ranks {
		step.Sizes[rank] = int64(len(saved.call.Data))
	}
	return step
}

// classifyInterruptedData compares the first and the last page of the extent of rank in step, the result of describeLastStep,
// with its data. Encoded data counts as intact unless its file is empty.
func (r *checkpointRestart) classifyInterruptedData(step *checkpoint.Step, rank int) interruptedData {
	client := stripefs.NewLocalClient(r.Restart)
	defer client.ReuseResults()()
	extent, saved := step.GetExtent(r.directory.path, rank), r.getLastStep().ranks[rank]
	entry, _ := client.LookupPath(extent.Path)
	if entry.Kind != disk.File {
		return incompleteData
	}
	if size, _ := client.GetSize(entry); size == 0 || saved.isVerbatim && size < extent.Offset+extent.Length {
		return incompleteData
	}
	length := min(extent.Length, pageSize)
	for _, offset := range []int64{0, extent.Length - length} {
		data, _ := client.ReadAll(entry, extent.Offset+offset, length)
		if saved.isVerbatim && !bytes.Equal(data, saved.call.Data[offset:offset+length]) {
			return damagedData
		}
	}
	return intactData
}

// describeInterruptedData has a feature for each kind of full-size extent that the crash has left.
func (r *checkpointRestart) describeInterruptedData() (features []string) {
	if latest, _ := checkpoint.FindLatest(stripefs.NewLocalClient(r.Restart), r.directory.path); !r.isInterrupted(latest) {
		return nil
	}
	step := r.describeLastStep()
	for rank := range step.Sizes {
		if data := r.classifyInterruptedData(step, rank); data != incompleteData {
			features = append(features, fmt.Sprint(step.Layout, data))
		}
	}
	return features
}

// saveSameSize saves the interrupted step with its sizes, as a restarted job does, and restores it. The bytes differ from the
// stored ones, so a library that skips a write fails: they are the same as before the crash only if that has damaged them.
func (r *checkpointRestart) saveSameSize(session *stripefs.Session) error {
	if !r.isInterrupted(r.latest) {
		return nil
	}
	last, rank := r.getLastStep(), session.GetRank()
	data := last.ranks[rank].call.Data
	if r.classifyInterruptedData(r.describeLastStep(), rank) == intactData {
		changed := bytes.Repeat([]byte{0x55}, len(data))
		subtle.XORBytes(changed, changed, data)
		data = changed
	}
	if err := r.saveData(session, last.number, max(last.keep, 1), session.ShareString(viewString(data))); err != nil {
		return err
	}
	defer session.GetClient().ReuseResults()()
	step, restored, err := checkpoint.Restore(session.GetClient(), r.directory.path, rank)
	switch {
	case err != nil:
		err = wrapError(err, damageRestoreFailed, r.directory.path)
	case step != nil && step.Number == last.number && !bytes.Equal(restored, data):
		expected := fmt.Sprintf("the %d bytes that rank %d saved again in step %d", len(data), rank, last.number)
		err = newFailure(damageCheckpointCorrupt, r.directory.path, expected, fsview.MismatchContent)
	case (step == nil || step.Number != last.number) && !r.retention.isPending:
		err = newFailure(damageCheckpointLost, r.directory.path, fmt.Sprint("step ", last.number), describeStep(step))
	}
	return attributeError(err, checkpoint.Save)
}
