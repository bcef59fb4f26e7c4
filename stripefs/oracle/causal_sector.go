package oracle

import (
	"maps"
	"math"
	"slices"
	"sync"

	"lakemoor.example/crashcut/sdk/task"
)

// causalSector holds the observed ranges of one sector. One prefix of its updates must explain them all.
type causalSector struct {
	*history
	file     *object
	ranges   []sectorRange
	getOrder func() *sectorOrder
	// contents memoizes explainContent.
	contents sync.Map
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

// sectorContent is the result of explainContent. It is immutable.
type sectorContent struct {
	// candidates has one update per prefixInterval, and explains the first rangeCount ranges.
	candidates []*update
	rangeCount int
	stepCount  int64
}

// sectorPrefix makes an update the candidate of a whole sector. Its call is the last of latest.
type sectorPrefix struct {
	prefixInterval
	// latest is the required updates that precede no other.
	latest []*update
	key    string
}

// listParts returns the updates that must survive if u is to explain a value.
func (u *update) listParts() []*update {
	if u.prefix != nil {
		return u.prefix.latest
	}
	return []*update{u}
}

func listSectorUpdates(ranges []sectorRange) []*update {
	isListed := map[*update]bool{}
	for _, r := range ranges {
		for _, u := range r.segment.updates {
			isListed[u] = true
		}
	}
	return slices.SortedFunc(maps.Keys(isListed), compareCallIndexes)
}

// observeRanges returns an observation of each range, and one of the whole sector if it has several.
func (s *causalSector) observeRanges() (observations []*observation) {
	for position, r := range s.ranges {
		listMatches := func(context task.Context) []*update { return s.listMatches(r, s.readRange(context, r.start, r.end)) }
		observations = append(observations, &observation{
			damage: damageDataLost, path: s.file.path, updates: r.segment.updates, superseders: r.segment.updates, file: s.file,
			supersedes: s.precedesUpdate,
			listCandidates: func(context task.Context) []*update {
				if matches := listMatches(context); len(matches) < 2 || !s.explainsRange(context, position) {
					return matches
				}
				return nil
			},
			// contractPhase accepts single bytes of several calls, which have no observation.
			requiresCandidate: func(context task.Context) bool {
				_, hasName := findHandle(context, s.file)
				return hasName && !s.explainsRange(context, position)
			},
		})
	}
	if len(s.ranges) == 1 {
		return observations
	}
	s.getOrder = sync.OnceValue(func() *sectorOrder { return s.newSectorOrder(s.ranges) })
	updates := listSectorUpdates(s.ranges)
	return append(observations, &observation{
		damage: damageDataLost, path: s.file.path, updates: updates, superseders: updates, file: s.file, sector: s,
		supersedes: func(candidate, later *update) bool {
			return !candidate.prefix.allowed.contains(s.getOrder().findIndex(later))
		},
		listCandidates:    func(context task.Context) []*update { return s.readContent(context).candidates },
		requiresCandidate: func(context task.Context) bool { return s.readContent(context).stepCount > prefixSearchBudget },
	})
}

// explainsRange reports whether the observation of the whole sector replaces that of the range at position.
func (s *causalSector) explainsRange(context task.Context, position int) bool {
	if len(s.ranges) == 1 {
		return false
	}
	isExplained, _ := context.IsAtLeast(s.newKey("ranges"), func(context task.Context) (int64, error) {
		return int64(s.readContent(context).rangeCount), nil
	}, int64(position+1))
	return isExplained
}

func (s *causalSector) newKey(name string) string {
	return newCausalKey(name, s.file.index, int(s.ranges[0].start))
}

// nanosecondsPerStep is the work of one step of a prefixSearch.
const nanosecondsPerStep = 100

// readContent branches only on the contents that need a search. It charges that once per exploration, whatever this process
// has memoized before.
func (s *causalSector) readContent(context task.Context) *sectorContent {
	searched, _ := context.Evaluate(s.newKey("content"), func(context task.Context) (string, error) {
		recovered := viewString(s.readRange(context, s.ranges[0].start, s.ranges[len(s.ranges)-1].end))
		stepCount := s.explainContent(recovered).stepCount
		if stepCount == 0 {
			return "", nil
		}
		task.ChargeWork(context, nanosecondsPerStep*stepCount)
		return recovered, nil
	})
	return s.explainContent(searched)
}

// explainContent takes the recovered bytes from the first range to the last. The ranges are evaluated separately if that is
// exact, or if the sector is torn.
func (s *causalSector) explainContent(recovered string) *sectorContent {
	if known, isKnown := s.contents.Load(recovered); isKnown {
		return known.(*sectorContent)
	}
	var matches [][]*update
	for index := 0; index < len(s.ranges) && recovered != ""; index++ {
		r, start := s.ranges[index], s.ranges[0].start
		matches = append(matches, s.listMatches(r, viewBytes(recovered[r.start-start:r.end-start])))
	}
	// Zeros at the end of a sector prove nothing: the data of a write can persist without its size.
	for len(matches) > 0 && slices.ContainsFunc(matches[len(matches)-1], func(u *update) bool { return u.data == nil }) {
		matches = matches[:len(matches)-1]
	}
	content := &sectorContent{}
	if len(matches) > 1 && s.hasChoice(matches) {
		search := s.getOrder().searchPrefixes(matches)
		if content.stepCount = search.stepCount; search.stepCount <= prefixSearchBudget && len(search.intervals) > 0 {
			content.candidates, content.rangeCount = search.listCandidates(), len(matches)
		}
	}
	s.contents.Store(recovered, content)
	return content
}

// hasChoice reports whether some range has several matches, or one that races. Otherwise happens-before decides all orders.
func (s *causalSector) hasChoice(matches [][]*update) bool {
	for position, witnesses := range matches {
		isRacing := func(other *update) bool { return s.areRacing(witnesses[0], other) }
		if len(witnesses) > 1 || len(witnesses) == 1 && slices.ContainsFunc(s.ranges[position].segment.updates, isRacing) {
			return true
		}
	}
	return false
}

func (s *prefixSearch) listCandidates() (candidates []*update) {
	for _, interval := range s.intervals {
		last := s.updates[interval.required.getLast()]
		prefix := &sectorPrefix{interval, s.listLatest(interval.required), interval.String()}
		candidates = append(candidates, &update{call: last.call, callIndex: last.callIndex, prefix: prefix})
	}
	slices.SortStableFunc(candidates, compareCallIndexes)
	return candidates
}

// findFirstExcluded returns the callIndex of the first update that supersedes one of candidates.
func (s *causalSector) findFirstExcluded(candidates []*update) int {
	o, first := s.getOrder(), math.MaxInt
	for _, u := range candidates {
		if excluded := o.all.subtract(u.prefix.allowed); !excluded.isEmpty() {
			first = min(first, o.updates[excluded.getFirst()].callIndex)
		}
	}
	return first
}

// findLastAllowed returns the callIndex of the last update that does not supersede all candidates.
func (s *causalSector) findLastAllowed(candidates []*update) int {
	last := 0
	for _, u := range candidates {
		last = max(last, u.prefix.allowed.getLast())
	}
	return s.getOrder().updates[last].callIndex
}
