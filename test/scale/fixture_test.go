package scale

import (
	"maps"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

// exploration is the classes of a program, by the name of their failure.
type exploration struct {
	graph      *persistence.Graph
	program    task.Program
	table      *guard.Table
	getName    func(task.Failure) string
	classes    map[string]guard.Guard
	unexplored guard.Guard
}

// exploreProgram explores in shardCount shards, and requires that the cross-check agrees.
func exploreProgram(
	t *testing.T, graph *persistence.Graph, program task.Program, shardCount int, getName func(task.Failure) string,
) *exploration {
	t.Helper()
	var shards []explore.ExportedResult
	for shard := range shardCount {
		table := guard.NewTable(graph)
		options := explore.Options{Shard: shard, ShardCount: shardCount, CrossCheckBudget: audit.GetBudget(0).CrossCheck / 4}
		shards = append(shards, testutil.RequireValue(explore.FindClasses(table, program, options))(t).Export(table))
	}
	e := &exploration{graph, program, guard.NewTable(graph), getName, map[string]guard.Guard{}, guard.False}
	result := testutil.RequireValue(explore.ImportShards(e.table, shards...))(t)
	if len(result.SuspectPairs) > 0 {
		t.Fatalf("the cross-check contradicts the classes in the crash %v", graph.EncodeCrash(result.SuspectPairs[0]))
	}
	guards := map[string][]guard.Guard{}
	for _, leaf := range result.Leaves {
		if leaf.Limit != nil {
			e.unexplored = e.table.Or(e.unexplored, leaf.Guard)
		} else {
			guards[getName(*leaf.Failure)] = append(guards[getName(*leaf.Failure)], leaf.Guard)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(guards)) {
		e.classes[name] = e.table.Or(guards[name]...)
	}
	return e
}

// listPairs returns the latest crash without each lossStride-th persist node, and sampleCount pairs of the audit.
func listPairs(graph *persistence.Graph, lossStride, sampleCount int) (pairs []persistence.Set) {
	selector := audit.NewSelector(graph)
	for index, node := range slices.Collect(graph.NewPersistSet().GetNodes()) {
		if index%lossStride == 0 {
			pairs = append(pairs, selector.BuildLatestPair(node))
		}
	}
	return slices.AppendSeq(append(pairs, selector.BuildLatestPair()), selector.SelectPairs(sampleCount, audit.Prediction{}))
}

// compareWithImages requires that each explored pair has the failures of its image. It returns the number of pairs with each.
func (e *exploration) compareWithImages(t *testing.T, pairs []persistence.Set) map[string]int {
	t.Helper()
	builder, evaluator, counts, unexploredCount := image.NewBuilder(e.graph), e.table.NewEvaluator(), map[string]int{}, 0
	for _, pair := range pairs {
		if evaluator.SetPair(pair.Contains); evaluator.EvaluateFormula(e.unexplored) {
			unexploredCount++
			continue
		}
		hasExecuted := func(event int32) bool { return pair.Contains(e.graph.GetEventNode(event)) }
		failures, _ := task.RunProgram(e.program, builder.Build(pair).GetDisks(), hasExecuted)
		isExpected := map[string]bool{}
		for _, failure := range failures {
			isExpected[e.getName(failure)] = true
		}
		for name, class := range e.classes {
			if evaluator.EvaluateFormula(class) {
				if !isExpected[name] {
					t.Fatalf("the crash %v fails with %q only in its class", e.graph.EncodeCrash(pair), name)
				}
				delete(isExpected, name)
				counts[name]++
			}
		}
		if len(isExpected) > 0 {
			t.Fatalf("the crash %v fails with %q only as an image", e.graph.EncodeCrash(pair), slices.Sorted(maps.Keys(isExpected)))
		}
	}
	if unexploredCount > len(pairs)/4 {
		t.Fatalf("%d of %d pairs are unexplored, expected at most a quarter", unexploredCount, len(pairs))
	}
	return counts
}
