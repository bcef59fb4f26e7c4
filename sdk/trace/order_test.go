package trace_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestHappensBeforeMatchesTransitiveClosure(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		servers := tracetest.DrawServers(random, 3, []string{trace.DefaultModel})
		recorded := tracetest.Generate(random, tracetest.Options{Servers: servers, ClientCount: 3, EventCount: 80, HasUnindexedClients: seed%2 == 0})
		order, err := trace.BuildOrder(recorded)
		if err != nil {
			t.Fatal(err)
		}
		if isPartial := order.GetIndexedCount() < len(recorded.Processes); isPartial != (seed%2 == 0) {
			t.Fatalf("seed %d: %d of %d processes are indexed", seed, order.GetIndexedCount(), len(recorded.Processes))
		}
		var drawn []int32
		for range random.IntN(12) {
			drawn = append(drawn, random.Int32N(80))
		}
		expected := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(drawn))), func(event int32) bool {
			return slices.ContainsFunc(drawn, func(other int32) bool { return other != event && order.HappensBefore(other, event) })
		})
		if earliest := order.KeepEarliest(drawn); !slices.Equal(earliest, expected) {
			t.Fatalf("seed %d: the earliest events are %v, expected %v", seed, earliest, expected)
		}
		events := recorded.Events
		for a := range events {
			isReached := map[int]bool{a: true}
			for b, target := range events {
				for middle, source := range events[:b] {
					isMessage := source.Op == trace.Send && target.Op == trace.Receive && source.Message == target.Message
					if isReached[middle] && (source.Process == target.Process || isMessage) {
						isReached[b] = true
					}
				}
				if process := events[a].Process; process != target.Process && (int32(a) <= order.GetClock(int32(b))[process]) != isReached[b] {
					t.Fatalf("seed %d: the clock of %d has the wrong element for %d", seed, b, a)
				}
				if order.HappensBefore(int32(a), int32(b)) != isReached[b] {
					t.Fatalf("seed %d: HappensBefore(%d, %d) is not %v", seed, a, b, isReached[b])
				}
			}
		}
	}
}

func TestBuildRejectsInvalidMessages(t *testing.T) {
	send, receive := trace.Event{Op: trace.Send}, trace.Event{Op: trace.Receive, Process: 1}
	for expected, events := range map[string][]trace.Event{
		"event 0: message 0 is received without an earlier send": {receive, send},
		"event 1: message 0 is sent twice":                       {send, send},
		"event 2: message 0 is received twice":                   {send, receive, receive},
	} {
		_, err := trace.BuildOrder(&trace.Trace{Processes: []string{"a", "b"}, Events: events})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
