package heap

import (
	"runtime"
	"sync"
	"unsafe"
	"weak"
)

// minimumCachedLength is the length below which computing bytes costs less than a weak pointer.
const minimumCachedLength = 16 << 10

// WeakCache finds immutable byte slices that are still in memory, and keeps none of them alive. Slices with one key
// must be prefixes of each other. It is safe for concurrent use.
type WeakCache[K comparable] struct {
	// entries maps a K to a weakSlice.
	entries sync.Map
}

type weakSlice struct {
	firstByte weak.Pointer[byte]
	length    int
}

// GetBytes returns length bytes for key, from compute unless they are cached. compute may return nil.
func (c *WeakCache[K]) GetBytes(key K, length int, compute func() []byte) []byte {
	if length < minimumCachedLength {
		return compute()
	}
	if value, isCached := c.entries.Load(key); isCached && value.(weakSlice).length >= length {
		if firstByte := value.(weakSlice).firstByte.Value(); firstByte != nil {
			return unsafe.Slice(firstByte, length)
		}
	}
	data := compute()
	if data != nil {
		entry := weakSlice{weak.Make(&data[0]), len(data)}
		c.entries.Store(key, entry)
		runtime.AddCleanup(&data[0], func(key K) { c.entries.CompareAndDelete(key, entry) }, key)
	}
	return data
}
