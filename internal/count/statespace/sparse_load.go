package statespace

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// Graph is a DAG of events and persist nodes in topological order. *persistence.Graph implements it.
type Graph interface {
	GetNodeCount() int
	GetPredecessors(node persistence.Node) []persistence.Node
	IsPersist(node persistence.Node) bool
	GetProcess(node persistence.Node) int32
	Precedes(a, b persistence.Node) bool
}

// cubeSet holds the auxiliary vertices of one polarity. Each stands for the nodes and the earlier
// cubes that it lists.
type cubeSet struct {
	nodes     [][]persistence.Node
	cubes     [][]int32
	byFormula map[formula]int32
}

func (s *cubeSet) addCube(nodes []persistence.Node, cubes []int32) int32 {
	if len(nodes)+len(cubes) == 0 {
		return noVertex
	}
	s.nodes, s.cubes = append(s.nodes, nodes), append(s.cubes, cubes)
	return int32(len(s.nodes) - 1)
}

// loader builds the problem of a graph and a list of formulas.
type loader struct {
	formulas       *formulaTable
	sinks, sources cubeSet
	terms          []sparseTerm // Their vertices are indexes of cubes.
	termIndexes    map[formula]int32
	negations      map[formula][]formula
}

// getCube returns the cube of the literals of one polarity in the conjunction f, or noVertex.
func (l *loader) getCube(f formula, isIn bool) int32 {
	set := &l.sources
	if isIn {
		set = &l.sinks
	}
	cube, exists := set.byFormula[f]
	if exists {
		return cube
	}
	var nodes []persistence.Node
	var cubes []int32
	for _, operand := range l.listConjuncts(f) {
		switch entry := l.formulas.getEntry(operand); {
		case entry.kind == persistIn:
			if operand.isNegated() != isIn {
				nodes = append(nodes, entry.node)
			}
		case operand.isNegated():
		case entry.kind == conjunction:
			if nested := l.getCube(operand, isIn); nested != noVertex {
				cubes = append(cubes, nested)
			}
		case (entry.kind == allInBelow) == isIn:
			nodes = append(nodes, entry.node)
		}
	}
	cube = set.addCube(nodes, cubes)
	set.byFormula[f] = cube
	return cube
}

func (l *loader) listConjuncts(f formula) []formula {
	if entry := l.formulas.getEntry(f); entry.kind == conjunction && !f.isNegated() {
		return entry.operands
	}
	return []formula{f}
}

// listNegations returns the formulas other than persist nodes that the conjunction f requires to be false.
func (l *loader) listNegations(f formula) []formula {
	negations, exists := l.negations[f]
	if exists {
		return negations
	}
	for _, operand := range l.listConjuncts(f) {
		if kind := l.formulas.getEntry(operand).kind; operand.isNegated() && kind != persistIn {
			negations = append(negations, operand.negateFormula())
		} else if kind == conjunction {
			negations = append(negations, l.listNegations(operand)...)
		}
	}
	slices.Sort(negations)
	l.negations[f] = slices.Compact(negations)
	return l.negations[f]
}

// addTerm returns the index of the term that is equivalent to f.
func (l *loader) addTerm(f formula) int32 {
	index, exists := l.termIndexes[f]
	if exists {
		return index
	}
	t := sparseTerm{full: noVertex, empty: noVertex}
	for _, negation := range l.listNegations(f) {
		t.children = append(t.children, l.addTerm(negation))
	}
	if cube := l.getCube(f, true); cube != noVertex {
		t.full = l.sinks.addCube(nil, []int32{cube})
	}
	if cube := l.getCube(f, false); cube != noVertex {
		t.empty = l.sources.addCube(nil, []int32{cube})
	}
	index = int32(len(l.terms))
	l.termIndexes[f], l.terms = index, append(l.terms, t)
	return index
}

// loadProblem returns the problem whose roots are the terms. Its vertices are the sources of the terms,
// then the graph, and then the sinks.
func loadProblem(formulas *formulaTable, terms []formula) *problem {
	l := &loader{formulas: formulas, termIndexes: map[formula]int32{}, negations: map[formula][]formula{}}
	l.sinks.byFormula, l.sources.byFormula = map[formula]int32{}, map[formula]int32{}
	nodeCount := formulas.graph.GetNodeCount()
	p := newProblem(nodeCount, nodeCount*3/2)
	for _, f := range terms {
		p.roots = append(p.roots, l.addTerm(f))
	}
	sourceCount := len(l.sources.nodes)
	sourceVertices, parents := make([]int32, sourceCount), make([][]int32, sourceCount)
	sourcesBelow := map[persistence.Node][]int32{}
	for cube := sourceCount - 1; cube >= 0; cube-- {
		vertex := p.addVertex(nil, noProcess, parents[cube])
		sourceVertices[cube] = vertex
		for _, nested := range l.sources.cubes[cube] {
			parents[nested] = append(parents[nested], vertex)
		}
		for _, node := range l.sources.nodes[cube] {
			sourcesBelow[node] = append(sourcesBelow[node], vertex)
		}
	}
	nodeVertices := p.addGraph(formulas.graph, sourcesBelow)
	sinkVertices := make([]int32, len(l.sinks.nodes))
	var predecessors []int32
	for cube, nodes := range l.sinks.nodes {
		predecessors = appendRenumbered(predecessors[:0], l.sinks.cubes[cube], sinkVertices)
		for _, node := range nodes {
			if nodeVertices[node] != noVertex {
				predecessors = append(predecessors, nodeVertices[node])
			}
		}
		sinkVertices[cube] = p.addVertex(nil, noProcess, predecessors)
	}
	for _, t := range l.terms {
		if t.full != noVertex {
			t.full = sinkVertices[t.full]
		}
		if t.empty != noVertex {
			t.empty = sourceVertices[t.empty]
		}
		p.terms = append(p.terms, t)
	}
	return p
}

// maxComparedPredecessors bounds the predecessor lists in which addGraph looks for redundant edges.
const maxComparedPredecessors = 4

// addGraph adds the nodes of graph, and returns the vertex of each. An event that has nothing below it
// but what one earlier node has shares the vertex of that node, so that most messages leave no vertex.
func (p *problem) addGraph(graph Graph, sourcesBelow map[persistence.Node][]int32) []int32 {
	nodeCount := graph.GetNodeCount()
	vertices := make([]int32, nodeCount)
	firstVertex := p.getVertexCount()
	origins := make([]persistence.Node, 0, nodeCount) // The node that added each vertex from firstVertex on.
	var singles []module
	var predecessors []int32
	for node := range persistence.Node(nodeCount) {
		direct := graph.GetPredecessors(node)
		predecessors = predecessors[:0]
		var redundant uint // The bit of each predecessor that another one implies.
		for index, predecessor := range direct {
			vertex := vertices[predecessor]
			if vertex == noVertex {
				continue
			}
			for other := 0; other < len(direct) && len(direct) <= maxComparedPredecessors; other++ {
				if other != index && redundant>>other&1 == 0 && graph.Precedes(origins[vertex-firstVertex], direct[other]) {
					redundant |= 1 << index
					break
				}
			}
			if redundant>>index&1 == 0 {
				predecessors = append(predecessors, vertex)
			}
		}
		predecessors = append(predecessors, sourcesBelow[node]...)
		var single *module
		process := graph.GetProcess(node)
		switch {
		case graph.IsPersist(node):
			if len(singles) == 0 {
				singles = make([]module, min(1024, nodeCount-int(node)))
			}
			single, singles = &singles[0], singles[1:]
			single.node, single.server, single.count, process = node, process, two, noProcess
		case len(predecessors) == 0:
			vertices[node] = noVertex
			continue
		case len(predecessors) == 1 && predecessors[0] >= firstVertex:
			vertices[node] = predecessors[0]
			continue
		}
		vertices[node], origins = p.addVertex(single, process, predecessors), append(origins, node)
	}
	return vertices
}
