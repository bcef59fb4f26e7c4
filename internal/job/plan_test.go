package job_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/test/testutil"
)

// heapPlan visits the nodes of a binary heap below Size in breadth-first order. A step returns the children of one node.
type heapPlan struct {
	Size           int
	Queue, Visited []int
}

func (p *heapPlan) ListSteps() (size int, steps []step.Step[int]) {
	for _, node := range p.Queue {
		steps = append(steps, step.Step[int]{Input: node, PredictedWork: step.Work(1 + node%5)})
	}
	return p.Size, steps
}

func (p *heapPlan) ApplyOutputs(outputs [][]int) {
	p.Visited = append(p.Visited, p.Queue[:len(outputs)]...)
	p.Queue = append(p.Queue[len(outputs):], slices.Concat(outputs...)...)
}

func listChildren(_ context.Context, size, node int) ([]int, step.Work, error) {
	return slices.DeleteFunc([]int{2*node + 1, 2*node + 2}, func(child int) bool { return child >= size }), 3, nil
}

const heapKind job.Kind[job.BatchNumber] = "heap"

// runHeapPlan runs the units of a heapPlan in a random order, each with a random budget below budgetLimit.
func runHeapPlan(t *testing.T, random *rand.Rand, size int, budgetLimit step.Work) (visited []int, unitCount int) {
	t.Helper()
	ctx, directory := t.Context(), t.TempDir()
	environment := testutil.RequireValue(execution.Runner{Blobs: execution.NewLocalBlobs(directory), ScratchRoot: directory}.NewEnvironment())(t)
	defer environment.Close()
	tree := job.Tree{Pending: map[string]job.Unit{job.RootPath: heapKind.NewUnit(0)}}
	for ; len(tree.Pending) > 0; unitCount++ {
		path := slices.Sorted(maps.Keys(tree.Pending))[random.IntN(len(tree.Pending))]
		unit := tree.Pending[path]
		number := testutil.RequireValue(heapKind.DecodeArguments(unit))(t)
		request := testutil.RequireValue(job.ReadPlanRequest(ctx, environment, number, unit.Blobs))(t)
		runner := step.Runner[int, int, []int]{RunStep: listChildren, WorkBudget: random.Int64N(budgetLimit)}
		var reply step.Reply
		if request.IsBatch() {
			if unit.PredictedWork == 0 {
				t.Errorf("the batch at %q has no predicted work", path)
			}
			reply = testutil.RequireValue(runner.RunBatch(ctx, request))(t)
		} else {
			plan := &heapPlan{Size: size, Queue: []int{0}}
			if path != job.RootPath {
				plan = &heapPlan{}
				if err := runner.RestorePlan(plan, request); err != nil {
					t.Fatal(err)
				}
			}
			if err := runner.AdvancePlan(ctx, plan); err != nil {
				t.Fatal(err)
			}
			reply = runner.SuspendPlan(plan)
			visited = plan.Visited
		}
		newUnit := func(number job.BatchNumber) job.Unit { return heapKind.NewUnit(number) }
		tree.ApplyResult(&report.Summary{}, path, testutil.RequireValue(job.SchedulePlanReply(ctx, environment, number, reply, newUnit))(t))
	}
	return visited, unitCount
}

func TestPlanDoesNotDependOnGroupingOrOrderOfUnits(t *testing.T) {
	const size = 60
	expected, unitCount := runHeapPlan(t, rand.New(rand.NewPCG(0, 0)), size, 1)
	if len(expected) != size || !slices.IsSorted(expected) || unitCount != 1 {
		t.Fatalf("without a budget, %d units visit %v, expected one unit and the %d nodes in order", unitCount, expected, size)
	}
	for seed := range uint64(8) {
		actual, unitCount := runHeapPlan(t, rand.New(rand.NewPCG(seed, 1)), size, 40)
		if !slices.Equal(actual, expected) || unitCount < 2 {
			t.Errorf("seed %d: %d units visit %v, expected several units and %v", seed, unitCount, actual, expected)
		}
	}
}
