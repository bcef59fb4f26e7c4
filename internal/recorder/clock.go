package recorder

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// A message takes minimumLatency, plus up to latencyRange at random, plus its time on the link.
const (
	minimumLatency = 50 * time.Microsecond
	latencyRange   = 200 * time.Microsecond
	timePerByte    = time.Nanosecond
)

const (
	// syncLatency is the duration of wire.Host.SyncConcurrently.
	syncLatency = time.Millisecond
	// With virtualClock.hasStalls, one message in stallPeriod takes up to 2^stallExponent times as long.
	stallPeriod, stallExponent = 4, 7
)

// virtualClock runs actions in the order of their virtual time, and of their scheduling on a tie.
type virtualClock struct {
	now           time.Duration
	random        *rand.PCG
	pending       actionHeap
	scheduleCount uint64
	hasStalls     bool
}

type scheduledAction struct {
	time     time.Duration
	sequence uint64
	run      func() error
}

func (c *virtualClock) scheduleAfter(delay time.Duration, run func() error) {
	c.scheduleCount++
	heap.Push(&c.pending, scheduledAction{time: c.now + max(delay, 0), sequence: c.scheduleCount, run: run})
}

// scheduleDelivery runs an action when a message of the given size arrives.
func (c *virtualClock) scheduleDelivery(size int, run func() error) {
	jitter := time.Duration(c.random.Uint64() % uint64(latencyRange))
	if c.hasStalls && c.random.Uint64()%stallPeriod == 0 {
		jitter <<= c.random.Uint64() % (stallExponent + 1)
	}
	c.scheduleAfter(minimumLatency+jitter+time.Duration(size)*timePerByte, run)
}

// runNextAction must be called only while actions are pending.
func (c *virtualClock) runNextAction() error {
	action := c.pending[0]
	heap.Pop(&c.pending)
	c.now = action.time
	return action.run()
}

type actionHeap []scheduledAction

func (h *actionHeap) Len() int      { return len(*h) }
func (h *actionHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *actionHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.time < b.time || a.time == b.time && a.sequence < b.sequence
}

func (h *actionHeap) Push(action any) {
	*h = append(*h, action.(scheduledAction))
}

// Pop drops the last action, which runNextAction has already copied.
func (h *actionHeap) Pop() any {
	(*h)[len(*h)-1] = scheduledAction{}
	*h = (*h)[:len(*h)-1]
	return nil
}
