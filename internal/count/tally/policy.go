package tally

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
)

// DefaultBudget is the default of job.Options.TallyBudget. One unit of budget is workPerBudgetUnit of
// logical work, which takes about a millisecond of one core.
const DefaultBudget = 32_000

const (
	workPerBudgetUnit = 1_000_000
	// noLimit is the countTask.Budget of a part of the total, which countTask.Allowance bounds instead.
	noLimit = 1 << 62
	// Simplifying the guards may take 1/rewriteShare of the budget, or of the default budget if that is larger.
	rewriteShare = 16
	// noFindingFactor multiplies the default budget of a job without a finding, whose counts are its only result.
	noFindingFactor = 30
)

// policy holds the amounts of logical work that shape the tree of units. Tests use small ones.
type policy struct {
	// inlineWork is the work that StartCounting spends on each of its steps before it leaves all to a unit.
	inlineWork int64
	// sliceWork is the work after which a unit splits its counts, and splitWork is the work of that.
	sliceWork, splitWork int64
	// probeWork is the work within which a region counts as easy, and prefixWork is the most that a hard one gets.
	probeWork, prefixWork int64
	// attemptWork is the work of a unit that tries a method after the most likely one has failed.
	attemptWork int64
	// serialWork is the further work of a unit whose counts do not split.
	serialWork int64
	// totalWork is the budget of the total, unless that of the job is larger.
	totalWork int64
}

var defaultPolicy = policy{
	inlineWork: 40 * workPerBudgetUnit, sliceWork: 300 * workPerBudgetUnit, splitWork: 60 * workPerBudgetUnit,
	probeWork: 30 * workPerBudgetUnit, prefixWork: 600 * workPerBudgetUnit, serialWork: 400 * workPerBudgetUnit,
	attemptWork: 500 * workPerBudgetUnit, totalWork: noFindingFactor * DefaultBudget * workPerBudgetUnit,
}

const (
	// maxChildCount is the number of units among which one splits its counts.
	maxChildCount = 8
	// secondChildCount is the number of tasks that each task of the first round splits into.
	secondChildCount = 6
	// maxRegionCount is the number of hard regions at which the split of a job that is over its budget stops.
	maxRegionCount = 6
)

// largeSliceCount is the budget, in slices, from which a task is part of a count that has no bound on its rounds.
const largeSliceCount = 125

// scaleToBudget returns the policy of a task with the budget. Each split loses a cache, so a task whose budget is
// large takes longer slices, and splits more evenly.
func (p policy) scaleToBudget(budget int64) policy {
	if budget >= largeSliceCount*p.sliceWork {
		p.sliceWork, p.splitWork = p.sliceWork*5/3, 3*p.splitWork
	}
	return p
}

// factorModuleCount is the size of a space above which the work of a search on its factor graph is proportional to it.
const factorModuleCount = 4096

// getFirstAttemptWork returns the work of the most likely method.
func (p policy) getFirstAttemptWork(method statespace.Method) int64 {
	switch method {
	case statespace.SearchFactors:
		return p.attemptWork * 3 / 2
	case statespace.CompileDiagram: // It stops early if it grows exponentially, and no other method finishes where it is likely.
		return p.attemptWork * 8
	default: // Each branch rewrites a large formula, and each part of a split would repeat that work.
		return p.attemptWork * 3
	}
}

// getBudget returns the budget of a job as logical work.
func getBudget(options job.Options, classes Classes) int64 {
	defaultBudget := int64(DefaultBudget)
	if !slices.ContainsFunc(classes.Categories, func(c Category) bool { return c.GetVerdict() == Failed }) {
		defaultBudget *= noFindingFactor
	}
	return min(cmp.Or(options.TallyBudget, defaultBudget), noLimit/4/workPerBudgetUnit) * workPerBudgetUnit
}

// getReserve returns the part of budget that is kept for the case that the rest does not suffice.
func (p policy) getReserve(budget int64) int64 {
	return min(budget*2/7, p.sliceWork+(maxRegionCount+1)*p.prefixWork)
}
