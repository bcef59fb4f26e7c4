package branch

import "slices"

// linearSearchLimit is the number of distinct values above which an Interner builds a hash index.
const linearSearchLimit = 8

// Interner numbers distinct values in order of first appearance. Its zero value is empty.
type Interner[T comparable] struct {
	values  []T
	indexes map[T]int32
}

// InternValue returns the number of value, which is the count of the earlier values if it is new.
func (n *Interner[T]) InternValue(value T) int32 {
	if len(n.values) <= linearSearchLimit {
		if index := slices.Index(n.values, value); index >= 0 {
			return int32(index)
		}
	} else {
		if n.indexes == nil {
			n.indexes = map[T]int32{}
			for index, known := range n.values {
				n.indexes[known] = int32(index)
			}
		}
		if index, found := n.indexes[value]; found {
			return index
		}
		n.indexes[value] = int32(len(n.values))
	}
	n.values = append(n.values, value)
	return int32(len(n.values) - 1)
}

// Clear empties n and keeps its storage.
func (n *Interner[T]) Clear() { n.values, n.indexes = n.values[:0], nil }
