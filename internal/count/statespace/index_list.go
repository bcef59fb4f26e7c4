package statespace

import (
	"math/big"
	"sync"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// List numbers the states of a Selection from 0, except those that are omitted. It counts nothing before
// the first call of GetState. It is not safe for concurrent use.
type List struct {
	getIndex func() *Index
	// omitted maps each omitted state to the number of states that were omitted before it.
	omitted map[hashKey]int64
}

// NewList returns the list of all states of selection.
func (s *Space) NewList(selection Selection) *List {
	return &List{getIndex: sync.OnceValue(func() *Index { return s.NewIndex(selection) }), omitted: map[hashKey]int64{}}
}

func hashState(state persistence.Set) (key hashKey) {
	for _, word := range state {
		key = key.deriveKey(word)
	}
	return key
}

// Omit removes a state, given as its persist nodes. It must be in the list.
func (l *List) Omit(state persistence.Set) { l.omitted[hashState(state)] = int64(len(l.omitted)) }

// GetOmittedCount returns the number of calls of Omit.
func (l *List) GetOmittedCount() *big.Int { return big.NewInt(int64(len(l.omitted))) }

// GetState returns the persist nodes of the state at a position below the number of listed states.
// The k-th omitted state gives its position to the k-th of the indexes that the shorter list lacks, so
// omitted states need not be ranked.
func (l *List) GetState(position *big.Int) persistence.Set {
	index := l.getIndex()
	length := new(big.Int).Sub(index.GetCount(), l.GetOmittedCount())
	for {
		state := index.GetState(position)
		ordinal, isOmitted := l.omitted[hashState(state)]
		if !isOmitted {
			return state
		}
		position = new(big.Int).Add(length, big.NewInt(ordinal))
	}
}
