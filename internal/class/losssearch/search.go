// Package losssearch enumerates (cut, state) pairs by their number of lost micro-operations: process kills
// first, then one loss, then two. A lost micro-operation takes those ordered after it along, and they do not count.
//
// It is a generational search, as in concolic testing. A function runs on one concrete pair, which records the
// literals that decided the function's path. Only a pair that flips one of them can take another path, so the
// successors of a pair are: its cut extended by such an event, one of its losses moved to an earlier micro-operation
// that takes such a node along, and, on the next level, such a node lost in addition. A complete level has
// therefore run every path that any pair with so few losses takes.
package losssearch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// MaximumLossCount is the last level of a Search.
const MaximumLossCount = 2

// CutSpace selects the cuts of a Search.
type CutSpace uint8

const (
	// SchedulePrefixes are the crash points of the recorded schedule. Their number is linear in the trace.
	SchedulePrefixes CutSpace = iota
	// AllCuts also has every other interleaving of concurrent processes, and can be exponential in their number.
	AllCuts
)

// candidate is a pair to visit: base extended by event, unless that is trace.None, with losses.
type candidate struct {
	base   cut
	event  int32
	losses lossSet
}

type pairKey struct {
	lastEvent int32
	clockHash xxh3.Uint128
	losses    lossSet
}

// Search visits one level after another.
type Search struct {
	graph     *persistence.Graph
	evaluator *guard.Evaluator
	space     CutSpace
	level     int
	visit     func(*Pair) bool
	isVisited map[pairKey]bool
	// visited holds the pairs of the latest level, and pending their successors on the same level.
	visited     []*Pair
	pending     []candidate
	clockBuffer []byte
}

// NewSearch returns a search before its first level. evaluator must belong to a table of graph.
func NewSearch(graph *persistence.Graph, evaluator *guard.Evaluator, space CutSpace) *Search {
	return &Search{graph: graph, evaluator: evaluator, space: space, level: -1, isVisited: map[pairKey]bool{}}
}

// VisitNextLevel calls visit for the pairs of the next level while it returns true, and reports whether
// it always did. The level is complete if that is so for the earlier ones too.
func (s *Search) VisitNextLevel(visit func(*Pair) bool) bool {
	parents := s.visited
	s.level, s.visit, s.visited, s.pending = s.level+1, visit, nil, nil
	if s.level == 0 {
		return s.visitKills()
	}
	// The first pass loses each micro-operation once, at its latest crash point, where most failures show. If
	// the level stays incomplete, the budget has then gone to distinct losses instead of distinct crash points.
	slices.SortStableFunc(parents, func(a, b *Pair) int { return cmp.Compare(b.cut.lastEvent, a.cut.lastEvent) })
	wasLost := s.graph.NewSet()
	for _, isFirstPass := range []bool{true, false} {
		for _, parent := range parents {
			for index := range parent.persisted {
				// Headers and trailers come before the middle of a file.
				node := parent.persisted[[]int{index / 2, len(parent.persisted) - 1 - index/2}[index%2]]
				if isFirstPass && wasLost.Contains(node) {
					continue
				}
				wasLost.Add(node)
				if !s.visitCandidate(candidate{parent.cut, trace.None, parent.losses.replaceLoss(MaximumLossCount-1, node)}) {
					return false
				}
			}
		}
	}
	return s.visitPending()
}

func (s *Search) visitKills() bool {
	start := candidate{base: cut{lastEvent: trace.None}, event: trace.None, losses: lossSet{noNode, noNode}}
	if s.space == AllCuts {
		start.base.clock = slices.Repeat([]int32{trace.None}, len(s.graph.Trace.Processes))
	}
	s.pending = append(s.pending, start)
	if s.space == SchedulePrefixes {
		// These starting points spread an incomplete level over the trace.
		const startCount = 16
		for index := startCount; index > 0; index-- {
			start.event = int32(len(s.graph.Trace.Events)*index/startCount) - 1
			if !s.visitCandidate(start) {
				return false
			}
		}
	}
	return s.visitPending()
}

func (s *Search) visitPending() bool {
	for len(s.pending) > 0 {
		next := s.pending[len(s.pending)-1]
		if s.pending = s.pending[:len(s.pending)-1]; !s.visitCandidate(next) {
			return false
		}
	}
	return true
}

// visitCandidate skips a pair that has been visited, or whose cut forces one of its losses.
func (s *Search) visitCandidate(c candidate) bool {
	pair := &Pair{graph: s.graph, evaluator: s.evaluator, cut: s.extendCut(c.base, c.event), losses: c.losses}
	s.clockBuffer, _ = binary.Append(s.clockBuffer[:0], binary.LittleEndian, pair.cut.clock) // It accepts every []int32.
	key := pairKey{pair.cut.lastEvent, xxh3.Hash128(s.clockBuffer), pair.losses}
	if s.isVisited[key] || slices.ContainsFunc(pair.ListLosses(), func(node persistence.Node) bool { return !pair.canLose(node) }) {
		return true
	}
	s.isVisited[key] = true
	s.evaluator.SetPair(pair.containsNode)
	if !s.visit(pair) {
		return false
	}
	for _, event := range s.selectNextEvents(pair.unexecuted) {
		s.pending = append(s.pending, candidate{pair.cut, event, pair.losses})
	}
	for index, lost := range pair.ListLosses() {
		for _, earlier := range pair.listEarlierLosses(lost) {
			s.pending = append(s.pending, candidate{pair.cut, trace.None, pair.losses.replaceLoss(index, earlier)})
		}
	}
	if pair.unexecuted = nil; s.level < MaximumLossCount {
		s.visited = append(s.visited, pair)
	}
	return true
}

// selectNextEvents returns elements of events such that every cut with one of events contains one of them.
func (s *Search) selectNextEvents(events []int32) []int32 {
	if len(events) > 0 && s.space == SchedulePrefixes {
		return []int32{slices.Min(events)}
	}
	slices.Sort(events)
	hasEvent := make([]bool, len(s.graph.Trace.Processes))
	return slices.DeleteFunc(events, func(event int32) (isLater bool) {
		process := s.graph.Trace.Events[event].Process
		isLater, hasEvent[process] = hasEvent[process], true
		return isLater
	})
}

// extendCut returns the smallest cut that contains base and event.
func (s *Search) extendCut(base cut, event int32) cut {
	extended := cut{max(base.lastEvent, event), base.clock}
	if s.space == AllCuts && event != trace.None {
		extended.clock = slices.Clone(s.graph.Order.GetClock(event))
		extended.clock[s.graph.Trace.Events[event].Process] = event
		for process, last := range base.clock {
			extended.clock[process] = max(extended.clock[process], last)
		}
	}
	return extended
}
