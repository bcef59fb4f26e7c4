package workload

import (
	"unsafe"

	"lakemoor.example/crashcut/sdk/pattern"
)

// generatePattern shares the bytes that are still in memory, such as those in the trace of an earlier execution.
func generatePattern(label string, length int) string {
	return unsafe.String(unsafe.SliceData(pattern.Cache{}.Generate(label, length)), length)
}
