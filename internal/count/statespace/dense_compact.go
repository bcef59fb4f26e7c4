package statespace

import (
	"math"
	"math/bits"
	"slices"
)

// compactor merges the interchangeable elements of a subproblem.
type compactor struct {
	poset    *poset
	present  indexSet
	elements []*element
	// representatives[i] is the element into which i was merged, or i.
	representatives []int32
	// Each membership is a hash of the set of terms that have that literal of the element.
	fullMemberships, emptyMemberships []hashKey
	candidates                        [2][]uint64
	scratch                           indexSet
}

// compactSubproblem returns an equivalent of s over a new poset that holds only what is undecided in s,
// with interchangeable elements merged.
func compactSubproblem(s subproblem, budget *WorkBudget) subproblem {
	p, size := s.poset, len(s.poset.elements)
	m := &compactor{
		poset: p, present: slices.Clone(s.lower), elements: make([]*element, size), representatives: make([]int32, size), scratch: p.newSet(),
	}
	m.present.AddAll(s.upper)
	for index := range m.present.GetNodes() {
		m.elements[index], m.representatives[index] = s.getElement(index), int32(index)
	}
	m.fullMemberships, m.emptyMemberships = make([]hashKey, size), make([]hashKey, size)
	original := slices.Clone(m.present)
	allTerms := listTerms(s.terms)
	for _, t := range allTerms {
		for index := range t.full.GetNodes() {
			m.fullMemberships[index] = m.fullMemberships[index].addKey(t.key)
		}
		for index := range t.empty.GetNodes() {
			m.emptyMemberships[index] = m.emptyMemberships[index].addKey(t.key)
		}
		budget.addWork(renumberTermCost, 1, p.wordCount)
		budget.addWork(renumberLiteralCost, t.literalCount, 0)
	}
	// A round that merges less than a quarter of the elements leaves little for the next.
	for previous, remaining := math.MaxInt32, original.CountNodes(); remaining < previous-previous/4; {
		budget.addWork(mergeElementCost, remaining, p.wordCount)
		m.mergeElements()
		m.absorbLeaves()
		previous, remaining = remaining, m.present.CountNodes()
	}
	budget.addWork(renumberElementCost, m.present.CountNodes(), p.wordCount)
	newIndexes := make([]int32, size)
	var elements []*element
	for index := range m.present.GetNodes() {
		newIndexes[index] = int32(len(elements))
		elements = append(elements, m.elements[index])
	}
	for index := range original.GetNodes() {
		newIndexes[index] = newIndexes[m.findRepresentative(index)]
	}
	compact, renumber := newPoset(elements), newProjection(m.present)
	for index := range m.present.GetNodes() {
		renumber.projectSet(compact.getUp(int(newIndexes[index])), p.getUp(index))
		renumber.projectSet(compact.getDown(int(newIndexes[index])), p.getDown(index))
	}
	return newSubproblem(compact, renumberTerms(compact, s.terms, allTerms, newIndexes))
}

// listTerms returns the roots and their descendants, each once and after its children.
func listTerms(roots []*term) (all []*term) {
	visited := map[*term]bool{}
	var visit func(terms []*term)
	visit = func(terms []*term) {
		for _, t := range terms {
			if !visited[t] {
				visited[t] = true
				visit(t.children)
				all = append(all, t)
			}
		}
	}
	visit(roots)
	return all
}

// renumberTerms copies the terms to another poset, and returns the copies of the distinct roots.
func renumberTerms(p *poset, roots, allTerms []*term, newIndexes []int32) []*term {
	copies := make(map[*term]*term, len(allTerms))
	getCopies := func(terms []*term) []*term {
		result := make([]*term, len(terms))
		for i, t := range terms {
			result[i] = copies[t]
		}
		return result
	}
	for _, t := range allTerms {
		copied := p.newTerm()
		for index := range t.full.GetNodes() {
			copied.full.Add(int(newIndexes[index]))
		}
		for index := range t.empty.GetNodes() {
			copied.empty.Add(int(newIndexes[index]))
		}
		copied.children = getCopies(t.children)
		copied.hashLiterals(p)
		copies[t] = copied.finishTerm()
	}
	return getCopies(roots)
}

func (m *compactor) findRepresentative(index int) int {
	for int(m.representatives[index]) != index {
		m.representatives[index] = m.representatives[m.representatives[index]]
		index = int(m.representatives[index])
	}
	return index
}

func (m *compactor) absorbElement(target, source int, merged *element) {
	m.elements[target], m.representatives[source] = merged, int32(target)
	m.present.Remove(source)
}

// A candidate packs a hash of the elements that are comparable to one element, the number of those below
// it, and its index, so that sorting integers groups equal hashes in ascending order.
const (
	candidateIndexBits = 16
	candidateHashShift = 2 * candidateIndexBits
)

func newCandidate(hash uint64, downCount, index int) uint64 {
	return hash<<candidateHashShift | uint64(downCount<<candidateIndexBits|index)
}

// mergeElements merges in parallel the elements with equal open neighborhoods, and in series those with
// equal closed neighborhoods. Hashes only propose candidates.
func (m *compactor) mergeElements() {
	p := m.poset
	open, closed := m.candidates[0][:0], m.candidates[1][:0]
	hashWord := func(wordIndex int, word uint64) uint64 {
		high, low := bits.Mul64(word^0xa0761d6478bd642f, 0xe7037ed1a0b428db+uint64(wordIndex)*0x9e3779b97f4a7c16)
		return high ^ low
	}
	for index := range m.present.GetNodes() {
		up, down := p.getUp(index)[:len(m.present)], p.getDown(index)[:len(m.present)]
		var hash uint64
		downCount := 0
		for i, word := range m.present {
			hash += hashWord(i, word&(up[i]|down[i]))
			downCount += bits.OnesCount64(word & down[i])
		}
		i := index >> 6
		word := m.present[i] & (up[i] | down[i])
		open = append(open, newCandidate(hash+m.fullMemberships[index].low+3*m.emptyMemberships[index].low, downCount, index))
		closed = append(closed, newCandidate(hash-hashWord(i, word)+hashWord(i, word|1<<(index&63)), downCount, index))
	}
	m.candidates = [2][]uint64{open, closed}
	m.mergeCandidates(open, m.tryParallel)
	m.mergeCandidates(closed, m.trySeries)
}

func (m *compactor) mergeCandidates(candidates []uint64, tryMerge func(target, source int) bool) {
	slices.Sort(candidates)
	target := -1
	for i, candidate := range candidates {
		index := int(candidate & (1<<candidateIndexBits - 1))
		if !m.present.Contains(index) {
			target = -1
		} else if target < 0 || (candidates[i-1]^candidate)>>candidateHashShift != 0 || !tryMerge(target, index) {
			target = index
		}
	}
}

// absorbLeaves merges each element that no term mentions and that has a single neighbor in the transitive
// reduction into that neighbor.
func (m *compactor) absorbLeaves() {
	p := m.poset
	for index := range m.present.GetNodes() {
		if m.fullMemberships[index] != (hashKey{}) || m.emptyMemberships[index] != (hashKey{}) {
			continue
		}
		isMaximal := !p.getUp(index).HasIntersection(m.present)
		getRow := p.getDown
		if !isMaximal {
			if getRow = p.getUp; p.getDown(index).HasIntersection(m.present) {
				continue
			}
		}
		copy(m.scratch, getRow(index))
		m.scratch.Intersect(m.present)
		neighbor := m.scratch.FindFirst()
		if isMaximal {
			neighbor = m.scratch.FindLast()
		}
		if neighbor < 0 {
			continue
		}
		if m.scratch.Remove(neighbor); m.scratch.IsSubsetOf(getRow(neighbor)) {
			m.absorbElement(neighbor, index, mergeLeaf(m.elements[neighbor], m.elements[index], isMaximal))
		}
	}
}

// haveEqualRelations reports whether a and b relate in the same way to each other present element.
func (m *compactor) haveEqualRelations(a, b int) bool {
	p := m.poset
	m.present.Remove(a)
	m.present.Remove(b)
	defer m.present.Add(a)
	defer m.present.Add(b)
	upA, upB, downA, downB := p.getUp(a), p.getUp(b), p.getDown(a), p.getDown(b)
	for i, word := range m.present {
		if word&((upA[i]^upB[i])|(downA[i]^downB[i])) != 0 {
			return false
		}
	}
	return true
}

func (m *compactor) tryParallel(a, b int) bool {
	if m.fullMemberships[a] != m.fullMemberships[b] || m.emptyMemberships[a] != m.emptyMemberships[b] ||
		m.poset.getUp(a).Contains(b) || m.poset.getDown(a).Contains(b) || !m.haveEqualRelations(a, b) {
		return false
	}
	m.absorbElement(a, b, mergeParallel(m.elements[a], m.elements[b]))
	return true
}

func (m *compactor) trySeries(lower, upper int) bool {
	if m.fullMemberships[lower] != (hashKey{}) || m.emptyMemberships[upper] != (hashKey{}) ||
		!m.poset.getUp(lower).Contains(upper) || !m.haveEqualRelations(lower, upper) {
		return false
	}
	m.fullMemberships[lower] = m.fullMemberships[upper]
	m.absorbElement(lower, upper, mergeSeries(m.elements[lower], m.elements[upper]))
	return true
}
