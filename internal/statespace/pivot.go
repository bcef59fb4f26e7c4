package statespace

import "math/bits"

// strategy is a way to choose the pivots of a count with terms. Each is over 100 times faster than the other
// on some traces, so a count alternates between them; see journal/counting.md.
type strategy uint8

const (
	// maximizeGain takes the literal whose branches decide the most.
	maximizeGain strategy = iota
	// followSeparators first decides the chains that connect the others, such as the names on a metadata server.
	followSeparators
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

// selectPivot returns the literal to branch on. The gain of a branch is the number of elements that it
// decides on other servers, plus a bonus for the terms that it simplifies. Once no order crosses
// servers, the components are single servers, and all elements count.
func (c *counter) selectPivot(s subproblem) literal {
	if c.strategy == followSeparators {
		if pivot, ok := c.selectSeparatorPivot(s); ok {
			return pivot
		}
	}
	p := s.poset
	wordMark, scoreMark := c.wordArena.top, c.scoreArena.top
	defer func() { c.wordArena.top, c.scoreArena.top = wordMark, scoreMark }()
	present, remote := bitset(c.wordArena.allocateSlice(p.wordCount)), bitset(c.wordArena.allocateSlice(p.wordCount))
	copy(present, s.lower)
	present.addAll(s.upper)
	bonuses := termBonuses{counter: c, poset: p, present: present}
	if len(s.terms) > 0 {
		bonuses.addTerms(s.terms)
	}
	best, bestScore := literal{index: present.findFirst()}, 0
	scoreElements := func(candidates, counted bitset, threshold, factor int) {
		for i, word := range candidates {
			word &= present[i]
			c.meter.Work += int64(bits.OnesCount64(word) * (8 + 2*p.wordCount))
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
		if server.hasIntersection(present) {
			copy(remote, present)
			if remote.removeAll(server); bonuses.up != nil || remote.findFirst() >= 0 {
				factor := 1
				if bonuses.up != nil {
					factor += serverBiasScale / (serverBiasOffset + int(p.elements[server.findFirst()].server))
				}
				scoreElements(server, remote, balanceThreshold, factor)
			}
		}
	}
	if bestScore == 0 {
		scoreElements(present, present, 1, 1)
	}
	if !s.lower.containsBit(best.index) || !s.upper.containsBit(best.index) {
		best.isFull = s.upper.containsBit(best.index)
	}
	return best
}

// countRelated returns how many elements of set are above and below an element.
func (p *poset) countRelated(index int, set bitset) (upCount, downCount int) {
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
	present, closure bitset
	up, down         []int32
}

func (b *termBonuses) addTerms(roots []*term) {
	b.up, b.down = b.scoreArena.allocateSlice(len(b.poset.elements)), b.scoreArena.allocateSlice(len(b.poset.elements))
	b.closure = b.wordArena.allocateSlice(b.poset.wordCount)
	b.stamp++
	for _, t := range roots {
		b.addTerm(t, t.support.countBits())
	}
}

// addTerm divides the size of a root among the literals of its outermost terms that have any. An element that
// falsifies one gets a share, and an element that satisfies one gets a share of that share.
func (b *termBonuses) addTerm(t *term, rootSize int) {
	if t.stamp == b.stamp {
		return
	}
	t.stamp = b.stamp
	b.meter.Work += int64(20 + 2*b.poset.wordCount)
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

func (b *termBonuses) addToClosure(bonuses []int32, set bitset, addClosure func(destination, set bitset), bonus int32) {
	literalCount := set.countBits()
	if bonus == 0 || literalCount == 0 {
		return
	}
	clear(b.closure)
	addClosure(b.closure, set)
	b.closure.retainAll(b.present)
	for index := range b.closure.iterateBits {
		bonuses[index] += bonus
	}
	b.meter.Work += int64(20 + 6*len(set) + literalCount*(8+len(set)) + b.closure.countBits()*3/2)
}

// addDownClosure adds set and all elements below it to a down-closed destination.
func (p *poset) addDownClosure(destination, set bitset) {
	for i := len(set) - 1; i >= 0; i-- {
		for word := set[i] &^ destination[i]; word != 0; word &^= destination[i] {
			index := i<<6 + bits.Len64(word) - 1
			destination.addBit(index)
			destination.addAll(p.getDown(index))
		}
	}
}

// addUpClosure adds set and all elements above it to an up-closed destination.
func (p *poset) addUpClosure(destination, set bitset) {
	for i := range set {
		for word := set[i] &^ destination[i]; word != 0; word &^= destination[i] {
			index := i<<6 + bits.TrailingZeros64(word)
			destination.addBit(index)
			destination.addAll(p.getUp(index))
		}
	}
}
