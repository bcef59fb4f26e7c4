package statespace

import (
	"math/bits"
	"slices"
)

// branch is a subproblem to which assignments are being applied. Its product collects their weights.
type branch struct {
	subproblem
	isFull, isEmpty, changed indexSet // The assignments since the branch was opened.
	product                  product
}

// fixElements makes the elements of set full or empty. Their closure must be in set or be assigned.
func (b *branch) fixElements(set indexSet, isFull bool) {
	assigned, weighted := b.isEmpty, b.poset.hasEmptyWeight
	if isFull {
		assigned, weighted = b.isFull, b.poset.hasFullWeight
	}
	for i, word := range set {
		if word &= b.lower[i] | b.upper[i]; word == 0 {
			continue
		}
		b.lower[i] &^= word
		b.upper[i] &^= word
		assigned[i] |= word
		b.changed[i] |= word
		for word &= weighted[i]; word != 0; word &= word - 1 {
			if e := b.poset.elements[i<<6+bits.TrailingZeros64(word)]; isFull {
				b.product.multiplyWeight(&e.full)
			} else {
				b.product.multiplyWeight(&e.empty)
			}
		}
	}
}

// literal states that an element is full, or that it is empty.
type literal struct {
	index  int
	isFull bool
}

// assignLiteral gives a value to an undecided literal, and to all literals that the order then implies.
func (b *branch) assignLiteral(l literal, value bool) {
	p := b.poset
	if value || p.binary.Contains(l.index) {
		isFull := l.isFull == value
		b.lower.Remove(l.index)
		b.upper.Remove(l.index)
		if e := p.elements[l.index]; isFull {
			b.isFull.Add(l.index)
			b.product.multiplyWeight(&e.full)
		} else {
			b.isEmpty.Add(l.index)
			b.product.multiplyWeight(&e.empty)
		}
	} else {
		if l.isFull {
			b.upper.Remove(l.index)
		} else {
			b.lower.Remove(l.index)
		}
		if !b.lower.Contains(l.index) && !b.upper.Contains(l.index) {
			b.product.multiplyWeight(&p.elements[l.index].partial)
		}
	}
	b.changed.Add(l.index)
	if l.isFull == value {
		b.fixElements(p.getDown(l.index), true)
	} else {
		b.fixElements(p.getUp(l.index), false)
	}
}

// assignLiterals makes the literals of t true. It returns false on a conflict.
func (b *branch) assignLiterals(t *term) bool {
	for index := range t.full.GetNodes() {
		if b.upper.Contains(index) {
			b.assignLiteral(literal{index, true}, true)
		} else if !b.isFull.Contains(index) {
			return false
		}
	}
	for index := range t.empty.GetNodes() {
		if b.lower.Contains(index) {
			b.assignLiteral(literal{index, false}, true)
		} else if !b.isEmpty.Contains(index) {
			return false
		}
	}
	return true
}

// batchedPropagationWork is the work from which propagateBranch rewrites nested terms once per pass, instead of copying their shared
// descendants after each assignment. It is a variable so that a test can lower it.
var batchedPropagationWork int64 = 50_000_000

// propagateBranch simplifies the terms of b and applies the assignments that they force, to a fixed point.
// It returns false if some term is true.
func (c *counter) propagateBranch(b *branch) bool {
	startWork := c.budget.Work
	for pass, hasAssigned := 0, true; hasAssigned; pass++ {
		if pass >= 2 {
			// In the opposite order, terms that each extend the one before would need a pass each.
			slices.SortStableFunc(b.terms, func(x, y *term) int { return x.literalCount - y.literalCount })
		}
		hasAssigned = false
		c.stamp++
		c.budget.addWork(scanTermCost, len(b.terms), b.poset.wordCount)
		isRewritten := c.budget.Work-startWork > batchedPropagationWork
		if isRewritten {
			for index, t := range b.terms {
				b.terms[index] = c.rewriteTerm(b, t)
			}
		}
		retainedCount := 0
		for i := 0; i < len(b.terms); i++ {
			t := b.terms[i]
			if len(t.children) == 0 || !isRewritten && (!hasAssigned || c.budget.Work-startWork <= batchedPropagationWork) {
				t = c.rewriteTerm(b, t)
			}
			switch {
			case t == falseTerm:
				continue
			case t == trueTerm:
				return false
			case t.isNegation():
				required := t.children[0]
				if !b.assignLiterals(required) {
					return false
				}
				b.terms = append(b.terms, required.children...)
				c.budget.addWork(rowCost, required.literalCount, b.poset.wordCount)
			case t.literalCount == 1 && len(t.children) == 0:
				if index := t.full.FindFirst(); index >= 0 {
					b.assignLiteral(literal{index, true}, false)
				} else {
					b.assignLiteral(literal{t.empty.FindFirst(), false}, false)
				}
			default:
				b.terms[retainedCount] = t
				retainedCount++
				continue
			}
			hasAssigned = true
			c.stamp++
		}
		b.terms = b.terms[:retainedCount]
	}
	return true
}

// rewriteTerm returns what remains of t under the assignments of b.
func (c *counter) rewriteTerm(b *branch, t *term) *term {
	if !t.support.HasIntersection(b.changed) {
		return t
	}
	if t.stamp != c.stamp {
		t.rewritten, t.stamp = c.buildRewrittenTerm(b, t), c.stamp
	}
	return t.rewritten
}

func (c *counter) buildRewrittenTerm(b *branch, t *term) *term {
	for i, full := range t.full {
		if full&^(b.upper[i]|b.isFull[i])|t.empty[i]&^(b.lower[i]|b.isEmpty[i]) != 0 {
			return falseTerm
		}
	}
	c.budget.addWork(rewriteTermCost, 1, (1+len(t.children))*b.poset.wordCount)
	start := len(c.childStack)
	defer func() { c.childStack = c.childStack[:start] }()
	for _, child := range t.children {
		if child = c.rewriteTerm(b, child); child == trueTerm {
			return falseTerm
		} else if child != falseTerm {
			c.childStack = append(c.childStack, child)
		}
	}
	result := &c.termArena.allocateSlice(1)[0]
	result.setStorage(c.wordArena.allocateSlice(3 * b.poset.wordCount))
	result.literalCount, result.literalKey = t.literalCount, t.literalKey
	elements := b.poset.elements
	for i := range t.full {
		result.full[i], result.empty[i] = t.full[i]&b.upper[i], t.empty[i]&b.lower[i]
		for word := t.full[i] ^ result.full[i]; word != 0; word &= word - 1 {
			result.literalCount--
			result.literalKey = result.literalKey.subtractKey(elements[i<<6+bits.TrailingZeros64(word)].fullKey)
		}
		for word := t.empty[i] ^ result.empty[i]; word != 0; word &= word - 1 {
			result.literalCount--
			result.literalKey = result.literalKey.subtractKey(elements[i<<6+bits.TrailingZeros64(word)].emptyKey)
		}
	}
	result.children = c.childStack[start:]
	result.removeDoubleNegations(b.poset)
	result.children = append(c.childArena.allocateSlice(len(result.children))[:0], result.children...)
	return result.finishTerm()
}

// removeDoubleNegations replaces each child of the form "not x" by the operands of x.
func (t *term) removeDoubleNegations(p *poset) {
	hasChanged := false
	for i := len(t.children) - 1; i >= 0; i-- {
		if !t.children[i].isNegation() {
			continue
		}
		hasChanged = true
		required := t.children[i].children[0]
		t.full.AddAll(required.full)
		t.empty.AddAll(required.empty)
		t.children = slices.Delete(t.children, i, i+1)
		for _, child := range required.children {
			if !slices.Contains(t.children, child) {
				t.children = append(t.children, child)
			}
		}
	}
	if hasChanged {
		t.hashLiterals(p)
	}
}
