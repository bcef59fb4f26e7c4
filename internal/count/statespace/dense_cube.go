package statespace

import (
	"math/big"
	"math/bits"
	"slices"
)

// hasOrderAcrossServers reports whether an undecided element of s is above or below one of another server.
func (c *counter) hasOrderAcrossServers(s subproblem) bool {
	p := s.poset
	present, remote := indexSet(c.wordArena.allocateSlice(p.wordCount)), indexSet(c.wordArena.allocateSlice(p.wordCount))
	copy(present, s.lower)
	present.AddAll(s.upper)
	copy(remote, present)
	for _, server := range p.servers {
		remote.Subtract(server)
		for i, word := range server {
			for word &= present[i]; word != 0; word &= word - 1 {
				if c.budget.addWork(searchRowCost, 1, p.wordCount); p.isRelated(i<<6+bits.TrailingZeros64(word), remote, 0) {
					return true
				}
			}
		}
	}
	return false
}

// selectCube returns the term whose literals span the most servers, in the smallest root in which any spans several.
func (c *counter) selectCube(s subproblem) (best *term) {
	if c.strategy != splitCubes || len(s.terms) == 0 || c.hasOrderAcrossServers(s) {
		return nil
	}
	p, bestSpan := s.poset, 1
	c.stamp++
	var visit func(t *term)
	visit = func(t *term) {
		if t.stamp == c.stamp {
			return
		}
		t.stamp = c.stamp
		c.budget.addWork(scoreTermCost, 1, p.wordCount)
		if t.literalCount > bestSpan {
			span := 0
			for _, server := range p.servers {
				if server.HasIntersection(t.full) || server.HasIntersection(t.empty) {
					span++
				}
			}
			if span > bestSpan {
				best, bestSpan = t, span
			}
		}
		for _, child := range t.children {
			visit(child)
		}
	}
	for _, t := range slices.SortedFunc(slices.Values(s.terms), compareSupportSizes) {
		if visit(t); best != nil {
			break
		}
	}
	return best
}

// countByCube counts s by inclusion and exclusion on the literals of cube: the states in which they all hold, plus all
// states of the terms with cube taken as false, minus those of them in which it holds. Branching on each literal
// instead gives a subproblem for each one that can be the first false.
func (c *counter) countByCube(s subproblem, cube *term, depth int) *big.Int {
	c.stamp++
	required := c.copyTerm(s.poset, cube, nil).finishTerm()
	requirement := c.copyTerm(s.poset, falseTerm, []*term{required}).finishTerm()
	without := c.childArena.allocateSlice(len(s.terms) + 1)[:0]
	isPossible := true
	for _, t := range s.terms {
		if t = c.falsifyCube(s.poset, t, required); t == trueTerm {
			isPossible = false
		} else if t != falseTerm {
			without = append(without, t)
		}
	}
	sum := c.getFrame(depth).sum.SetUint64(0)
	for index, terms := range [3][]*term{append(slices.Clip(s.terms), requirement), without, append(without, requirement)} {
		if index > 0 && !isPossible {
			break
		}
		s.terms = terms
		switch count := c.countBranch(s, nil, false, depth); {
		case count == nil:
			return nil
		case index == 2:
			sum.Sub(sum, count)
		default:
			sum.Add(sum, count)
		}
	}
	return sum
}

// copyTerm returns an unfinished term with the literals of t, and with children.
func (c *counter) copyTerm(p *poset, t *term, children []*term) *term {
	result := &c.termArena.allocateSlice(1)[0]
	result.setStorage(c.wordArena.allocateSlice(3 * p.wordCount))
	copy(result.full, t.full)
	copy(result.empty, t.empty)
	result.literalCount, result.literalKey, result.children = t.literalCount, t.literalKey, children
	return result
}

// falsifyCube returns t with each term that has all literals of cube replaced by false.
func (c *counter) falsifyCube(p *poset, t, cube *term) *term {
	switch {
	case !cube.support.IsSubsetOf(t.support):
		return t
	case cube.full.IsSubsetOf(t.full) && cube.empty.IsSubsetOf(t.empty):
		return falseTerm
	case t.stamp == c.stamp:
		return t.rewritten
	}
	c.budget.addWork(rewriteTermCost, 1, (1+len(t.children))*p.wordCount)
	t.stamp, t.rewritten = c.stamp, falseTerm
	children := c.childArena.allocateSlice(len(t.children))[:0]
	for _, child := range t.children {
		if child = c.falsifyCube(p, child, cube); child == trueTerm {
			return falseTerm
		} else if child != falseTerm {
			children = append(children, child)
		}
	}
	result := c.copyTerm(p, t, slices.Clip(children))
	result.removeDoubleNegations(p)
	t.rewritten = result.finishTerm()
	return t.rewritten
}

func compareSupportSizes(a, b *term) int { return a.support.CountNodes() - b.support.CountNodes() }
