package statespace

import (
	"math/bits"
	"slices"
)

// strategy is a way to choose the pivots of a count with terms. Each is over 100 times faster than the others
// on some traces, so a count alternates between them; see journal/counting.md.
type strategy uint8

const (
	// maximizeGain takes the literal whose branches decide the most.
	maximizeGain strategy = iota
	// followSeparators first decides the chains that connect the others, such as the names on a metadata server.
	followSeparators
	// followExecution takes the earliest element of any term. A check that scans a file or counts its pages gives a deep
	// formula, of which only the state of that scan then remains.
	followExecution
	// followFormula takes the outermost literal of the deepest term. The branches of a count of pages are then its own
	// subterms, which are cheap to rewrite and recur in the cache.
	followFormula
	// finishTerm is maximizeGain within the smallest root. Few roots are then partly decided, so the cache meets each set
	// of undecided ranks again.
	finishTerm
	// bisectSupport counts only the elements of terms as gains. It decides the chains that the roots of several ranks share.
	bisectSupport
	strategyCount
)

// balanceThreshold is the size of a branch's gain above which balance matters more than the sum of both gains.
const balanceThreshold = 60

// With terms, the score of server i is weighed by serverBiasScale / (serverBiasOffset + i). A slight but constant
// preference makes similar subproblems choose the same pivots, and so share more of the cache.
const (
	serverBiasScale  = 4096
	serverBiasOffset = 20
)

// minSeparatedSize is the number of elements from which a component on one server follows separators. Its columns are
// independent once the chain of truncates is decided, and each pivot in a column would repeat that chain's search.
const minSeparatedSize = 24

// selectPivot returns the literal to branch on. The gain of a branch is the number of elements that it
// decides on other servers, plus a bonus for the terms that it simplifies. Once no order crosses
// servers, the components are single servers, and all elements count.
func (c *counter) selectPivot(s subproblem) literal {
	if c.strategy == followExecution && len(s.terms) > 0 {
		index := len(s.poset.elements)
		for _, t := range s.terms {
			index = min(index, t.support.FindFirst())
		}
		c.budget.addWork(scanTermCost, len(s.terms), s.poset.wordCount)
		return literal{index, s.upper.Contains(index)}
	}
	for terms := s.terms; c.strategy == followFormula && len(terms) > 0; {
		c.budget.addWork(scanTermCost, len(terms), s.poset.wordCount)
		deepest := slices.MaxFunc(terms, func(a, b *term) int { return a.depth - b.depth })
		if deepest.literalCount > 0 {
			index := max(deepest.full.FindFirst(), deepest.empty.FindFirst())
			return literal{index, s.upper.Contains(index)}
		}
		terms = deepest.children
	}
	if c.strategy == followSeparators {
		if pivot, ok := c.selectSeparatorPivot(s); ok {
			return pivot
		}
	}
	p := s.poset
	wordMark, scoreMark := c.wordArena.top, c.scoreArena.top
	defer func() { c.wordArena.top, c.scoreArena.top = wordMark, scoreMark }()
	present, remote := indexSet(c.wordArena.allocateSlice(p.wordCount)), indexSet(c.wordArena.allocateSlice(p.wordCount))
	copy(present, s.lower)
	present.AddAll(s.upper)
	bonuses := termBonuses{counter: c, poset: p, present: present}
	eligible := present
	if c.strategy == finishTerm && len(s.terms) > 0 {
		c.budget.addWork(scanTermCost, 2*len(s.terms), p.wordCount)
		eligible = slices.MinFunc(s.terms, func(a, b *term) int { return a.support.CountNodes() - b.support.CountNodes() }).support
	}
	countsSupport := c.strategy == bisectSupport && len(s.terms) > 0
	if countsSupport {
		c.budget.addWork(scanTermCost, len(s.terms), p.wordCount)
		for _, t := range s.terms {
			remote.AddAll(t.support)
		}
	} else if len(s.terms) > 0 {
		bonuses.addTerms(s.terms)
	}
	best, bestScore := literal{index: present.FindFirst()}, 0
	scoreElements := func(candidates, counted indexSet, threshold, factor int) {
		for i, word := range candidates {
			word &= eligible[i]
			c.budget.addWork(scorePivotCost, bits.OnesCount64(word), p.wordCount)
			for ; word != 0; word &= word - 1 {
				index := i<<6 + bits.TrailingZeros64(word)
				upGain, downGain := p.countRelated(index, counted)
				if bonuses.up != nil {
					upGain, downGain = upGain+int(bonuses.up[index]), downGain+int(bonuses.down[index])
				}
				if score := factor * (upGain*downGain + threshold*(upGain+downGain)); score > bestScore {
					best, bestScore = literal{index, upGain >= downGain}, score
				}
			}
		}
	}
	for _, server := range p.servers {
		if !server.HasIntersection(eligible) {
			continue
		}
		if !countsSupport {
			copy(remote, present)
			remote.Subtract(server)
		}
		if len(s.terms) > 0 {
			scoreElements(server, remote, balanceThreshold, 1+serverBiasScale/(serverBiasOffset+int(p.elements[server.FindFirst()].server)))
		} else if remote.FindFirst() >= 0 {
			scoreElements(server, remote, balanceThreshold, 1)
		}
	}
	if bestScore == 0 && present.CountNodes() >= minSeparatedSize {
		if pivot, exists := c.selectSeparatorPivot(s); exists {
			return pivot
		}
	}
	if bestScore == 0 {
		scoreElements(present, present, 1, 1)
	}
	if !s.lower.Contains(best.index) || !s.upper.Contains(best.index) {
		best.isFull = s.upper.Contains(best.index)
	}
	return best
}

// countRelated returns how many elements of set are above and below an element.
func (p *poset) countRelated(index int, set indexSet) (upCount, downCount int) {
	up, down := p.getUp(index)[:len(set)], p.getDown(index)[:len(set)]
	for i, word := range set {
		upCount += bits.OnesCount64(word & up[i])
		downCount += bits.OnesCount64(word & down[i])
	}
	return upCount, downCount
}

// termBonuses holds what the terms add to the gain of making each element not full (up) or nonempty (down).
type termBonuses struct {
	*counter
	poset            *poset
	present, closure indexSet
	up, down         []int32
}

func (b *termBonuses) addTerms(roots []*term) {
	b.up, b.down = b.scoreArena.allocateSlice(len(b.poset.elements)), b.scoreArena.allocateSlice(len(b.poset.elements))
	b.closure = b.wordArena.allocateSlice(b.poset.wordCount)
	b.stamp++
	for _, t := range roots {
		b.addTerm(t, t.support.CountNodes())
	}
}

// addTerm divides the size of a root among the literals of its outermost terms that have any. An element that
// falsifies one gets a share, and an element that satisfies one gets a share of that share.
func (b *termBonuses) addTerm(t *term, rootSize int) {
	if t.stamp == b.stamp {
		return
	}
	t.stamp = b.stamp
	b.budget.addWork(scoreTermCost, 1, b.poset.wordCount)
	if t.literalCount == 0 {
		for _, child := range t.children {
			b.addTerm(child, rootSize)
		}
		return
	}
	falsified := int32(rootSize / t.literalCount)
	satisfied := falsified / int32(t.literalCount)
	b.addToClosure(b.up, t.full, b.poset.addDownClosure, falsified)
	b.addToClosure(b.down, t.empty, b.poset.addUpClosure, falsified)
	b.addToClosure(b.down, t.full, b.poset.addUpClosure, satisfied)
	b.addToClosure(b.up, t.empty, b.poset.addDownClosure, satisfied)
}

func (b *termBonuses) addToClosure(bonuses []int32, set indexSet, addClosure func(destination, set indexSet), bonus int32) {
	literalCount := set.CountNodes()
	if bonus == 0 || literalCount == 0 {
		return
	}
	clear(b.closure)
	addClosure(b.closure, set)
	b.closure.Intersect(b.present)
	for index := range b.closure.GetNodes() {
		bonuses[index] += bonus
	}
	b.budget.addWork(scoreClosureCost, 1, len(set))
	b.budget.addWork(searchRowCost, literalCount, len(set))
	b.budget.addWork(addBonusPairCost, b.closure.CountNodes()/2, 0)
}

// addDownClosure adds set and all elements below it to a down-closed destination.
func (p *poset) addDownClosure(destination, set indexSet) {
	for i := len(set) - 1; i >= 0; i-- {
		for word := set[i] &^ destination[i]; word != 0; word &^= destination[i] {
			index := i<<6 + bits.Len64(word) - 1
			destination.Add(index)
			destination.AddAll(p.getDown(index))
		}
	}
}

// addUpClosure adds set and all elements above it to an up-closed destination.
func (p *poset) addUpClosure(destination, set indexSet) {
	for i := range set {
		for word := set[i] &^ destination[i]; word != 0; word &^= destination[i] {
			index := i<<6 + bits.TrailingZeros64(word)
			destination.Add(index)
			destination.AddAll(p.getUp(index))
		}
	}
}
