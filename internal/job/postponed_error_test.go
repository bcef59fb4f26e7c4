package job

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestReportOfAJobWithErrorsDoesNotDependOnTheOrder(t *testing.T) {
	newUnit := func(name string) Unit { return Unit{Payload: []byte(name)} }
	results := map[string]Result{
		"":       {Children: []Unit{newUnit("first"), newUnit("second"), newUnit("b")}, FinalJoin: new(newUnit("final join"))},
		"first":  {Children: []Unit{newUnit("a"), newUnit("leaf")}, Join: new(newUnit("cancelled join"))},
		"second": {Children: []Unit{newUnit("leaf")}, Join: new(newUnit("leaf"))},
		"a":      {Error: "a", KeepsOtherUnits: true, Children: []Unit{newUnit("discarded child")}},
		"b":      {Error: "b", KeepsOtherUnits: true},
	}
	for seed := range uint64(50) {
		random, tree := rand.New(rand.NewPCG(seed, 0)), NewTree()
		var summary report.Summary
		var executed []string
		var transition Transition
		for paths := []string{RootPath}; len(paths) > 0; {
			index := random.IntN(len(paths))
			name := string(tree.Pending[paths[index]].Payload)
			executed, transition = append(executed, name), tree.ApplyResult(&summary, paths[index], results[name])
			paths = append(slices.Delete(paths, index, index+1), transition.AddedPaths...)
		}
		slices.Sort(executed)
		if expected := []string{"", "a", "b", "first", "leaf", "leaf", "leaf", "second"}; transition.Error != "a" || !slices.Equal(executed, expected) {
			t.Fatalf("seed %d: the error is %q after the units %q, expected \"a\" after %q", seed, transition.Error, executed, expected)
		}
	}
}
