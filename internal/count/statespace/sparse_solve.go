package statespace

import (
	"math/big"
	"slices"
)

// limits holds the sizes at which counting changes its method. Tests use small ones.
type limits struct {
	// maxDenseSize is the number of modules up to which a problem is counted in its dense form.
	maxDenseSize int
	// maxSampleSize is the number of modules among which the pivot of a sparse problem is chosen.
	maxSampleSize int
	// maxFinalSize is the number of elements up to which a poset is not compacted again.
	maxFinalSize int
	// firstTurnWork is the work after which a dense count first changes its strategy.
	firstTurnWork int64
	// probeWork is the work within which a split counts a component instead of deferring it.
	probeWork int64
}

var defaultLimits = limits{maxDenseSize: 8192, maxSampleSize: 1024, maxFinalSize: 256, firstTurnWork: 20_000_000, probeWork: 50_000}

// solver counts sparse problems. Once its budget is exhausted, it defers each count, and returns
// polynomials in the variables of those.
type solver struct {
	*counter
	method    Method
	deferred  []*deferredCount
	equations []Equation
	// The names of new variables are namePrefix, a period and a number.
	namePrefix string
	nameCount  int
}

func newSolver(l limits, budget *WorkBudget) *solver {
	return &solver{counter: &counter{limits: l, isFirstSlice: true, budget: budget, unfinishedWork: map[hashKey]int64{}}}
}

// factorization is a set of states that is the product of independent factors.
type factorization struct {
	fixed      []fixedModule
	components []*problem
}

// factorizeProblem returns the states of p under the assignments, or nil if it finds that there are none.
func (s *solver) factorizeProblem(p *problem, assignments []assignment) *factorization {
	fixed, remainder := p.applyAssignments(assignments, s.budget)
	if remainder == nil {
		return nil
	}
	remainder = remainder.compressProblem(s.budget)
	s.budget.addPasses(componentPassCount, remainder)
	result := &factorization{fixed: fixed}
	for _, component := range remainder.splitComponents() {
		if component.moduleCount == 1 && len(component.roots) == 0 {
			index := slices.IndexFunc(component.modules, func(m *module) bool { return m != nil })
			result.fixed = append(result.fixed, fixedModule{component.modules[index], undecided})
		} else {
			result.components = append(result.components, component)
		}
	}
	return result
}

// countAssigned returns the number of states of p under the assignments.
func (s *solver) countAssigned(p *problem, assignments []assignment) Monomial {
	if index := slices.IndexFunc(assignments, p.forbidsFullBelow); index >= 0 {
		return s.countDifference(p, assignments, index)
	}
	factors := s.factorizeProblem(p, assignments)
	if factors == nil {
		return newConstant(zero)
	}
	total := newConstant(factors.countFixed())
	for _, component := range factors.components {
		var count Monomial
		if s.budget.isExhausted() {
			count = s.addDeferred(deferredCount{sparse: component, isConnected: true})
		} else {
			count = s.countConnected(component)
		}
		total.Coefficient.Mul(total.Coefficient, count.Coefficient)
		total.Variables = append(total.Variables, count.Variables...)
	}
	return total
}

// countOrDefer is countAssigned unless the budget is exhausted.
func (s *solver) countOrDefer(p *problem, assignments []assignment) Monomial {
	if s.budget.isExhausted() {
		return s.addDeferred(deferredCount{sparse: p, assignments: assignments})
	}
	return s.countAssigned(p, assignments)
}

// countDifference counts under an assignment that not all modules below a vertex are full. A term for that
// would connect all of them, so it subtracts the states in which they are.
func (s *solver) countDifference(p *problem, assignments []assignment, index int) Monomial {
	relaxed := slices.Clone(assignments)
	relaxed[index].value = empty
	count := s.countOrDefer(p, relaxed)
	if count.isZero() {
		return count
	}
	excess := s.countOrDefer(p, append(slices.Clip(relaxed), assignment{relaxed[index].vertex, full}))
	excess.Coefficient = new(big.Int).Neg(excess.Coefficient)
	return s.addMonomials([]Monomial{count, excess})
}

func (f *factorization) countFixed() *big.Int {
	var total product
	total.clearFactors()
	for _, fixed := range f.fixed {
		if fixed.value == undecided || fixed.value == partial {
			_, count := fixed.module.getRange(fixed.value)
			total.multiplyBy(count)
		}
	}
	return total.getValue()
}

// countConnected returns the number of states of a component.
func (s *solver) countConnected(p *problem) Monomial {
	for _, fold := range [...]func(*WorkBudget) *problem{p.foldColumns, p.foldPendants} {
		if folded := fold(s.budget); folded != nil {
			return s.countOrDefer(folded, nil)
		}
	}
	vertex, usesFactors := s.selectHub(p), (s.method == SearchFactors || s.method == CompileDiagram) && len(p.roots) > 0
	switch {
	case vertex != noVertex:
	case usesFactors && p.moduleCount <= factorSizeRatio*s.maxDenseSize:
		return s.countByFactors(p)
	case p.moduleCount <= s.maxDenseSize:
		return s.countDense(p)
	default:
		vertex = s.selectVertex(p)
	}
	s.budget.SubproblemCount++
	var counts []Monomial
	for _, value := range p.getValues(vertex) {
		counts = append(counts, s.countOrDefer(p, []assignment{{vertex, value}}))
	}
	return s.addMonomials(counts)
}

// factorSizeRatio multiplies maxDenseSize for a factor graph, which reads the closure only once.
const factorSizeRatio = 4

func (s *solver) countByFactors(p *problem) Monomial {
	if count := p.countFactors(s.method, s.budget); count != nil {
		return newConstant(count)
	}
	s.budget.Limit = 1 // The method may have stopped early, and the other components are of no use.
	return s.addDeferred(deferredCount{sparse: p, isConnected: true})
}

func (s *solver) countDense(p *problem) Monomial {
	closure := p.buildClosure(1, s.budget)
	dense := newSubproblem(closure.poset, closure.poset.learnOrder(closure.buildTerms(s.budget), s.budget))
	if slices.Contains(dense.terms, trueTerm) {
		return newConstant(zero)
	}
	s.cache.clearCounts() // Keys are unique only among the descendants of one poset.
	clear(s.unfinishedWork)
	return s.countOrDeferDense(compactSubproblem(dense, s.budget))
}

func (s *solver) countOrDeferDense(dense subproblem) Monomial {
	if count := s.countSubproblem(dense); count != nil {
		return newConstant(count)
	}
	// Propagation, which every subproblem in the cache has had, splits it into components.
	return s.deferBranch(dense, nil, false, map[hashKey]string{})
}
