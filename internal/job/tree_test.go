package job

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

func newNamedUnit(name string) *Unit { return &Unit{Payload: []byte(name)} }

func newNamedUnits(names ...string) (units []Unit) {
	for _, name := range names {
		units = append(units, *newNamedUnit(name))
	}
	return units
}

// runInRandomOrders calls verify with the executed units, by name, of each of many runs. The tree is decoded from a
// snapshot after each result, and a clone must not change with its original.
func runInRandomOrders(t *testing.T, results map[string]Result, verify func(map[string]Unit, report.Summary)) {
	for seed := range uint64(200) {
		random, tree, executed := rand.New(rand.NewPCG(seed, 0)), NewTree(), map[string]Unit{}
		var summary report.Summary
		var transition Transition
		for paths := []string{RootPath}; len(paths) > 0; paths = append(paths[1:], transition.AddedPaths...) {
			random.Shuffle(len(paths), reflect.Swapper(paths))
			unit, clone, before := tree.Pending[paths[0]], tree.Clone(), codec.MustMarshal(tree)
			if _, isRepeated := executed[string(unit.Payload)]; isRepeated {
				t.Fatalf("seed %d: the unit %q ran twice", seed, unit.Payload)
			}
			executed[string(unit.Payload)], transition = unit, tree.ApplyResult(&summary, paths[0], results[string(unit.Payload)])
			snapshot := codec.MustMarshal(tree)
			tree = Tree{}
			if err := codec.Unmarshal(snapshot, &tree); err != nil || !slices.Equal(before, codec.MustMarshal(clone)) {
				t.Fatalf("seed %d: the clone has changed, or the snapshot is invalid: %v", seed, err)
			}
		}
		if transition.Status != report.Complete || len(tree.ListUnits()) > 0 {
			t.Fatalf("seed %d: the job ended with %+v and the units %v", seed, transition, tree.ListUnits())
		}
		verify(executed, summary)
	}
}

func requireInputs(t *testing.T, results map[string]Result, expected map[string][]digest.Hash) {
	runInRandomOrders(t, results, func(executed map[string]Unit, _ report.Summary) {
		for name, blobs := range expected {
			if !slices.Equal(executed[name].Blobs, blobs) {
				t.Fatalf("the join %q got %v, expected %v", name, executed[name].Blobs, blobs)
			}
		}
	})
}

func TestEachJoinGetsTheOutputsOfItsSubtree(t *testing.T) {
	requireInputs(t, map[string]Result{
		"":      {Children: newNamedUnits("a", "b"), Join: newNamedUnit("outer"), Outputs: []digest.Hash{{9}}},
		"a":     {Children: newNamedUnits("a0", "a1"), Join: newNamedUnit("inner")},
		"a0":    {Outputs: []digest.Hash{{2}}, Children: newNamedUnits("a00")},
		"a00":   {Outputs: []digest.Hash{{1}}},
		"a1":    {Outputs: []digest.Hash{{5}}, FinalJoin: newNamedUnit("final")},
		"inner": {Join: newNamedUnit("empty")},
		"empty": {Outputs: []digest.Hash{{4}}},
		"b":     {Outputs: []digest.Hash{{3}}},
		"outer": {Outputs: []digest.Hash{{6}}, FinalJoin: newNamedUnit("final")},
	}, map[string][]digest.Hash{"inner": {{1}, {2}}, "outer": {{3}, {4}, {9}}, "final": {{5}, {6}}})
}

func TestEachGroupJoinsItsOwnOutputs(t *testing.T) {
	requireInputs(t, map[string]Result{
		"":   {Children: newNamedUnits("a", "b")},
		"a":  {Children: newNamedUnits("a0"), FinalJoin: newNamedUnit("first")},
		"b":  {Group: 2, Children: newNamedUnits("b0", "b1"), FinalJoin: newNamedUnit("second")},
		"a0": {Outputs: []digest.Hash{{1}}}, "b0": {Group: 2, Outputs: []digest.Hash{{3}}}, "b1": {Group: 2, Outputs: []digest.Hash{{2}}},
	}, map[string][]digest.Hash{"first": {{1}}, "second": {{2}, {3}}})
}

func TestJoinDoesNotWaitForOtherSubtrees(t *testing.T) {
	tree := NewTree()
	tree.CompleteUnit(RootPath, Result{Children: make([]Unit, 2)})
	tree.CompleteUnit("/0", Result{Children: make([]Unit, 1), Join: &Unit{}})
	if added := tree.CompleteUnit("/0/0", Result{}); !slices.Equal(added, []string{"/0/j"}) {
		t.Errorf("%q became pending, expected the join", added)
	}
}

func TestNestedJobGoesToItsJoin(t *testing.T) {
	for _, message := range []string{"", "invalid"} {
		found := report.Summary{Findings: report.Findings{{ID: "1"}}, Statistics: report.Statistics{UnitCount: 1}}
		runInRandomOrders(t, map[string]Result{
			"":     {Children: newNamedUnits("root"), Join: &Unit{Payload: []byte("end"), Nested: &NestedJob{}}},
			"root": {Children: newNamedUnits("a", "b"), Join: newNamedUnit("outer")},
			"a":    {Children: newNamedUnits("a0", "a1"), Join: newNamedUnit("inner")},
			"a0":   {Error: message},
			"b":    {Summary: found, FinalJoin: newNamedUnit("final")},
		}, func(executed map[string]Unit, summary report.Summary) {
			nested := executed["end"].Nested
			if len(summary.Findings) > 0 || summary.Statistics.UnitCount != 1 || len(nested.Summary.Findings) != 1 || nested.Error != message {
				t.Fatalf("the job has %+v, and the nested job %+v", summary, nested)
			}
			for _, name := range []string{"inner", "outer", "final"} {
				if _, hasRun := executed[name]; hasRun != (message == "") {
					t.Fatalf("with the error %q, hasRun is %t for the join %q", message, hasRun, name)
				}
			}
		})
	}
}

func TestFixUnitRunsOnceBesideTheTally(t *testing.T) {
	tree, summary := NewTree(), report.Summary{}
	found := report.Summary{Findings: report.Findings{{ID: "1", Advice: report.Advice{IsFixPending: true}}}}
	var added []string
	for _, step := range []struct {
		path   string
		result Result
	}{
		{RootPath, Result{Children: make([]Unit, 2)}},
		{"/0", Result{Summary: found, Children: []Unit{{OnlyCounts: true}}, Join: &Unit{OnlyCounts: true}}},
		{"/1", Result{Children: []Unit{{OnlyCounts: true}}, Join: &Unit{OnlyCounts: true}}},
		{"/1/0", Result{}},
	} {
		added = append(added, fmt.Sprint(tree.ApplyResult(&summary, step.path, step.result).AddedPaths))
	}
	if expected := []string{"[/0 /1]", "[/0/0]", "[/1/0 /fix]", "[/1/j]"}; !slices.Equal(added, expected) {
		t.Errorf("the results added %v, expected %v", added, expected)
	}
}
