//go:build !amd64

package observer

// IsSupported is whether the observer knows the system calls and registers of this architecture.
const IsSupported = false
