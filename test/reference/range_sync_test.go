package reference_test

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/reference"
)

func countStates(t *testing.T, recorded *trace.Trace) string {
	t.Helper()
	graph, err := persistence.Build(recorded)
	if err != nil {
		t.Fatal(err)
	}
	return statespace.CountStates(graph).String()
}

func TestRangeSyncForcesOnlyTheDataOfItsPages(t *testing.T) {
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: make([]byte, 3*trace.PageSize)}}
	writePage := func(page int64) trace.Event {
		return trace.Event{Op: trace.Write, Path: "/f", Offset: page * trace.PageSize, Data: []byte("new")}
	}
	// Page 2 persists only with the pages that the sync forces, which gives 4 states plus 1, 2 or 4.
	for _, test := range []struct {
		offset, length int64
		expected       string
	}{{0, 0, "5"}, {trace.PageSize - 1, 2, "5"}, {trace.PageSize + 100, 1, "6"}, {0, trace.PageSize, "6"}, {2 * trace.PageSize, 1, "8"}} {
		sync := trace.Event{Op: trace.Fdatasync, Path: "/f", Offset: test.offset, Length: test.length}
		recorded := tracetest.NewSingleServer(trace.DefaultModel, setup, []trace.Event{writePage(0), writePage(1), sync, writePage(2)})
		if actual := countStates(t, recorded); actual != test.expected {
			t.Errorf("offset %d, length %d: %s states, expected %s", test.offset, test.length, actual, test.expected)
		}
	}
}

func TestStateCountsWithRangeSyncsMatchStatespace(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		servers := tracetest.DrawServers(random, 1, persistence.GetModelNames())
		recorded := tracetest.Generate(random, tracetest.Options{Servers: servers, EventCount: 8, HasConcurrentSyncs: seed%2 == 0, HasRangeSyncs: true})
		space, err := reference.EnumerateStates(recorded, reference.Limits{StateCount: 500, PairCount: 5000})
		if errors.Is(err, reference.ErrTooLarge) {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		checkedCount++
		if actual := countStates(t, recorded); actual != strconv.Itoa(len(space.States)) {
			t.Errorf("seed %d: statespace counts %s states, the reference %d", seed, actual, len(space.States))
		}
	}
	if checkedCount < 500 {
		t.Errorf("checked %d traces, expected at least 500", checkedCount)
	}
}
