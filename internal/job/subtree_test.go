package job

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestJoinDoesNotWaitForIndependentSubtree(t *testing.T) {
	tree, result := NewTree(), Result{Children: make([]Unit, 1), Join: &Unit{}, Outputs: []digest.Hash{{1}}}
	result.AddIndependentSubtrees(Subtree{Children: []Unit{{Blobs: []digest.Hash{{2}}}}})
	if blobs := result.ListBlobs(); !slices.Equal(blobs, []digest.Hash{{1}, {2}}) {
		t.Errorf("the result names the blobs %v, expected those of both subtrees", blobs)
	}
	added := append(tree.CompleteUnit(RootPath, result), tree.CompleteUnit("/0/0", Result{})...)
	if expected := []string{"/0/0", "/1/0", "/0/j"}; !slices.Equal(added, expected) || len(tree.Pending["/0/j"].Blobs) != 1 {
		t.Errorf("%q became pending as %v, expected %q with one output for the join", added, tree.Pending, expected)
	}
}

func TestFixUnitReceivesEarlyTrials(t *testing.T) {
	newTrial := func(name string) Subtree {
		return Subtree{Children: make([]Unit, 1), Join: &Unit{Payload: []byte(name), Nested: &NestedJob{}, IsFixInput: true}}
	}
	results := map[string]Result{
		"/0":   {Summary: report.Summary{Findings: report.Findings{{ID: "1", Advice: report.Advice{IsFixPending: true}}}}},
		"/1/0": {Error: "rejected"},
		"/2/0": {Summary: report.Summary{Recording: &report.Recording{Trace: digest.Hash{1}}}},
	}
	for _, order := range [][]string{{"/0", "/1/0", "/2/0"}, {"/2/0", "/0", "/1/0"}, {"/2/0", "/1/0", "/0"}} {
		tree, summary := NewTree(), report.Summary{}
		tree.ApplyResult(&summary, RootPath, Result{Children: make([]Unit, 1), Subtrees: []Subtree{newTrial("a"), newTrial("b")}})
		var added []string
		for _, path := range order {
			added = append(added, tree.ApplyResult(&summary, path, results[path]).AddedPaths...)
		}
		if len(added) != 1 || summary.Recording != nil {
			t.Fatalf("order %q added %q and the recording %v, expected only the fix unit", order, added, summary.Recording)
		}
		unit := tree.Pending[added[0]]
		if len(unit.FixInputs) != 2 || unit.FixInputs[0].Nested.Error != "rejected" || !slices.Equal(unit.ListBlobs(), []digest.Hash{{1}}) {
			t.Errorf("order %q gave the inputs %+v, expected both trials by payload", order, unit.FixInputs)
		}
	}
}
