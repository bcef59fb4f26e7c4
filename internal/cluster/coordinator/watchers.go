package coordinator

import (
	"slices"
	"sync"
)

// jobWatchers wakes the requests that wait for jobs to become final. It is safe for concurrent use.
type jobWatchers struct {
	mutex sync.Mutex
	// channels is indexed by job ID.
	channels map[string][]chan struct{}
}

// watchJobs returns a channel that receives a value when one of the jobs becomes final, until stop is called.
func (w *jobWatchers) watchJobs(jobIDs []string) (finished <-chan struct{}, stop func()) {
	channel := make(chan struct{}, 1)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.channels == nil {
		w.channels = map[string][]chan struct{}{}
	}
	for _, id := range jobIDs {
		w.channels[id] = append(w.channels[id], channel)
	}
	return channel, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, id := range jobIDs {
			w.channels[id] = slices.DeleteFunc(w.channels[id], func(other chan struct{}) bool { return other == channel })
			if len(w.channels[id]) == 0 {
				delete(w.channels, id)
			}
		}
	}
}

func (w *jobWatchers) notifyWatchers(jobID string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, channel := range w.channels[jobID] {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
}
