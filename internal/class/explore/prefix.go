package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// Prefix is an exploration that has run the first phases of its program for all pairs. The other phases, which must not
// write to disks or scratch tables, can then run for several domains. ErrWorkLimit ends that.
type Prefix struct {
	// Result is that of the first phases.
	Result
	x          *explorer
	phaseCount int
	// recovered and spawned are the fields of x after those phases.
	recovered guard.Guard
	spawned   [][]pendingTask
}

// NewPrefix is FindClasses for the first phaseCount phases of program, which include its recovery. It defers no work.
// hasExecuted is Domain.HasExecuted, for all phases.
func NewPrefix(table *guard.Table, program task.Program, options Options, phaseCount int, hasExecuted func(int32) bool) (*Prefix, error) {
	x := newClassExplorer(table, program, options)
	x.hasExecuted = hasExecuted
	result, err := x.explorePhases(0, phaseCount)
	return &Prefix{result, x, phaseCount, x.recovered, x.spawned}, err
}

// ExploreRest is FindClassesWithin for the other phases. overlay is their first result of GetOverlay,
// and workLimit their Options.WorkLimit. Only the first of them also assumes firstAssumption, so the caller has to restrict the leaves to that.
func (p *Prefix) ExploreRest(domain Domain, firstAssumption guard.Guard, overlay any, workLimit Work) (Result, error) {
	x := p.x
	// The results of queries depend on the window, on the overlay, and through restrictElements on the condition.
	if x.queryCondition != domain.Window || x.overlay != nil {
		x.queries, x.queryCondition = queryCache{}, domain.Window
	}
	x.restrictElements(domain.Condition)
	x.spawned = make([][]pendingTask, len(p.spawned))
	for index, tasks := range p.spawned {
		x.spawned[index] = slices.Clone(tasks)
	}
	x.recovered, x.overlay, x.options.WorkLimit = x.table.And(p.recovered, domain.Condition, firstAssumption), overlay, workLimit
	x.result, x.coverage, x.lazyInputs = Result{}, coverageSet{}, nil
	x.chargedWork -= x.getWork()
	if result, err := x.explorePhases(p.phaseCount, min(p.phaseCount+1, len(x.phases))); err != nil {
		return result, err
	}
	x.recovered = x.table.And(p.recovered, domain.Condition)
	for _, leaf := range x.result.Leaves {
		if leaf.Limit != nil {
			x.recovered = x.table.And(x.recovered, leaf.Guard.Not())
		}
	}
	return x.explorePhases(p.phaseCount+1, len(x.phases))
}
