package explicit

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

// outcome is a explore.Outcome that is valid for the trace. Thousands of images share one.
type outcome struct {
	// rejections omits those that no cut satisfies, and is sorted by compareRejections.
	rejections []rejection
	// encoding is the value in the shared table.
	encoding []byte
}

// rejection is a explore.Rejection with the states that one of its cuts permits.
type rejection struct {
	explore.Rejection
	states stateFilter
}

// outcomeSet holds the distinct outcomes of one evaluator.
type outcomeSet struct {
	*closures
	decoder explore.OutcomeDecoder
	// byAddress is keyed by the memory of an outcome, which a explore.OutcomeDecoder shares between equal ones.
	byAddress map[explore.OutcomeAddress]*outcome
	// filters is keyed by the events of a rejection. A nil value means that no cut has them.
	filters map[string]*stateFilter
}

func newOutcomeSet(c *closures) outcomeSet {
	return outcomeSet{closures: c, byAddress: map[explore.OutcomeAddress]*outcome{}, filters: map[string]*stateFilter{}}
}

// decodeOutcome returns nil unless data is the encoding of a valid outcome.
func (s *outcomeSet) decodeOutcome(data []byte) *outcome {
	if decoded, isValid := s.decoder.DecodeOutcome(data); isValid {
		return s.internOutcome(decoded)
	}
	return nil
}

// internOutcome returns nil unless source obeys the protocol. source must never change.
func (s *outcomeSet) internOutcome(source explore.Outcome) *outcome {
	address := source.GetAddress()
	if known := s.byAddress[address]; known != nil {
		return known
	}
	result := &outcome{rejections: make([]rejection, 0, len(source))}
	for _, r := range source {
		if (r.Failure == nil) == (r.Limit == nil) || slices.ContainsFunc(r.Executed, s.isInvalidEvent) || slices.ContainsFunc(r.NotExecuted, s.isInvalidEvent) {
			return nil
		}
		if filter := s.getFilter(r); filter != nil {
			result.rejections = append(result.rejections, rejection{r, *filter})
		}
	}
	slices.SortStableFunc(result.rejections, compareRejections)
	result.encoding, s.byAddress[address] = explore.EncodeOutcome(source), result
	return result
}

func (s *outcomeSet) isInvalidEvent(event int32) bool {
	return event < 0 || int(event) >= len(s.graph.Trace.Events)
}

func (s *outcomeSet) getFilter(r explore.Rejection) *stateFilter {
	key := explore.AppendEvents(make([]byte, 0, 64), r)
	filter, exists := s.filters[string(key)]
	if !exists {
		filter = s.newStateFilter(r.Executed, r.NotExecuted)
		s.filters[string(key)] = filter
	}
	return filter
}

// compareRejections puts failures before limits. The order of a explore.Outcome depends on which process computed it.
func compareRejections(a, b rejection) int {
	switch {
	case a.Failure != nil && b.Failure != nil:
		return finding.CompareFailures(*a.Failure, *b.Failure)
	case a.Failure != nil:
		return -1
	case b.Failure != nil:
		return 1
	}
	return task.CompareLimits(*a.Limit, *b.Limit)
}

// findRejection returns the first rejection with a cut that permits state, or nil.
func (o *outcome) findRejection(state persistence.Set) *rejection {
	for index := range o.rejections {
		if r := &o.rejections[index]; r.states.containsState(state) {
			return r
		}
	}
	return nil
}
