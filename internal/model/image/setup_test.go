package image

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/test/testutil"
)

func TestJoinedSetupBuildsTheSameImageWithFewerWrites(t *testing.T) {
	newBuilder := func(setup []trace.Event) (*Builder, persistence.Set) {
		graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, setup, nil)))(t)
		return NewBuilder(graph), graph.NewSet()
	}
	source := slices.Concat(pattern.Generate("a", 50000), make([]byte, 10000), pattern.Generate("b", 50000))
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		setup := []trace.Event{{Op: trace.Create, Path: "/file"}}
		for range 4 {
			data := source[random.IntN(30000) : len(source)-random.IntN(30000)]
			setup = append(setup, trace.Event{Op: trace.Truncate, Path: "/file", Offset: random.Int64N(200000)},
				trace.Event{Op: trace.Write, Path: "/file", Offset: random.Int64N(100000), Data: data})
		}
		builder, state := newBuilder(setup)
		joined, separate := builder.Build(state).AppendJoinedSetup(nil, 0, nil), builder.Build(state).AppendSetup(nil, 0, nil)
		rebuilder, rebuiltState := newBuilder(joined)
		if rebuilder.Hash(rebuiltState) != builder.Hash(state) || len(joined) >= len(separate) {
			t.Fatalf("seed %d: the %d joined events build another image, or are not fewer than %d", seed, len(joined), len(separate))
		}
	}
}
