package statespace

import "slices"

// closure is the transitive closure of a problem.
type closure struct {
	*problem
	poset *poset
	// indexes holds the element of each vertex, or noVertex.
	indexes []int32
	// termSets holds the elements below or above the vertices of terms.
	termSets map[int32]indexSet
	// relatedCounts holds the numbers of elements below and above each auxiliary vertex.
	relatedCounts [][2]int32
}

// buildClosure returns the closure of p. If stride is above 1, only every stride-th module becomes an
// element, and the result merely resembles p.
func (p *problem) buildClosure(stride int, budget *WorkBudget) *closure {
	position := -1
	return p.buildClosureOf(budget, func(vertex int) *element {
		if p.modules[vertex] == nil {
			return nil
		}
		if position++; position%stride != 0 {
			return nil
		}
		return p.modules[vertex].newElement()
	})
}

// buildClosureOf returns the closure over the vertices for which getElement does not return nil.
func (p *problem) buildClosureOf(budget *WorkBudget, getElement func(vertex int) *element) *closure {
	b := &closure{problem: p, indexes: make([]int32, len(p.modules)), termSets: map[int32]indexSet{}, relatedCounts: make([][2]int32, len(p.modules))}
	var elements []*element
	for vertex := range p.modules {
		b.indexes[vertex] = noVertex
		if e := getElement(vertex); e != nil {
			b.indexes[vertex], elements = int32(len(elements)), append(elements, e)
		}
	}
	b.poset = newPoset(elements)
	successors := p.predecessors.transposeEdges()
	isTermVertex := p.findTermVertices()
	b.fillRows(&p.predecessors, &successors, isTermVertex, 0)
	b.fillRows(&successors, &p.predecessors, isTermVertex, 1)
	budget.addPasses(closurePassCount, p)
	budget.addWork(newElementCost, len(elements), 0)
	budget.addWork(rowPairCost, len(p.modules)+len(successors.targets), b.poset.wordCount)
	return b
}

func (m *module) newElement() *element {
	_, partialCount := m.getRange(partial)
	e := newElement(one, partialCount, one, m.server)
	seed := hashKey{high: uint64(m.node)}
	e.key, e.fullKey, e.emptyKey = seed.deriveKey(4), seed.deriveKey(5), seed.deriveKey(6)
	return e
}

// fillRows computes, for each vertex, the elements that it reaches through inputs, downward in
// direction 0 and upward in direction 1. It holds the set of a vertex that is no element only until
// all its outputs have read it.
func (b *closure) fillRows(inputs, outputs *adjacency, isTermVertex []bool, direction int) {
	vertexCount := b.getVertexCount()
	rows, readerCounts := make([]indexSet, vertexCount), make([]int32, vertexCount)
	var spareRows []indexSet
	for position := range vertexCount {
		vertex, getRow := position, b.poset.getDown
		if direction == 1 {
			vertex, getRow = vertexCount-1-position, b.poset.getUp
		}
		var row indexSet
		switch {
		case b.indexes[vertex] != noVertex:
			row = getRow(int(b.indexes[vertex]))
		case len(spareRows) > 0:
			row, spareRows = spareRows[len(spareRows)-1], spareRows[:len(spareRows)-1]
			clear(row)
		default:
			row = b.poset.newSet()
		}
		rows[vertex], readerCounts[vertex] = row, int32(len(outputs.getNeighbors(vertex)))
		for _, input := range inputs.getNeighbors(vertex) {
			row.AddAll(rows[input])
			if b.indexes[input] != noVertex {
				row.Add(int(b.indexes[input]))
			} else if readerCounts[input]--; readerCounts[input] == 0 {
				spareRows = append(spareRows, rows[input])
			}
		}
		if b.modules[vertex] == nil {
			b.relatedCounts[vertex][direction] = int32(row.CountNodes())
		}
		if isTermVertex[vertex] && readerCounts[vertex] == 0 {
			b.termSets[vertex] = row
		}
	}
}

// buildTerms returns the dense forms of the roots.
func (b *closure) buildTerms(budget *WorkBudget) []*term {
	terms := make([]*term, len(b.terms))
	getTerms := func(indexes []int32) (result []*term) {
		for _, index := range indexes {
			result = append(result, terms[index])
		}
		return result
	}
	for index, source := range b.terms {
		t := b.poset.newTerm()
		copy(t.full, b.termSets[source.full])
		copy(t.empty, b.termSets[source.empty])
		b.poset.minimizeLiterals(t)
		t.children = getTerms(source.children)
		terms[index] = b.poset.simplifyTerm(t, budget)
	}
	return slices.DeleteFunc(getTerms(b.roots), func(t *term) bool { return t == falseTerm })
}
