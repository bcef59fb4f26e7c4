package ledger

import (
	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
)

// recordOverheadBytes covers the fields that a job and its entry have in addition to those of their submission.
const recordOverheadBytes = 1024

// ordinaryJobBytes exceeds the size of most finished jobs, whose number has its own limit.
const ordinaryJobBytes = 12 << 10

// UnmarshalCBOR truncates the texts that engine version 6 has stored, one job at a time, so that they never fill the memory.
func (j *Job) UnmarshalCBOR(data []byte) error {
	type storedJob Job
	err := codec.Unmarshal(data, (*storedJob)(j))
	if len(data) > job.MaximumTextBytes {
		job.TruncateTexts(j)
	}
	return err
}

// Sizes has the encoded bytes of the jobs and batches.
type Sizes struct {
	Total int64
	// Excess has, by developer, the bytes of their batches and those of each job beyond ordinaryJobBytes.
	Excess map[string]int64
}

// MeasureSizes encodes all jobs and batches.
func (v *View) MeasureSizes() Sizes {
	sizes := Sizes{Excess: map[string]int64{}}
	addRecord := func(developer string, record any, allowance int64) {
		size := int64(len(codec.MustMarshal(record)))
		sizes.Total += size
		sizes.Excess[developer] += max(size-allowance, 0)
	}
	for record := range v.iterateJobs {
		addRecord(record.Developer, record, ordinaryJobBytes)
	}
	for _, b := range v.state.Batches {
		addRecord(b.Developer, b, 0)
	}
	return sizes
}

// EstimateCopiedBytes bounds what the new jobs of submit add to the ledger beyond the size of its request. Each has a copy of
// the request's attributes, and may have one of an earlier result. excessBytes bounds the part that counts toward Sizes.Excess.
func (l *Ledger) EstimateCopiedBytes(developer string, request api.SubmitRequest, build digest.Hash) (totalBytes, excessBytes int64) {
	submit, resultSizes := Submit{Developer: developer, Request: request}, map[*Job]int{nil: 0}
	for index, submission := range request.Submissions {
		if existing := l.jobsByID[l.findLatestID(submit, index)]; existing != nil && !existing.needsSuccessor(request) { // The successor of a damaged job reuses no result.
			continue
		}
		source := l.findResult(resultKey{submission.Spec, build})
		if _, isMeasured := resultSizes[source]; !isMeasured {
			resultSizes[source] = len(codec.MustMarshal(source.Summary))
		}
		overheadBytes := recordOverheadBytes + len(request.Batch) + len(request.Session) + len(request.Label)
		totalBytes += int64(overheadBytes + resultSizes[source])
		excessBytes += int64(overheadBytes + max(resultSizes[source]-ordinaryJobBytes, 0))
	}
	return totalBytes, excessBytes
}
