package pattern

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A paged stream is a range of inaccessible addresses. The first access to one of its blocks raises SIGSEGV, and handleFault
// then generates the block in the oldest frame, and maps that frame there. See journal/large-jobs.md.
const (
	// blockSize is the default stripe size, because readers often follow one stripe.
	blockSize  = 1 << blockShift
	blockShift = 16
	frameCount = 1024
	arenaSize  = 1 << 38
)

// pageTableEntry describes one block of the arena.
type pageTableEntry struct{ counter, isResident uint64 }

// pagerState is the part of the pager that handleFault uses.
type pagerState struct {
	// arena holds the streams, and its length ends after the last. frames is a mapping of frameDescriptor.
	arena, frames, pageTable []byte
	frameDescriptor          int
	// runtimeHandler receives every other fault.
	runtimeHandler uintptr

	// Only handleFault accesses the rest, while it holds isLocked. owners has the pageTableEntry index plus 1 of each frame, or 0.
	isLocked, nextFrame uint64
	owners              [frameCount]uint64
}

var (
	pager pagerState
	// pagedStreams is indexed by the first counter. Its mutex also serializes additions to pager.arena.
	pagedStreams = struct {
		sync.Mutex
		byCounter map[uint64][]byte
	}{byCounter: map[uint64][]byte{}}
)

// handleFault is a signal handler with the C calling convention, and getFaultHandler returns its address.
func handleFault()
func getFaultHandler() uintptr

var startPager = sync.OnceValue(func() (err error) {
	const reservation = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	if pager.frameDescriptor, err = unix.MemfdCreate("crashcut-patterns", unix.MFD_CLOEXEC); err != nil {
		return err
	}
	arena, arenaErr := unix.Mmap(-1, 0, arenaSize, unix.PROT_NONE, reservation)
	pageTable, tableErr := unix.Mmap(-1, 0, arenaSize/blockSize*int(unsafe.Sizeof(pageTableEntry{})), unix.PROT_READ|unix.PROT_WRITE, reservation)
	frames, framesErr := unix.Mmap(pager.frameDescriptor, 0, frameCount*blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(arenaErr, tableErr, framesErr, unix.Fallocate(pager.frameDescriptor, 0, 0, frameCount*blockSize)); err != nil {
		return err
	}
	pager.arena, pager.pageTable, pager.frames = arena[:0], pageTable, frames
	// The runtime's flags, mask and restorer stay, so the handler runs on the signal stack with all signals blocked.
	var action struct{ handler, flags, restorer, mask uintptr }
	const maskSize = unsafe.Sizeof(action.mask)
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), 0, uintptr(unsafe.Pointer(&action)), maskSize, 0, 0)
	if pager.runtimeHandler, action.handler = action.handler, getFaultHandler(); errno == 0 {
		_, _, errno = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), uintptr(unsafe.Pointer(&action)), 0, maskSize, 0, 0)
	}
	if errno != 0 {
		return errno
	}
	return nil
})

// getPagedStream is GetStream without generating anything. It returns nil if the process cannot map the stream, or if
// that is new and mayAdd is false.
func getPagedStream(counter uint64, length int, mayAdd bool) []byte {
	pagedStreams.Lock()
	defer pagedStreams.Unlock()
	if stream := pagedStreams.byCounter[counter]; len(stream) >= length {
		return stream[:length:length]
	}
	start, blockCount := len(pager.arena), (length+blockSize-1)/blockSize
	if !mayAdd || startPager() != nil || blockCount*blockSize > arenaSize-start {
		return nil
	}
	entries := unsafe.Slice((*pageTableEntry)(unsafe.Pointer(&pager.pageTable[0])), arenaSize/blockSize)[start/blockSize:]
	for index := range blockCount {
		entries[index].counter = counter + uint64(index*blockSize/WordSize)
	}
	pager.arena = pager.arena[:start+blockCount*blockSize]
	pagedStreams.byCounter[counter] = pager.arena[start:]
	return pager.arena[start:][:length:length]
}
