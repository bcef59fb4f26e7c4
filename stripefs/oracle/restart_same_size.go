package oracle

import (
	"bytes"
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

// classifyInterruptedData compares the first and the last page of the extent of rank with the last step's data. Encoded data
// counts as intact unless its file is empty.
func (r *checkpointRestart) classifyInterruptedData(rank int) interruptedData {
	last, client := r.getLastStep(), stripefs.NewLocalClient(r.Restart)
	step := checkpoint.Step{Number: last.number, Layout: last.getLayout()}
	for _, saved := range last.ranks {
		step.Sizes = append(step.Sizes, int64(len(saved.call.Data)))
	}
	extent, saved := step.GetExtent(r.directory.path, rank), last.ranks[rank]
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
	for rank := range r.getLastStep().ranks {
		if data := r.classifyInterruptedData(rank); data != incompleteData {
			features = append(features, fmt.Sprint(r.getLastStep().getLayout(), data))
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
	if r.classifyInterruptedData(rank) == intactData {
		data = bytes.Clone(data)
		for index := range data {
			data[index] ^= 0x55
		}
	}
	if err := r.saveData(session, last.number, max(last.keep, 1), data); err != nil {
		return err
	}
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
