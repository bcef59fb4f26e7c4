package oracle

import (
	"slices"
	"sort"
)

// updateSeries holds some updates of one location, so that a search need not visit those far from a given one.
type updateSeries struct {
	// initial has the updates of the setup, and each element of traced those of one rank. All are in the order of their calls.
	initial []*update
	traced  [][]*update
}

func (s *updateSeries) addUpdate(added *update) {
	if added.isInitial() {
		s.initial = append(s.initial, added)
		return
	}
	index := slices.IndexFunc(s.traced, func(updates []*update) bool { return updates[0].call.Rank == added.call.Rank })
	if index < 0 {
		index, s.traced = len(s.traced), append(s.traced, nil)
	}
	s.traced[index] = append(s.traced[index], added)
}

// visitFrom calls visit for the updates of s, except for some that precede start. Once visit returns false, it skips the later
// updates of that rank, or of the setup.
func (h *history) visitFrom(s updateSeries, start *update, visit func(*update) bool) {
	visitRank := func(updates []*update) {
		first := sort.Search(len(updates), func(index int) bool { return !h.endsBefore(updates[index], start) })
		for _, current := range updates[first:] {
			if !visit(current) {
				return
			}
		}
	}
	visitRank(s.initial)
	for _, updates := range s.traced {
		visitRank(updates)
	}
}

// endsBefore is returnsBefore for updates that may belong to the setup.
func (h *history) endsBefore(first, second *update) bool {
	if first.isInitial() || second.isInitial() {
		return h.precedesUpdate(first, second)
	}
	return h.returnsBefore(first, second)
}

// indexSeries sets the series of l from its updates.
func (l *location) indexSeries() {
	for _, current := range l.updates[1:] {
		l.series.addUpdate(current)
		if current.durability.isPossible() {
			l.durableSeries.addUpdate(current)
		}
		if current.source != l {
			continue
		}
		if l.departures == nil {
			l.departures = map[*object]updateSeries{}
		}
		departures := l.departures[current.object]
		departures.addUpdate(current)
		l.departures[current.object] = departures
	}
}
