package heap

import (
	"os"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MappingAlignment is a multiple of the page size of every supported machine.
const MappingAlignment = 64 << 10

// AllocateUninitialized returns length bytes of arbitrary content, and touches only the first.
func AllocateUninitialized(length int) []byte {
	var builder strings.Builder // Grow is the standard library's only allocation that is not cleared.
	builder.Grow(length)
	builder.WriteByte(0) // An empty string has no address.
	return unsafe.Slice(unsafe.StringData(builder.String()), length)
}

// MapFile returns a private mapping of the length bytes of file at offset, which must be a multiple of MappingAlignment.
// It replaces the pages of a heap object, so it lasts exactly as long as any slice of it is reachable.
func MapFile(file *os.File, offset int64, length int) ([]byte, error) {
	object := AllocateUninitialized(length + 2*MappingAlignment)
	start := int(-uintptr(unsafe.Pointer(&object[0])) % MappingAlignment)
	replacePages := func(firstByte *byte, descriptor int, offset int64, flags int) error {
		address := unsafe.Add(unsafe.Pointer(firstByte), start)
		// unix.MmapPtr would convert the result to a pointer into the heap, which the race detector's pointer checks reject.
		_, _, errno := unix.Syscall6(unix.SYS_MMAP, uintptr(address), uintptr(length), unix.PROT_READ|unix.PROT_WRITE,
			uintptr(unix.MAP_FIXED|flags), uintptr(descriptor), uintptr(offset))
		if errno != 0 {
			return os.NewSyscallError("mmap", errno)
		}
		return nil
	}
	// Unlike a cleanup, a finalizer runs before the runtime can reuse the addresses.
	runtime.SetFinalizer(&object[0], func(firstByte *byte) {
		_ = replacePages(firstByte, -1, 0, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // The file's pages are writable too.
	})
	if err := replacePages(&object[0], int(file.Fd()), offset, unix.MAP_PRIVATE); err != nil {
		return nil, err
	}
	return object[start : start+length : start+length], nil
}
