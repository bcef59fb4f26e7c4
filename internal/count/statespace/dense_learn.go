package statespace

import (
	"cmp"
	"slices"
)

// learnOrder moves what it can from the terms of a new subproblem into its order, and returns the other
// terms. A term "x is full and some of R is not" says that x can be full only above R. As edges, such
// constraints cost nothing per subproblem, guide the choice of pivots, and let elements merge.
func (p *poset) learnOrder(terms []*term, budget *WorkBudget) []*term {
	// "x and not y implies R" becomes "x implies R" once y implies R, and y is usually later than x.
	terms = slices.Clone(terms)
	slices.SortStableFunc(terms, func(a, b *term) int { return cmp.Compare(b.full.FindLast(), a.full.FindLast()) })
	originals := terms
	for hasLearned := true; hasLearned; {
		hasLearned = false
		var remaining, remainingOriginals []*term
		for index, t := range terms {
			if t = p.reviseTerm(t, budget); t == falseTerm {
				continue
			}
			if t != trueTerm && p.convertTerm(t, budget) {
				hasLearned = true
			} else {
				remaining, remainingOriginals = append(remaining, t), append(remainingOriginals, originals[index])
			}
		}
		terms, originals = remaining, remainingOriginals
	}
	// Each revised root has its own copy of the descendants that it shared, and every branch would rewrite them all.
	if !slices.Contains(terms, trueTerm) && len(listTerms(terms)) > len(listTerms(originals))*5/4 {
		return originals
	}
	return terms
}

// reviseTerm simplifies t under the current order.
func (p *poset) reviseTerm(t *term, budget *WorkBudget) *term {
	if t == trueTerm {
		return t
	}
	revised := p.newTerm()
	copy(revised.full, t.full)
	copy(revised.empty, t.empty)
	revised.children = t.children
	// A literal is redundant if the term is false without it because a child is true.
	for _, child := range t.children {
		if len(child.children) > 0 {
			continue
		}
		budget.addWork(rowPairCost, 1, p.wordCount)
		budget.addWork(rowCost, t.literalCount, p.wordCount)
		if child.empty.FindFirst() < 0 {
			for index := range t.empty.GetNodes() {
				if child.full.IsSubsetOf(p.getDown(index)) {
					revised.empty.Remove(index)
				}
			}
		} else if child.full.FindFirst() < 0 {
			for index := range t.full.GetNodes() {
				if child.empty.IsSubsetOf(p.getUp(index)) {
					revised.full.Remove(index)
				}
			}
		}
	}
	p.minimizeLiterals(revised)
	p.restrictDescendants(revised, budget)
	return p.simplifyTerm(revised, budget)
}

// convertTerm adds edges that exclude exactly the states of t, and reports whether there are such edges.
// That is so if t says that some element of one set is nonempty and some element of another is not full.
func (p *poset) convertTerm(t *term, budget *WorkBudget) bool {
	if t.literalCount+len(t.children) != 2 || !t.full.IsSubsetOf(p.binary) || !t.empty.IsSubsetOf(p.binary) {
		return false
	}
	upperSet, lowerSet := t.full, t.empty
	for _, child := range t.children {
		switch hasFull, hasEmpty := child.full.FindFirst() >= 0, child.empty.FindFirst() >= 0; {
		case len(child.children) > 0 || hasFull && hasEmpty:
			return false
		case hasFull:
			lowerSet = child.full
			if t.empty.FindFirst() >= 0 {
				return false
			}
		default:
			upperSet = child.empty
			if t.full.FindFirst() >= 0 {
				return false
			}
		}
	}
	above, below := p.newSet(), p.newSet()
	p.addUpClosure(above, upperSet)
	p.addDownClosure(below, lowerSet)
	if above.FindFirst() < 0 || below.FindFirst() < 0 || above.HasIntersection(below) {
		return false
	}
	// Only the rows of the elements that are not yet related to all of the other set change.
	newAbove, newBelow := p.newSet(), p.newSet()
	for index := range upperSet.GetNodes() {
		newBelow.AddDifference(below, p.getDown(index))
	}
	for index := range newBelow.GetNodes() {
		newAbove.AddDifference(above, p.getUp(index))
		p.getUp(index).AddAll(above)
	}
	for index := range newAbove.GetNodes() {
		p.getDown(index).AddAll(below)
	}
	budget.addWork(rowCost, t.support.CountNodes()+newAbove.CountNodes(), p.wordCount)
	budget.addWork(rowPairCost, 2+newBelow.CountNodes(), p.wordCount)
	return true
}
