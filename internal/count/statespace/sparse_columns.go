package statespace

import (
	"iter"
	"math/big"
	"slices"
)

// columnFinder finds equal columns: the chains that repeated writes make of each sector of one range.
// A column's layers differ in what they follow, but only the last precedes another module.
type columnFinder struct {
	*problem
	successors adjacency
	// nexts holds the layer after each vertex in its column, or 0.
	nexts       []int32
	hasPrevious []bool
	// termOwners holds the term of each vertex that belongs to one.
	termOwners map[int32]int32
	// parents holds the terms of which each is a child, and noVertex for a root.
	parents [][]int32
	// hasSourceBelow marks the auxiliary vertices that a term's source reaches through no module.
	hasSourceBelow []bool
}

// foldColumns replaces each set of equal columns by one, whose module j stands for the states in which
// layer j is the last that is nonempty in any column. That module is full only if all columns end exactly
// with layer j. The result has the same count as p, but not the same states. It is nil if nothing folds.
func (p *problem) foldColumns(budget *WorkBudget) *problem {
	budget.addPasses(foldPassCount, p)
	f := &columnFinder{problem: p, successors: p.predecessors.transposeEdges()}
	f.linkLayers()
	f.indexTerms()
	var groups [][]int32 // The first layers of equal columns.
	groupIndexes := map[hashKey]int{}
	for vertex := range p.getVertexCount() {
		if f.nexts[vertex] == 0 || f.hasPrevious[vertex] {
			continue
		}
		key := f.hashColumn(vertex)
		if _, exists := groupIndexes[key]; !exists {
			groupIndexes[key], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], vertex)
	}
	groups = slices.DeleteFunc(groups, func(group []int32) bool { return len(group) < 2 || !f.isFoldable(group[0]) })
	if len(groups) == 0 {
		return nil
	}
	modules, sources := slices.Clone(p.modules), newDisjointSets(len(p.modules))
	for _, group := range groups {
		f.foldModules(group[0], len(group), modules)
		for _, first := range group[1:] {
			for layer := range f.listLayers(first) {
				sources[layer] = noVertex
			}
		}
	}
	return p.replaceModules(modules, sources)
}

// linkLayers links a to b if b is the only way from a to other modules, and a is the only such module of b.
func (f *columnFinder) linkLayers() {
	size := len(f.modules)
	f.nexts, f.hasPrevious = make([]int32, size), make([]bool, size)
	reachesModule, linkCounts := make([]bool, size), make([]int32, size)
	for vertex := f.getVertexCount() - 1; vertex >= 0; vertex-- {
		exitCount, exit := 0, int32(0)
		for _, successor := range f.successors.getNeighbors(vertex) {
			if reachesModule[successor] {
				exitCount, exit = exitCount+1, successor
			}
		}
		reachesModule[vertex] = exitCount > 0 || f.modules[vertex] != nil
		if exitCount == 1 && f.modules[vertex] != nil && f.modules[exit] != nil {
			f.nexts[vertex] = exit
			linkCounts[exit]++
		}
	}
	for vertex, next := range f.nexts {
		if next != 0 && linkCounts[next] == 1 {
			f.hasPrevious[next] = true
		} else {
			f.nexts[vertex] = 0
		}
	}
}

func (f *columnFinder) listLayers(first int32) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for layer := first; yield(layer) && f.nexts[layer] != 0; {
			layer = f.nexts[layer]
		}
	}
}

// hashColumn returns a key of the counts of a column's layers and of their neighbors outside it.
func (f *columnFinder) hashColumn(first int32) (key hashKey) {
	for layer := range f.listLayers(first) {
		for _, predecessor := range f.predecessors.getNeighbors(layer) {
			if f.nexts[predecessor] != layer {
				key = key.deriveKey(uint64(predecessor) << 2)
			}
		}
		for _, successor := range f.successors.getNeighbors(layer) {
			if successor != f.nexts[layer] {
				key = key.deriveKey(uint64(successor)<<2 | 1)
			}
		}
		for _, word := range f.modules[layer].count.Bits() {
			key = key.deriveKey(2).deriveKey(uint64(word))
		}
		key = key.deriveKey(3)
	}
	return key
}

// isFoldable reports whether each term that needs a layer full, other than the last, matters only where the
// next is empty.
func (f *columnFinder) isFoldable(first int32) bool {
	for layer := range f.listLayers(first) {
		if next := f.nexts[layer]; next != 0 && len(f.successors.getNeighbors(layer)) > 1 {
			// The next layer is also empty where a module directly below it, such as a truncate, is.
			needsEmpty := f.findTerms(append([]int32{next}, f.predecessors.getNeighbors(next)...), &f.predecessors, f.hasSourceBelow)
			for term := range f.findTerms([]int32{layer}, &f.successors, nil) {
				if !f.isCovered(term, needsEmpty) {
					return false
				}
			}
		}
	}
	return true
}

// isCovered reports whether every path from a root to term passes a term that covered marks. It adds its
// answers to covered.
func (f *columnFinder) isCovered(term int32, covered map[int32]bool) bool {
	result, exists := covered[term]
	if !exists {
		result = !slices.ContainsFunc(f.parents[term], func(parent int32) bool { return parent == noVertex || !f.isCovered(parent, covered) })
		covered[term] = result
	}
	return result
}

// indexTerms sets termOwners, parents and hasSourceBelow.
func (f *columnFinder) indexTerms() {
	f.termOwners, f.hasSourceBelow = map[int32]int32{}, make([]bool, len(f.modules))
	f.parents = make([][]int32, len(f.terms))
	for _, root := range f.roots {
		f.parents[root] = append(f.parents[root], noVertex)
	}
	for index, t := range f.terms {
		for _, child := range t.children {
			f.parents[child] = append(f.parents[child], int32(index))
		}
		f.termOwners[t.full], f.termOwners[t.empty] = int32(index), int32(index)
		if t.empty != noVertex {
			f.hasSourceBelow[t.empty] = true
		}
	}
	for vertex, m := range f.modules {
		if m == nil && slices.ContainsFunc(f.predecessors.getNeighbors(int32(vertex)), func(below int32) bool { return f.hasSourceBelow[below] }) {
			f.hasSourceBelow[vertex] = true
		}
	}
}

// findTerms returns the terms that the vertices reach along edges, through auxiliary vertices only. If
// isRelevant is not nil, it passes only those that it marks.
func (f *columnFinder) findTerms(vertices []int32, edges *adjacency, isRelevant []bool) map[int32]bool {
	terms, isVisited := map[int32]bool{}, map[int32]bool{}
	for pending := vertices; len(pending) > 0; pending = pending[1:] {
		for _, neighbor := range edges.getNeighbors(pending[0]) {
			if f.modules[neighbor] != nil || isRelevant != nil && !isRelevant[neighbor] || isVisited[neighbor] {
				continue
			}
			isVisited[neighbor], pending = true, append(pending, neighbor)
			if term, isOwned := f.termOwners[neighbor]; isOwned {
				terms[term] = true
			}
		}
	}
	return terms
}

// foldModules replaces the modules of a column by those of columnCount such columns.
func (f *columnFinder) foldModules(first int32, columnCount int, modules []*module) {
	exponent, columnStateCount, previous := big.NewInt(int64(columnCount)), big.NewInt(1), one
	for layer := range f.listLayers(first) {
		m := f.modules[layer]
		columnStateCount.Add(columnStateCount, m.count).Sub(columnStateCount, one)
		stateCount := new(big.Int).Exp(columnStateCount, exponent, nil)
		count := new(big.Int).Sub(stateCount, previous)
		modules[layer], previous = m.replaceCount(count.Add(count, one)), stateCount
	}
}
