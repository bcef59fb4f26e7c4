package statespace

import (
	"fmt"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/base/bitset"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// CountStates returns the number of crash states of graph.
func CountStates(graph Graph) *big.Int {
	return NewSpace(graph, nil, nil).Count(Selection{}, new(WorkBudget))
}

// Space is the states of a graph, with an ordered list of terms whose disjunction is that of some
// guards. It is immutable, and safe for concurrent use.
type Space struct {
	base      *problem
	limits    limits
	nodeCount int
	// guardEnds[i] is the number of terms of the guards up to and including i.
	guardEnds []int
	// IsFullyRewritten is whether a larger RewriteWork would give the same terms.
	IsFullyRewritten bool
}

// NewSpace returns the space of graph and guards. The guards are over states: in their negation normal
// form, "event is in" means that every persist node below the event is in, and "event is out" that every
// persist node above it is out.
func NewSpace(graph Graph, formulas Formulas, guards []guard.Guard) *Space {
	return NewSpaceWithin(graph, formulas, guards, Rewriting{}, nil)
}

// Rewriting limits the simplification of formulas. The terms depend on it, and the counts of whole guards do not.
type Rewriting struct {
	// RewriteWork, unless 0, is the work after which the remaining guards are translated in linear time.
	RewriteWork int64 `json:"rewrite_work,omitempty"`
	// SkipsFailedShapes omits most Shannon expansions of groups whose size is that of earlier ones that have not paid.
	SkipsFailedShapes bool `json:"skips_failed_shapes,omitempty"`
}

// NewSpaceWithin is NewSpace with limits on rewriting. interrupt may be nil.
func NewSpaceWithin(graph Graph, formulas Formulas, guards []guard.Guard, rewriting Rewriting, interrupt *Interrupt) *Space {
	budget := &WorkBudget{Limit: rewriting.RewriteWork, Interrupt: interrupt}
	table := newFormulaTable(graph, formulas, budget)
	if rewriting.SkipsFailedShapes {
		table.failureCounts = map[groupShape]int{}
	}
	space := &Space{limits: defaultLimits, nodeCount: table.graph.GetNodeCount()}
	var terms []formula
	for _, g := range guards {
		terms = append(terms, table.listTerms(table.translateGuard(g))...)
		space.guardEnds = append(space.guardEnds, len(terms))
	}
	space.IsFullyRewritten = !budget.isExhausted()
	budget.addWork(loadNodeCost, space.nodeCount, 0)
	space.base = loadProblem(table, terms).compressProblem(budget)
	return space
}

// GetModuleCount returns the size of the space after merging.
func (s *Space) GetModuleCount() int { return s.base.moduleCount }

// GetTermCount returns the number of terms of the first guardCount guards.
func (s *Space) GetTermCount(guardCount int) int {
	if guardCount == 0 {
		return 0
	}
	return s.guardEnds[guardCount-1]
}

// Region is a set of states, as a list of decisions. It has a meaning only in the Space that made it, or
// in another of the same graph and guards. The empty Region holds all states.
type Region []int32

func (r Region) getAssignments() []assignment {
	assignments := make([]assignment, len(r))
	for index, decision := range r {
		assignments[index] = assignment{decision >> 2, moduleValue(decision & 3)}
	}
	return assignments
}

func newRegion(assignments []assignment) (region Region) {
	for _, a := range assignments {
		region = append(region, a.vertex<<2|int32(a.value))
	}
	return region
}

// ValidateRegion returns an error unless region can be one of s.
func (s *Space) ValidateRegion(region Region) error {
	for _, a := range region.getAssignments() {
		if a.vertex < 0 || a.vertex >= s.base.getVertexCount() || !slices.Contains(s.base.getValues(a.vertex), a.value) {
			return fmt.Errorf("region decides vertex %d as %d, which is impossible in this trace", a.vertex, a.value)
		}
	}
	return nil
}

// Selection is the states of Region that satisfy none of the first TermCount terms and, if
// SatisfiesNextTerm is set, satisfy the term after those.
type Selection struct {
	Region            Region
	TermCount         int
	SatisfiesNextTerm bool
}

// getProblem returns the problem that has the terms of selection.
func (s *Space) getProblem(selection Selection) *problem {
	p := *s.base
	p.roots = slices.Clip(p.roots[:selection.TermCount])
	if selection.SatisfiesNextTerm {
		p.roots = append(p.roots, int32(len(p.terms)))
		next := s.base.roots[selection.TermCount]
		p.terms = append(slices.Clip(p.terms), sparseTerm{noVertex, noVertex, []int32{next}})
	}
	return &p
}

func (s *Space) newSolver(budget *WorkBudget) *solver { return newSolver(s.limits, budget) }

// Count returns the number of states of selection, or nil if that takes budget past its limit.
func (s *Space) Count(selection Selection, budget *WorkBudget) *big.Int {
	return s.countWithSolver(selection, s.newSolver(budget))
}

func (s *Space) countWithSolver(selection Selection, solver *solver) *big.Int {
	if count := solver.countAssigned(s.getProblem(selection), selection.Region.getAssignments()).getConstant(); count != nil {
		return new(big.Int).Set(count)
	}
	return nil
}

// Split partitions the region of selection into two or three in which the selection is easier to count. It
// returns nil if the region decides the selection.
func (s *Space) Split(selection Selection, budget *WorkBudget) (regions []Region) {
	_, remainder := s.getProblem(selection).applyAssignments(selection.Region.getAssignments(), budget)
	if remainder == nil || remainder.moduleCount == 0 {
		return nil
	}
	vertex := remainder.origins[s.newSolver(budget).selectVertex(remainder)]
	for _, value := range s.base.getValues(vertex) {
		regions = append(regions, slices.Concat(selection.Region, newRegion([]assignment{{vertex, value}})))
	}
	return regions
}

// Contains reports whether region holds state. Only the persist nodes of state matter.
func (s *Space) Contains(region Region, state persistence.Set) bool {
	return !slices.ContainsFunc(region.getAssignments(), func(a assignment) bool {
		return s.base.getValue(a.vertex, state) != a.value
	})
}

// FindTerm returns the index of the first term that state satisfies, or the number of terms if there is
// none. It returns an error if the persist nodes of state are not a crash state.
func (s *Space) FindTerm(state persistence.Set) (int, error) {
	if len(state) != bitset.GetWordCount(s.nodeCount) {
		return 0, fmt.Errorf("state has %d words, but the graph has %d nodes", len(state), s.nodeCount)
	}
	c := newConditioner(s.base, nil)
	for vertex, m := range s.base.modules {
		if m != nil {
			c.values[vertex] = m.getValue(state)
		}
	}
	if !c.closeValues() {
		return 0, fmt.Errorf("state is not closed under the persistence order")
	}
	c.evaluateTerms()
	for index, root := range s.base.roots {
		if c.truths[root] == isTrue {
			return index, nil
		}
	}
	return len(s.base.roots), nil
}
