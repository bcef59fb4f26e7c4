package statespace

import (
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

func TestCountStatesMatchesTheVectors(t *testing.T) {
	t.Parallel()
	const directory = "../../../testdata/vectors"
	data, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors map[string]struct{ States string }
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("expected.json has %d vectors: %v", len(vectors), err)
	}
	for name, expected := range vectors {
		recorded, err := trace.ReadFileWithoutData(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		graph, err := persistence.Build(recorded)
		if err != nil {
			t.Fatal(err)
		}
		if actual := CountStates(graph).String(); actual != expected.States {
			t.Errorf("%s has %s states, expected %s", name, actual, expected.States)
		}
		if actual := NewSpace(graph, nil, nil).base.countFactors(SearchFactors, new(WorkBudget)).String(); actual != expected.States {
			t.Errorf("the factor graph of %s has the sum %s, expected %s", name, actual, expected.States)
		}
	}
}

// countByFrontier counts the states outside all guards, node by node. It merges the partial states that
// agree on the nodes that later nodes or guards still read, and shares no code with the package.
func countByFrontier(g *testGraph, terms []guard.Guard) *big.Int {
	lastReaders := make([]persistence.Node, g.GetNodeCount())
	for node := range persistence.Node(g.GetNodeCount()) {
		for _, predecessor := range g.predecessors[node] {
			lastReaders[predecessor] = node
		}
	}
	termsByLastNode := map[persistence.Node][]guard.Guard{}
	for _, term := range terms {
		nodes := g.listNodes(term)
		last := persistence.Node(0)
		for _, node := range nodes {
			last = max(last, node)
		}
		for _, node := range nodes {
			lastReaders[node] = max(lastReaders[node], last)
		}
		termsByLastNode[last] = append(termsByLastNode[last], term)
	}
	type frontier [maxTestNodeCount / 64]uint64
	counts := map[frontier]*big.Int{{}: big.NewInt(1)}
	for node := range persistence.Node(g.GetNodeCount()) {
		var finished frontier
		for earlier := range node + 1 {
			if lastReaders[earlier] <= node {
				persistence.Set(finished[:]).Add(earlier)
			}
		}
		next := map[frontier]*big.Int{}
		addState := func(state frontier, count *big.Int) {
			for _, term := range termsByLastNode[node] {
				if g.evaluateGuard(term, state[:]) {
					return
				}
			}
			if indexSet(state[:]).Subtract(finished[:]); next[state] == nil {
				next[state] = new(big.Int)
			}
			next[state].Add(next[state], count)
		}
		for state, count := range counts {
			isPossible := true
			for _, predecessor := range g.predecessors[node] {
				isPossible = isPossible && persistence.Set(state[:]).Contains(predecessor)
			}
			if !isPossible || g.IsPersist(node) {
				addState(state, count)
			}
			if isPossible {
				persistence.Set(state[:]).Add(node)
				addState(state, count)
			}
		}
		counts = next
	}
	if counts[frontier{}] == nil {
		return new(big.Int)
	}
	return counts[frontier{}]
}

func (g *testGraph) listNodes(f guard.Guard) (nodes []persistence.Node) {
	if node, _, isLiteral := g.GetLiteral(f); isLiteral {
		return []persistence.Node{node}
	}
	operands, _ := g.GetOperands(f)
	for _, operand := range operands {
		nodes = append(nodes, g.listNodes(operand)...)
	}
	return nodes
}

// generateBand returns a long graph with short edges and terms, which has far too many states to enumerate.
func generateBand(random *rand.Rand) (*testGraph, []guard.Guard) {
	g := newTestGraph()
	var terms []guard.Guard
	pickNode := func() persistence.Node {
		return persistence.Node(g.GetNodeCount() - 1 - random.IntN(min(7, g.GetNodeCount())))
	}
	pickLiteral := func() guard.Guard {
		for {
			if node := pickNode(); g.IsPersist(node) {
				return g.newLiteral(node)
			}
		}
	}
	g.addNode(0)
	for g.GetNodeCount() < maxTestNodeCount-8 {
		var predecessors []persistence.Node
		for range random.IntN(3) {
			predecessors = append(predecessors, pickNode())
		}
		if random.IntN(6) == 0 {
			predecessors = []persistence.Node{g.addNode(-1, predecessors...)}
		}
		for range 1 + random.IntN(4)/3 {
			g.addNode(random.Int32N(3), predecessors...)
		}
		switch random.IntN(12) {
		case 0:
			terms = append(terms, g.newAnd(pickLiteral(), g.newAnd(pickLiteral(), pickLiteral()).Not()))
		case 1:
			terms = append(terms, g.newAnd(pickLiteral(), pickLiteral().Not(), g.newAnd(pickLiteral(), pickLiteral()).Not()))
		case 2:
			terms = append(terms, g.newAnd(pickLiteral(), g.newOr(pickLiteral(), g.newAnd(pickLiteral(), pickLiteral().Not()))))
		}
	}
	return g, terms
}

func TestLargeCountsMatchAFrontierSweep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(20, *seedCount/30)) {
		g, terms := generateBand(rand.New(rand.NewPCG(seed, 2)))
		space := NewSpace(g, g, []guard.Guard{g.newOr(terms...)})
		if seed%4 == 0 {
			space.limits = limits{maxDenseSize: 100, maxSampleSize: 40}
		}
		if actual, expected := CountStates(g), countByFrontier(g, nil); actual.Cmp(expected) != 0 {
			t.Fatalf("seed %d: the total is %v, expected %v", seed, actual, expected)
		}
		selection := Selection{TermCount: space.GetTermCount(1)}
		expected := countByFrontier(g, terms)
		if actual := space.Count(selection, new(WorkBudget)); actual.Cmp(expected) != 0 {
			t.Fatalf("seed %d: %v states passed, expected %v", seed, actual, expected)
		}
		index, position := space.NewIndex(selection), new(big.Int).Div(expected, big.NewInt(3))
		state, next := index.GetState(position), index.GetState(new(big.Int).Add(position, one))
		if _, err := space.FindTerm(state); err != nil || slices.Equal(state, next) || g.evaluateGuard(g.newOr(terms...), state) {
			t.Fatalf("seed %d: state %v equals the next, failed, or is unreachable: %v", seed, position, err)
		}
	}
}

// addWrite adds an event and a node per sector, each after that of previous if there is one.
func (g *testGraph) addWrite(after persistence.Node, sectorCount int, previous []persistence.Node) (sectors []persistence.Node) {
	event := g.addNode(-1, after)
	for sector := range sectorCount {
		predecessors := []persistence.Node{event}
		if previous != nil {
			predecessors = append(predecessors, previous[sector])
		}
		sectors = append(sectors, g.addNode(1, predecessors...))
	}
	return sectors
}

func TestTermsPerSectorAreFactored(t *testing.T) {
	t.Parallel()
	g := newTestGraph()
	sectors := g.addWrite(g.addNode(-1), 300, nil)
	rename := g.newLiteral(g.addNode(0))
	var terms []guard.Guard
	for _, sector := range sectors {
		terms = append(terms, g.newAnd(rename, g.newLiteral(sector).Not()))
	}
	space := NewSpace(g, g, []guard.Guard{g.newOr(terms...)})
	if space.GetTermCount(1) != 1 || space.base.moduleCount != 2 {
		t.Errorf("the space has %d terms and %d modules, expected 1 and 2", space.GetTermCount(1), space.base.moduleCount)
	}
	expected := new(big.Int).Lsh(one, 300)
	if actual := space.Count(Selection{TermCount: 1}, new(WorkBudget)); actual.Cmp(expected.Add(expected, one)) != 0 {
		t.Errorf("%v states passed, expected %v", actual, expected)
	}
}

func TestOverwrittenSectorsAreFolded(t *testing.T) {
	t.Parallel()
	const sectorCount, writeCount = 90, 5
	g := newTestGraph()
	synced := g.addNode(-1)
	var sectors []persistence.Node
	expected := new(big.Int)
	for write := range int64(writeCount + 1) {
		// While exactly the first write nodes of the chain are in, each sector holds one of write+1 versions.
		expected.Add(expected, new(big.Int).Exp(big.NewInt(write+1), big.NewInt(sectorCount), nil))
		if write < writeCount {
			synced = g.addNode(0, synced)
			sectors = g.addWrite(synced, sectorCount, sectors)
		}
	}
	space := NewSpace(g, g, nil)
	if folded := space.base.foldColumns(new(WorkBudget)); folded == nil || folded.moduleCount != 2*writeCount {
		t.Errorf("the columns fold to %+v, expected %d modules", folded, 2*writeCount)
	}
	if actual := space.Count(Selection{}, new(WorkBudget)); actual.Cmp(expected) != 0 {
		t.Errorf("the total is %v, expected %v", actual, expected)
	}
}

func TestMeterIsDeterministicAndStopsACount(t *testing.T) {
	t.Parallel()
	g, terms := generateBand(rand.New(rand.NewPCG(1, 2)))
	guards := []guard.Guard{g.newOr(terms...)}
	countPassed := func(budget *WorkBudget) *big.Int {
		space := NewSpace(g, g, guards)
		return space.Count(Selection{TermCount: space.GetTermCount(1)}, budget)
	}
	var first, second WorkBudget
	countPassed(&first)
	if countPassed(&second); first != second || first.SubproblemCount == 0 {
		t.Errorf("two counts measured %+v and %+v", first, second)
	}
	if count := countPassed(&WorkBudget{Limit: first.Work / 2}); count != nil {
		t.Errorf("half of the work gave the count %v", count)
	}
}

func TestRepeatedPathLiteralsBecomeOneCube(t *testing.T) {
	t.Parallel()
	const sectorCount = 200
	g := newTestGraph()
	header, isComplete := g.newLiteral(g.addNode(0)), guard.True
	for _, sector := range g.addWrite(g.addNode(-1), sectorCount, nil) {
		isIn := g.newLiteral(sector)
		isComplete = g.newAnd(isIn, g.newAnd(isIn, isComplete.Not()).Not())
	}
	space := NewSpace(g, g, []guard.Guard{g.newAnd(header, isComplete.Not())})
	expected := new(big.Int).Lsh(one, sectorCount)
	if actual := space.Count(Selection{TermCount: space.GetTermCount(1)}, new(WorkBudget)); space.base.moduleCount != 2 || actual.Cmp(expected.Add(expected, one)) != 0 {
		t.Errorf("%d modules have %v states that passed, expected 2 and %v", space.base.moduleCount, actual, expected)
	}
}

func TestFormulasPerSectorAreExpandedOnTruncates(t *testing.T) {
	t.Parallel()
	const sectorCount = 7
	g := newTestGraph()
	start := g.addNode(-1)
	first := g.addNode(1, start)
	early := g.addWrite(first, sectorCount, nil)
	second := g.addNode(1, first)
	late := g.addWrite(second, sectorCount, early)
	var isZero []guard.Guard
	for sector := range sectorCount {
		wasZeroed := g.newOr(g.newLiteral(second), g.newAnd(g.newLiteral(first), g.newLiteral(early[sector]).Not()))
		isZero = append(isZero, g.newAnd(g.newLiteral(late[sector]).Not(), wasZeroed))
	}
	hasNoZeros := g.newOr(isZero...).Not()
	space := NewSpace(g, g, []guard.Guard{hasNoZeros})
	if folded := space.base.foldColumns(new(WorkBudget)); folded == nil || folded.moduleCount > 4 {
		t.Errorf("%d modules fold to %+v, expected at most 4", space.base.moduleCount, folded)
	}
	passed := slices.DeleteFunc(g.enumerateStates(1<<12), func(state persistence.Set) bool { return g.evaluateGuard(hasNoZeros, state) })
	checkCount(t, "passed", space.Count(Selection{TermCount: space.GetTermCount(1)}, new(WorkBudget)), len(passed))
}
