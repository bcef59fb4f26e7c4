package explore

import (
	"errors"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// Options selects the budget and the shard of FindClasses.
type Options struct {
	// RunBudget limits the runs of one task; 0 selects the default.
	RunBudget int64
	// Shard selects one of ShardCount parts of the work. The classes of all parts together are complete.
	// The shards Shard + i×ShardCount of n×ShardCount, for i below n, together replace it.
	Shard, ShardCount int
	// MaximumSplit, if above 1, lets the target stop a long exploration and ask for up to that many parts.
	MaximumSplit int
	// IsOracleValid is set if the oracle has failed on another trace, so that task.Phase.Validate need not run.
	IsOracleValid bool
	// SkipsLossSearch leaves all paths past the run budget unexplored, also those on which few operations are lost.
	SkipsLossSearch bool
	// Continuation is nil in the first exploration of a trace.
	Continuation *Continuation
	// CrossCheckBudget scales the comparison of each phase with its task.Phase.RunReference. 0 omits it.
	CrossCheckBudget audit.Cost
	// DisablesTemplates explores each sector by itself. It is off because that gives the same classes in several times
	// the time. Tests set it to get a reference; see journal/sector-templates.md.
	DisablesTemplates bool
}

// Leaf is a class of (cut, state) pairs for which one task does not return nil. Exactly one of
// Failure and Limit is set. A Guard may be unsatisfiable, and the guards of two leaves may overlap.
type Leaf struct {
	Guard   guard.Guard
	Failure *task.Failure
	Limit   *task.LimitError
	// IsRecovery marks a leaf that ends the program: in its class, later leaves do not occur.
	IsRecovery bool
	// Origin is set if a higher run budget can resolve the class.
	Origin *Origin
}

// Result is the outcome of a program. A pair passes if no leaf covers it.
type Result struct {
	// Leaves are in the order of their tasks.
	Leaves []Leaf
	// SampledPaths are the guards of a few runs from each phase.
	SampledPaths []guard.Guard
	RunCount     int64
	// Coverage holds the arguments of task.Context.AddCoverage.
	Coverage []task.Coverage
	// SuspectPairs are pairs on which task.Phase.RunReference contradicts the leaves. Only a whole image can confirm that.
	SuspectPairs []persistence.Set
	// Split is ExportedResult.Split.
	Split int
}

// ExportedResult is a Result that is independent of any guard.Table.
type ExportedResult struct {
	// Guards has one root per leaf, over (cut, state) pairs, and then the paths of a few runs.
	Guards   guard.Exported
	Leaves   []ExportedLeaf
	RunCount int64
	Coverage []task.Coverage
	// SuspectPairs is Result.SuspectPairs.
	SuspectPairs []persistence.Set
	// Split, if not 0, is the number of parts that the target asks for. The classes are then incomplete.
	Split int
}

// ExportedLeaf is what a task returns in one class. Exactly one of Failure and Limit is set.
type ExportedLeaf struct {
	Failure    *task.Failure
	Limit      *task.LimitError
	IsRecovery bool
	// Origin is set if a higher run budget can resolve the class.
	Origin *Origin
}

// Export returns r independently of table.
func (r Result) Export(table *guard.Table) ExportedResult {
	exported := ExportedResult{RunCount: r.RunCount, Coverage: r.Coverage, SuspectPairs: r.SuspectPairs, Split: r.Split}
	var roots []guard.Guard
	for _, leaf := range r.Leaves {
		exported.Leaves = append(exported.Leaves, ExportedLeaf{leaf.Failure, leaf.Limit, leaf.IsRecovery, leaf.Origin})
		roots = append(roots, leaf.Guard)
	}
	exported.Guards = table.Export(append(roots, r.SampledPaths...))
	return exported
}

// ImportShards returns the union of exported results, without the leaves that several have in common.
func ImportShards(table *guard.Table, shards ...ExportedResult) (Result, error) {
	type identity struct {
		guard   guard.Guard
		failure task.Failure
		limit   task.LimitError
		origin  [3]uint64
	}
	var result Result
	isKnown := map[identity]bool{}
	for _, shard := range shards {
		if shard.Split != 0 {
			return result, errors.New("the target stopped an exploration that it was not allowed to split")
		}
		roots, err := table.Import(shard.Guards)
		if err != nil {
			return result, err
		}
		for index, leaf := range shard.Leaves {
			if index >= len(roots) || (leaf.Failure == nil) == (leaf.Limit == nil) {
				return result, errors.New("the target returned a malformed class")
			}
			key := identity{guard: roots[index]}
			if leaf.Failure != nil {
				key.failure = *leaf.Failure
			} else {
				key.limit, key.origin = *leaf.Limit, leaf.Origin.getKey()
			}
			if !isKnown[key] {
				isKnown[key], result.Leaves = true, append(result.Leaves, Leaf{key.guard, leaf.Failure, leaf.Limit, leaf.IsRecovery, leaf.Origin})
			}
		}
		result.SampledPaths = append(result.SampledPaths, roots[len(shard.Leaves):]...)
		for _, pair := range shard.SuspectPairs {
			graph := table.GetGraph()
			if len(pair) != len(graph.NewSet()) || int(pair.FindLast()) >= graph.GetNodeCount() {
				return result, errors.New("the target returned a malformed crash")
			}
			graph.CloseDownward(pair)
			result.SuspectPairs = append(result.SuspectPairs, pair)
		}
		result.RunCount += shard.RunCount
		result.Coverage = append(result.Coverage, shard.Coverage...)
	}
	return result, nil
}
