// Package crashdump shortens what a Go program prints when it dies.
package crashdump

import (
	"regexp"
	"sync"
)

var getMemoryErrorPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?ms)^(runtime: [^\n]*\n)*fatal error: [^\n]*` +
		`(out of memory|cannot allocate memory|failed to reserve|too many address space collisions).*`)
})

// Summarize replaces the runtime's report of exhausted memory in output by one line. Its stacks say nothing about the cause.
func Summarize(output string) string {
	return getMemoryErrorPattern().ReplaceAllLiteralString(output, "out of memory; raise the memory limit, or reduce the workload's data")
}
