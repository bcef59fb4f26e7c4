package recorder

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only one of the recorder and its servers runs at a time. On one processor, a message is a context switch; between
// two it is an interrupt and a wake-up from idle, which cost several times as much. See journal/recording-speed.md.

const (
	// pinningPeriod is how long the processes stay on one processor before the kernel may select a less busy one.
	pinningPeriod = 25 * time.Millisecond
	anyProcessor  = -1
)

// threadPinner confines the threads of this process that send messages to one processor. A failure only costs time.
type threadPinner struct {
	mutex sync.Mutex
	// isEnabled is set by TuneProcess.
	isEnabled bool
	permitted unix.CPUSet
	processor int
	threadIDs []int
	// isReleased is set until a message has been sent without confinement.
	isReleased bool
}

var pinner = threadPinner{processor: anyProcessor}

// selectProcessor confines the calling thread of the recorder, and returns its processor or anyProcessor.
func (p *threadPinner) selectProcessor() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isEnabled || p.isReleased {
		p.isReleased = false
		return anyProcessor
	}
	processor := uint32(p.processor)
	if p.processor == anyProcessor {
		if _, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&processor)), 0, 0); errno != 0 {
			return anyProcessor
		}
		time.AfterFunc(pinningPeriod, p.releaseThreads)
	}
	p.pinThread(int(processor))
	return p.processor
}

// pinThread confines the calling thread to processor.
func (p *threadPinner) pinThread(processor int) {
	if processor == anyProcessor {
		return
	}
	if processor != p.processor {
		p.processor, p.threadIDs = processor, p.threadIDs[:0]
	}
	if threadID := unix.Gettid(); !slices.Contains(p.threadIDs, threadID) {
		var set unix.CPUSet
		set.Set(processor)
		_ = unix.SchedSetaffinity(threadID, &set)
		p.threadIDs = append(p.threadIDs, threadID)
	}
}

func (p *threadPinner) releaseThreads() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, threadID := range p.threadIDs {
		_ = unix.SchedSetaffinity(threadID, &p.permitted)
	}
	p.processor, p.isReleased = anyProcessor, true
}
