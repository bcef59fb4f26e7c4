package callsite

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"lakemoor.example/crashcut/sdk/trace"
)

// returnAddresses are those of the innermost frames of a stack, followed by zeros.
type returnAddresses [8]uintptr

// Finder finds the innermost caller outside some wrappers. It caches the result by the return addresses on the stack, because
// following frame pointers is 20 times faster than runtime.Callers. It is safe for concurrent use.
type Finder struct {
	// Skip is as for runtime.Caller in the function that calls FindCaller.
	Skip      int
	IsWrapper func(trace.Site) bool

	mutex sync.Mutex
	sites map[returnAddresses]trace.Site
}

// FindCaller returns the first line, from f.Skip on, for which f.IsWrapper is false.
//
//go:noinline
func (f *Finder) FindCaller() trace.Site {
	var key returnAddresses
	frame := getFramePointer()
	for index := 0; index < len(key) && frame != nil; index++ {
		key[index] = *(*uintptr)(unsafe.Add(frame, unsafe.Sizeof(frame)))
		frame = *(*unsafe.Pointer)(frame)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if site, isCached := f.sites[key]; isCached {
		return site
	}
	var address [1]uintptr
	for skip := f.Skip + 2; ; skip++ {
		address[0] = 0
		runtime.Callers(skip, address[:])
		site := Resolve(address[0])
		if f.IsWrapper(site) {
			continue
		}
		if key.reachesFunctionOf(address[0]) {
			if f.sites == nil {
				f.sites = map[returnAddresses]trace.Site{}
			}
			f.sites[key] = site
		}
		return site
	}
}

// reachesFunctionOf reports whether one of a returns to the same function as address. Only then does a determine that frame.
func (a returnAddresses) reachesFunctionOf(address uintptr) bool {
	expected := runtime.FuncForPC(address - 1)
	return expected != nil && slices.ContainsFunc(a[:], func(other uintptr) bool {
		function := runtime.FuncForPC(other - 1)
		return function != nil && function.Entry() == expected.Entry()
	})
}
