package worker

import (
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reserveStepBytes is the size of a huge page.
	reserveStepBytes = 2 << 20
	// reserveHeadroomBytes exceeds what a unit can touch in reservePollInterval.
	reserveHeadroomBytes = 96 << 20
	reservePollInterval  = 10 * time.Millisecond
	// refillDelay is shorter than the time for which a hypervisor keeps free pages.
	refillDelay = 500 * time.Millisecond
)

// memoryReserve keeps pages resident between units, and returns them to the kernel just ahead of the units' demand. A
// hypervisor unmaps pages that stay free for seconds, and touching those costs 70 times more; see journal/memory-reserve.md.
type memoryReserve struct {
	// getFreeBytes returns the machine's free memory.
	getFreeBytes func() int
	changed      chan struct{}

	mutex sync.Mutex
	// The first residentBytes of mapping are resident.
	mapping       []byte
	residentBytes int
	unitCount     int
	// minimumFreeBytes is the free memory that the reserve maintains while unitCount is positive.
	minimumFreeBytes int
}

func readMemorySizes() (totalBytes, freeBytes int) {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It fails only for an invalid address.
	return int(info.Totalram) * int(info.Unit), int(info.Freeram) * int(info.Unit)
}

// GetDefaultReserveBytes returns Config.ReserveBytes for a worker that has its machine to itself.
func GetDefaultReserveBytes() int {
	totalBytes, _ := readMemorySizes()
	return min(1<<30, totalBytes/4)
}

func newMemoryReserve(byteCount int) (_ *memoryReserve, err error) {
	r := &memoryReserve{changed: make(chan struct{}, 1)}
	r.getFreeBytes = func() int { _, freeBytes := readMemorySizes(); return freeBytes }
	byteCount -= byteCount % reserveStepBytes
	if byteCount == 0 {
		return r, nil
	}
	if r.mapping, err = unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return nil, os.NewSyscallError("mmap of the memory reserve", err)
	}
	_ = unix.Madvise(r.mapping, unix.MADV_HUGEPAGE) // A failure only costs time.
	return r, unix.Madvise(r.mapping, unix.MADV_DONTFORK)
}

// addUnits records that count units have started, or if it is negative, ended.
func (r *memoryReserve) addUnits(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unitCount == 0 {
		r.minimumFreeBytes = r.getFreeBytes() + min(reserveHeadroomBytes, r.residentBytes)
		r.releaseBytes(reserveHeadroomBytes)
	}
	r.unitCount += count
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// endUnit delays the refill, which would otherwise take the core from the commit, and be undone by the next unit.
func (r *memoryReserve) endUnit() { time.AfterFunc(refillDelay, func() { r.addUnits(-1) }) }

// releaseBytes requires r.mutex.
func (r *memoryReserve) releaseBytes(byteCount int) {
	remainingBytes := max(0, r.residentBytes-byteCount) / reserveStepBytes * reserveStepBytes
	_ = unix.Madvise(r.mapping[remainingBytes:r.residentBytes], unix.MADV_DONTNEED) // It cannot fail for a private mapping.
	r.residentBytes = remainingBytes
}

// adjustSize takes one step. It reports whether the reserve has grown, and whether a unit runs.
func (r *memoryReserve) adjustSize() (hasGrown, isBusy bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	freeBytes := r.getFreeBytes()
	excessBytes, isBusy := freeBytes-r.minimumFreeBytes, r.unitCount > 0
	if isBusy && excessBytes < 0 {
		r.releaseBytes(-excessBytes)
	}
	if r.residentBytes == len(r.mapping) || freeBytes < len(r.mapping) || isBusy && excessBytes < reserveHeadroomBytes {
		return false, isBusy
	}
	for end := r.residentBytes + reserveStepBytes; r.residentBytes < end; r.residentBytes += os.Getpagesize() {
		r.mapping[r.residentBytes] = 1
	}
	return true, isBusy
}

// followDemand adjusts the reserve until ctx ends, and then frees it.
func (r *memoryReserve) followDemand(ctx context.Context) {
	if len(r.mapping) == 0 {
		return
	}
	for ctx.Err() == nil {
		var poll <-chan time.Time
		if hasGrown, isBusy := r.adjustSize(); hasGrown {
			continue
		} else if isBusy {
			poll = time.After(reservePollInterval)
		}
		select {
		case <-ctx.Done():
		case <-r.changed:
		case <-poll:
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = unix.Munmap(r.mapping) // It cannot fail for the result of Mmap.
	r.mapping, r.residentBytes = nil, 0
}
