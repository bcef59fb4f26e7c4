package oracle

import (
	"slices"
	"sort"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
)

// The scratch tables that the tree walk fills. Keys are indexes of objects or locations.
const (
	// reachedTable holds the objects that have a name.
	reachedTable = "oracle.reached"
	// occupiedTable holds the locations that have an entry.
	occupiedTable = "oracle.occupied"
	// lastLocationTable maps an object to the largest index of a location that holds it.
	lastLocationTable = "oracle.last-location"
)

// indexNames computes target.parents, target.removals and target.renameSeries.
func (h *history) indexNames(target *object) {
	var directories []*object
	durabilities := map[*object][]condition{}
	var removals []condition
	for _, placement := range target.placements {
		directory := placement.destination.directory
		if durabilities[directory] == nil {
			directories = append(directories, directory)
		}
		durabilities[directory] = append(durabilities[directory], placement.durability)
		removals = append(removals, h.findRemovals(placement))
	}
	for _, directory := range directories {
		target.parents = append(target.parents, parent{directory, h.uniteConditions(durabilities[directory]...)})
	}
	target.removals, target.renameSeries = h.uniteConditions(removals...), h.listRenameSeries(target.placements)
}

// findRemovals returns the condition that a call has started which, in some legal order of the
// calls, removes or replaces the entry that placement made.
func (h *history) findRemovals(placement *update) condition {
	entry := placement.destination
	var departures []*update
	h.visitFrom(entry.departures[placement.object], placement, func(other *update) bool {
		isLater := h.precedesUpdate(placement, other) && h.faults.isCertain(other.call)
		if isLater {
			departures = append(departures, other)
		}
		return !isLater
	})
	var events []int32
	isAlwaysMet := false
	h.visitFrom(entry.series, placement, func(other *update) bool {
		isRemoval := other.destination == nil || other.destination == entry && other.source != nil && other.object != placement.object
		switch {
		case slices.ContainsFunc(departures, func(departure *update) bool { return h.precedesUpdate(departure, other) }):
		case !isRemoval || h.precedesUpdate(other, placement):
			return true
		case other.isInitial():
			isAlwaysMet = true
		default:
			events = append(events, other.call.Begin)
		}
		return false
	})
	if isAlwaysMet {
		return condition{isAlwaysMet: true}
	}
	return condition{events: h.order.KeepEarliest(events)}
}

// findNameSuperseders returns the condition that entry.updates[index] is superseded: the entry has
// durably changed since, or the object that the update placed there has durably moved.
func (h *history) findNameSuperseders(entry *location, index int) condition {
	earlier := entry.updates[index]
	var conditions []condition
	var firstEvents []int32
	h.visitFrom(entry.durableSeries, earlier, func(later *update) bool {
		// A call that begins after one of firstEvents becomes durable only after it.
		if !later.isInitial() && h.followsAny(later.call.Begin, firstEvents) {
			return false
		}
		// A call follows the creation of its object, and so all that precedes that creation, even if it began earlier.
		creation := later.object.creation
		if h.precedesUpdate(earlier, later) || creation.destination == entry && h.precedesUpdate(earlier, creation) {
			conditions = append(conditions, later.durability)
			firstEvents = append(firstEvents, later.durability.events...)
			return !later.durability.isAlwaysMet
		}
		return true
	})
	if earlier.destination == entry {
		for _, series := range earlier.object.renameSeries {
			if first := sort.Search(len(series), func(i int) bool { return h.precedesUpdate(earlier, series[i]) }); first < len(series) {
				conditions = append(conditions, series[first].durability)
			}
		}
	}
	return h.uniteConditions(conditions...)
}

// listRenameSeries returns object.renameSeries.
func (h *history) listRenameSeries(placements []*update) (series [][]*update) {
	type seriesKey struct {
		rank                int32
		source, destination *object
	}
	indexes := map[seriesKey]int{}
	for _, placement := range placements {
		if placement.source == nil || h.isSkippedBySyncs(placement) {
			continue
		}
		key := seriesKey{placement.call.Rank, placement.source.directory, placement.destination.directory}
		if _, exists := indexes[key]; !exists {
			indexes[key], series = len(series), append(series, nil)
		}
		series[indexes[key]] = append(series[indexes[key]], placement)
	}
	return series
}

// canHold reports whether some call placed target at the location.
func (l *location) canHold(target *object) bool {
	updates := target.placements
	if len(l.updates) < len(updates) {
		updates = l.updates
	}
	return slices.ContainsFunc(updates, func(u *update) bool { return u.destination == l && u.object == target })
}

// recordEntry notes in the scratch tables that entry holds target.
func recordEntry(context task.Context, entry *location, target *object) {
	context.Insert(occupiedTable, strconv.Itoa(entry.index))
	context.Insert(reachedTable, strconv.Itoa(target.index))
	if len(target.placements) > 1 {
		context.RaiseMaximum(lastLocationTable, strconv.Itoa(target.index), int64(entry.index))
	}
}

func isOccupied(context task.Context, entry *location) bool {
	return context.Contains(occupiedTable, strconv.Itoa(entry.index))
}

func (j judge) isReached(target *object) bool {
	return target == j.root || j.context.Contains(reachedTable, strconv.Itoa(target.index))
}

// checkOccupant judges that entry holds target.
func (j judge) checkOccupant(entry *location, target *object) error {
	if len(target.placements) > 1 {
		key := strconv.Itoa(target.index)
		getLastLocation := func(context task.Context) (int64, error) { return context.GetMaximum(lastLocationTable, key), nil }
		hasOtherName, err := j.context.IsAtLeast(lastLocationTable+key, getLastLocation, int64(entry.index)+1)
		if err != nil {
			return err
		}
		if hasOtherName {
			return newFailure(damageDuplicateName, target.path, "exactly one name", "the name "+entry.path+" and another one")
		}
	}
	candidates := entry.appendCandidates(nil, func(u *update) bool { return u.destination == entry && u.object == target })
	if isLegal, err := j.isExplained(&entry.register, candidates); isLegal || err != nil {
		return err
	}
	return newFailure(damageStaleName, entry.path, "the result of the durable rename or removal", "the earlier entry from "+j.describeUpdate(entry.updates[candidates[0]]))
}

// checkAbsentEntry judges that entry is absent from its directory, if it is.
func (j judge) checkAbsentEntry(entry *location) error {
	if isOccupied(j.context, entry) || !j.isReached(entry.directory) {
		return nil
	}
	candidates := entry.appendCandidates(nil, func(u *update) bool { return u.destination != entry })
	if isLegal, err := j.isExplained(&entry.register, candidates); isLegal || err != nil {
		return err
	}
	return newFailure(damageNameLost, entry.path, "the durable name", "no such file or directory")
}

// checkExistence judges that target has no name, if it has none.
func (j judge) checkExistence(target *object) error {
	if j.isReached(target) {
		return nil
	}
	if isRemoved, err := j.isMet(&target.removals); isRemoved || err != nil {
		return err
	}
	if isDurable, err := j.hasDurablePath(target, map[*object]bool{}); !isDurable || err != nil {
		return err
	}
	return newFailure(damageNameLost, j.getCurrentPath(target), "one of its names, because it had a durable one", "no such file or directory")
}

// getCurrentPath returns the last name that a started call gives target. A later one may still belong to another object.
func (j judge) getCurrentPath(target *object) string {
	for _, placement := range slices.Backward(target.placements) {
		if len(target.placements) > 1 && j.hasStarted(placement) {
			return placement.destination.path
		}
	}
	return target.path
}

// hasDurablePath reports whether durable entries lead from the root to target.
func (j judge) hasDurablePath(target *object, visited map[*object]bool) (bool, error) {
	if target == j.root {
		return true, nil
	}
	visited[target] = true
	for index := range target.parents {
		current := &target.parents[index]
		if visited[current.directory] {
			continue
		}
		isDurable, err := j.isMet(&current.durability)
		if isDurable {
			isDurable, err = j.hasDurablePath(current.directory, visited)
		}
		if isDurable || err != nil {
			return isDurable, err
		}
	}
	return false, nil
}
