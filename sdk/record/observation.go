package record

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
)

// The interpreter of a program uses this file to tell a ClassRecorder how little of a result the program observes.
// Its functions require IsControlled.

// The values of Variable.Kind that count the names that a phase has added to a directory, and removed from it.
const additionCounter, removalCounter = -1, -2

// SetDiscardsContent says whether the program discards the sizes and data that rank reads from now on. Such a read
// commutes with writes.
func SetDiscardsContent(rank Rank, discardsContent bool) {
	traced := rank.(*tracedRank)
	traced.recorder.stepper.ranks[traced.index].discardsContent = discardsContent
}

// SetNameFilters declares the predicates by which the program counts names in listings, before any rank has a step.
func SetNameFilters(rank Rank, filters map[string]func(name string) bool) {
	rank.(*tracedRank).recorder.stepper.names.filters = filters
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
	// Count is the number of listed names that satisfy the predicate with the key Filter.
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
	if s.controller == nil || listing == nil {
		return
	}
	var reads []schedule.Access
	addRead := func(variable Variable, start int64) {
		reads = append(reads, schedule.Access{Location: s.names.getLocation(variable), Start: start, End: math.MaxInt64})
	}
	if usesCount, _ := observer.GetUses(); usesCount {
		counters := [2]Variable{
			{ObjectID: listing.Entry.ObjectID, Kind: additionCounter, Name: observer.Filter},
			{ObjectID: listing.Entry.ObjectID, Kind: removalCounter, Name: observer.Filter},
		}
		countChanges := func(index int) int64 { return s.controller.CountIncrements(s.names.getLocation(counters[index])) }
		for index, direction := range []int64{1, -1} {
			// Another schedule can lack each change in the opposite direction.
			margin := observer.measureMargin(direction) - countChanges(1-index)
			if margin < 0 || s.controller.IsExact() {
				return
			}
			addRead(counters[index], countChanges(index)+margin)
		}
	}
	_, names := observer.GetUses()
	for _, name := range names {
		addRead(Variable{ObjectID: listing.Entry.ObjectID, Kind: listing.Entry.Kind, Name: name}, 0)
	}
	s.controller.ReviseLastAccesses(func(step *schedule.Step) {
		isListing := func(access schedule.Access) bool { return access.Location == s.names.getLocation(listing.Names) }
		step.Accesses = append(slices.DeleteFunc(step.Accesses, isListing), reads...)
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
