package selection

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Exploration runs the application's oracle on the relaxed graph of a first execution. Several processes may share that.
type Exploration struct {
	oracle Oracle
	first  *trace.Trace
	// graph is nil if first has no relaxed graph.
	graph   *graph.Graph
	program task.Program
	// isComplete is whether program has every phase, and classes every part.
	isComplete bool
	classes    explore.Result
}

// NewExploration builds the relaxed graph of first.
func NewExploration(oracle Oracle, first *trace.Trace) *Exploration {
	x := &Exploration{oracle: oracle, first: first}
	if g, err := graph.Build(first, nil); err == nil {
		phases, isComplete := oracle.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem(), changePhase.Name)
		x.graph, x.program, x.isComplete = g, task.Program{Oracle: append(phases, changePhase)}, isComplete
	}
	return x
}

// ExplorePart explores part, or everything if it is nil, and reports whether that has ended without leaving further parts.
// It leaves none if workBudget is 0.
func (x *Exploration) ExplorePart(part *explore.Part, workBudget explore.Work) (isFinished bool) {
	if x.graph == nil {
		return true
	}
	var err error
	options := explore.Options{RunBudget: getRunBudget(x.first), Part: part, WorkBudget: workBudget}
	x.classes, err = explore.FindClasses(x.graph.Table, x.program, options)
	if err != nil {
		x.classes.Parts = nil
		x.classes.Leaves = append(x.classes.Leaves, explore.Leaf{Limit: &task.LimitError{Reason: err.Error()}})
	}
	return len(x.classes.Parts) == 0
}

// ExportClasses returns the result of ExplorePart.
func (x *Exploration) ExportClasses() explore.ExportedResult {
	if x.graph == nil {
		return explore.ExportedResult{}
	}
	return explore.Result{Leaves: x.classes.Leaves, Parts: x.classes.Parts}.Export(x.graph.Table)
}

// ImportClasses replaces ExplorePart with the results of ExportClasses for the whole and for all parts, in preorder.
func (x *Exploration) ImportClasses(results []explore.ExportedResult) {
	if x.graph != nil {
		var err error
		x.classes, err = explore.ImportShards(x.graph.Table, results...)
		x.isComplete = x.isComplete && err == nil
	}
}

// New explores all parts in turn. It builds the same formulas as separate processes do, and so dictates the same schedules.
func New(oracle Oracle, first *trace.Trace, workBudget explore.Work) *Selector {
	whole := NewExploration(oracle, first)
	if whole.ExplorePart(nil, workBudget) {
		return whole.NewSelector()
	}
	results := []explore.ExportedResult{whole.ExportClasses()}
	for index := 0; index < len(results); index++ {
		parts := results[index].Parts
		results[index].Parts = nil
		for position := range parts {
			exploration := NewExploration(oracle, first)
			exploration.ExplorePart(&parts[position], workBudget)
			results = slices.Insert(results, index+1+position, exploration.ExportClasses())
		}
	}
	joined := NewExploration(oracle, first)
	joined.ImportClasses(results)
	return joined.NewSelector()
}
