package heap

import (
	"sync"

	"golang.org/x/sys/unix"
)

// zeros is a mapping that is never written, and so takes neither memory nor a share of the heap.
var zeros struct {
	sync.Mutex
	data []byte
}

// GetZeros returns length immutable zero bytes.
func GetZeros(length int) []byte {
	const minimumLength = 16 << 20
	zeros.Lock()
	defer zeros.Unlock()
	if length > len(zeros.data) {
		data, err := unix.Mmap(-1, 0, max(length, 2*len(zeros.data), minimumLength), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return make([]byte, length)
		}
		zeros.data = data
	}
	return zeros.data[:length:length]
}
