package explore

import (
	"errors"
	"fmt"
	"slices"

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
	Shard, ShardCount int
	// WorkBudget, unless 0, lets an exploration that would take more than about that much work leave its rest to Result.Parts.
	WorkBudget Work
	// WorkLimit, unless 0, ends an exploration with ErrWorkLimit after that much work.
	WorkLimit Work
	// Part, unless nil, restricts the exploration to an element of Result.Parts. It replaces the shard and the run budget.
	Part *Part
	// Ranks, unless empty, makes a target explore that task.RankGroup, and OmitsRankGroups all that no group has.
	Ranks           []int
	OmitsRankGroups bool
	// IsOracleValid is set if the oracle has failed on another trace, so that task.Phase.Validate need not run.
	IsOracleValid bool
	// SkipsLossSearch leaves all paths past the run budget unexplored, also those on which few operations are lost.
	SkipsLossSearch bool
	// EndsPhaseAtLimit treats every task.LimitError that a task returns as one with EndsPhase.
	EndsPhaseAtLimit bool `cbor:"-"`
	// CrossCheckBudget scales the comparison of each phase with its task.Phase.RunReference. 0 omits it.
	CrossCheckBudget audit.Cost
	// DisablesTemplates explores each sector by itself. It is off because that gives the same classes in several times
	// the time. Tests set it to get a reference; see journal/sector-templates.md.
	DisablesTemplates bool
}

// IsWhole reports whether o selects neither a shard nor a part.
func (o Options) IsWhole() bool { return o.ShardCount <= 1 && o.Part == nil }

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
	// Position is that of the task.
	Position Position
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
	// Work is what the exploration has taken.
	Work Work
	// Parts is the work that is left. The result is complete only together with those of all parts, and of their parts.
	Parts []Part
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
	// Parts is Result.Parts.
	Parts []Part
	// HasDependentRanks voids the results of all groups of Options.Ranks.
	HasDependentRanks bool
	Work              Work
}

// ExportedLeaf is what a task returns in one class. Exactly one of Failure and Limit is set.
type ExportedLeaf struct {
	Failure    *task.Failure
	Limit      *task.LimitError
	IsRecovery bool
	// Origin is set if a higher run budget can resolve the class.
	Origin *Origin
	// Position is that of the task.
	Position Position
}

// Export returns r independently of table.
func (r Result) Export(table *guard.Table) ExportedResult {
	exported := ExportedResult{RunCount: r.RunCount, Coverage: r.Coverage, SuspectPairs: r.SuspectPairs, Parts: r.Parts, Work: r.Work}
	var roots []guard.Guard
	for _, leaf := range r.Leaves {
		exported.Leaves = append(exported.Leaves, ExportedLeaf{leaf.Failure, leaf.Limit, leaf.IsRecovery, leaf.Origin, leaf.Position})
		roots = append(roots, leaf.Guard)
	}
	exported.Guards = table.Export(append(roots, r.SampledPaths...))
	return exported
}

// ImportShards returns the union of the results of shards and parts. It joins the leaves that one exploration would have joined.
// The caller must clear ExportedResult.Parts once it has scheduled them.
func ImportShards(table *guard.Table, shards ...ExportedResult) (Result, error) {
	type identity struct {
		position Position
		leafKey
		origin Task
		// fallbackClass differs for each leaf that has one, because it covers only that leaf.
		fallbackClass *guard.Exported
		// ordinal tells apart the leaves of one shard that are otherwise alike.
		ordinal int
	}
	var result Result
	var classes [][]guard.Guard
	indexes := map[identity]int{}
	for _, shard := range shards {
		if len(shard.Parts) > 0 {
			return result, fmt.Errorf("the exploration has %d unscheduled parts", len(shard.Parts))
		}
		roots, err := table.Import(shard.Guards)
		if err != nil {
			return result, err
		}
		counts := map[identity]int{}
		for index, leaf := range shard.Leaves {
			if index >= len(roots) || (leaf.Failure == nil) == (leaf.Limit == nil) {
				return result, errors.New("the target returned a malformed class")
			}
			imported := Leaf{roots[index], leaf.Failure, leaf.Limit, leaf.IsRecovery, leaf.Origin, leaf.Position}
			key := identity{position: leaf.Position, leafKey: newLeafKey(imported, true), origin: leaf.Origin.getTask()}
			if leaf.Origin != nil {
				key.fallbackClass = leaf.Origin.FallbackClass
			}
			counts[key]++
			key.ordinal = counts[key]
			if _, isKnown := indexes[key]; !isKnown {
				indexes[key], result.Leaves, classes = len(classes), append(result.Leaves, imported), append(classes, nil)
			}
			classes[indexes[key]] = append(classes[indexes[key]], imported.Guard)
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
	for index := range result.Leaves {
		result.Leaves[index].Guard = table.Or(classes[index]...)
	}
	sortLeaves(result.Leaves)
	return result, nil
}

func sortLeaves(leaves []Leaf) {
	slices.SortStableFunc(leaves, func(a, b Leaf) int { return comparePositions(a.Position, b.Position) })
}
