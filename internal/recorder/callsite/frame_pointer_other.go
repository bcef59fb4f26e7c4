//go:build !amd64

package callsite

import "unsafe"

// getFramePointer returns nil, with which a Finder caches nothing.
func getFramePointer() unsafe.Pointer { return nil }
