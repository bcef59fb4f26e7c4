package statespace

import (
	"math/big"
	"slices"
)

// foldPendants shortens each path of modules whose vertices have pendants with equal successors, as the creations in a
// server's journal have the sizes of their files. The result has the same count as p, but not the same states. It is nil if
// nothing folds.
//
//	lower ──► upper ──► Y          upper' ──► Y
//	  │         │           ⇒        │
//	first     second              second'
//	  └────►X◄──┘                    X
//
// upper' is full if upper is, and its other states are those of lower, first and upper in which upper is not full.
// second' is the parallel composition of first and second.
func (p *problem) foldPendants(budget *WorkBudget) *problem {
	budget.addPasses(foldPassCount, p)
	successors, modules := p.predecessors.transposeEdges(), slices.Clone(p.modules)
	hasOnePredecessor := func(vertex int32) bool {
		return modules[vertex] != nil && len(p.predecessors.getNeighbors(vertex)) == 1
	}
	// bottoms holds the vertex whose predecessors each one has, or noVertex for a removed one.
	bottoms, isFolded := newDisjointSets(len(modules)), false
	for lower := range p.getVertexCount() {
		pair := successors.getNeighbors(lower)
		if modules[lower] == nil || bottoms[lower] == noVertex || len(pair) != 2 || !hasOnePredecessor(pair[0]) || !hasOnePredecessor(pair[1]) {
			continue
		}
		for index, upper := range pair {
			first := pair[1-index]
			position := slices.IndexFunc(successors.getNeighbors(upper), func(second int32) bool {
				return hasOnePredecessor(second) && slices.Equal(successors.getNeighbors(second), successors.getNeighbors(first))
			})
			if position < 0 {
				continue
			}
			second, count := successors.getNeighbors(upper)[position], new(big.Int).Sub(modules[upper].count, one)
			modules[upper] = modules[upper].replaceCount(count.Mul(count, modules[first].count).Add(count, modules[lower].count))
			modules[second] = modules[second].replaceCount(new(big.Int).Mul(modules[first].count, modules[second].count))
			bottoms[upper], bottoms[lower], bottoms[first], isFolded = bottoms[lower], noVertex, noVertex, true
			break
		}
	}
	if !isFolded {
		return nil
	}
	return p.replaceModules(modules, bottoms)
}

// replaceCount returns a module without parts that stands for count states in place of m.
func (m *module) replaceCount(count *big.Int) *module {
	return &module{count: count, node: m.node, server: m.server}
}

// replaceModules returns p with other modules. Each vertex has the predecessors of its element of sources, or is removed
// if that is noVertex.
func (p *problem) replaceModules(modules []*module, sources []int32) *problem {
	result, newVertices := new(problem), make([]int32, len(modules))
	var predecessors []int32
	for vertex, source := range sources {
		if newVertices[vertex] = noVertex; source != noVertex {
			predecessors = appendRenumbered(predecessors[:0], p.predecessors.getNeighbors(source), newVertices)
			newVertices[vertex] = result.addVertex(modules[vertex], p.processes[vertex], predecessors)
		}
	}
	result.copyTerms(p, newVertices)
	return result
}
