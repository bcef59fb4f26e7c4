// Package recorder traces a storage system: the disk calls of its servers, the messages between
// clients and servers, and the calls of its clients. docs/porting.md shows how to use it.
//
// Record runs all ranks as coroutines and delivers one message at a time, in the order of a
// seeded virtual clock, so equal programs, servers and seeds give equal traces.
package recorder

import (
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// The trace types that a recording fills in.
type (
	// Trace is one recorded execution.
	Trace = trace.Trace
	// Server describes the disk of one server.
	Server = trace.Server
	// Call is one successful call of a client.
	Call = trace.Call
	// Site is a source line.
	Site = trace.Site
)

// MaximumRankCount limits the ranks of one job.
const MaximumRankCount = 2048

// Rank is one member of a parallel job: its network, its peers and its tracer. It is not safe for
// concurrent use.
type Rank interface {
	wire.Network

	GetIndex() int
	GetCount() int
	// AllGather waits until all ranks have called it with the same name, and returns their values
	// in rank order. The caller must not change them.
	AllGather(name string, value []byte) ([][]byte, error)

	// BeginCall starts a client call at a source line. Calls may nest.
	BeginCall(name string, site Site)
	// EndCall ends the innermost call. It takes the paths, offset, data and IDs from details, and
	// retains details.Data. A call that was not successful is left out of the trace.
	EndCall(details Call, isSuccessful bool)
	// Mark records that the program has reached a label.
	Mark(label string)
}

const modulePrefix = "lakemoor.example/crashcut/"

var sitesByAddress sync.Map

// removeDecoration removes the parts of a Go symbol that unrelated edits would change.
func removeDecoration(symbol string) string {
	for {
		prefix := strings.TrimRight(symbol, "0123456789")
		index := strings.LastIndexAny(prefix, ".-")
		if prefix == symbol || index < 0 || !slices.Contains([]string{".func", ".", "-range"}, prefix[index:]) {
			break
		}
		symbol = prefix[:index]
	}
	for _, decoration := range []string{"[...]", "(", "*", ")"} {
		symbol = strings.ReplaceAll(symbol, decoration, "")
	}
	return symbol
}

// GetCallerSite returns the line of a calling Go function; skip is as for runtime.Caller. The result
// does not depend on the directory that the program was built in.
func GetCallerSite(skip int) Site {
	var addresses [1]uintptr
	runtime.Callers(skip+2, addresses[:])
	return getSite(addresses[0])
}

// getSite returns the line of a return address.
func getSite(address uintptr) Site {
	if site, isCached := sitesByAddress.Load(address); isCached {
		return site.(Site)
	}
	frame, _ := runtime.CallersFrames([]uintptr{address}).Next()
	parentPath, symbol := path.Split(strings.TrimPrefix(frame.Function, modulePrefix))
	packageName, _, _ := strings.Cut(symbol, ".")
	site := Site{Function: removeDecoration(symbol), File: path.Base(frame.File), Line: frame.Line}
	if packageName != "main" {
		site.File = path.Join(parentPath, packageName, site.File)
	}
	sitesByAddress.Store(address, site)
	return site
}
