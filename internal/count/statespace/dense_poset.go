package statespace

import (
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/base/bitset"
)

// poset is the dense form of a counting problem: the transitive closure of the order as bit matrices.
// An element can be nonempty only if all elements below it are full.
type poset struct {
	elements  []*element
	wordCount int
	// rows holds, for each element, the set strictly above it and then the set strictly below it.
	rows []uint64
	// keys holds the keys of each element when it is unrestricted, nonempty and not full.
	keys [][3]hashKey
	// hasEmptyWeight and hasFullWeight hold the elements for which that weight is not 1.
	binary, hasEmptyWeight, hasFullWeight indexSet
	servers                               []indexSet // The elements of each server that has any.
	// terms are those of the largest subproblem. separators is computed from them on first use.
	terms      []*term
	separators [][]int32
}

// newPoset returns a poset in which no two elements are ordered.
func newPoset(elements []*element) *poset {
	size := len(elements)
	p := &poset{elements: elements, wordCount: bitset.GetWordCount(size), keys: make([][3]hashKey, size)}
	p.rows = make([]uint64, 2*size*p.wordCount)
	p.binary, p.hasEmptyWeight, p.hasFullWeight = p.newSet(), p.newSet(), p.newSet()
	serverIndexes := map[int32]int{}
	for index, e := range elements {
		p.keys[index][0] = e.key
		if e.isBinary() {
			p.binary.Add(index)
		} else {
			p.keys[index][1], p.keys[index][2] = e.getNonemptyKey(), e.getNotFullKey()
		}
		if !e.empty.isOne() {
			p.hasEmptyWeight.Add(index)
		}
		if !e.full.isOne() {
			p.hasFullWeight.Add(index)
		}
		serverIndex, exists := serverIndexes[e.server]
		if !exists {
			serverIndex = len(p.servers)
			serverIndexes[e.server] = serverIndex
			p.servers = append(p.servers, p.newSet())
		}
		p.servers[serverIndex].Add(index)
	}
	return p
}

func (p *poset) newSet() indexSet { return make(indexSet, p.wordCount) }

func (p *poset) getUp(index int) indexSet {
	return p.rows[2*index*p.wordCount:][:p.wordCount]
}

func (p *poset) getDown(index int) indexSet {
	return p.rows[(2*index+1)*p.wordCount:][:p.wordCount]
}

// subproblem is what remains to be counted of a poset: the states of the elements in lower or upper
// that satisfy none of the terms. An element is in lower while it is undecided whether it is empty,
// and in upper while it is undecided whether it is full. A binary element is in both or in neither.
type subproblem struct {
	poset        *poset
	lower, upper indexSet
	terms        []*term
}

func newSubproblem(p *poset, terms []*term) subproblem {
	all := p.newSet()
	p.terms = slices.Clone(terms)
	for index := range p.elements {
		all.Add(index)
	}
	return subproblem{poset: p, lower: all, upper: all, terms: terms}
}

// countElements returns the number of undecided elements.
func (s *subproblem) countElements() (count int) {
	for i, word := range s.lower {
		count += bits.OnesCount64(word | s.upper[i])
	}
	return count
}

// getElement returns an element of s with its restriction applied.
func (s *subproblem) getElement(index int) *element {
	switch e := s.poset.elements[index]; {
	case !s.lower.Contains(index):
		return e.getNonempty()
	case !s.upper.Contains(index):
		return e.getNotFull()
	default:
		return e
	}
}

// term is a conjunction: all elements of full are full, all of empty are empty, and no child is true.
// Terms are immutable apart from the memo of the last rewrite, and may be shared.
type term struct {
	full, empty  indexSet
	support      indexSet // The elements of the term and of its descendants.
	children     []*term
	literalCount int
	depth        int // The length of the longest path to a descendant.
	literalKey   hashKey
	key          hashKey
	stamp        uint64
	rewritten    *term
}

// The results of simplifying a term to a constant.
var falseTerm, trueTerm = new(term), new(term)

func (p *poset) newTerm() *term {
	t := new(term)
	t.setStorage(make(indexSet, 3*p.wordCount))
	return t
}

func (t *term) setStorage(words indexSet) {
	length := len(words) / 3
	t.full, t.empty, t.support = words[:length], words[length:2*length], words[2*length:]
}

// hashLiterals sets literalCount and literalKey from full and empty.
func (t *term) hashLiterals(p *poset) {
	t.literalCount, t.literalKey = t.full.CountNodes()+t.empty.CountNodes(), hashKey{}
	for index := range t.full.GetNodes() {
		t.literalKey = t.literalKey.addKey(p.elements[index].fullKey)
	}
	for index := range t.empty.GetNodes() {
		t.literalKey = t.literalKey.addKey(p.elements[index].emptyKey)
	}
}

// finishTerm sets support and key from the other fields. It returns t, or trueTerm if t has no operands.
func (t *term) finishTerm() *term {
	if t.literalCount == 0 && len(t.children) == 0 {
		return trueTerm
	}
	copy(t.support, t.full)
	t.support.AddAll(t.empty)
	key := t.literalKey
	t.depth = 0
	for _, child := range t.children {
		t.support.AddAll(child.support)
		key, t.depth = key.addKey(child.key), max(t.depth, child.depth+1)
	}
	t.key = key.deriveKey(2)
	return t
}

// isNegation reports whether t is exactly the negation of its only child.
func (t *term) isNegation() bool { return t.literalCount == 0 && len(t.children) == 1 }
