package persistence

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/result/report"
)

func buildGraph(t testing.TB, recorded *trace.Trace) *Graph {
	t.Helper()
	graph, err := Build(recorded)
	if err != nil {
		t.Fatal(err)
	}
	return graph
}

func generateGraph(t *testing.T, seed uint64) (*Graph, *rand.Rand) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	return buildGraph(t, tracetest.Generate(random, tracetest.Options{
		Servers:     tracetest.DrawServers(random, 1+random.IntN(3), GetModelNames()),
		ClientCount: random.IntN(3), EventCount: 5 + random.IntN(70), HasConcurrentSyncs: seed%2 == 0, HasRangeSyncs: seed%3 == 0,
		HasUnindexedClients: seed%5 < 2,
	})), random
}

// computeAncestors returns the reflexive transitive closure of the edges.
func computeAncestors(g *Graph, getPredecessors func(Node) []Node) []Set {
	ancestors := make([]Set, g.GetNodeCount())
	for node := range Node(len(ancestors)) {
		ancestors[node] = g.NewSet()
		ancestors[node].Add(node)
		for _, predecessor := range getPredecessors(node) {
			for index, word := range ancestors[predecessor] {
				ancestors[node][index] |= word
			}
		}
	}
	return ancestors
}

func TestPrecedesMatchesTransitiveClosure(t *testing.T) {
	for seed := range uint64(600) {
		g, _ := generateGraph(t, seed)
		ancestors, chains := computeAncestors(g, g.GetPredecessors), map[int32][]Node{}
		for b := range Node(len(ancestors)) {
			cut := g.FindCut([]Node{b})
			for a := range Node(len(ancestors)) {
				if !g.IsPersist(a) && cut.Contains(g.GetEvent(a)) != ancestors[b].Contains(a) {
					t.Fatalf("seed %d: the cut of node %d has the wrong value for node %d", seed, b, a)
				}
				if g.Precedes(a, b) != ancestors[b].Contains(a) {
					t.Fatalf("seed %d: Precedes(%d, %d) is %v", seed, a, b, g.Precedes(a, b))
				}
			}
			chain, position := g.GetChain(b)
			if int(position) != len(chains[chain]) || position > 0 && !ancestors[b].Contains(chains[chain][position-1]) {
				t.Fatalf("seed %d: node %d at position %d does not continue the chain %v", seed, b, position, chains[chain])
			}
			chains[chain] = append(chains[chain], b)
		}
	}
}

func TestSharedSideClocksMatchTransitiveClosure(t *testing.T) {
	defer func(original int) { minSharedClockLength = original }(minSharedClockLength)
	minSharedClockLength = 1
	TestPrecedesMatchesTransitiveClosure(t)
	TestClassMatchesClosures(t)
}

func TestClassMatchesClosures(t *testing.T) {
	type snapshot struct {
		mark    int
		in, out Set
	}
	for seed := range uint64(400) {
		g, random := generateGraph(t, seed)
		class := g.NewClass()
		stack := []snapshot{{class.GetMark(), g.NewSet(), g.NewSet()}}
		for range 60 {
			top, node := stack[len(stack)-1], Node(random.IntN(g.GetNodeCount()))
			in, out := slices.Clone(top.in), slices.Clone(top.out)
			switch choice := random.IntN(7); {
			case choice == 0:
				stack = stack[:1+random.IntN(len(stack))]
				class.Undo(stack[len(stack)-1].mark)
			case choice%2 == 0 && class.Include(node):
				in.Add(node)
				g.CloseDownward(in)
				stack = append(stack, snapshot{class.GetMark(), in, out})
			case choice%2 == 1 && class.Exclude(node):
				out.Add(node)
				g.CloseUpward(out)
				stack = append(stack, snapshot{class.GetMark(), in, out})
			case choice%2 == 0 && !out.Contains(node), choice%2 == 1 && !in.Contains(node):
				t.Fatalf("seed %d: the class refused node %d without a conflict", seed, node)
			}
			top = stack[len(stack)-1]
			for node := range Node(g.GetNodeCount()) {
				if value := class.GetValue(node); (value == In) != top.in.Contains(node) || (value == Out) != top.out.Contains(node) {
					t.Fatalf("seed %d: node %d has the value %d, expected in = %v and out = %v", seed, node, value, top.in.Contains(node), top.out.Contains(node))
				}
			}
		}
	}
}

func TestCrashRoundTrips(t *testing.T) {
	for seed := range uint64(200) {
		g, random := generateGraph(t, seed)
		set := g.NewSet()
		for range 10 {
			set.Add(Node(random.IntN(g.GetNodeCount())))
			g.CloseDownward(set)
			if decoded, err := g.DecodeCrash(g.EncodeCrash(set)); err != nil || !slices.Equal(decoded, set) {
				t.Fatalf("seed %d: %+v does not decode to its set: %v", seed, g.EncodeCrash(set), err)
			}
		}
	}
}

func TestDecodeCrashRejectsInvalidCrashes(t *testing.T) {
	g := buildGraph(t, tracetest.NewSingleServer("unordered", nil, []trace.Event{{Op: trace.Create, Path: "/a"}, {Op: trace.Fsync, Path: "/"}}))
	lost := report.LostRange{Count: 1}
	for name, crash := range map[string]report.Crash{
		"no processes":         {},
		"negative cut":         {Cut: []int32{-1}},
		"cut beyond the trace": {Cut: []int32{3}},
		"event not in the cut": {Cut: []int32{0}, Lost: []report.LostRange{lost}},
		"unknown event":        {Cut: []int32{1}, Lost: []report.LostRange{{Event: 9, Count: 1}}},
		"overflowing range":    {Cut: []int32{1}, Lost: []report.LostRange{{First: never, Count: never}}},
		"duplicate range":      {Cut: []int32{1}, Lost: []report.LostRange{lost, lost}},
		"forced operation":     {Cut: []int32{2}, Lost: []report.LostRange{lost}},
	} {
		if _, err := g.DecodeCrash(crash); err == nil {
			t.Errorf("%s: DecodeCrash accepted %+v", name, crash)
		}
	}
}

func BenchmarkBuild(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	recorded := tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 12, []string{trace.DefaultModel}), ClientCount: 258, EventCount: 500_000})
	nodeCount := 0
	for b.Loop() {
		nodeCount = buildGraph(b, recorded).GetNodeCount()
	}
	b.ReportMetric(float64(nodeCount), "nodes")
}

func BenchmarkQueries(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	g := buildGraph(b, tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 12, []string{trace.DefaultModel}), ClientCount: 64, EventCount: 100_000}))
	drawNode := func() Node { return Node(random.IntN(g.GetNodeCount())) }
	class := g.NewClass()
	b.Run("Precedes", func(b *testing.B) {
		for b.Loop() {
			g.Precedes(drawNode(), drawNode())
		}
	})
	b.Run("IncludeExcludeUndo", func(b *testing.B) {
		for b.Loop() {
			class.Include(drawNode())
			class.Exclude(drawNode())
			class.Undo(0)
		}
	})
}
