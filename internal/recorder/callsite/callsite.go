// Package callsite finds the source lines of Go code, in a form that unrelated edits do not change.
package callsite

import (
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/sdk/trace"
)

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

// GetCaller returns the line of a calling Go function; skip is as for runtime.Caller. The result
// does not depend on the directory that the program was built in.
func GetCaller(skip int) trace.Site {
	var addresses [1]uintptr
	runtime.Callers(skip+2, addresses[:])
	return Resolve(addresses[0])
}

// Resolve returns the line of a return address.
func Resolve(address uintptr) trace.Site {
	if site, isCached := sitesByAddress.Load(address); isCached {
		return site.(trace.Site)
	}
	frame, _ := runtime.CallersFrames([]uintptr{address}).Next()
	parentPath, symbol := path.Split(strings.TrimPrefix(frame.Function, modulePrefix))
	packageName, _, _ := strings.Cut(symbol, ".")
	site := trace.Site{Function: removeDecoration(symbol), File: path.Base(frame.File), Line: frame.Line}
	if packageName != "main" {
		site.File = path.Join(parentPath, packageName, site.File)
	}
	sitesByAddress.Store(address, site)
	return site
}
