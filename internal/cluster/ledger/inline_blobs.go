package ledger

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
)

// pruningInterval is the number of a job's commits after which its unused inline blobs are removed. That
// takes time for each of its units.
const pruningInterval = 256

// addInlineBlobs follows the commit of a result.
func (j *Job) addInlineBlobs(blobs api.InlineBlobs) {
	if j.InlineBlobs == nil {
		j.InlineBlobs = maps.Clone(blobs)
	}
	maps.Copy(j.InlineBlobs, blobs)
	if j.Status.IsFinal() || j.CommittedUnitCount%pruningInterval == 0 {
		j.InlineBlobs = j.SelectInlineBlobs(j.ListUnits()...)
	}
}

// flattenUnits returns units without their FixInputs, followed by those.
func flattenUnits(units []job.Unit) []job.Unit {
	flattened := slices.Clone(units)
	for index := 0; index < len(flattened); index++ {
		flattened = append(flattened, flattened[index].FixInputs...)
		flattened[index].FixInputs = nil
	}
	return flattened
}

// SelectInlineBlobs returns the inline blobs that units name.
func (j *Job) SelectInlineBlobs(units ...job.Unit) (selected api.InlineBlobs) {
	for _, unit := range flattenUnits(units) {
		for _, hash := range unit.Blobs {
			if encoded, isInline := j.InlineBlobs[hash]; isInline {
				if selected == nil {
					selected = api.InlineBlobs{}
				}
				selected[hash] = encoded
			}
		}
	}
	return selected
}

// SelectNewBlobs returns those of hashes, which it modifies, that become live on the storage nodes if request is committed.
func (l *Ledger) SelectNewBlobs(request api.CompleteRequest, hashes []digest.Hash) []digest.Hash {
	var inputs []digest.Hash
	if record := l.jobsByID[request.ID.JobID]; record != nil {
		unit, isPending := record.Pending[request.ID.Path]
		if !isPending {
			return nil // A path never becomes pending a second time.
		}
		inputs = unit.Blobs
	}
	published := request.Result.Summary.ListBlobs()
	return slices.DeleteFunc(hashes, func(hash digest.Hash) bool {
		return slices.Contains(inputs, hash) && !slices.Contains(published, hash)
	})
}

// FindInlineBlob returns the compressed content of an inline blob of any job, or nil.
func (l *Ledger) FindInlineBlob(hash digest.Hash) []byte {
	for _, record := range slices.Backward(l.Jobs) {
		if encoded := record.InlineBlobs[hash]; encoded != nil {
			return encoded
		}
	}
	return nil
}
