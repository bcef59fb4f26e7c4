package suite

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestFullSuiteExtendsTheQuickOne(t *testing.T) {
	quick, full := suites[Quick](), suites[Full]()
	isInFull := map[Workload]bool{}
	for _, family := range full {
		t.Log(family.Name, family.Count)
		isInFull[full.GetWorkload(family.Start)], isInFull[full.GetWorkload(family.Start+family.Count-1)] = true, true
	}
	for _, family := range quick {
		for _, index := range []int{family.Start, family.Start + family.Count - 1} {
			if workload := quick.GetWorkload(index); !isInFull[workload] {
				t.Errorf("the suites differ in %s", workload.Name)
			}
		}
	}
	if count := full.GetWorkloadCount(); count < 3_400_000 {
		t.Errorf("the full suite has %d workloads, expected at least 3,400,000", count)
	}
}

// listSequences enumerates what a sequenceSet numbers.
func listSequences(start state, length int) (sequences []string) {
	if length == 0 {
		return []string{""}
	}
	for _, first := range start.listOperations() {
		for _, rest := range listSequences(first.getResult(), length-1) {
			sequences = append(sequences, first.statement+rest)
		}
	}
	return sequences
}

func TestIndexesNumberEverySequenceOnce(t *testing.T) {
	for _, set := range []*sequenceSet{newSequenceSet(dataStarts[1], 3), newSequenceSet(newNameState(&plainNames), 2)} {
		var actual []string
		for index := range set.count {
			actual = append(actual, strings.Join(set.getStatements(index, rand.New(rand.NewPCG(0, 0)))[:set.length], ""))
		}
		if !slices.Equal(actual, listSequences(set.start, set.length)) {
			t.Errorf("%T: the indexes give other sequences than the enumeration", set.start)
		}
		if slices.Sort(actual); len(slices.Compact(actual)) != set.count {
			t.Errorf("%T: a sequence has two indexes", set.start)
		}
	}
}

func TestRacesHoldEachUnorderedPairOnce(t *testing.T) {
	family, pairs := newNameRaceFamily(1, 1), map[[2]string]bool{}
	for index := range family.Count {
		script := strings.NewReplacer("run_first", "race", "run_second", "race").Replace(family.build(index, rand.New(rand.NewPCG(0, 0))).Script)
		bodies := strings.Split(script, "def race(io):\n")
		first, _, _ := strings.Cut(bodies[1], "\n")
		second, _, _ := strings.Cut(bodies[2], "\n")
		pairs[[2]string{min(first, second), max(first, second)}] = true
	}
	if count := len(newNameState(&plainNames).listOperations()); len(pairs) != count*(count+1)/2 || len(pairs) != family.Count {
		t.Errorf("%d workloads hold %d pairs of %d operations", family.Count, len(pairs), count)
	}
}
