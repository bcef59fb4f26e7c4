package oracle

import (
	"slices"

	"lakemoor.example/crashcut/sdk/task"
)

// causalSector holds the observed ranges of one sector. A sector persists as a whole, so an update that explains one range
// has also set its other ranges, and so have the updates before it.
type causalSector struct {
	*history
	file   *object
	ranges []sectorRange
}

// sectorRange is the part of a segment in one sector.
type sectorRange struct {
	segment    *segment
	start, end int64
}

// listMatches returns the updates that gave the range at position its recovered bytes.
func (s *causalSector) listMatches(context task.Context, position int) []*update {
	handle, hasName := findHandle(context, s.file)
	if !hasName {
		return nil
	}
	r := s.ranges[position]
	recovered, err := context.EvaluateElement(s.newSectorReader(handle).sectors.GetRange(r.start, r.end))
	if err != nil {
		return nil
	}
	return r.segment.selectUpdates(s.matches.appendMatches(nil, r.segment, r.start, viewBytes(recovered), len(r.segment.updates)))
}

// listCandidates returns the matches of the range at position that agree with the other ranges. If none does, the
// sector itself is torn, and each range is judged alone.
func (s *causalSector) listCandidates(context task.Context, position int) []*update {
	own := s.listMatches(context, position)
	if len(own) < 2 || len(s.ranges) == 1 {
		return own
	}
	matches := make([][]*update, len(s.ranges))
	for index := range matches {
		matches[index] = s.listMatches(context, index)
	}
	// Zeros at the end of a sector prove nothing: the data of a write can persist without its size.
	for len(matches) > 0 && slices.ContainsFunc(matches[len(matches)-1], func(u *update) bool { return u.data == nil }) {
		matches = matches[:len(matches)-1]
	}
	if position >= len(matches) {
		return own
	}
	candidates := slices.DeleteFunc(slices.Clone(own), func(candidate *update) bool {
		matches[position] = []*update{candidate}
		return !s.isConsistent(matches, candidate)
	})
	if len(candidates) == 0 {
		return own
	}
	return candidates
}

// isConsistent reports whether each range keeps one of its matches after first has reached the sector. Where one of
// the remaining matches precedes the others, it has reached the sector too.
func (s *causalSector) isConsistent(matches [][]*update, first *update) bool {
	remaining := slices.Clone(matches)
	for applied, next := []*update{first}, 0; next < len(applied); next++ {
		for index := range remaining {
			kept := s.removeSuperseded(remaining[index], s.ranges[index].segment.updates, applied[next])
			if remaining[index] = kept; len(kept) == 0 {
				return false
			}
			isUnordered := func(other *update) bool { return !s.precedesUpdate(kept[0], other) }
			implies := func(other *update) bool { return other == kept[0] || s.precedesUpdate(kept[0], other) }
			if !slices.ContainsFunc(applied, implies) && !slices.ContainsFunc(kept[1:], isUnordered) {
				applied = append(applied, kept[0])
			}
		}
	}
	return true
}

// removeSuperseded returns the candidates that precede none of the updates up to last.
func (s *causalSector) removeSuperseded(candidates, updates []*update, last *update) []*update {
	var latest []*update
	isSuperseded := func(u *update) bool {
		return slices.ContainsFunc(latest, func(later *update) bool { return s.precedesUpdate(u, later) })
	}
	for _, u := range slices.Backward(updates) {
		if (u == last || s.precedesUpdate(u, last)) && !isSuperseded(u) {
			latest = append(latest, u)
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), isSuperseded)
}
