package statespace

import (
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// counter counts the states of posets by branching on a pivot, multiplying the counts of independent
// components, and caching those.
type counter struct {
	limits
	budget   *WorkBudget
	strategy strategy
	// preferredStrategy, unless nil, has finished the latest count that took several turns. Those of one batch are similar.
	preferredStrategy *strategy
	// isFirstSlice is whether the counts are whole, and not parts of one that has outlasted its first slice.
	isFirstSlice bool
	// unfinishedWork holds the work on each subproblem at which a turn has ended.
	unfinishedWork map[hashKey]int64
	// deferComponent, if not nil, receives each outermost component that takes more than probeWork, which then counts as 1.
	deferComponent func(s subproblem, key hashKey)
	turnEnd        int64 // The value of budget.Work at which the strategy changes.
	cache          countCache
	frames         []*frame // One per recursion depth.
	wordArena      arena[uint64]
	termArena      arena[term]
	childArena     arena[*term]
	scoreArena     arena[int32]
	childStack     []*term
	pending        []int32 // The stack of the component search.
	stamp          uint64  // Changes whenever a branch does, to invalidate the memos of rewritten terms.
}

type frame struct {
	branch
	sum big.Int
}

// countSubproblem returns the number of states of s, or nil if the budget is exhausted. The strategies take
// turns of growing length. The cache keeps what each has finished, so a turn continues the last one.
func (c *counter) countSubproblem(s subproblem) *big.Int {
	defer func(first strategy) { c.strategy = first }(c.strategy)
	strategies, shifts := c.listStrategies(s)
	start := c.budget.Work
	for turnWork := c.firstTurnWork; ; turnWork += turnWork/4 + 1 {
		for _, c.strategy = range strategies {
			c.turnEnd = math.MaxInt64
			if len(s.terms) > 0 {
				c.turnEnd = c.budget.Work + turnWork>>shifts[c.strategy]
			}
			if count := c.countBranch(s, nil, false, 0); count != nil {
				if c.budget.Work-start > c.firstTurnWork {
					c.preferredStrategy = new(c.strategy)
				}
				return new(big.Int).Set(count)
			}
			if c.budget.isExhausted() {
				return nil
			}
		}
	}
}

// listStrategies returns the strategies that take turns on s. The turns of each are shorter by its shift, in bits.
func (c *counter) listStrategies(s subproblem) (strategies []strategy, shifts [strategyCount]int) {
	if c.strategy != maximizeGain || len(s.terms) == 0 {
		return []strategy{c.strategy}, shifts
	}
	strategies = []strategy{maximizeGain, followSeparators, bisectSupport, finishTerm, followExecution}
	shifts = [strategyCount]int{followSeparators: 3, finishTerm: 2, followExecution: 3}
	if c.isFirstSlice { // Where followSeparators finishes at all, it needs little work.
		shifts[followSeparators], shifts[bisectSupport], shifts[followExecution] = 1, 1, 1
	}
	if slices.ContainsFunc(s.terms, func(t *term) bool { return t.depth >= minScanDepth }) {
		strategies = append(strategies, followFormula)
		if shifts[followSeparators], shifts[bisectSupport] = 3, 2; c.isFirstSlice {
			shifts[maximizeGain], shifts[followExecution] = 1, 0
		} else {
			shifts[finishTerm], shifts[followExecution], shifts[followFormula] = 0, 1, 1
		}
	}
	if c.preferredStrategy != nil && slices.Contains(strategies, *c.preferredStrategy) {
		index := slices.Index(strategies, *c.preferredStrategy)
		strategies[0], strategies[index], shifts[strategies[index]] = strategies[index], strategies[0], 0
		for _, other := range strategies[1:] {
			shifts[other] += 2
		}
	}
	return strategies, shifts
}

// minScanDepth is the depth of a term from which followFormula gets turns, and followExecution long ones.
const minScanDepth = 16

func (c *counter) getFrame(depth int) *frame {
	if depth == len(c.frames) {
		c.frames = append(c.frames, new(frame))
	}
	return c.frames[depth]
}

// countBranch counts the states of s in which pivot, unless it is nil, has the value. The result is
// valid until the next call with the same depth, and is nil if the budget is exhausted.
func (c *counter) countBranch(s subproblem, pivot *literal, value bool, depth int) *big.Int {
	wordMark, termMark, childMark := c.wordArena.top, c.termArena.top, c.childArena.top
	defer func() { c.wordArena.top, c.termArena.top, c.childArena.top = wordMark, termMark, childMark }()
	b, n := &c.getFrame(depth).branch, s.poset.wordCount
	words := c.wordArena.allocateSlice(5 * n)
	b.poset, b.terms = s.poset, append(b.terms[:0], s.terms...)
	b.lower, b.upper, b.isFull, b.isEmpty, b.changed = words[:n], words[n:2*n], words[2*n:3*n], words[3*n:4*n], words[4*n:]
	copy(b.lower, s.lower)
	copy(b.upper, s.upper)
	b.product.clearFactors()
	if pivot != nil {
		b.assignLiteral(*pivot, value)
	}
	if !c.propagateBranch(b) {
		return zero
	}
	if !c.multiplyComponents(b, depth) {
		return nil
	}
	return b.product.getValue()
}

// multiplyComponents multiplies the product of b by the count of each connected component of b.
// It returns false if the budget is exhausted.
func (c *counter) multiplyComponents(b *branch, depth int) bool {
	p, n := b.poset, b.poset.wordCount
	words := c.wordArena.allocateSlice(5 * n)
	unvisited, members, constrained := indexSet(words[:n]), indexSet(words[n:2*n]), indexSet(words[2*n:3*n])
	component := subproblem{poset: p, lower: words[3*n : 4*n], upper: words[4*n:]}
	copy(unvisited, b.lower)
	unvisited.AddAll(b.upper)
	for _, t := range b.terms {
		constrained.AddAll(t.support)
	}
	terms := b.terms
	for i := range unvisited {
		for unvisited[i] != 0 {
			first := i<<6 + bits.TrailingZeros64(unvisited[i])
			unvisited.Remove(first)
			c.budget.addWork(startComponentCost, 1, n-i)
			if !constrained.Contains(first) && !p.isRelated(first, unvisited, i) {
				b.product.multiplyWeight(&b.getElement(first).total)
				continue
			}
			clear(members)
			members.Add(first)
			c.pending = append(c.pending[:0], int32(first))
			c.collectRelated(p, members, unvisited)
			termCount := 0
			if members.HasIntersection(constrained) {
				termCount = c.collectConstrained(p, members, unvisited, terms)
			}
			component.terms, terms = terms[:termCount], terms[termCount:]
			count := c.getComponentCount(b, members, component, depth)
			if count == nil {
				return false
			}
			if b.product.multiplyBy(count); count.Sign() == 0 {
				return true
			}
			c.budget.addWork(multiplyWordCost, len(count.Bits()), len(b.product.large.Bits())/2)
		}
	}
	return true
}

// isRelated reports whether an element is above or below any of set, which is 0 before firstWord.
func (p *poset) isRelated(index int, set indexSet, firstWord int) bool {
	set = set[firstWord:]
	up, down := p.getUp(index)[firstWord:][:len(set)], p.getDown(index)[firstWord:][:len(set)]
	for i, word := range set {
		if word&(up[i]|down[i]) != 0 {
			return true
		}
	}
	return false
}

// collectRelated moves the elements that the order connects to c.pending from unvisited to members. While
// few elements are pending, it reads their rows. After that it reads the rows of the unvisited ones.
func (c *counter) collectRelated(p *poset, members, unvisited indexSet) {
	pending, unvisitedCount, rowCount := c.pending, unvisited.CountNodes(), 0
	for next := 0; next < len(pending) && unvisitedCount > 0; {
		if 2*(len(pending)-next) <= unvisitedCount {
			previousCount := len(pending)
			up, down := p.getUp(int(pending[next]))[:len(unvisited)], p.getDown(int(pending[next]))[:len(unvisited)]
			for i, word := range unvisited {
				if word &= up[i] | down[i]; word != 0 {
					unvisited[i] &^= word
					members[i] |= word
					pending = appendElements(pending, i, word)
				}
			}
			next, rowCount, unvisitedCount = next+1, rowCount+1, unvisitedCount-(len(pending)-previousCount)
			continue
		}
		pending, next, rowCount = pending[:0], 0, rowCount+unvisitedCount
		for index := range unvisited.GetNodes() {
			if p.isRelated(index, members, 0) {
				unvisited.Remove(index)
				members.Add(index)
				pending = append(pending, int32(index))
			}
		}
		unvisitedCount -= len(pending)
	}
	c.pending = pending[:0]
	c.budget.addWork(searchRowCost, rowCount, p.wordCount)
}

func appendElements(list []int32, wordIndex int, word uint64) []int32 {
	for ; word != 0; word &= word - 1 {
		list = append(list, int32(wordIndex<<6+bits.TrailingZeros64(word)))
	}
	return list
}

// collectConstrained extends members over the terms that mention them. It moves those to the front of
// terms, and returns their number.
func (c *counter) collectConstrained(p *poset, members, unvisited indexSet, terms []*term) (termCount int) {
	for {
		c.budget.addWork(scanTermCost, len(terms)-termCount, p.wordCount)
		for index := termCount; index < len(terms); index++ {
			t := terms[index]
			if !t.support.HasIntersection(members) {
				continue
			}
			terms[index], terms[termCount] = terms[termCount], t
			termCount++
			for i, word := range t.support {
				if word &= unvisited[i]; word != 0 {
					unvisited[i] &^= word
					members[i] |= word
					c.pending = appendElements(c.pending, i, word)
				}
			}
		}
		if len(c.pending) == 0 {
			return termCount
		}
		c.collectRelated(p, members, unvisited)
	}
}

// getComponentCount returns the cached or new count of the members of b. It fills in the sets of s.
func (c *counter) getComponentCount(b *branch, members indexSet, s subproblem, depth int) *big.Int {
	var key hashKey
	size := 0
	for i, word := range members {
		lower, upper := word&b.lower[i], word&b.upper[i]
		s.lower[i], s.upper[i] = lower, upper
		size += bits.OnesCount64(word)
		for restriction, selected := range [3]uint64{lower & upper, upper &^ lower, lower &^ upper} {
			for ; selected != 0; selected &= selected - 1 {
				key = key.addKey(s.poset.keys[i<<6+bits.TrailingZeros64(selected)][restriction])
			}
		}
	}
	for _, t := range s.terms {
		key = key.addKey(t.key)
	}
	c.budget.addWork(cacheLookupCost, 1, size+len(members))
	if count := c.cache.getCount(key); count != nil {
		return count
	}
	start, canDefer := c.budget.Work, depth == 0 && c.deferComponent != nil
	if canDefer {
		c.turnEnd = start + c.probeWork
	}
	count := c.countComponent(s, size, depth+1)
	if count != nil {
		c.cache.putCount(key, count, uint32(min((c.budget.Work-start)/costUnit, maxCost)))
		return count
	}
	if c.unfinishedWork[key] += c.budget.Work - start; canDefer {
		c.deferComponent(s, key)
		return one
	}
	return nil
}

// countComponent counts a connected subproblem of size elements by branching.
func (c *counter) countComponent(s subproblem, size, depth int) *big.Int {
	if c.budget.Limit > 0 && 8*c.wordArena.top.length+termBytes*c.termArena.top.length > maxStackBytes {
		c.budget.Work = max(c.budget.Work, c.budget.Limit+1)
	}
	if c.budget.isExhausted() || c.budget.Work > c.turnEnd {
		return nil
	}
	s = c.prepareBranches(s, size)
	pivot := c.selectPivot(s)
	sum := c.getFrame(depth).sum.SetUint64(0)
	for _, value := range [2]bool{true, false} {
		count := c.countBranch(s, &pivot, value, depth)
		// Propagation alone can decide the second branches of a whole stack, which would then never reach a limit.
		if count == nil || value && c.budget.Work-maxOverrunWork > c.turnEnd {
			return nil
		}
		sum.Add(sum, count)
	}
	return sum
}

// maxOverrunWork is the work past the end of a turn within which its open branches may still finish.
const maxOverrunWork = 10_000_000

// prepareBranches returns the form in which a connected subproblem of size elements is branched on.
func (c *counter) prepareBranches(s subproblem, size int) subproblem {
	c.budget.SubproblemCount++
	c.budget.addWork(subproblemCost, 1, 0)
	if len(s.poset.elements) > c.maxFinalSize && 100*size <= compactionPercentages[c.strategy]*len(s.poset.elements) {
		s = compactSubproblem(s, c.budget)
	}
	return s
}

// compactionPercentages holds the share of its poset at which a subproblem gets one of its own. Merging early gives
// better gains, but each new poset needs new separators.
var compactionPercentages = [strategyCount]int{
	maximizeGain: 83, followSeparators: 33, followExecution: 33, followFormula: 33, finishTerm: 83, bisectSupport: 83,
}

const (
	// maxStackBytes bounds the rewritten terms of one recursion. A count that has a limit reaches it there.
	maxStackBytes = 384 << 20
	termBytes     = 160
)
