package oracle

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/task"
)

// causalSector holds the observed ranges of one sector. A sector persists as a whole, so an update that explains one range
// has also set its other ranges, and so have the updates before it.
type causalSector struct {
	*history
	file   *object
	ranges []sectorRange
	// excludedMatches memoizes listExcludedMatches.
	excludedMatches sync.Map
}

// sectorRange is the part of a segment in one sector.
type sectorRange struct {
	segment    *segment
	start, end int64
}

// readRange returns the recovered bytes from start to end, or nil if the file cannot be read.
func (s *causalSector) readRange(context task.Context, start, end int64) []byte {
	if handle, hasName := findHandle(context, s.file); hasName {
		if recovered, err := context.EvaluateElement(s.newSectorReader(handle).sectors.GetRange(start, end)); err == nil {
			return viewBytes(recovered)
		}
	}
	return nil
}

// listMatches returns the updates that gave r the recovered bytes.
func (s *causalSector) listMatches(r sectorRange, recovered []byte) []*update {
	if recovered == nil {
		return nil
	}
	return r.segment.selectUpdates(s.matches.appendMatches(nil, r.segment, r.start, recovered, len(r.segment.updates)))
}

// listCandidates returns the matches of the range at position that agree with the other ranges. If none does, the
// sector itself is torn, and each range is judged alone.
func (s *causalSector) listCandidates(context task.Context, position int) []*update {
	r := s.ranges[position]
	own := s.listMatches(r, s.readRange(context, r.start, r.end))
	if len(own) < 2 || len(s.ranges) == 1 {
		return own
	}
	// The query merges the contents of the sector, on each of which the caller would otherwise branch.
	excluded, _ := context.Evaluate(newCausalKey("excluded", s.file.index, int(r.start)), func(context task.Context) (string, error) {
		if recovered := s.readRange(context, s.ranges[0].start, s.ranges[len(s.ranges)-1].end); recovered != nil {
			result := s.listExcludedMatches(recovered)
			// The query charges each content once per exploration, whatever this process has memoized before.
			_, err := context.Evaluate(result.key, func(context task.Context) (string, error) {
				task.ChargeWork(context, nanosecondsPerUpdate*result.updateCount)
				return "", nil
			})
			return result.byRange[position], err
		}
		return "", nil
	})
	if excluded == "" {
		return own
	}
	callIndexes := strings.Fields(excluded)
	candidates := slices.DeleteFunc(slices.Clone(own), func(u *update) bool { return slices.Contains(callIndexes, strconv.Itoa(u.callIndex)) })
	if len(candidates) == 0 {
		return own
	}
	return candidates
}

// nanosecondsPerUpdate is the work of removeSuperseded per update and candidate.
const nanosecondsPerUpdate = 10

// exclusions is the result of listExcludedMatches for one content of a sector.
type exclusions struct {
	// byRange has the callIndex of each match that another range contradicts, separated by spaces.
	byRange []string
	// key identifies the sector and its content, and updateCount is the number of updates that the computation has visited.
	key         string
	updateCount int64
}

// listExcludedMatches takes the recovered bytes from the first range to the last.
func (s *causalSector) listExcludedMatches(recovered []byte) *exclusions {
	if result, isCached := s.excludedMatches.Load(string(recovered)); isCached {
		return result.(*exclusions)
	}
	matches, start := make([][]*update, len(s.ranges)), s.ranges[0].start
	for index, r := range s.ranges {
		matches[index] = s.listMatches(r, recovered[r.start-start:r.end-start])
	}
	// Zeros at the end of a sector prove nothing: the data of a write can persist without its size.
	for len(matches) > 0 && slices.ContainsFunc(matches[len(matches)-1], func(u *update) bool { return u.data == nil }) {
		matches = matches[:len(matches)-1]
	}
	result := &exclusions{byRange: make([]string, len(s.ranges)), key: newCausalKey("work", s.file.index, int(start), int(xxh3.Hash(recovered)))}
	remainingMatches := map[*update][][]*update{}
	for position, candidates := range matches {
		if len(candidates) < 2 {
			continue
		}
		for _, candidate := range candidates {
			if _, isKnown := remainingMatches[candidate]; !isKnown {
				remainingMatches[candidate] = s.listRemainingMatches(matches, candidate, &result.updateCount)
			}
			if remaining := remainingMatches[candidate]; remaining == nil || !slices.Contains(remaining[position], candidate) {
				result.byRange[position] += " " + strconv.Itoa(candidate.callIndex)
			}
		}
	}
	s.excludedMatches.Store(string(recovered), result)
	return result
}

// listRemainingMatches returns the matches that each range keeps after first has reached the sector, or nil if one keeps none.
// Where one of the remaining matches precedes the others, it has reached the sector too. It adds its work to updateCount.
func (s *causalSector) listRemainingMatches(matches [][]*update, first *update, updateCount *int64) [][]*update {
	remaining := slices.Clone(matches)
	for applied, next := []*update{first}, 0; next < len(applied); next++ {
		for index := range remaining {
			*updateCount += int64(len(remaining[index]) + len(s.ranges[index].segment.updates))
			kept := s.removeSuperseded(remaining[index], s.ranges[index].segment.updates, applied[next])
			if remaining[index] = kept; len(kept) == 0 {
				return nil
			}
			isUnordered := func(other *update) bool { return !s.precedesUpdate(kept[0], other) }
			implies := func(other *update) bool { return other == kept[0] || s.precedesUpdate(kept[0], other) }
			if !slices.ContainsFunc(applied, implies) && !slices.ContainsFunc(kept[1:], isUnordered) {
				applied = append(applied, kept[0])
			}
		}
	}
	return remaining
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
