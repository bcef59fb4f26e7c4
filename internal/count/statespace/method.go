package statespace

import (
	"math/big"
	"slices"
)

// Method is a way to count. Each is over 100 times faster than the others on some traces. Stored units hold its values.
type Method int

const (
	// SearchPoset branches on elements, with several heuristics in turn. It is the method of Count and of a Batch.
	SearchPoset Method = iota
	// SearchFactors sums out what is private to each file, and searches the positions in the chains that files share.
	SearchFactors
	// CompileDiagram builds one decision diagram of all states. It suits a check that compares all ranks.
	CompileDiagram
)

// CountByMethod is Count with another method.
func (s *Space) CountByMethod(selection Selection, method Method, budget *WorkBudget) *big.Int {
	return s.countWithSolver(selection, s.newMethodSolver(method, budget))
}

func (s *Space) newMethodSolver(method Method, budget *WorkBudget) *solver {
	solver := s.newSolver(budget)
	solver.method = method
	return solver
}

// CountByAnyMethod is Count with no budget, by the method that finishes first.
func (s *Space) CountByAnyMethod(selection Selection) *big.Int {
	return s.newPortfolio().runMethods(func(solver *solver) *big.Int { return s.countWithSolver(selection, solver) })
}

// portfolio runs the methods in turn, with a growing work limit.
type portfolio struct {
	space *Space
	// methods starts with the one that has finished the last count.
	methods []Method
}

// portfolioTurnCount is the first work limit of a portfolio, in multiples of limits.firstTurnWork.
const portfolioTurnCount = 50

func (s *Space) newPortfolio() *portfolio {
	p := &portfolio{s, []Method{SearchPoset, SearchFactors, CompileDiagram}}
	if s.SelectMethod() == CompileDiagram { // No other method finishes a hard count where it is likely.
		p.moveToFront(CompileDiagram)
	}
	return p
}

func (p *portfolio) moveToFront(method Method) {
	copy(p.methods[1:], p.methods[:slices.Index(p.methods, method)])
	p.methods[0] = method
}

// runMethods returns the first result of count that is not nil.
func (p *portfolio) runMethods(count func(*solver) *big.Int) *big.Int {
	for workLimit := portfolioTurnCount * p.space.limits.firstTurnWork; ; workLimit *= 4 {
		for index, method := range p.methods {
			budget := &WorkBudget{Limit: workLimit}
			if index == 0 { // It gets as much work as all others.
				budget.Limit *= int64(len(p.methods) - 1)
			}
			if result := count(p.space.newMethodSolver(method, budget)); result != nil {
				p.moveToFront(method)
				return result
			}
		}
	}
}

// minCompiledSharing is the mean number of parents of a term from which the roots are taken to compare all ranks.
const minCompiledSharing = 5

// SelectMethod returns the method that is most likely to finish a hard count of all terms.
func (s *Space) SelectMethod() Method {
	depths, maxDepth, linkCount := make([]int, len(s.base.terms)), 0, 0
	for index, t := range s.base.terms {
		for _, child := range t.children {
			depths[index] = max(depths[index], depths[child]+1)
		}
		maxDepth, linkCount = max(maxDepth, depths[index]), linkCount+len(t.children)
	}
	hasLargeRoots := len(s.base.terms) > maxFactorTermCount*len(s.base.roots)
	switch {
	case hasLargeRoots && maxDepth >= minScanDepth: // A count of pages shares its terms too, but has its own heuristic.
		return SearchPoset
	case linkCount >= minCompiledSharing*len(s.base.terms):
		return CompileDiagram
	case hasLargeRoots:
		return SearchPoset
	}
	return SearchFactors
}

// maxFactorTermCount is the mean number of terms per root up to which the diagrams of the roots are usually small.
const maxFactorTermCount = 400
