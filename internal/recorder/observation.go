package recorder

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/instrument"
)

// The interpreter of a program uses this file to tell a ClassRecorder how little of a result the program observes.
// Its functions require IsControlled.

// SetDiscardsContent says whether the program discards the sizes and data that rank reads from now on. Such a read
// commutes with writes.
func SetDiscardsContent(rank Rank, discardsContent bool) {
	traced := rank.(*tracedRank)
	traced.recorder.stepper.ranks[traced.index].discardsContent = discardsContent
}

// IgnoreWinner says that the program continues alike whether the last call of rank, a mkdir, has made its directory or
// found it.
func IgnoreWinner(rank Rank) {
	if s := rank.(*tracedRank).recorder.stepper; s.controller != nil && s.lastFootprint.Postcondition != nil {
		s.controller.ReviseLastAccesses(func(step *schedule.Step) { step.IdempotenceKey = s.names.getKey(s.lastFootprint) })
	}
}

// ListingObserver is a function of a listing whose result is all that the program uses of it.
type ListingObserver struct {
	// Count is the number of listed names that satisfy Filter, which is empty or has been passed to FilterListing.
	Count  int64
	Filter string
	// HasSameResult reports whether the result would be the same if count replaced Count.
	HasSameResult func(count int64) bool
	// GetUses returns whether the result has depended on Count so far, and the names whose presence it has tested.
	GetUses func() (usesCount bool, names []string)
}

// maximumProbeCount limits the calls of HasSameResult in each direction. A lower limit only leaves more races.
const maximumProbeCount = 1024

// ObserveListing narrows the footprint of the last call of rank, a successful listing, to what observer depends on.
func ObserveListing(rank Rank, observer ListingObserver) {
	s := rank.(*tracedRank).recorder.stepper
	listing := s.lastFootprint.Listing
	if listing == nil || !s.hasFilter(observer.Filter) {
		return
	}
	var reads []schedule.Access
	addRead := func(variable instrument.Variable, start, end int64) {
		reads = append(reads, schedule.Access{Location: s.names.getLocation(variable), Start: start, End: end})
	}
	if usesCount, _ := observer.GetUses(); usesCount && s.controller.GetTask().IsExact {
		return
	} else if usesCount {
		counters := [2]instrument.Variable{
			{ObjectID: listing.Entry.ObjectID, Kind: additionCounter, Name: observer.Filter},
			{ObjectID: listing.Entry.ObjectID, Kind: removalCounter, Name: observer.Filter},
		}
		countChanges := func(index int) int64 { return s.controller.CountIncrements(s.names.getLocation(counters[index])) }
		for index, direction := range []int64{1, -1} {
			// Another schedule can lack each change in the opposite direction, unless the listing follows it.
			margin := observer.measureMargin(direction) - countChanges(1-index)
			if margin < 0 {
				// It needs fewer of them before a change in direction, so it must race with those as well. A sleep set
				// would otherwise take the two orders for one, and keep only the order with more predecessors.
				addRead(counters[1-index], 0, -margin)
				addRead(counters[index], 0, countChanges(index))
			}
			addRead(counters[index], countChanges(index)+max(margin, 0), math.MaxInt64)
		}
	}
	_, names := observer.GetUses()
	for _, name := range names {
		addRead(instrument.Variable{ObjectID: listing.Entry.ObjectID, Kind: listing.Entry.Kind, Name: name}, 0, math.MaxInt64)
	}
	s.replaceRead(getListedNames(listing, observer.Filter), reads...)
}

// replaceRead replaces the read of variable in the last request.
func (s *stepper) replaceRead(variable instrument.Variable, reads ...schedule.Access) {
	s.controller.ReviseLastAccesses(func(step *schedule.Step) {
		isReplaced := func(access schedule.Access) bool { return access.Location == s.names.getLocation(variable) }
		step.Accesses = append(slices.DeleteFunc(step.Accesses, isReplaced), reads...)
	})
}

// measureMargin returns how far o.Count can move in direction, which is 1 or -1, without changing the result.
func (o ListingObserver) measureMargin(direction int64) int64 {
	for margin := range int64(maximumProbeCount) {
		if count := o.Count + direction*(margin+1); count < 0 {
			return math.MaxInt32
		} else if !o.HasSameResult(count) {
			return margin
		}
	}
	return maximumProbeCount
}
