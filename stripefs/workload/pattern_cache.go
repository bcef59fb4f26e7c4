package workload

import (
	"sync"
	"unsafe"
	"weak"

	"lakemoor.example/crashcut/sdk/pattern"
)

// minimumCachedLength is the length below which generating a pattern costs less than a weak pointer.
const minimumCachedLength = 4096

// patternCache finds the results of io.pattern that are still in memory, such as those in the trace of an
// earlier execution. It keeps none of them alive, and is safe for concurrent use.
type patternCache struct {
	// firstBytes maps a patternKey to a weak.Pointer[byte].
	firstBytes sync.Map
}

type patternKey struct {
	label  string
	length int
}

func (c *patternCache) generatePattern(label string, length int) string {
	if length < minimumCachedLength {
		return string(pattern.Generate(label, length))
	}
	key := patternKey{label, length}
	var firstByte *byte
	if cached, isCached := c.firstBytes.Load(key); isCached {
		firstByte = cached.(weak.Pointer[byte]).Value()
	}
	if firstByte == nil {
		firstByte = &pattern.Generate(label, length)[0]
		c.firstBytes.Store(key, weak.Make(firstByte))
	}
	return unsafe.String(firstByte, length)
}
