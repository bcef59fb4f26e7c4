package statespace

import (
	"math/bits"
	"slices"
)

// minimizeLiterals removes the literals of t that others imply.
func (p *poset) minimizeLiterals(t *term) {
	for i := len(t.full) - 1; i >= 0; i-- {
		for word := t.full[i]; word != 0; word &= t.full[i] {
			bit := bits.Len64(word) - 1
			word &^= 1 << bit
			t.full.Subtract(p.getDown(i<<6 + bit))
		}
	}
	for i := range t.empty {
		for word := t.empty[i]; word != 0; word &= (word - 1) & t.empty[i] {
			t.empty.Subtract(p.getUp(i<<6 + bits.TrailingZeros64(word)))
		}
	}
}

// simplifyTerm finishes a new term whose children may be constants. It removes from each child what the
// literals of t decide.
func (p *poset) simplifyTerm(t *term, budget *WorkBudget) *term {
	isFull, isEmpty := p.newSet(), p.newSet()
	for {
		if slices.Contains(t.children, trueTerm) {
			return falseTerm
		}
		t.children = slices.DeleteFunc(t.children, func(child *term) bool { return child == falseTerm })
		t.removeDoubleNegations(p)
		t.removeRepeatedChildren()
		p.minimizeLiterals(t)
		t.hashLiterals(p)
		budget.addWork(simplifyTermCost, 1, p.wordCount)
		budget.addWork(simplifyLiteralCost, t.literalCount, p.wordCount)
		budget.addWork(simplifyChildCost, len(t.children), p.wordCount)
		p.addDownClosure(isFull, t.full)
		p.addUpClosure(isEmpty, t.empty)
		if isFull.HasIntersection(isEmpty) {
			return falseTerm
		}
		hasChanged := false
		for index, child := range t.children {
			t.children[index] = p.restrictLiterals(child, isFull, isEmpty)
			hasChanged = hasChanged || t.children[index] != child
		}
		if !hasChanged {
			return t.finishTerm()
		}
	}
}

// removeRepeatedChildren keeps one child per key. Copies from restrictLiterals would otherwise double at each level of a formula.
func (t *term) removeRepeatedChildren() {
	hasKey := map[hashKey]bool{}
	t.children = slices.DeleteFunc(t.children, func(child *term) (isRepeated bool) {
		isRepeated, hasKey[child.key] = hasKey[child.key], true
		return isRepeated
	})
}

// restrictLiterals returns t without those of its own literals that the two sets decide.
func (p *poset) restrictLiterals(t *term, isFull, isEmpty indexSet) *term {
	if t.full.HasIntersection(isEmpty) || t.empty.HasIntersection(isFull) {
		return falseTerm
	}
	if !t.full.HasIntersection(isFull) && !t.empty.HasIntersection(isEmpty) {
		return t
	}
	restricted := p.newTerm()
	restricted.full.AddDifference(t.full, isFull)
	restricted.empty.AddDifference(t.empty, isEmpty)
	restricted.children = t.children
	restricted.hashLiterals(p)
	return restricted.finishTerm()
}

// restrictDescendants removes from the terms below t, at every depth, what the literals of t decide. The
// class engine repeats a path's literals at each level of a formula, which hides that it is a plain cube.
func (p *poset) restrictDescendants(t *term, budget *WorkBudget) {
	isFull, isEmpty := p.newSet(), p.newSet()
	p.addDownClosure(isFull, t.full)
	p.addUpClosure(isEmpty, t.empty)
	results := map[*term]*term{}
	var restrictChildren func(children []*term) []*term
	restrictChildren = func(children []*term) []*term {
		children = slices.Clone(children)
		budget.addWork(rowPairCost, len(children), p.wordCount)
		for index, child := range children {
			if len(child.children) == 0 || !child.support.HasIntersection(isFull) && !child.support.HasIntersection(isEmpty) {
				children[index] = p.restrictLiterals(child, isFull, isEmpty)
				continue
			}
			if results[child] == nil {
				copied := p.newTerm()
				copied.full.AddDifference(child.full, isFull)
				copied.empty.AddDifference(child.empty, isEmpty)
				if results[child] = falseTerm; !child.full.HasIntersection(isEmpty) && !child.empty.HasIntersection(isFull) {
					copied.children = restrictChildren(child.children)
					results[child] = p.simplifyTerm(copied, budget)
				}
			}
			children[index] = results[child]
		}
		return children
	}
	t.children = restrictChildren(t.children)
}
