package statespace

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

var seedCount = flag.Int("seeds", 1500, "number of random graphs to compare with enumeration")

// testCase is a random space with all its states.
type testCase struct {
	graph  *testGraph
	guards []guard.Guard
	space  *Space
	states []persistence.Set
}

// forEachCase runs check on the random cases that have at most stateLimit states.
func forEachCase(t *testing.T, caseCount, stateLimit int, check func(t *testing.T, c testCase)) {
	t.Helper()
	checkedCount := 0
	for seed := range uint64(caseCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		groupCount := 1 + random.IntN(16)
		if seed%8 == 0 {
			groupCount = 40 + random.IntN(120) // Sets of several words, and compaction.
		}
		graph, groups := generateGraph(random, groupCount)
		c := testCase{graph: graph, guards: generateGuards(random, graph, groups), states: graph.enumerateStates(stateLimit)}
		if c.states == nil {
			continue
		}
		c.space = NewSpaceWithin(graph, graph, c.guards, Rewriting{int64(seed % 7 / 6 * seed * 4), seed%2 == 0}, nil)
		if seed%3 == 0 {
			c.space.limits.maxDenseSize, c.space.limits.maxSampleSize = random.IntN(groupCount), 1+groupCount/2
		}
		if seed%5 < 2 {
			c.space.limits.firstTurnWork = 1 + random.Int64N(3000)
		}
		c.space.limits.probeWork, c.space.limits.maxFinalSize = random.Int64N(500)-100, random.IntN(2*groupCount)
		checkedCount++
		if check(t, c); t.Failed() {
			t.Fatalf("failed with seed %d", seed)
		}
	}
	if checkedCount < caseCount/2 {
		t.Fatalf("only %d of %d cases had at most %d states", checkedCount, caseCount, stateLimit)
	}
}

func (c testCase) findTerm(t *testing.T, state persistence.Set) int {
	t.Helper()
	term, err := c.space.FindTerm(state)
	if err != nil {
		t.Fatal(err)
	}
	return term
}

func checkCount(t *testing.T, description string, actual *big.Int, expected int) {
	t.Helper()
	if actual.Cmp(big.NewInt(int64(expected))) != 0 {
		t.Errorf("%s: count is %v, expected %d", description, actual, expected)
	}
}

func TestCountsMatchEnumeration(t *testing.T) {
	t.Parallel()
	forEachCase(t, *seedCount, 4000, func(t *testing.T, c testCase) {
		checkCount(t, "total", CountStates(c.graph), len(c.states))
		remaining := c.states
		for index, g := range c.guards {
			remaining = slices.DeleteFunc(remaining, func(state persistence.Set) bool { return c.graph.evaluateGuard(g, state) })
			count := c.space.Count(Selection{TermCount: c.space.GetTermCount(index + 1)}, new(WorkBudget))
			checkCount(t, fmt.Sprintf("outside guards 0 to %d", index), count, len(remaining))
		}
	})
}

func TestFindTermNamesTheFirstGuard(t *testing.T) {
	t.Parallel()
	forEachCase(t, *seedCount/5, 500, func(t *testing.T, c testCase) {
		for _, state := range c.states {
			expected := slices.IndexFunc(c.guards, func(g guard.Guard) bool { return c.graph.evaluateGuard(g, state) })
			if expected < 0 {
				expected = len(c.guards)
			}
			if actual, _ := slices.BinarySearch(c.space.guardEnds, c.findTerm(t, state)+1); actual != expected {
				t.Errorf("state %x is in guard %d, expected %d", state, actual, expected)
			}
		}
	})
}

func TestSplitPartitionsARegion(t *testing.T) {
	t.Parallel()
	forEachCase(t, *seedCount/5, 1000, func(t *testing.T, c testCase) {
		termCount := c.space.GetTermCount(len(c.guards))
		regions := []Region{nil}
		for range 5 {
			if parts := c.space.Split(Selection{Region: regions[0], TermCount: termCount}, new(WorkBudget)); parts != nil {
				regions = append(regions[1:], parts...)
			}
		}
		coveredCount := 0
		for _, region := range regions {
			states := slices.DeleteFunc(slices.Clone(c.states), func(s persistence.Set) bool { return !c.space.Contains(region, s) })
			coveredCount += len(states)
			checkCount(t, "region", c.space.Count(Selection{Region: region}, new(WorkBudget)), len(states))
			states = slices.DeleteFunc(states, func(s persistence.Set) bool { return c.findTerm(t, s) < termCount })
			checkCount(t, "passed in region", c.space.Count(Selection{Region: region, TermCount: termCount}, new(WorkBudget)), len(states))
		}
		if coveredCount != len(c.states) {
			t.Errorf("the regions hold %d states, expected %d", coveredCount, len(c.states))
		}
	})
}

func TestIndexNumbersEachStateOnce(t *testing.T) {
	t.Parallel()
	forEachCase(t, *seedCount/5, 500, func(t *testing.T, c testCase) {
		unlisted := map[string]bool{}
		for _, state := range c.states {
			unlisted[fmt.Sprint(state)] = true
		}
		termCount := c.space.GetTermCount(len(c.guards))
		for term := range termCount + 1 {
			index := c.space.NewIndex(Selection{TermCount: term, SatisfiesNextTerm: term < termCount})
			for position := range index.GetCount().Int64() {
				state := index.GetState(big.NewInt(position))
				if !unlisted[fmt.Sprint(state)] || c.findTerm(t, state) != term {
					t.Errorf("state %d of term %d, %x, is repeated, unreachable or in another term", position, term, state)
					return
				}
				delete(unlisted, fmt.Sprint(state))
			}
		}
		if len(unlisted) > 0 {
			t.Errorf("%d states have no index", len(unlisted))
		}
	})
}
