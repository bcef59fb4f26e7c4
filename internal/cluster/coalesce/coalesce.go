// Package coalesce merges concurrent calls into batches, so that they share one request or one sync.
package coalesce

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// maximumDelay is how long the next batch waits for the previous one. It keeps one slow item from
// delaying the items of later batches.
const maximumDelay = 250 * time.Millisecond

// Queue starts a batch at once when it is idle, and otherwise collects items until the previous batch
// has finished. It is safe for concurrent use.
type Queue[Item, Result any] struct {
	maximumItemCount int
	processBatch     func([]Item) ([]Result, error)

	mutex sync.Mutex
	// waiting has the batches that have not started, oldest first. Only the last may have room.
	waiting       []*batch[Item, Result]
	isDispatching bool
}

type batch[Item, Result any] struct {
	items []Item
	// finished is closed when results or err is set.
	finished chan struct{}
	results  []Result
	err      error
}

// NewQueue returns a queue whose batches have at most maximumItemCount items. processBatch returns one
// result per item, or an error for all of them. Its calls may overlap.
func NewQueue[Item, Result any](maximumItemCount int, processBatch func([]Item) ([]Result, error)) *Queue[Item, Result] {
	return &Queue[Item, Result]{maximumItemCount: maximumItemCount, processBatch: processBatch}
}

// ProcessItem returns the result of item in a batch that starts after the call. The end of ctx ends
// only the wait: the item is still processed.
func (q *Queue[Item, Result]) ProcessItem(ctx context.Context, item Item) (result Result, err error) {
	joined, index := q.addItem(item)
	select {
	case <-ctx.Done():
		return result, context.Cause(ctx)
	case <-joined.finished:
	}
	if joined.err != nil {
		return result, joined.err
	}
	return joined.results[index], nil
}

func (q *Queue[Item, Result]) addItem(item Item) (joined *batch[Item, Result], index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 || len(q.waiting[len(q.waiting)-1].items) == q.maximumItemCount {
		q.waiting = append(q.waiting, &batch[Item, Result]{finished: make(chan struct{})})
	}
	joined = q.waiting[len(q.waiting)-1]
	joined.items = append(joined.items, item)
	if !q.isDispatching {
		q.isDispatching = true
		go q.dispatchBatches()
	}
	return joined, len(joined.items) - 1
}

// takeBatches removes all waiting batches. If there is none, the dispatcher must return.
func (q *Queue[Item, Result]) takeBatches() (taken []*batch[Item, Result]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.waiting = q.waiting, nil
	q.isDispatching = len(taken) > 0
	return taken
}

func (q *Queue[Item, Result]) dispatchBatches() {
	for taken := q.takeBatches(); len(taken) > 0; taken = q.takeBatches() {
		for _, current := range taken {
			go q.runBatch(current)
		}
		select {
		case <-taken[0].finished:
		case <-time.After(maximumDelay):
		}
	}
}

func (q *Queue[Item, Result]) runBatch(current *batch[Item, Result]) {
	defer close(current.finished)
	current.results, current.err = q.processBatch(current.items)
	if current.err == nil && len(current.results) != len(current.items) {
		current.err = fmt.Errorf("a batch of %d items has %d results", len(current.items), len(current.results))
	}
}
