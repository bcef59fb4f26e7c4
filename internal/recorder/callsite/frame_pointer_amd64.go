package callsite

import "unsafe"

// getFramePointer returns the frame of its caller, which holds the frame of the next caller and then the return address.
func getFramePointer() unsafe.Pointer
