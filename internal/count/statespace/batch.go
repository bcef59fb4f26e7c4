package statespace

import (
	"math/big"
	"slices"
	"strconv"
)

// deferredCount is a count that is not finished: that of a sparse problem under assignments, or of a dense subproblem.
type deferredCount struct {
	variable    string
	sparse      *problem
	assignments []assignment
	// isConnected is whether sparse is a component that factorizeProblem returned.
	isConnected bool
	dense       subproblem
	// spentWork is what this process has spent on dense without finishing it.
	spentWork int64
}

// getSize estimates the number of undecided modules or elements.
func (d *deferredCount) getSize() int {
	if d.sparse != nil {
		return d.sparse.moduleCount >> len(d.assignments)
	}
	return d.dense.countElements()
}

// addDeferred defers a count, and returns its variable.
func (s *solver) addDeferred(d deferredCount) Monomial {
	d.variable = s.newName()
	s.deferred = append(s.deferred, &d)
	return newVariable(d.variable)
}

func (s *solver) newName() string {
	s.nameCount++
	return s.namePrefix + "." + strconv.Itoa(s.nameCount)
}

// addMonomials returns the sum of its operands, as a new variable unless all are constants.
func (s *solver) addMonomials(operands []Monomial) Monomial {
	sum := new(big.Int)
	for _, operand := range operands {
		if operand.getConstant() == nil {
			s.equations = append(s.equations, Equation{s.newName(), operands})
			return newVariable(s.equations[len(s.equations)-1].Variable)
		}
		sum.Add(sum, operand.Coefficient)
	}
	return newConstant(sum)
}

// Batch is a list of unfinished counts, each with the name of its variable. It needs neither the graph nor the
// guards, so that any process can continue any range of it.
//
// Its dense subproblems come first. They descend from one poset, and share the cache.
type Batch struct{ solver *solver }

// NewBatch returns the counts of the selections, with the names in variables. A name must not contain a period.
func (s *Space) NewBatch(variables []string, selections []Selection) *Batch {
	solver := s.newSolver(nil)
	for index, selection := range selections {
		solver.deferred = append(solver.deferred, &deferredCount{variable: variables[index], sparse: s.getProblem(selection), assignments: selection.Region.getAssignments()})
	}
	solver.namePrefix = variables[0]
	return &Batch{solver}
}

// IsFinished reports whether no count remains.
func (b *Batch) IsFinished() bool { return len(b.solver.deferred) == 0 }

// Count works until budget is exhausted. It returns equations that define the variables of the counts that it
// removed by constants, and by the variables of the counts that it added.
func (b *Batch) Count(budget *WorkBudget) []Equation {
	s := b.solver
	deferred := s.deferred
	s.budget, s.deferred, s.equations = budget, nil, nil
	for index, d := range deferred {
		if index > 0 && budget.isExhausted() {
			s.deferred = append(s.deferred, d)
			continue
		}
		count := s.resumeCount(d)
		s.equations = append(s.equations, Equation{d.variable, []Monomial{count}})
	}
	return s.equations
}

const (
	// A subproblem is hard if it has had over 1/hardShare of the work on the count that contains it.
	hardShare = 8
	// countsPerRange is the number of the heaviest deferred counts that a range should hold, so that errors in the weights cancel.
	countsPerRange = 4
	// weightExponent is the power of its size that estimates the work of a deferred count.
	weightExponent = 4
)

// Split branches on the counts of an unfinished batch for at most about workLimit. It returns the equations of that,
// and the ends of at most rangeCount ranges of similar weight that partition the counts which remain.
//
// It first follows the path on which the count stopped, because the hard part is often a small one at the end of
// hundreds of uneven branches. The deferred counts stay in depth-first order, so those of one range share many subproblems.
func (b *Batch) Split(rangeCount int, workLimit int64, budget *WorkBudget) (equations []Equation, ends []int) {
	s := b.solver
	s.budget, s.equations, budget.Limit = budget, nil, 0
	variables := map[hashKey]string{}
	hardWork := max(4*s.probeWork, s.deferred[0].spentWork/hardShare)
	for end := budget.Work + workLimit; budget.Work < end; {
		index := slices.IndexFunc(s.deferred, func(d *deferredCount) bool { return d.spentWork > hardWork })
		if index < 0 {
			weights, totalWeight := s.weighDeferred()
			if index = s.findHeaviestDeferred(weights); index < 0 || weights[index]*rangeCount*countsPerRange <= totalWeight {
				break
			}
		}
		s.branchDeferred(index, variables)
	}
	// Size predicts work poorly, so half of the weight is divided evenly.
	weights, totalWeight := s.weighDeferred()
	sum, meanWeight := 0, totalWeight/max(1, len(weights))
	for index, weight := range weights {
		// A range ends where the sum is nearest to a multiple of a range's share.
		sum += weight + meanWeight
		if index == len(weights)-1 || len(ends) < rangeCount-1 && (2*sum+weights[index+1]+meanWeight)*rangeCount >= 4*(len(ends)+1)*totalWeight {
			ends = append(ends, index+1)
		}
	}
	return s.equations, ends
}

// branchDeferred replaces a deferred count by an equation and the deferred counts of its branches.
func (s *solver) branchDeferred(index int, variables map[hashKey]string) {
	d, later := s.deferred[index], slices.Clone(s.deferred[index+1:])
	s.deferred = s.deferred[:index]
	var monomials []Monomial
	if d.sparse == nil {
		dense := s.prepareBranches(d.dense, d.dense.countElements())
		pivot := s.selectPivot(dense)
		for _, value := range [2]bool{true, false} {
			monomials = append(monomials, s.deferBranch(dense, &pivot, value, variables))
		}
	} else {
		s.budget.Limit = 1 // Each call below this one adds a deferred count.
		monomials = []Monomial{s.resumeCount(d)}
		s.budget.Limit = 0
	}
	s.equations, s.deferred = append(s.equations, Equation{d.variable, monomials}), append(s.deferred, later...)
}

// weighDeferred estimates the relative work of each deferred count.
func (s *solver) weighDeferred() (weights []int, totalWeight int) {
	maxSize := 1
	for _, d := range s.deferred {
		weights = append(weights, d.getSize())
		maxSize = max(maxSize, weights[len(weights)-1])
	}
	for index, size := range weights {
		weights[index] = 1 << 20
		for range weightExponent {
			weights[index] = weights[index]*size/maxSize + 1
		}
		totalWeight += weights[index]
	}
	s.budget.addWork(weighCountCost, len(s.deferred), 0)
	return weights, totalWeight
}

// findHeaviestDeferred returns the index of the heaviest deferred count that can be branched on, or -1. A small sparse deferred count is left
// to the process that builds its dense form.
func (s *solver) findHeaviestDeferred(weights []int) int {
	best := -1
	for index, d := range s.deferred {
		if (best < 0 || weights[index] > weights[best]) && (d.sparse == nil || d.sparse.moduleCount > s.maxDenseSize) {
			best = index
		}
	}
	return best
}

func (s *solver) resumeCount(d *deferredCount) Monomial {
	switch {
	case d.sparse == nil:
		d.dense.poset.terms, d.dense.poset.separators = d.dense.terms, nil
		return s.countOrDeferDense(d.dense)
	case d.isConnected:
		return s.countConnected(d.sparse)
	default:
		return s.countAssigned(d.sparse, d.assignments)
	}
}

// deferBranch is countBranch in which a component that takes more than probeWork becomes a deferred count, unless
// variables shows that it already is one.
func (s *solver) deferBranch(dense subproblem, pivot *literal, value bool, variables map[hashKey]string) (count Monomial) {
	s.deferComponent = func(component subproblem, key hashKey) {
		if variables[key] == "" {
			spentWork := s.unfinishedWork[key]
			variables[key] = s.addDeferred(deferredCount{dense: component.cloneSubproblem(s.budget), spentWork: spentWork}).Variables[0]
		}
		count.Variables = append(count.Variables, variables[key])
	}
	defer func() { s.deferComponent = nil }()
	count.Coefficient = new(big.Int).Set(s.countBranch(dense, pivot, value, 0))
	return count
}
