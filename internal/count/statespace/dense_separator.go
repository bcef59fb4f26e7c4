package statespace

import (
	"math"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/base/bitset"
)

// listCovers returns the elements directly below each element.
func (p *poset) listCovers(budget *WorkBudget) (covers adjacency) {
	row := p.newSet()
	for index := range p.elements {
		copy(row, p.getDown(index))
		for i := len(row) - 1; i >= 0; i-- {
			for word := row[i]; word != 0; word &= row[i] {
				bit := bits.Len64(word) - 1
				word &^= 1 << bit
				row.Subtract(p.getDown(i<<6 + bit))
				budget.addWork(findCoverCost, 1, p.wordCount)
			}
		}
		covers.targets = append(covers.targets, listIndexes(row)...)
		covers.ends = append(covers.ends, int32(len(covers.targets)))
	}
	return covers
}

// sortTopologically returns the elements, each after all below it. Their indexes lose that order in learnOrder.
func (p *poset) sortTopologically() []int32 {
	order, downCounts := make([]int32, len(p.elements)), make([]int, len(p.elements))
	for index := range order {
		order[index], downCounts[index] = int32(index), p.getDown(index).CountNodes()
	}
	slices.SortStableFunc(order, func(a, b int32) int { return downCounts[a] - downCounts[b] })
	return order
}

const maxWeighedSuccessorCount = 4

// partitionChains partitions the elements into descending chains within one server, heaviest first. An element weighs
// the square of its number of successors, so that a chain follows the truncates and does not turn into a column.
func (p *poset) partitionChains(covers *adjacency) (chains [][]int32, chainOf []int32) {
	size := len(p.elements)
	order := p.sortTopologically()
	heights, previous := make([]int32, size), make([]int32, size)
	successorCounts := make([]int32, size)
	for _, below := range covers.targets {
		successorCounts[below] = min(successorCounts[below]+1, maxWeighedSuccessorCount)
	}
	for _, index := range order {
		previous[index] = noVertex
		for _, below := range covers.getNeighbors(index) {
			if p.elements[below].server == p.elements[index].server && heights[below] >= heights[index] {
				heights[index], previous[index] = heights[below]+1, below
			}
		}
		heights[index] += successorCounts[index] * successorCounts[index]
	}
	slices.SortStableFunc(order, func(a, b int32) int { return int(heights[b] - heights[a]) })
	chainOf = slices.Repeat([]int32{noVertex}, size)
	for _, index := range order {
		var chain []int32
		for ; index != noVertex && chainOf[index] == noVertex; index = previous[index] {
			chainOf[index], chain = int32(len(chains)), append(chain, index)
		}
		if chain != nil {
			chains = append(chains, chain)
		}
	}
	return chains, chainOf
}

// chainGraph connects two chains if an edge or a term does.
type chainGraph struct {
	// chains holds only the elements that such an edge or term has.
	chains    [][]int32
	neighbors []indexSet
}

func (p *poset) buildChainGraph(budget *WorkBudget) *chainGraph {
	covers := p.listCovers(budget)
	chains, chainOf := p.partitionChains(&covers)
	g, isConnector := &chainGraph{chains: chains}, p.newSet()
	for range chains {
		g.neighbors = append(g.neighbors, bitset.NewSet[int](len(chains)))
	}
	for index := range int32(len(p.elements)) {
		for _, below := range covers.getNeighbors(index) {
			if a, b := int(chainOf[index]), int(chainOf[below]); a != b {
				g.neighbors[a].Add(b)
				g.neighbors[b].Add(a)
				isConnector.Add(int(index))
				isConnector.Add(int(below))
			}
		}
	}
	clique := bitset.NewSet[int](len(chains))
	for _, t := range p.terms {
		clear(clique)
		isConnector.AddAll(t.support)
		for index := range t.support.GetNodes() {
			clique.Add(int(chainOf[index]))
		}
		for chain := range clique.GetNodes() {
			g.neighbors[chain].AddAll(clique)
			g.neighbors[chain].Remove(chain)
			budget.addWork(connectChainCost, 1, len(clique))
		}
	}
	for index, chain := range chains {
		chains[index] = slices.DeleteFunc(chain, func(element int32) bool { return !isConnector.Contains(int(element)) })
	}
	return g
}

// getLogarithm approximates 16 times the base 2 logarithm of a positive value, alike on all processors.
func getLogarithm(value int) int {
	exponent := bits.Len(uint(value)) - 1
	return 16*(exponent-1) + 16*value>>exponent
}

// orderChains returns the chains in the reverse of a greedy elimination order, in which the next chain is the one
// that has the fewest combined positions with its neighbors. The first chains then separate the others.
func (g *chainGraph) orderChains(budget *WorkBudget) [][]int32 {
	order, weights := make([][]int32, len(g.chains)), make([]int, len(g.chains))
	for index, chain := range g.chains {
		weights[index] = getLogarithm(len(chain) + 1)
	}
	scores := slices.Clone(weights)
	for chain, neighbors := range g.neighbors {
		for other := range neighbors.GetNodes() {
			scores[chain] += weights[other]
		}
	}
	// cliques has, for each chain, the latest clique that an elimination has made of it and others. Only neighbors outside it can lack an edge.
	cliques := make([]indexSet, len(g.chains))
	unconnected := bitset.NewSet[int](len(g.chains))
	for position := range slices.Backward(order) {
		best := slices.Index(scores, slices.Min(scores))
		order[position] = g.chains[best]
		scores[best] = math.MaxInt
		neighbors := g.neighbors[best]
		copy(unconnected, neighbors)
		if cliques[best] != nil {
			unconnected.Subtract(cliques[best])
		}
		for other := range unconnected.GetNodes() {
			g.connectChain(other, neighbors, weights, scores)
		}
		for other := range neighbors.GetNodes() {
			g.neighbors[other].Remove(best)
			scores[other] -= weights[best]
			cliques[other] = neighbors
		}
		budget.addWork(connectChainCost, neighbors.CountNodes(), 2*len(neighbors))
		budget.addWork(eliminateChainCost, 1, len(scores))
	}
	return order
}

// connectChain adds the missing edges between chain and others, and the weight of each new neighbor to the scores of both ends.
func (g *chainGraph) connectChain(chain int, others indexSet, weights, scores []int) {
	known := g.neighbors[chain]
	for i, word := range others {
		for word &^= known[i]; word != 0; word &= word - 1 {
			if other := i<<6 + bits.TrailingZeros64(word); other != chain {
				known.Add(other)
				g.neighbors[other].Add(chain)
				scores[chain] += weights[other]
				scores[other] += weights[chain]
			}
		}
	}
}

// selectSeparatorPivot returns the median undecided literal of the first separator that has any.
func (c *counter) selectSeparatorPivot(s subproblem) (pivot literal, exists bool) {
	p := s.poset
	if p.separators == nil {
		p.separators = p.buildChainGraph(c.budget).orderChains(c.budget)
	}
	literals := c.pending[:0] // Twice the element, plus 1 for "is full".
	for _, chain := range p.separators {
		c.budget.addWork(scanChainCost, 1, len(chain))
		for _, index := range chain {
			if s.upper.Contains(int(index)) {
				literals = append(literals, 2*index+1)
			}
			if s.lower.Contains(int(index)) && !p.binary.Contains(int(index)) {
				literals = append(literals, 2*index)
			}
		}
		if len(literals) > 0 {
			median := literals[len(literals)/2]
			return literal{int(median >> 1), median&1 == 1}, true
		}
	}
	return literal{}, false
}
