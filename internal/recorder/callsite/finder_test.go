package callsite

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

var testFinder = Finder{Skip: 1, IsWrapper: func(site trace.Site) bool { return strings.HasSuffix(site.Function, ".callThroughWrappers") }}

//go:noinline
func callThroughWrappers(depth int) trace.Site {
	if depth == 0 {
		return testFinder.FindCaller()
	}
	return callThroughWrappers(depth - 1)
}

func TestFinderAgreesWithGetCallerAtEachDepth(t *testing.T) {
	for range 2 {
		for depth := range 2 * len(returnAddresses{}) {
			first := [2]trace.Site{callThroughWrappers(depth), GetCaller(0)}
			second := [2]trace.Site{callThroughWrappers(depth), GetCaller(0)}
			if first[0] != first[1] || second[0] != second[1] {
				t.Fatalf("depth %d: the sites are %v and %v, expected %v and %v", depth, first[0], second[0], first[1], second[1])
			}
		}
	}
}
