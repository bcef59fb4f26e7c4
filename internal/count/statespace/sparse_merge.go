package statespace

import "slices"

// compressProblem returns an equivalent problem with fewer vertices and the same terms. It takes linear time,
// because it compares only the direct neighbors of vertices.
func (p *problem) compressProblem(budget *WorkBudget) *problem {
	for {
		budget.addPasses(contractPassCount, p)
		p = p.contractAuxiliaries()
		budget.addPasses(mergePassCount, p)
		previousSize := len(p.modules) + len(p.predecessors.targets)
		p.predecessors = p.predecessors.removeTriangles()
		if p = p.mergeModules(); len(p.modules)+len(p.predecessors.targets) >= previousSize-previousSize/32 {
			return p
		}
	}
}

// contractAuxiliaries removes the auxiliary vertices that have at most one predecessor or successor,
// except those of terms.
func (p *problem) contractAuxiliaries() *problem {
	isTermVertex := p.findTermVertices()
	successorCounts := make([]int32, len(p.modules))
	isRemovable := func(vertex int32) bool { return p.modules[vertex] == nil && !isTermVertex[vertex] }
	for vertex := p.getVertexCount() - 1; vertex >= 0; vertex-- {
		if successorCounts[vertex] > 0 || !isRemovable(vertex) {
			for _, predecessor := range p.predecessors.getNeighbors(vertex) {
				successorCounts[predecessor]++
			}
		}
	}
	isInlined := func(vertex int32) bool { return successorCounts[vertex] <= 1 && isRemovable(vertex) }
	result := newProblem(len(p.modules), len(p.predecessors.targets))
	newVertices := make([]int32, len(p.modules))
	var predecessors, pending []int32
	for vertex := range p.getVertexCount() {
		if isInlined(vertex) {
			continue
		}
		predecessors, pending = predecessors[:0], append(pending[:0], p.predecessors.getNeighbors(vertex)...)
		for next := 0; next < len(pending); next++ {
			if predecessor := pending[next]; isInlined(predecessor) {
				pending = append(pending, p.predecessors.getNeighbors(predecessor)...)
			} else if newVertices[predecessor] != noVertex {
				predecessors = append(predecessors, newVertices[predecessor])
			}
		}
		switch predecessors = sortVertices(predecessors); {
		case len(predecessors) > 1 || !isRemovable(vertex):
			newVertices[vertex] = result.addVertex(p.modules[vertex], p.processes[vertex], predecessors)
		case len(predecessors) == 1:
			newVertices[vertex] = predecessors[0]
		default:
			newVertices[vertex] = noVertex
		}
	}
	result.copyTerms(p, newVertices)
	return result
}

// removeTriangles returns a without the edges that a path of two edges implies.
func (a *adjacency) removeTriangles() adjacency {
	result := adjacency{make([]int32, len(a.ends)), make([]int32, 0, len(a.targets))}
	// impliedFor holds the last vertex whose edge from each vertex is implied. Vertex 0 has no edge.
	impliedFor := make([]int32, len(a.ends))
	for vertex := range int32(len(a.ends)) {
		direct := a.getNeighbors(vertex)
		for index := 1; index < len(direct); index++ {
			shorter, longer := direct[:index], a.getNeighbors(direct[index])
			if len(longer) <= len(shorter) {
				for _, indirect := range longer {
					impliedFor[indirect] = vertex
				}
				continue
			}
			for _, neighbor := range shorter {
				if _, isImplied := slices.BinarySearch(longer, neighbor); isImplied {
					impliedFor[neighbor] = vertex
				}
			}
		}
		for _, neighbor := range direct {
			if impliedFor[neighbor] != vertex {
				result.targets = append(result.targets, neighbor)
			}
		}
		result.ends[vertex] = int32(len(result.targets))
	}
	return result
}

// grouping partitions vertices into lists. The head of a list is its least vertex.
type grouping struct {
	heads, nexts []int32 // The last vertex of a list has the next vertex 0.
	isSeries     []bool  // By head.
}

func (g *grouping) appendVertex(tail, vertex int32) {
	g.heads[vertex], g.nexts[tail] = g.heads[tail], vertex
}

// groupModules finds the chains of modules that no other vertex enters or leaves in the middle, and
// among the remaining modules those with equal neighbors.
func (p *problem) groupModules(successors *adjacency) *grouping {
	size := len(p.modules)
	g := &grouping{heads: newDisjointSets(size), nexts: make([]int32, size), isSeries: make([]bool, size)}
	for vertex := range p.getVertexCount() {
		predecessors := p.predecessors.getNeighbors(vertex)
		if p.modules[vertex] == nil || len(predecessors) != 1 {
			continue
		}
		if tail := predecessors[0]; p.modules[tail] != nil && len(successors.getNeighbors(tail)) == 1 {
			g.appendVertex(tail, vertex)
			g.isSeries[g.heads[tail]] = true
		}
	}
	areTwins := func(a, b int32) bool {
		return slices.Equal(p.predecessors.getNeighbors(a), p.predecessors.getNeighbors(b)) && slices.Equal(successors.getNeighbors(a), successors.getNeighbors(b))
	}
	heads, tails := map[uint64]int32{}, make([]int32, size)
	head := int32(noVertex) // Twins are usually adjacent, so the previous head is tried before the map.
	for vertex := range p.getVertexCount() {
		if p.modules[vertex] == nil || g.isSeries[g.heads[vertex]] {
			continue
		}
		if head == noVertex || !areTwins(head, vertex) {
			hash := hashVertices(hashVertices(0, p.predecessors.getNeighbors(vertex))+1, successors.getNeighbors(vertex))
			var exists bool
			if head, exists = heads[hash]; !exists || !areTwins(head, vertex) {
				head, heads[hash], tails[vertex] = vertex, vertex, vertex
				continue
			}
		}
		g.appendVertex(tails[head], vertex)
		tails[head] = vertex
	}
	return g
}

func hashVertices(hash uint64, vertices []int32) uint64 {
	for _, vertex := range vertices {
		hash = mixBits(hash + uint64(vertex) + 0x9e3779b97f4a7c15)
	}
	return hash
}

// mergeModules replaces each group of groupModules by its composition.
func (p *problem) mergeModules() *problem {
	successors := p.predecessors.transposeEdges()
	g := p.groupModules(&successors)
	result := newProblem(len(p.modules), len(p.predecessors.targets))
	newVertices := make([]int32, len(p.modules))
	var predecessors []int32
	var parts []*module
	for vertex := range p.getVertexCount() {
		if head := g.heads[vertex]; head != vertex {
			newVertices[vertex] = newVertices[head]
			continue
		}
		merged := p.modules[vertex]
		if g.nexts[vertex] != 0 {
			parts = append(parts[:0], merged)
			for member := g.nexts[vertex]; member != 0; member = g.nexts[member] {
				parts = append(parts, p.modules[member])
			}
			merged = newComposition(slices.Clone(parts), g.isSeries[vertex])
		}
		predecessors = appendRenumbered(predecessors[:0], p.predecessors.getNeighbors(vertex), newVertices)
		newVertices[vertex] = result.addVertex(merged, p.processes[vertex], predecessors)
	}
	result.copyTerms(p, newVertices)
	return result
}
