package audit

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// Pairs is a sequence of down-closed sets, which the consumer may keep. It may be infinite and contain duplicates.
type Pairs = iter.Seq[persistence.Set]

// duplicateLimit is the number of consecutive duplicates after which takeDistinct stops.
const duplicateLimit = 32

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// permuteElements yields the pair of each element, in random order.
func permuteElements[T any](random *rand.Rand, elements []T, buildPair func(T) persistence.Set) Pairs {
	return func(yield func(persistence.Set) bool) {
		for _, index := range random.Perm(len(elements)) {
			if !yield(buildPair(elements[index])) {
				return
			}
		}
	}
}

// repeatDraw yields results of drawPair without end, or none if s has no node to lose.
func (s *Selector) repeatDraw(drawPair func() persistence.Set) Pairs {
	return func(yield func(persistence.Set) bool) {
		for hasMore := len(s.sites) > 0; hasMore; {
			hasMore = yield(drawPair())
		}
	}
}

// interleavePairs yields the elements of sequences in round-robin order.
func interleavePairs(sequences ...Pairs) Pairs {
	return func(yield func(persistence.Set) bool) {
		var queue []func() (persistence.Set, bool)
		for _, sequence := range sequences {
			getNext, stop := iter.Pull(sequence)
			defer stop()
			queue = append(queue, getNext)
		}
		for ; len(queue) > 0; queue = queue[1:] {
			pair, exists := queue[0]()
			if !exists {
				continue
			}
			if !yield(pair) {
				return
			}
			queue = append(queue, queue[0])
		}
	}
}

// takeDistinct yields the first limit elements of pairs that differ in their state or their marks.
func (s *Selector) takeDistinct(pairs Pairs, limit int) Pairs {
	return func(yield func(persistence.Set) bool) {
		if limit <= 0 {
			return
		}
		var key []byte
		isKnown, duplicateCount := map[xxh3.Uint128]bool{}, 0
		for pair := range pairs {
			key = key[:0]
			for index, word := range pair {
				key = binary.LittleEndian.AppendUint64(key, word&s.observableSet[index])
			}
			hash := xxh3.Hash128(key)
			if duplicateCount++; !isKnown[hash] {
				isKnown[hash], duplicateCount = true, 0
				if !yield(pair) {
					return
				}
			}
			if len(isKnown) == limit || duplicateCount > max(duplicateLimit, len(isKnown)/4) {
				return
			}
		}
	}
}
