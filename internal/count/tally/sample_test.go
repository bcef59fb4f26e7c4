package tally

import (
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestSampledAndRemainingTasksCompleteTheCount(t *testing.T) {
	var sampledCount atomic.Int64
	t.Cleanup(func() {
		if sampledCount.Load() == 0 {
			t.Error("no count was split into several tasks")
		}
	})
	graphtest.RunOnVectors(t, 1500, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		counter, err := newTallier(graph, newFixture(index, graph, 3, pairs).classes, nil)
		requireNoError(t, err)
		termCount := counter.getTermCount()
		if termCount == 0 {
			return
		}
		solveCount := func(equations []statespace.Equation) string {
			return statespace.SolveEquations(equations, getVariable(termCount))[0].String()
		}
		var output progress
		u := &unitRun{blobs: new(memoryBlobs), policy: smallPolicy, workBudget: statespace.WorkBudget{Limit: smallPolicy.sliceWork}}
		batch := counter.newBatch(0)
		output.Equations = batch.Count(&u.workBudget)
		rest := splitBatch(batch, maxChildCount, u.policy, &u.workBudget, &output.Equations)
		tasks, err := u.storeSplit(rest)
		if requireNoError(t, err); len(tasks) < 2 {
			return
		}
		sampledCount.Add(1)
		tasks, err = u.sampleTasks(rest, tasks, noLimit/4, &output)
		requireNoError(t, err)
		for _, task := range tasks {
			batch, err := statespace.DecodeBatch(rest.Batch, task.First, task.End)
			requireNoError(t, err)
			output.Equations = append(output.Equations, batch.Count(&statespace.WorkBudget{Limit: noLimit})...)
		}
		expected := solveCount(counter.newBatch(0).Count(&statespace.WorkBudget{Limit: noLimit}))
		if actual := solveCount(output.Equations); actual != expected {
			t.Errorf("the count is %s after a sample, expected %s", actual, expected)
		}
	})
}
