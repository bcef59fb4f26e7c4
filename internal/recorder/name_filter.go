package recorder

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/instrument"
)

// The values of Variable.Kind for the names in a directory that satisfy the filter whose source is Variable.Name: their
// set, and the numbers that the phase has added and removed.
const filteredNames, additionCounter, removalCounter = -1, -2, -3

// FilterCompiler returns the predicate on names that has the given source.
type FilterCompiler func(source string) func(name string) (bool, error)

type nameFilter struct {
	source  string
	isMatch func(name string) (bool, error)
}

// SetFilterCompiler must be called before the first step if the program uses FilterListing or ObserveListing.
func SetFilterCompiler(rank Rank, compile FilterCompiler) {
	if s := rank.(*tracedRank).recorder.stepper; s.controller != nil && s.filters == nil {
		s.filters = []nameFilter{{"", func(string) (bool, error) { return true, nil }}}
		for _, source := range s.controller.GetTask().Filters {
			s.filters = append(s.filters, nameFilter{source, compile(source)})
		}
	}
}

func (s *stepper) hasFilter(source string) bool {
	return slices.ContainsFunc(s.filters, func(filter nameFilter) bool { return filter.source == source })
}

// FilterListing says that the program uses only the names that satisfy a filter in the last call of rank, a listing.
func FilterListing(rank Rank, source string) {
	switch s := rank.(*tracedRank).recorder.stepper; {
	case s.controller == nil || s.lastFootprint.Listing == nil:
	case s.hasFilter(source):
		listing := s.lastFootprint.Listing
		s.replaceRead(listing.Names, schedule.Access{Location: s.names.getLocation(getListedNames(listing, source)), End: 1})
	default:
		s.controller.RequestFilter(source)
	}
}

func getListedNames(l *instrument.Listing, filterSource string) instrument.Variable {
	if filterSource == "" {
		return l.Names
	}
	return instrument.Variable{ObjectID: l.Entry.ObjectID, Kind: filteredNames, Name: filterSource}
}

// addFilteredChanges adds the entries of footprint to the variables of each filter.
func (s *stepper) addFilteredChanges(footprint instrument.Footprint) {
	for _, filter := range s.filters {
		for _, entry := range footprint.AddedEntries {
			s.addFilteredChange(filter, additionCounter, entry, footprint.RemovedEntries)
		}
		for _, entry := range footprint.RemovedEntries {
			s.addFilteredChange(filter, removalCounter, entry, footprint.AddedEntries)
		}
	}
}

// addFilteredChange increments the counter of that kind, unless one of opposites cancels entry, as in a rename.
func (s *stepper) addFilteredChange(filter nameFilter, kind int, entry instrument.Variable, opposites []instrument.Variable) {
	addAccess := func(kind int, mode schedule.Mode) {
		location := s.names.getLocation(instrument.Variable{ObjectID: entry.ObjectID, Kind: kind, Name: filter.source})
		s.openStep.Accesses = append(s.openStep.Accesses, schedule.Access{Location: location, Mode: mode, End: math.MaxInt64})
	}
	cancelsEntry := func(other instrument.Variable) bool {
		isMatch, _ := filter.isMatch(other.Name)
		return isMatch && other.ObjectID == entry.ObjectID
	}
	isMatch, err := filter.isMatch(entry.Name)
	if isMatch || err != nil {
		addAccess(filteredNames, schedule.Update)
	}
	if err != nil { // A rank that lists this name fails, whatever the count.
		addAccess(kind, schedule.Write)
	} else if isMatch && !slices.ContainsFunc(opposites, cancelsEntry) {
		addAccess(kind, schedule.Increment)
	}
}
