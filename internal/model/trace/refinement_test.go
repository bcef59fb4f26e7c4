package trace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

// listOrderedPairs returns the processes and offsets of each two disk calls of drawMessages that are ordered.
func listOrderedPairs(t trace.Indexed) (pairs [][4]int64) {
	for a, first := range t.Events {
		for b, second := range t.Events {
			if first.Op.IsDiskCall() && second.Op.IsDiskCall() && t.Order.HappensBefore(int32(a), int32(b)) {
				pairs = append(pairs, [4]int64{int64(first.Process), first.Offset, int64(second.Process), second.Offset})
			}
		}
	}
	return pairs
}

func drawIndexedTrace(t *testing.T, random *rand.Rand, serverCount int) trace.Indexed {
	t.Helper()
	drawn := drawMessages(random)
	drawn.Servers = make([]trace.Server, serverCount)
	drawn.Calls = []trace.Call{{Parent: trace.None}}
	indexed, err := trace.IndexTrace(drawn)
	if err != nil {
		t.Fatal(err)
	}
	return indexed
}

func TestRefinementKeepsEachOrderAndAddsNoneBetweenRanks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, serverCount := range []int{1, 3} {
		counts := map[bool]int{}
		for range 2000 {
			explored, other := drawIndexedTrace(t, random, serverCount), drawIndexedTrace(t, random, serverCount)
			exploredPairs, otherPairs := listOrderedPairs(explored), listOrderedPairs(other)
			isLost := func(pair [4]int64) bool { return !slices.Contains(otherPairs, pair) }
			isNewBetweenRanks := func(pair [4]int64) bool {
				return min(pair[0], pair[2]) >= int64(serverCount) && !slices.Contains(exploredPairs, pair)
			}
			expected := !slices.ContainsFunc(exploredPairs, isLost) && !slices.ContainsFunc(otherPairs, isNewBetweenRanks)
			if actual := RefinesAny(other, []Skeleton{*NewSkeleton(explored)}); actual != expected {
				t.Fatalf("with %d servers, RefinesAny is %t for the order %v and the explored order %v", serverCount, actual, otherPairs, exploredPairs)
			}
			counts[expected]++
		}
		if min(counts[false], counts[true]) < 50 {
			t.Errorf("with %d servers, the results have the counts %v, expected at least 50 of each", serverCount, counts)
		}
	}
}

func TestRefinementNeedsEqualDiskCallsApartFromTheFilesOfAStart(t *testing.T) {
	start := trace.Event{Op: trace.Create, Call: trace.None, Path: "/format"}
	for name, c := range map[string]struct {
		modify   func(*Trace)
		expected bool
	}{
		"boot record":     {func(t *Trace) { t.Setup = append(t.Setup, trace.Event{Op: trace.Setxattr, Path: "/format"}) }, true},
		"other setup":     {func(t *Trace) { t.Setup = append(t.Setup, trace.Event{Op: trace.Create, Path: "/journal"}) }, false},
		"later record":    {func(t *Trace) { t.Events = append(t.Events, trace.Event{Op: trace.Setxattr, Path: "/format"}) }, false},
		"other offset":    {func(t *Trace) { t.Events[len(t.Events)-1].Offset++ }, false},
		"other call":      {func(t *Trace) { t.Calls[0].Path = "/other" }, false},
		"concurrent sync": {func(t *Trace) { t.Events[len(t.Events)-1].ConcurrentCount = 1 }, false},
	} {
		explored := drawIndexedTrace(t, rand.New(rand.NewPCG(1, 2)), 3)
		explored.Setup = []trace.Event{start}
		skeleton := NewSkeleton(explored)
		c.modify(explored.Trace)
		modified, err := trace.IndexTrace(explored.Trace)
		if err != nil {
			t.Fatal(err)
		}
		if actual := RefinesAny(modified, []Skeleton{*skeleton}); actual != c.expected {
			t.Errorf("%s: RefinesAny is %t, expected %t", name, actual, c.expected)
		}
	}
}
