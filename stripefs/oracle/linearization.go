package oracle

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// Each byte of a file must come from the same linearization of the started updates as each bound on its size. Bytes
// need not agree with each other, because writes are atomic only per server.
//
// A linearization explains a fact if one of its witnesses follows all durable updates that contradict it. Two facts
// that are explained separately have a common linearization unless those edges close a cycle with happens-before.
// They do if and only if every started witness of either is, or happens before, a durable contradiction of either.

const damageNoOrder = "racing calls in neither order"

// fact is a property of a recovered file. Its witnesses establish it, and its contradictions undo it.
type fact struct{ isWitness, isContradiction func(*update) bool }

// listSizeFacts returns the facts that the size is at least size, and at most size.
func listSizeFacts(size int64) []fact {
	return []fact{
		{func(u *update) bool { return u.extent >= size }, func(u *update) bool { return u.data == nil && u.extent < size }},
		{func(u *update) bool { return u.data == nil && u.extent <= size }, func(u *update) bool { return u.extent > size }},
	}
}

// newByteFact returns the fact that a byte of s has the value which the updates with the indexes matches give it.
func newByteFact(s *segment, matches []int) fact {
	isWitness, isContradiction := map[*update]bool{}, map[*update]bool{}
	for index, u := range s.updates {
		_, isMatch := slices.BinarySearch(matches, index)
		isWitness[u], isContradiction[u] = isMatch, !isMatch
	}
	return fact{func(u *update) bool { return isWitness[u] }, func(u *update) bool { return isContradiction[u] }}
}

func (h *history) areRacing(first, second *update) bool {
	return first != second && !h.precedesUpdate(first, second) && !h.precedesUpdate(second, first)
}

// hasRace reports whether one of updates for which isSelected holds races with another.
func (h *history) hasRace(updates []*update, isSelected func(*update) bool) bool {
	return slices.ContainsFunc(updates, func(first *update) bool {
		return isSelected(first) && slices.ContainsFunc(updates, func(other *update) bool { return h.areRacing(first, other) })
	})
}

// findRacingSegments returns the segments in which a cycle is possible. That needs a race on the byte and one on the
// size, on which writes commute.
func (h *history) findRacingSegments(c *content) (segments []*segment) {
	if c.rankCount < 2 || !h.hasRace(c.updates, func(u *update) bool { return u.data == nil }) {
		return nil
	}
	for index := range c.segments {
		if s := &c.segments[index]; h.hasRace(s.updates, func(u *update) bool { return u.data != nil }) {
			segments = append(segments, s)
		}
	}
	return segments
}

// checkLinearization evaluates the bytes that file holds in the piece at offset.
func (j judge) checkLinearization(file *object, handle stripefs.Entry, offset int64, recovered string) error {
	if j.contract == causalContract {
		return nil
	}
	for _, s := range file.content.racingSegments {
		start, end := max(offset, s.start), min(offset+int64(len(recovered)), s.end)
		if start >= end {
			continue
		}
		for position, matches := range s.iterateMatches(start, viewBytes(recovered[start-offset:end-offset])) {
			if err := j.checkByteWithSize(file, handle, s, position, matches); err != nil {
				return err
			}
		}
	}
	return nil
}

// iterateMatches yields each distinct list of the updates that match a byte of recovered, with its first offset.
// More matches explain more, so it ends at a byte whose matches are those of all bytes.
func (s *segment) iterateMatches(start int64, recovered []byte) iter.Seq2[int64, []int] {
	listMatches := func(index int, data []byte) []int {
		return s.appendCandidates(nil, func(u *update) bool {
			return bytes.Equal(u.getBytes(start+int64(index), len(data)), data)
		})
	}
	return func(yield func(int64, []int) bool) {
		commonCount := len(listMatches(0, recovered))
		var yielded [][]int
		for index := range recovered {
			matches := listMatches(index, recovered[index:index+1])
			if slices.ContainsFunc(yielded, func(other []int) bool { return slices.Equal(other, matches) }) {
				continue
			}
			if yielded = append(yielded, matches); !yield(start+int64(index), matches) || len(matches) == commonCount {
				return
			}
		}
	}
}

func (j judge) checkByteWithSize(file *object, handle stripefs.Entry, s *segment, position int64, matches []int) error {
	h, key := j.history, fmt.Sprint("oracle.linearization/", handle, "/", s.id, matches)
	// The result is the size if the byte contradicts it, and otherwise 0.
	findContradictedSize := func(context task.Context) (int64, error) {
		size, err := stripefs.NewLocalClient(context).GetSize(handle)
		if err != nil {
			return 0, err
		}
		inner, byteFact := judge{history: h, context: context}, newByteFact(s, matches)
		for index, sizeFact := range listSizeFacts(size) {
			id := fmt.Sprint(key, size, index)
			if hasCycle, err := inner.hasCycle(&file.content, id, byteFact, sizeFact); hasCycle || err != nil {
				return size, err
			}
		}
		return 0, nil
	}
	isContradicted, err := j.context.IsAtLeast(key, findContradictedSize, position+1)
	if !isContradicted || err != nil {
		return err
	}
	return newFailure(damageNoOrder, file.path,
		"the size and the data of one order of its racing calls", "the size of one order and the data of another")
}

// hasCycle reports whether each of two facts has a linearization, but none has both. id identifies the facts.
func (j judge) hasCycle(c *content, id string, first, second fact) (bool, error) {
	either := fact{
		func(u *update) bool { return first.isWitness(u) || second.isWitness(u) },
		func(u *update) bool { return first.isContradiction(u) || second.isContradiction(u) },
	}
	if isLive, err := j.hasLiveWitness(c, id, either); isLive || err != nil {
		return false, err
	}
	for index, f := range []fact{first, second} {
		if isLive, err := j.hasLiveWitness(c, id+"+"+strconv.Itoa(index), f); !isLive || err != nil {
			return false, err
		}
	}
	return true, nil
}

// hasLiveWitness reports whether a witness of f has started, and neither is nor precedes a durable contradiction.
func (j judge) hasLiveWitness(c *content, id string, f fact) (bool, error) {
	h, findLater := j.history, j.newSupersederFinder(c, f.isContradiction)
	r := &register{id: id, updates: c.updates, findSuperseders: func(index int) condition {
		if u := c.updates[index]; f.isContradiction(u) {
			return h.uniteConditions(u.durability, findLater(index))
		}
		return findLater(index)
	}}
	return j.isExplained(r, r.appendCandidates(nil, f.isWitness))
}
