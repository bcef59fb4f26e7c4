package ledger

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Copying a full ledger would stop the commits for a second. A View copies only pointers, and Apply saves each job for the open
// views before it changes it; see journal/large-ledger.md.

// viewChunkLength is the number of jobs that a reader copies while Apply waits.
const viewChunkLength = 128

// View is the ledger at one revision. Its methods may run concurrently with Apply, and the first call closes it.
type View struct {
	// state shares the jobs with the ledger, so only iterateJobs may read them.
	state state
	views *viewSet
	// savedJobs has the former content of the jobs that have changed.
	savedJobs map[*Job]*Job
	// savedAges is nil until an Aging, and then has the former Age of each job.
	savedAges []time.Duration
}

// viewSet has the open views of a ledger. Apply holds mutex.
type viewSet struct {
	mutex sync.Mutex
	open  []*View
}

// OpenView counts as a reader. The caller must call exactly one method of the result.
func (l *Ledger) OpenView() *View {
	l.views.mutex.Lock()
	defer l.views.mutex.Unlock()
	captured := l.state
	captured.Jobs = slices.Clone(l.Jobs)
	captured.Revoked = maps.Clone(l.Revoked)
	captured.Draining = maps.Clone(l.Draining)
	captured.DefectiveWorkers = maps.Clone(l.DefectiveWorkers)
	captured.Workers = maps.Clone(l.Workers)
	captured.WorkerLosses = slices.Clone(l.WorkerLosses)
	captured.ControlKeys = slices.Clone(l.ControlKeys)
	captured.SiblingGroups = slices.Clone(l.SiblingGroups)
	captured.Declarations = slices.Clone(l.Declarations)
	captured.Leaderships = slices.Clone(l.Leaderships)
	captured.Batches = nil
	for _, b := range l.Batches {
		b.isShared = true
		captured.Batches = append(captured.Batches, new(*b))
	}
	view := &View{state: captured, views: &l.views, savedJobs: map[*Job]*Job{}}
	l.views.open = append(l.views.open, view)
	return view
}

// GetRevision does not close the view.
func (v *View) GetRevision() uint64 { return v.state.Revision }

// clone returns a copy that no change of j affects. Summary.Merge copies on write.
func (j *Job) clone() Job {
	clone := *j
	clone.Tree = j.Clone()
	clone.InlineBlobs = maps.Clone(j.InlineBlobs)
	return clone
}

// saveJobs must precede each change of records, other than that of their ages by an Aging.
func (s *viewSet) saveJobs(records ...*Job) {
	for _, view := range s.open {
		for _, record := range records {
			if view.savedJobs[record] == nil {
				view.savedJobs[record] = new(record.clone())
			}
		}
	}
}

// saveAges must precede an Aging.
func (s *viewSet) saveAges() {
	for _, view := range s.open {
		if view.savedAges != nil {
			continue
		}
		view.savedAges = make([]time.Duration, len(view.state.Jobs))
		for index := range view.state.Jobs {
			view.savedAges[index] = view.getJob(index).Age
		}
	}
}

// getJob requires the mutex of v.views.
func (v *View) getJob(index int) *Job {
	if saved := v.savedJobs[v.state.Jobs[index]]; saved != nil {
		return saved
	}
	return v.state.Jobs[index]
}

// iterateJobs yields the jobs in order of submission, and closes the view. Each pointer is valid until the next.
func (v *View) iterateJobs(yield func(*Job) bool) {
	defer func() {
		v.views.mutex.Lock()
		defer v.views.mutex.Unlock()
		v.views.open = slices.DeleteFunc(v.views.open, func(other *View) bool { return other == v })
	}()
	var chunk []Job
	for start := 0; start < len(v.state.Jobs); start += viewChunkLength {
		chunk = chunk[:0]
		v.views.mutex.Lock()
		for index := start; index < min(start+viewChunkLength, len(v.state.Jobs)); index++ {
			chunk = append(chunk, v.getJob(index).clone())
			if v.savedAges != nil {
				chunk[len(chunk)-1].Age = v.savedAges[index]
			}
		}
		v.views.mutex.Unlock()
		for index := range chunk {
			if !yield(&chunk[index]) {
				return
			}
		}
	}
}
