// Package bitset provides sets of the nodes of a graph, which are small integers.
package bitset

import (
	"iter"
	"math/bits"
)

// Set has one bit per node. A binary operation reads only as many words as the shorter operand has.
type Set[Node ~int | ~int32] []uint64

// GetWordCount returns the length of a Set of nodes below nodeCount.
func GetWordCount(nodeCount int) int { return (nodeCount + 63) >> 6 }

// NewSet returns an empty set of nodes below nodeCount.
func NewSet[Node ~int | ~int32](nodeCount int) Set[Node] {
	return make(Set[Node], GetWordCount(nodeCount))
}

// Contains reports whether node is in the set.
func (s Set[Node]) Contains(node Node) bool { return s[node>>6]>>(node&63)&1 != 0 }

// Add inserts node.
func (s Set[Node]) Add(node Node) { s[node>>6] |= 1 << (node & 63) }

// Remove deletes node.
func (s Set[Node]) Remove(node Node) { s[node>>6] &^= 1 << (node & 63) }

// AddAll inserts the nodes of other.
func (s Set[Node]) AddAll(other Set[Node]) {
	s = s[:min(len(s), len(other))]
	for index, word := range other[:len(s)] {
		s[index] |= word
	}
}

// AddDifference inserts the nodes of included that are not in excluded.
func (s Set[Node]) AddDifference(included, excluded Set[Node]) {
	s = s[:min(len(s), len(included), len(excluded))]
	included, excluded = included[:len(s)], excluded[:len(s)]
	for index := range s {
		s[index] |= included[index] &^ excluded[index]
	}
}

// Intersect removes the nodes that are not in other.
func (s Set[Node]) Intersect(other Set[Node]) {
	s = s[:min(len(s), len(other))]
	for index, word := range other[:len(s)] {
		s[index] &= word
	}
}

// Subtract removes the nodes of other.
func (s Set[Node]) Subtract(other Set[Node]) {
	s = s[:min(len(s), len(other))]
	for index, word := range other[:len(s)] {
		s[index] &^= word
	}
}

// KeepPrefix removes every node at or after end.
func (s Set[Node]) KeepPrefix(end Node) {
	if index := int(end >> 6); index < len(s) {
		s[index] &= 1<<(end&63) - 1
		clear(s[index+1:])
	}
}

// IsSubsetOf reports whether other contains every node of the set.
func (s Set[Node]) IsSubsetOf(other Set[Node]) bool {
	s = s[:min(len(s), len(other))]
	for index, word := range other[:len(s)] {
		if s[index]&^word != 0 {
			return false
		}
	}
	return true
}

// HasIntersection reports whether other contains some node of the set.
func (s Set[Node]) HasIntersection(other Set[Node]) bool {
	s = s[:min(len(s), len(other))]
	for index, word := range other[:len(s)] {
		if s[index]&word != 0 {
			return true
		}
	}
	return false
}

// CountNodes returns the number of nodes in the set.
func (s Set[Node]) CountNodes() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// FindFirst returns the least node, or -1 if the set is empty.
func (s Set[Node]) FindFirst() Node {
	for index, word := range s {
		if word != 0 {
			return Node(index<<6 + bits.TrailingZeros64(word))
		}
	}
	return -1
}

// FindLast returns the greatest node, or -1 if the set is empty.
func (s Set[Node]) FindLast() Node {
	for index := len(s) - 1; index >= 0; index-- {
		if s[index] != 0 {
			return Node(index<<6 + bits.Len64(s[index]) - 1)
		}
	}
	return -1
}

// GetNodes yields the nodes of the set in ascending order. It reads each word when it reaches it.
func (s Set[Node]) GetNodes() iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Node(index<<6 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
