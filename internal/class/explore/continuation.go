package explore

import (
	"errors"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// noIndex is the Origin.Index of a task's own function.
const noIndex = -1

// Origin identifies the work that has left a class over the run budget.
type Origin struct {
	PhaseIndex int
	// TaskHash is that of the task's key. It and the fields below are only set in an independent phase.
	TaskHash uint64
	// AncestorHashes are the sorted hashes of the tasks of that phase that lead to its spawn.
	AncestorHashes []uint64
	// Index is that of the task's ForEach, or noIndex.
	Index int
}

// getKey identifies o, which may be nil.
func (o *Origin) getKey() (key [3]uint64) {
	if o != nil {
		key = [3]uint64{uint64(o.PhaseIndex), o.TaskHash, uint64(o.Index)}
	}
	return key
}

// Plan divides what an exploration has left over the run budget into parts.
type Plan struct {
	// Origins has one element per part, and Classes one root. The parts of one origin are adjacent and disjoint.
	Origins []Origin
	Classes guard.Exported
}

// Continuation restricts an exploration to some parts of a plan. Only the phases whose writes its work may
// read are repeated, and only for the pairs of those parts.
type Continuation struct {
	Origin Origin
	// OtherOrigins are further origins of the same phase.
	OtherOrigins []Origin
	// Class has one root per origin.
	Class guard.Exported
	// SiblingCount is the number of parts of the plan.
	SiblingCount int
}

// GetOptions returns the options that explore the parts from first to before end, which must be of one phase.
func (p Plan) GetOptions(first, end int, runBudget int64) Options {
	class := guard.Exported{Terms: p.Classes.Terms, Roots: p.Classes.Roots[first:end]}
	return Options{
		RunBudget: runBudget, IsOracleValid: true,
		Continuation: &Continuation{p.Origins[first], p.Origins[first+1 : end], class, len(p.Origins)},
	}
}

// CountSiblings returns the number of parts that have the origin of the part at partIndex.
func (p Plan) CountSiblings(partIndex int) (count int) {
	for _, other := range p.Origins {
		if other.getKey() == p.Origins[partIndex].getKey() {
			count++
		}
	}
	return count
}

// PlanContinuation divides the leaves that are over the run budget, those of each origin into about partCount parts.
// It also returns the rest of earlier, which is final.
func PlanContinuation(table *guard.Table, earlier Result, partCount int) (plan Plan, final Result) {
	var (
		origins []Origin
		classes []guard.Guard
		keys    branch.Interner[[3]uint64]
	)
	for _, leaf := range earlier.Leaves {
		if leaf.Origin == nil {
			final.Leaves = append(final.Leaves, leaf)
			continue
		}
		index := int(keys.InternValue(leaf.Origin.getKey()))
		if index == len(origins) {
			origins, classes = append(origins, *leaf.Origin), append(classes, guard.False)
		}
		hashes := slices.Concat(origins[index].AncestorHashes, leaf.Origin.AncestorHashes)
		slices.Sort(hashes)
		origins[index].AncestorHashes, classes[index] = slices.Compact(hashes), table.Or(classes[index], leaf.Guard)
	}
	var roots []guard.Guard
	for index, origin := range origins {
		for _, class := range divideClass(table, classes[index], partCount) {
			plan.Origins, roots = append(plan.Origins, origin), append(roots, class)
		}
	}
	plan.Classes = table.Export(roots)
	final.Coverage = slices.DeleteFunc(slices.Clone(earlier.Coverage), func(coverage task.Coverage) bool {
		return slices.ContainsFunc(levelCoverage[:], func(level task.Coverage) bool { return level.Kind == coverage.Kind })
	})
	return plan, final
}

// divideClass partitions class into at most partCount parts, by whether sectors persist that the function has read.
func divideClass(table *guard.Table, class guard.Guard, partCount int) []guard.Guard {
	const stepBudget, sectorLimit = 2000, 32
	graph, solver := table.GetGraph(), table.NewSolver()
	sectors := graph.NewSet()
	table.VisitLiterals(class, func(node persistence.Node, _ bool) {
		if graph.IsPersist(node) && graph.GetEffects(node)[0].Kind == persistence.SetSector {
			sectors.Add(node)
		}
	})
	parts := []guard.Guard{class}
	for index, node := range slices.Collect(sectors.GetNodes()) {
		if 2*len(parts) > partCount || index == sectorLimit {
			break
		}
		var halves []guard.Guard
		for _, part := range parts {
			halves = append(halves, table.And(part, table.NewLiteral(node)), table.And(part, table.NewLiteral(node).Not()))
		}
		parts = slices.DeleteFunc(halves, func(half guard.Guard) bool { return solver.Solve(half, stepBudget, nil) == guard.Unsatisfiable })
	}
	return parts
}

// getOrigin returns the origin of the current function.
func (x *explorer) getOrigin() *Origin {
	origin := &Origin{PhaseIndex: x.rules.PhaseIndex}
	if !x.rules.IsIndependent {
		return origin
	}
	isAncestor := map[uint64]bool{}
	for pending := slices.Clone(x.parentHashes[x.taskHash]); len(pending) > 0; pending = pending[1:] {
		if !isAncestor[pending[0]] {
			isAncestor[pending[0]], pending = true, append(pending, x.parentHashes[pending[0]]...)
		}
	}
	origin.TaskHash, origin.AncestorHashes, origin.Index = x.taskHash, slices.Sorted(maps.Keys(isAncestor)), x.outermostIndex
	return origin
}

// isPhaseFinished reports whether an earlier exploration has run the initial tasks of the current phase, and nothing needs them again.
func (x *explorer) isPhaseFinished() bool {
	c := x.options.Continuation
	if c == nil || !x.rules.IsIndependent || x.rules.PhaseIndex == c.Origin.PhaseIndex {
		return false
	}
	return x.rules.PhaseIndex < c.Origin.PhaseIndex || !x.isBlockingPhase(c.Origin.PhaseIndex)
}

// excludesAllOrigins reports whether the continuation selects among the work of the current task, and isSelected is
// false for each of its origins.
func (x *explorer) excludesAllOrigins(isSelected func(Origin) bool) bool {
	c := x.options.Continuation
	return c != nil && x.rules.IsIndependent && x.rules.PhaseIndex <= c.Origin.PhaseIndex && !x.task.isContinued &&
		!isSelected(c.Origin) && !slices.ContainsFunc(c.OtherOrigins, isSelected)
}

// isTaskFinished reports whether the current task is neither a continued one, nor its ancestor or descendant.
func (x *explorer) isTaskFinished() bool {
	return x.excludesAllOrigins(func(origin Origin) bool {
		_, isAncestor := slices.BinarySearch(origin.AncestorHashes, x.taskHash)
		return x.rules.PhaseIndex == origin.PhaseIndex && (x.taskHash == origin.TaskHash || isAncestor)
	})
}

// isIndexFinished is isTaskFinished for an index of a ForEach, or for the task's spawns if index is noIndex.
func (x *explorer) isIndexFinished(index int) bool {
	return x.outermostIndex == noIndex && x.excludesAllOrigins(func(origin Origin) bool {
		return x.taskHash == origin.TaskHash && (origin.Index == noIndex || origin.Index == index)
	})
}

// prepareContinuation restricts x to the class of its continuation, and returns the end of the phases to run.
func (x *explorer) prepareContinuation() (phaseCount int, err error) {
	c := x.options.Continuation
	if c == nil {
		return len(x.phases), nil
	}
	roots, err := x.table.Import(c.Class)
	if err != nil || len(roots) != 1+len(c.OtherOrigins) || c.Origin.PhaseIndex >= len(x.phases) {
		return 0, errors.New("the continuation belongs to another trace or another target")
	}
	x.recovered, x.queryCondition, x.rootSiblingCount = x.table.Or(roots...), x.table.Or(roots...), c.SiblingCount
	if x.phases[c.Origin.PhaseIndex].IsIndependent {
		return c.Origin.PhaseIndex + 1, nil
	}
	return len(x.phases), nil
}
