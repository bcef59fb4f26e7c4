package statespace

import "slices"

// noVertex marks a vertex that is absent.
const noVertex = -1

// noProcess marks a vertex that is not an event.
const noProcess = -1

// adjacency holds a sorted list of vertices for each vertex.
type adjacency struct{ ends, targets []int32 }

func (a *adjacency) getNeighbors(vertex int32) []int32 {
	if vertex == 0 {
		return a.targets[:a.ends[0]]
	}
	return a.targets[a.ends[vertex-1]:a.ends[vertex]]
}

func (a *adjacency) transposeEdges() adjacency {
	result := adjacency{ends: make([]int32, len(a.ends)), targets: make([]int32, len(a.targets))}
	for _, target := range a.targets {
		result.ends[target]++
	}
	start := int32(0)
	for vertex, count := range result.ends {
		result.ends[vertex], start = start, start+count
	}
	for vertex := range int32(len(a.ends)) {
		for _, target := range a.getNeighbors(vertex) {
			result.targets[result.ends[target]] = vertex
			result.ends[target]++
		}
	}
	return result
}

// problem is the sparse form of a counting problem: the states of a DAG that satisfy none of the roots.
//
// Vertices are in topological order. A vertex is a module or is auxiliary. An auxiliary vertex, such as
// an event, has no value, and only orders the modules below it before those above it.
type problem struct {
	modules     []*module // nil for an auxiliary vertex.
	moduleCount int
	// processes holds the process of each auxiliary vertex that is an event, and noProcess for each other vertex.
	processes    []int32
	predecessors adjacency
	terms        []sparseTerm // Children precede their parents.
	roots        []int32
	// origins holds, in the result of applyAssignments, the vertex that each had before.
	origins []int32
}

// sparseTerm is a conjunction: all modules below the vertex full are full, all above the vertex empty
// are empty, and no child is true. The two vertices are an auxiliary sink and an auxiliary source that
// belong to this term alone, or noVertex.
type sparseTerm struct {
	full, empty int32
	children    []int32
}

func (p *problem) getVertexCount() int32 { return int32(len(p.modules)) }

func newProblem(vertexCapacity, edgeCapacity int) *problem {
	return &problem{
		modules:      make([]*module, 0, vertexCapacity),
		processes:    make([]int32, 0, vertexCapacity),
		predecessors: adjacency{make([]int32, 0, vertexCapacity), make([]int32, 0, edgeCapacity)},
	}
}

func sortVertices(vertices []int32) []int32 {
	if len(vertices) < 2 {
		return vertices
	}
	slices.Sort(vertices)
	return slices.Compact(vertices)
}

// addVertex appends a vertex. It reorders predecessors.
func (p *problem) addVertex(m *module, process int32, predecessors []int32) int32 {
	p.modules, p.processes = append(p.modules, m), append(p.processes, process)
	if m != nil {
		p.moduleCount++
	}
	p.predecessors.targets = append(p.predecessors.targets, sortVertices(predecessors)...)
	p.predecessors.ends = append(p.predecessors.ends, int32(len(p.predecessors.targets)))
	return p.getVertexCount() - 1
}

// appendRenumbered appends the new numbers of those vertices that have one.
func appendRenumbered(list, vertices, newVertices []int32) []int32 {
	for _, vertex := range vertices {
		if newVertices[vertex] != noVertex {
			list = append(list, newVertices[vertex])
		}
	}
	return list
}

func (t sparseTerm) renumberVertices(newVertices []int32) sparseTerm {
	for _, vertex := range [2]*int32{&t.full, &t.empty} {
		if *vertex != noVertex {
			*vertex = newVertices[*vertex]
		}
	}
	return t
}

// copyTerms gives p the terms of source.
func (p *problem) copyTerms(source *problem, newVertices []int32) {
	p.roots, p.terms = source.roots, make([]sparseTerm, len(source.terms))
	for index, t := range source.terms {
		p.terms[index] = t.renumberVertices(newVertices)
	}
}

// findTermVertices marks the vertices that belong to terms.
func (p *problem) findTermVertices() []bool {
	isTermVertex := make([]bool, len(p.modules))
	for _, t := range p.terms {
		for _, vertex := range [2]int32{t.full, t.empty} {
			if vertex != noVertex {
				isTermVertex[vertex] = true
			}
		}
	}
	return isTermVertex
}

// splitComponents returns the independent parts of p. Each term of p must depend on some module.
func (p *problem) splitComponents() []*problem {
	vertexCount := p.getVertexCount()
	sets := newDisjointSets(len(p.modules) + len(p.terms))
	for vertex := range vertexCount {
		for _, predecessor := range p.predecessors.getNeighbors(vertex) {
			sets.uniteSets(vertex, predecessor)
		}
	}
	for index, t := range p.terms {
		for _, vertex := range [2]int32{t.full, t.empty} {
			if vertex != noVertex {
				sets.uniteSets(vertexCount+int32(index), vertex)
			}
		}
		for _, child := range t.children {
			sets.uniteSets(vertexCount+int32(index), vertexCount+child)
		}
	}
	var components []*problem
	componentOf := make([]*problem, len(sets))
	newIndexes := make([]int32, len(sets))
	var predecessors []int32
	for vertex := range vertexCount {
		root := sets.findRoot(vertex)
		if componentOf[root] == nil {
			componentOf[root] = new(problem)
			components = append(components, componentOf[root])
		}
		predecessors = appendRenumbered(predecessors[:0], p.predecessors.getNeighbors(vertex), newIndexes)
		newIndexes[vertex] = componentOf[root].addVertex(p.modules[vertex], p.processes[vertex], predecessors)
	}
	newTerms := newIndexes[vertexCount:]
	for index, t := range p.terms {
		component := componentOf[sets.findRoot(vertexCount+int32(index))]
		t = t.renumberVertices(newIndexes)
		t.children = appendRenumbered(nil, t.children, newTerms)
		newTerms[index], component.terms = int32(len(component.terms)), append(component.terms, t)
	}
	for _, root := range p.roots {
		component := componentOf[sets.findRoot(vertexCount+root)]
		component.roots = append(component.roots, newTerms[root])
	}
	return components
}

// disjointSets is a union-find structure in which the root of a set is its least element.
type disjointSets []int32

func newDisjointSets(size int) disjointSets {
	sets := make(disjointSets, size)
	for index := range sets {
		sets[index] = int32(index)
	}
	return sets
}

func (s disjointSets) findRoot(index int32) int32 {
	for s[index] != index {
		s[index] = s[s[index]]
		index = s[index]
	}
	return index
}

func (s disjointSets) uniteSets(a, b int32) {
	a, b = s.findRoot(a), s.findRoot(b)
	s[max(a, b)] = min(a, b)
}
