package load

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/fault/history"
)

// sampleCount is the number of recent jobs, and of random ones, that an observer reads besides the unfinished.
const sampleCount = 8

// Recorder collects a history. It is safe for concurrent use.
type Recorder struct {
	prefix string

	mutex   sync.Mutex
	history history.History
	// failure has the errors of the load itself, which are no violations.
	failure      error
	stateIndexes map[digest.Hash]int32
	// acknowledged has the indexes of the submissions that have a job, in order.
	acknowledged []int32
	// unfinished maps the ID of an acknowledged job that no read has seen final to its submission.
	unfinished map[string]int32
	isFinal    map[string]bool
	// isExpired has the acknowledged jobs that the last listing lacked. It is empty without Config.Retention.
	isExpired map[string]bool
}

func newRecorder(prefix string, config Config) *Recorder {
	return &Recorder{
		prefix: prefix,
		history: history.History{
			References:     config.Night.References,
			NextReferences: config.Night.NextReferences,
			ActiveJobLimit: config.ActiveJobLimit,
			Retention:      config.Retention,
			HasUpgrade:     config.HasUpgrade,
		},
		stateIndexes: map[digest.Hash]int32{},
		unfinished:   map[string]int32{},
		isFinal:      map[string]bool{},
		isExpired:    map[string]bool{},
	}
}

// GetHistory returns the history so far, whose elements the caller must not modify, and the errors of
// the load itself.
func (r *Recorder) GetHistory() (history.History, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history, r.failure
}

// Append calls add, which may only append to the history's lists.
func (r *Recorder) Append(add func(*history.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	add(&r.history)
}

func (r *Recorder) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failure = errors.Join(r.failure, err)
}

// recordSubmission returns the submission's index.
func (r *Recorder) recordSubmission(submission history.Submission) int32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := int32(len(r.history.Submissions))
	r.history.Submissions = append(r.history.Submissions, submission)
	if submission.JobID != "" {
		r.acknowledged = append(r.acknowledged, index)
		if !r.isFinal[submission.JobID] {
			r.unfinished[submission.JobID] = index
		}
	}
	return index
}

// selectSubmissions returns the submissions of the unfinished jobs, and a sample of all. If jobs expire,
// it returns nil for all jobs, because a query that names an expired job fails.
func (r *Recorder) selectSubmissions() []int32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.history.Retention > 0 {
		return nil
	}
	indexes := slices.AppendSeq(slices.Clone(r.acknowledged[max(0, len(r.acknowledged)-sampleCount):]), maps.Values(r.unfinished))
	for range min(sampleCount, len(r.acknowledged)) {
		indexes = append(indexes, r.acknowledged[rand.IntN(len(r.acknowledged))])
	}
	return indexes
}

// IsFinal reports whether a read has returned the job with a final status other than cancelled.
func (r *Recorder) IsFinal(jobID string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isFinal[jobID]
}

// IsExpired reports whether the last listing lacked an acknowledged job, under Config.Retention.
func (r *Recorder) IsExpired(jobID string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isExpired[jobID]
}

// updateExpiredJobs requires r.mutex. listing is a successful read of all jobs.
func (r *Recorder) updateExpiredJobs(listing history.Read) {
	isListed := map[string]bool{}
	for _, index := range listing.States {
		isListed[r.history.States[index].Report.JobID] = true
	}
	for _, index := range r.acknowledged {
		if submission := r.history.Submissions[index]; submission.End.Before(listing.Start) {
			if r.isExpired[submission.JobID] = !isListed[submission.JobID]; r.isExpired[submission.JobID] {
				delete(r.unfinished, submission.JobID)
			}
		}
	}
}

func (r *Recorder) getUnfinishedCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.unfinished)
}

// readJobs sends the query that read describes through getJobs, and records the outcome.
func (r *Recorder) readJobs(
	ctx context.Context, read history.Read, wait time.Duration, getJobs func(context.Context, api.JobQuery) (api.JobList, error),
) (api.JobList, error) {
	query := api.JobQuery{JobSelection: api.JobSelection{Developer: api.AllDevelopers}, ChangedAfter: read.ChangedAfter, Wait: wait}
	h, _ := r.GetHistory()
	for _, index := range read.Submissions {
		query.JobIDs = append(query.JobIDs, h.Submissions[index].JobID)
	}
	read.Start = time.Now()
	list, err := getJobs(ctx, query)
	read.End, read.Revision = time.Now(), list.Revision
	if err != nil {
		read.Error, list.Jobs = api.ToError(err), nil
	}
	// The cluster may have the jobs of other users.
	list.Jobs = slices.DeleteFunc(list.Jobs, func(state api.Job) bool { return !strings.HasPrefix(state.Report.Name, r.prefix) })
	hashes := make([]digest.Hash, len(list.Jobs))
	isBeforeUpgrade := h.HasUpgrade && (h.UpgradedAt.IsZero() || read.Start.Before(h.UpgradedAt))
	for index := range list.Jobs {
		state := &list.Jobs[index]
		if isBeforeUpgrade && state.Report.Verdict == "" { // A coordinator of an earlier release sends no verdict.
			state.Report.Verdict = state.Report.GetVerdict()
		}
		encoded, _ := codec.Marshal(state) // It has just been decoded.
		hashes[index] = digest.HashBytes(encoded)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, state := range list.Jobs {
		if _, isKnown := r.stateIndexes[hashes[index]]; !isKnown {
			r.stateIndexes[hashes[index]] = int32(len(r.history.States))
			r.history.States = append(r.history.States, state)
		}
		read.States = append(read.States, r.stateIndexes[hashes[index]])
		if state.IsFinal() && state.Report.Status != report.Cancelled {
			r.isFinal[state.Report.JobID] = true
			delete(r.unfinished, state.Report.JobID)
		}
	}
	if r.history.Retention > 0 && err == nil && len(read.Submissions) == 0 {
		r.updateExpiredJobs(read)
	}
	r.history.Reads = append(r.history.Reads, read)
	return list, err
}
