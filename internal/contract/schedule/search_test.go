package schedule

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "the seed of the first random program")
	programCount = flag.Uint64("programs", 100, "the number of random programs")
)

// describeOutcome returns the order of the writes and the effects of each phase, without the numbers of the ranks.
func (m *machine) describeOutcome() string {
	var effects []string
	for _, rank := range m.ranks {
		for phase, text := range strings.Split(rank.effects, "|") {
			for line := range strings.Lines(text) {
				effects = append(effects, fmt.Sprint(phase, line))
			}
		}
	}
	slices.Sort(effects)
	return fmt.Sprintf("%v %q %q", m.memory, m.writes, effects)
}

// enumerateOutcomes returns the least number of preemptions and timeouts for each final state of any interleaving.
func (p program) enumerateOutcomes() map[string]int {
	type state struct {
		machine
		runningRank int
	}
	outcomes, costs := map[string]int{}, map[state]int{}
	var visit func(current state, cost int)
	visit = func(current state, cost int) {
		if known, isKnown := costs[current]; isKnown && known <= cost {
			return
		}
		costs[current] = cost
		isReady, isFinal := current.listReadyRanks(p), true
		if !slices.Contains(isReady, true) && current.releaseBarrier(p) {
			visit(state{current.machine, none}, cost)
			return
		}
		for rank := range p {
			if !isReady[rank] {
				continue
			}
			next, nextCost, limit := state{current.machine, rank}, cost, p[rank][current.ranks[rank].counter].limit
			if current.runningRank != none && current.runningRank != rank && isReady[current.runningRank] {
				nextCost++
			}
			isFinal = isFinal && current.isBlocked(p, rank)
			if _, hasFailed := next.runStep(p, rank); hasFailed {
				visit(state{next.machine, none}, nextCost) // The schedule without that iteration.
				if limit == Unlimited {
					continue
				}
				if next.ranks[rank].iterationCount++; next.ranks[rank].iterationCount == limit {
					next.ranks[rank].leaveInstruction()
					nextCost++
				}
			}
			visit(next, nextCost)
		}
		if known, isKnown := outcomes[current.describeOutcome()]; isFinal && (!isKnown || cost < known) {
			outcomes[current.describeOutcome()] = cost
		}
	}
	visit(state{runningRank: none}, 0)
	return outcomes
}

// isBlocked reports whether rank stays in its loop forever if it runs alone.
func (m machine) isBlocked(p program, rank int) bool {
	counter := m.ranks[rank].counter
	for range 3 {
		if m.runStep(p, rank); m.ranks[rank].counter != counter {
			return false
		}
	}
	return p[rank][counter].limit == Unlimited
}

// compareWithEnumeration checks each bound that the search states. prepareRound is called before each round.
func compareWithEnumeration(t *testing.T, prepareRound func(*Search)) {
	taskCount, classCount := 0, 0
	// The first seeds are regression tests.
	seeds := []uint64{1698, 1932, 2511, 4518, 7836, 11178, 30570, 63489, 73245, 92618, 102828, 209123, 306400, 1303749}
	for index := range *programCount {
		seeds = append(seeds, *firstSeed+index)
	}
	defer func(count int) { contendedBranchCount = count }(contendedBranchCount)
	for index := range 3 * len(seeds) {
		contendedBranchCount = 1 + 3*int(seeds[index/3]/4%2)
		seed, loop := seeds[index/3], []operation{acquireLock, countLock, awaitCount}[index%3]
		p := generateProgram(rand.New(rand.NewPCG(seed, 0)), loop)
		expected, found, search := p.enumerateOutcomes(), map[string]bool{}, NewSearch(0)
		for isMissing := false; !search.GetBound().IsComplete && !isMissing && len(found) < len(expected); {
			prepareRound(search)
			for _, task := range search.TakeTasks() {
				result, final := p.runTask(task, seed%4 > 0)
				if taskCount++; !search.AddResult(result) {
					continue
				}
				classCount++
				found[final.describeOutcome()] = true
				if _, isReachable := expected[final.describeOutcome()]; !isReachable {
					t.Fatalf("seed %d, %v: no interleaving has %s", seed, p, final.describeOutcome())
				}
			}
			bound := search.GetBound()
			for outcome, cost := range expected {
				if isMissing = !found[outcome] && (bound.IsComplete || cost <= bound.PreemptionCount); isMissing {
					t.Errorf("seed %d, %v: %+v lacks %s, with %d preemptions", seed, p, bound, outcome, cost)
					break
				}
			}
		}
	}
	t.Logf("%d executions for %d classes", taskCount, classCount)
}

func TestUnboundedSearchFindsEveryOutcome(t *testing.T) {
	compareWithEnumeration(t, func(search *Search) { search.Lead = -1 })
}

func TestEachLevelFindsEveryOutcomeWithinItsBound(t *testing.T) {
	compareWithEnumeration(t, func(search *Search) {
		if search.Lead = -1; search.GetBound().PreemptionCount < 3 {
			search.Lead = 0
		}
	})
}

func copyThroughEncoding[T any](t *testing.T, value T) (decoded T) {
	if err := codec.Unmarshal(codec.MustMarshal(value), &decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestSerializationDoesNotChangeTheSearch(t *testing.T) {
	var p program
	for rank := range 3 {
		p = append(p, slices.Repeat([]instruction{{operation: writeValue, value: rank}}, 3))
	}
	direct, serialized := NewSearch(0), NewSearch(0)
	direct.Lead, serialized.Lead = 0, 0
	for range 30 {
		serialized = copyThroughEncoding(t, serialized)
		copies := serialized.TakeTasks()
		for index, task := range direct.TakeTasks() {
			expected, _ := p.runTask(task, true)
			actual, _ := p.runTask(copyThroughEncoding(t, copies[index]), true)
			if direct.AddResult(expected) != serialized.AddResult(copyThroughEncoding(t, actual)) ||
				actual.Signature != expected.Signature {
				t.Fatalf("the copy of the task %+v has another class", task)
			}
		}
	}
	actual, expected := serialized.GetBound(), direct.GetBound()
	if actual != expected || expected.PreemptionCount < 0 {
		t.Errorf("the bound is %+v, expected %+v with a finished level", actual, expected)
	}
}

func TestSamplesFindAnOutcomeBeyondTheBound(t *testing.T) {
	first, second := instruction{operation: writeValue}, instruction{operation: writeValue, value: 1}
	p, search := program{{first, first, first}, {second, second, second}}, NewSearch(7)
	expected, isFound := strings.Repeat(fmt.Sprint(first)+fmt.Sprint(second), 3), false
	for range 20 {
		for _, task := range search.TakeTasks() {
			result, final := p.runTask(task, true)
			search.AddResult(result)
			isFound = isFound || final.writes[0] == expected
		}
		search.IsSampling = true
	}
	if bound := search.GetBound(); !isFound || bound != (Bound{PreemptionCount: -1}) {
		t.Errorf("isFound is %v with %+v, expected the order with 4 preemptions and no bound", isFound, bound)
	}
}

func TestRestartDuringSamplingResumesTheSystematicSearch(t *testing.T) {
	search := NewSearch(0)
	search.IsSampling = true
	search.RequireExactClasses()
	if tasks := search.TakeTasks(); len(tasks) != 1 || tasks[0].Sample != nil {
		t.Errorf("TakeTasks returned %d tasks, expected the first one of the systematic search", len(tasks))
	}
}

func TestInterleavedSampleHasManyPreemptions(t *testing.T) {
	first, second := instruction{operation: writeValue}, instruction{operation: writeValue, value: 1}
	p := program{slices.Repeat([]instruction{first}, 12), slices.Repeat([]instruction{second}, 12)}
	result, final := p.runTask(Task{Sample: &Sample{IsInterleaved: true}}, true)
	if count := strings.Count(final.writes[0], fmt.Sprint(first)+fmt.Sprint(second)); count <= maximumChangeCount/2 {
		t.Errorf("rank 1 follows rank 0 %d times in %d steps, expected more than the priority changes permit", count, result.StepCount)
	}
}
