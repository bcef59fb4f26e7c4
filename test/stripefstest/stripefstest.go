// Package stripefstest records Go functions on an in-process cluster, and judges their crash states.
package stripefstest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/lifecycle"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
)

// Program is a parallel program. Setup may be nil.
type Program struct {
	RankCount  int
	Setup, Run func(*stripefs.Session) error
}

// Record returns the trace of program, and fails the test if a rank returns an error.
func Record(t testing.TB, options workload.Options, program Program) *record.Trace {
	t.Helper()
	recorded, err := workload.RecordJob(t.Context(), options, record.Job{
		RankCount: program.RankCount,
		Setup: func(rank record.Rank) error {
			session := stripefs.NewSession(rank)
			if program.Setup != nil {
				if err := program.Setup(session); err != nil {
					return err
				}
			}
			return session.GetClient().SyncAll()
		},
		Run: func(rank record.Rank) error { return program.Run(stripefs.NewSession(rank)) },
	})
	if err != nil {
		t.Fatalf("record with %+v: %v", options, err)
	}
	return recorded
}

// JudgeCrashes runs recovery and the oracle on all crash states with the class engine, and on
// sampleCount random ones as whole images, and searches the restarts. It returns an error unless all of them pass.
func JudgeCrashes(recorded *record.Trace, sampleCount int) error {
	graph, err := persistence.Build(recorded)
	if err != nil {
		return err
	}
	program, err := oracle.BuildProgram(recorded, "")
	if err != nil {
		return err
	}
	table := guard.NewTable(graph)
	result, err := explore.FindClasses(table, program, explore.Options{})
	if err != nil {
		return err
	}
	for _, category := range explain.Explain(table, result).Categories {
		if category.Finding != nil {
			return fmt.Errorf("some states fail: %+v", *category.Finding)
		}
		err = category.Limit
	}
	if err != nil {
		return fmt.Errorf("some states are unexplorable: %w", err)
	}
	restarts, err := lifecycle.NewRunner(graph, program).Search(protocol.LifecycleRequest{}, lifecycle.Features{})
	if err != nil {
		return err
	}
	if len(restarts.Findings) > 0 {
		return fmt.Errorf("a restart fails: %+v", restarts.Findings[0])
	}
	if len(restarts.Limits) > 0 {
		return fmt.Errorf("a restart is unexplorable: %w", &restarts.Limits[0])
	}
	return judgeSample(graph, program, sampleCount)
}

func judgeSample(graph *persistence.Graph, program task.Program, stateCount int) error {
	builder, random := image.NewBuilder(graph), rand.New(rand.NewPCG(0, 0))
	for index := range stateCount {
		crash := DrawCrash(graph, random)
		hasExecuted := func(event int32) bool { return crash.Contains(graph.GetEventNode(event)) }
		failures, limits := task.RunProgram(program, builder.Build(crash).GetDisks(), hasExecuted)
		if len(failures) > 0 {
			return fmt.Errorf("state %d: %s: %w; crash %+v", index, failures[0].Damage, &failures[0], graph.EncodeCrash(crash))
		}
		if len(limits) > 0 {
			return fmt.Errorf("state %d: %w", index, &limits[0])
		}
	}
	return nil
}

// DrawCrash stops at a random event. Each server then keeps all of its unsynced micro-operations,
// none, or a random subset of a random prefix.
func DrawCrash(graph *persistence.Graph, random *rand.Rand) persistence.Set {
	nodeCount := 1 + random.IntN(graph.GetNodeCount())
	limits, probabilities := make([]int, stripefs.ServerCount), make([]float64, stripefs.ServerCount)
	for server := range limits {
		limits[server] = []int{nodeCount, random.IntN(nodeCount)}[random.IntN(2)]
		probabilities[server] = []float64{0, 0.2, 0.5, 0.8, 1}[random.IntN(5)]
	}
	crash := graph.NewSet()
	for node := range persistence.Node(nodeCount) {
		if process := graph.GetProcess(node); !graph.IsPersist(node) || int(node) < limits[process] && random.Float64() < probabilities[process] {
			crash.Add(node)
		}
	}
	graph.CloseDownward(crash)
	return crash
}
