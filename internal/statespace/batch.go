package statespace

import (
	"math/big"
	"slices"
	"strconv"
)

// leaf is a count that is not finished: that of a sparse problem under assignments, or of a dense subproblem.
type leaf struct {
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
func (l *leaf) getSize() int {
	if l.sparse != nil {
		return l.sparse.moduleCount >> len(l.assignments)
	}
	return l.dense.countElements()
}

// addLeaf defers a count, and returns its variable.
func (s *solver) addLeaf(l leaf) Monomial {
	l.variable = s.newName()
	s.leaves = append(s.leaves, &l)
	return newVariable(l.variable)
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
		solver.leaves = append(solver.leaves, &leaf{variable: variables[index], sparse: s.getProblem(selection), assignments: selection.Region.getAssignments()})
	}
	// followSeparators wins soon or never, so it gets a third of the first attempt, and a ninth of all others.
	solver.namePrefix, solver.separatorShift = variables[0], 1
	return &Batch{solver}
}

// IsFinished reports whether no count remains.
func (b *Batch) IsFinished() bool { return len(b.solver.leaves) == 0 }

// Count works until meter is exhausted. It returns equations that define the variables of the counts that it
// removed by constants, and by the variables of the counts that it added.
func (b *Batch) Count(meter *Meter) []Equation {
	s := b.solver
	leaves := s.leaves
	s.meter, s.leaves, s.equations = meter, nil, nil
	for index, l := range leaves {
		if index > 0 && meter.isExhausted() {
			s.leaves = append(s.leaves, l)
			continue
		}
		count := s.countLeaf(l)
		s.equations = append(s.equations, Equation{l.variable, []Monomial{count}})
	}
	return s.equations
}

const (
	// A subproblem is hard if it has had over 1/hardShare of the work on the count that contains it.
	hardShare = 8
	// leavesPerRange is the number of the heaviest leaves that a range should hold, so that errors in the weights cancel.
	leavesPerRange = 4
	// weightExponent is the power of its size that estimates the work of a leaf.
	weightExponent = 4
)

// Split branches on the counts of an unfinished batch for at most about workLimit. It returns the equations of that,
// and the ends of at most rangeCount ranges of similar weight that partition the counts which remain.
//
// It first follows the path on which the count stopped, because the hard part is often a small one at the end of
// hundreds of uneven branches. The leaves stay in depth-first order, so those of one range share many subproblems.
func (b *Batch) Split(rangeCount int, workLimit int64, meter *Meter) (equations []Equation, ends []int) {
	s := b.solver
	s.meter, s.equations, meter.Limit = meter, nil, 0
	leafVariables := map[hashKey]string{}
	hardWork := max(4*s.probeWork, s.leaves[0].spentWork/hardShare)
	for end := meter.Work + workLimit; meter.Work < end; {
		index := slices.IndexFunc(s.leaves, func(l *leaf) bool { return l.spentWork > hardWork })
		if index < 0 {
			weights, totalWeight := s.weighLeaves()
			if index = s.findHeaviestLeaf(weights); index < 0 || weights[index]*rangeCount*leavesPerRange <= totalWeight {
				break
			}
		}
		s.branchLeaf(index, leafVariables)
	}
	// Size predicts work poorly, so half of the weight is divided evenly.
	weights, totalWeight := s.weighLeaves()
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

// branchLeaf replaces a leaf by an equation and the leaves of its branches.
func (s *solver) branchLeaf(index int, leafVariables map[hashKey]string) {
	l, later := s.leaves[index], slices.Clone(s.leaves[index+1:])
	s.leaves = s.leaves[:index]
	var monomials []Monomial
	if l.sparse == nil {
		dense, pivot := s.prepareBranches(l.dense, l.dense.countElements())
		for _, value := range [2]bool{true, false} {
			monomials = append(monomials, s.deferBranch(dense, &pivot, value, leafVariables))
		}
	} else {
		s.meter.Limit = 1 // Each call below this one adds a leaf.
		monomials = []Monomial{s.countLeaf(l)}
		s.meter.Limit = 0
	}
	s.equations, s.leaves = append(s.equations, Equation{l.variable, monomials}), append(s.leaves, later...)
}

// weighLeaves estimates the relative work of each leaf.
func (s *solver) weighLeaves() (weights []int, totalWeight int) {
	maxSize := 1
	for _, l := range s.leaves {
		weights = append(weights, l.getSize())
		maxSize = max(maxSize, weights[len(weights)-1])
	}
	for index, size := range weights {
		weights[index] = 1 << 20
		for range weightExponent {
			weights[index] = weights[index]*size/maxSize + 1
		}
		totalWeight += weights[index]
	}
	s.meter.Work += int64(100 * len(s.leaves))
	return weights, totalWeight
}

// findHeaviestLeaf returns the index of the heaviest leaf that can be branched on, or -1. A small sparse leaf is left
// to the process that builds its dense form.
func (s *solver) findHeaviestLeaf(weights []int) int {
	best := -1
	for index, l := range s.leaves {
		if (best < 0 || weights[index] > weights[best]) && (l.sparse == nil || l.sparse.moduleCount > s.maxDenseSize) {
			best = index
		}
	}
	return best
}

func (s *solver) countLeaf(l *leaf) Monomial {
	switch {
	case l.sparse == nil:
		l.dense.poset.terms, l.dense.poset.separators = l.dense.terms, nil
		return s.countDenseLeaf(l.dense)
	case l.isConnected:
		return s.countConnected(l.sparse)
	default:
		return s.countAssigned(l.sparse, l.assignments)
	}
}

// deferBranch is countBranch in which a component that takes more than probeWork becomes a leaf, unless
// leafVariables shows that it already is one.
func (s *solver) deferBranch(dense subproblem, pivot *literal, value bool, leafVariables map[hashKey]string) (count Monomial) {
	s.deferComponent = func(component subproblem, key hashKey) {
		if leafVariables[key] == "" {
			spentWork := s.unfinishedWork[key]
			leafVariables[key] = s.addLeaf(leaf{dense: component.cloneSubproblem(s.meter), spentWork: spentWork}).Variables[0]
		}
		count.Variables = append(count.Variables, leafVariables[key])
	}
	defer func() { s.deferComponent = nil }()
	count.Coefficient = new(big.Int).Set(s.countBranch(dense, pivot, value, 0))
	return count
}
