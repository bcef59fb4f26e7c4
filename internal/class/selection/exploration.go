package selection

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/relaxed"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Exploration runs the application's oracle on the relaxed graph of a first execution. Several processes may share that.
type Exploration struct {
	oracle Oracle
	first  *trace.Trace
	// graph is nil if first has no relaxed graph.
	graph   *relaxed.Graph
	program task.Program
	// isComplete is whether program has every phase, and has not ended with an error.
	isComplete bool
	classes    explore.Result
}

// NewExploration builds the relaxed graph of first.
func NewExploration(oracle Oracle, first *trace.Trace) *Exploration {
	x := &Exploration{oracle: oracle, first: first}
	if g, err := relaxed.Build(first); err == nil {
		phases, isComplete := oracle.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem(), changePhase.Name)
		x.graph, x.program, x.isComplete = g, task.Program{Oracle: append(phases, changePhase)}, isComplete
	}
	return x
}

// ExploreGraph must precede NewSelector.
func (x *Exploration) ExploreGraph() {
	if x.graph != nil {
		var err error
		x.classes, err = explore.FindClasses(x.graph.Table, x.program, explore.Options{RunBudget: runBudget})
		x.isComplete = x.isComplete && err == nil
	}
}
