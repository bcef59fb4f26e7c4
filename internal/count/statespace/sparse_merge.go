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

// group is a series-parallel subgraph. Its minimal vertices have equal predecessors, and its maximal ones equal successors.
type group struct {
	// parts holds the modules of an unfinished composition, in descending order if isSeries. It is nil for one module.
	parts    []*module
	isSeries bool
	// top is one of the topCount maximal vertices.
	top, topCount int32
}

// merger finds the maximal groups of a problem. The head of a group is its least vertex.
type merger struct {
	*problem
	successors adjacency
	heads      disjointSets
	groups     []group // By head.
}

// mergeModules replaces each maximal group by its composition. One pass from the top suffices at any depth of nesting.
func (p *problem) mergeModules() *problem {
	m := &merger{problem: p, successors: p.predecessors.transposeEdges(), heads: newDisjointSets(len(p.modules)), groups: make([]group, len(p.modules))}
	var sources, candidates []int32
	for vertex := p.getVertexCount() - 1; vertex >= 0; vertex-- {
		candidates = candidates[:0]
		for _, successor := range m.successors.getNeighbors(vertex) {
			if below := p.predecessors.getNeighbors(successor); p.modules[successor] != nil && below[len(below)-1] == vertex {
				candidates = append(candidates, successor)
			}
		}
		if m.mergeTwins(candidates); p.modules[vertex] == nil {
			continue
		}
		m.groups[vertex] = group{top: vertex, topCount: 1}
		if m.absorbSuccessor(vertex); len(p.predecessors.getNeighbors(vertex)) == 0 {
			sources = append(sources, vertex)
		}
	}
	slices.Reverse(sources)
	m.mergeTwins(sources)
	result, newVertices := new(problem), make([]int32, len(p.modules))
	var predecessors []int32
	for vertex := range p.getVertexCount() {
		if head := m.heads[vertex]; head != vertex {
			newVertices[vertex] = newVertices[head]
			continue
		}
		predecessors = appendRenumbered(predecessors[:0], p.predecessors.getNeighbors(vertex), newVertices)
		newVertices[vertex] = result.addVertex(m.finishGroup(vertex), p.processes[vertex], predecessors)
	}
	result.copyTerms(p, newVertices)
	return result
}

// finishGroup returns the module of the group of head.
func (m *merger) finishGroup(head int32) *module {
	g := &m.groups[head]
	if g.parts == nil {
		return m.modules[head]
	}
	if g.isSeries {
		slices.Reverse(g.parts)
	}
	return newComposition(g.parts, g.isSeries)
}

// composeGroups merges the groups of two heads, with the parts of first before those of second. It returns the new head.
func (m *merger) composeGroups(first, second int32, isSeries bool) int32 {
	merged := m.groups[first]
	if merged.parts == nil || merged.isSeries != isSeries {
		merged.parts, merged.isSeries = []*module{m.finishGroup(first)}, isSeries
	}
	if merged.parts = append(merged.parts, m.finishGroup(second)); !isSeries {
		merged.topCount += m.groups[second].topCount
	}
	head := min(first, second)
	m.groups[head], m.heads[max(first, second)] = merged, head
	return head
}

// absorbSuccessor merges the group of head in series with the one above it, if no other edge leaves the first or enters the second.
func (m *merger) absorbSuccessor(head int32) (isMerged bool) {
	above := m.successors.getNeighbors(m.groups[head].top)
	if len(above) == 0 || m.modules[above[0]] == nil || len(m.predecessors.getNeighbors(above[0])) != int(m.groups[head].topCount) ||
		slices.ContainsFunc(above[1:], func(vertex int32) bool { return m.heads[vertex] == vertex }) {
		return false
	}
	m.composeGroups(above[0], head, true)
	return true
}

// mergeTwins merges in parallel those of the ascending heads that have equal neighbors.
func (m *merger) mergeTwins(heads []int32) {
	if len(heads) < 2 {
		return
	}
	byHash := map[uint64]int32{}
	previous := int32(noVertex) // Twins are usually adjacent, so the previous head is tried before the map.
	for _, head := range heads {
		for isChanged := true; isChanged; previous = head {
			twin := previous
			if !m.areTwins(twin, head) {
				hash := hashVertices(hashVertices(0, m.predecessors.getNeighbors(head))+1, m.successors.getNeighbors(m.groups[head].top))
				var exists bool
				if twin, exists = byHash[hash]; !exists || !m.areTwins(twin, head) {
					byHash[hash], previous = head, head
					break
				}
			}
			head = m.composeGroups(twin, head, false)
			isChanged = m.absorbSuccessor(head)
		}
	}
}

// areTwins reports whether candidate is another head with the neighbors of head.
func (m *merger) areTwins(candidate, head int32) bool {
	return candidate != noVertex && candidate != head && m.heads[candidate] == candidate &&
		slices.Equal(m.predecessors.getNeighbors(candidate), m.predecessors.getNeighbors(head)) &&
		slices.Equal(m.successors.getNeighbors(m.groups[candidate].top), m.successors.getNeighbors(m.groups[head].top))
}

func hashVertices(hash uint64, vertices []int32) uint64 {
	for _, vertex := range vertices {
		hash = mixBits(hash + uint64(vertex) + 0x9e3779b97f4a7c15)
	}
	return hash
}
