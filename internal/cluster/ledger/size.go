package ledger

import (
	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
)

// recordOverheadBytes covers the fields that a job and its entry have in addition to those of their submission.
const recordOverheadBytes = 1024

// UnmarshalCBOR truncates the texts that engine version 6 has stored, one job at a time, so that they never fill the memory.
func (j *Job) UnmarshalCBOR(data []byte) error {
	type storedJob Job
	err := codec.Unmarshal(data, (*storedJob)(j))
	if len(data) > job.MaximumTextBytes {
		job.TruncateTexts(j)
	}
	return err
}

// CaptureSizes returns a function that returns the encoded bytes of each developer's present jobs and batches. It may run
// concurrently with Apply.
func (l *Ledger) CaptureSizes() func() map[string]int64 {
	captured := l.cloneState()
	return func() map[string]int64 {
		sizes := map[string]int64{}
		for _, record := range captured.Jobs {
			sizes[record.Developer] += int64(len(codec.MustMarshal(record)))
		}
		for _, b := range captured.Batches {
			sizes[b.Developer] += int64(len(codec.MustMarshal(b)))
		}
		return sizes
	}
}

// EstimateCopiedBytes bounds what the new jobs of submit add to the ledger beyond the size of its request. Each has a copy of
// the request's attributes, and may have one of an earlier result.
func (l *Ledger) EstimateCopiedBytes(developer string, request api.SubmitRequest, build digest.Hash) (byteCount int64) {
	submit, resultSizes := Submit{Developer: developer, Request: request}, map[*Job]int{nil: 0}
	for index, submission := range request.Submissions {
		if l.jobsByID[submit.getJobID(index)] != nil {
			continue
		}
		source := l.completeJobs[resultKey{submission.Spec, build}]
		if _, isMeasured := resultSizes[source]; !isMeasured {
			resultSizes[source] = len(codec.MustMarshal(source.Summary))
		}
		byteCount += int64(recordOverheadBytes + len(request.Batch) + len(request.Session) + len(request.Label) + resultSizes[source])
	}
	return byteCount
}
