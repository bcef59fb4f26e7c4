package oracle

import (
	"path"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// layoutTable maps a file that has a name to its stripe size plus its stripe count. Only the causal contract fills it.
const layoutTable = "oracle.layout"

// observation is one recovered value that a surviving update must explain: the bytes of one segment in one sector, a
// whole sector, a bound on a size, the occupant of a name, or the absence of an object.
type observation struct {
	index int
	// damage and path describe the failure if a durable update supersedes all candidates.
	damage, path string
	// updates can be candidates, and superseders can supersede one.
	updates, superseders []*update
	supersedes           func(candidate, later *update) bool
	// listCandidates returns the updates that explain the value, in the order in which they began. The value imposes
	// nothing if there are none: it is then not visible, or contractPhase reports it.
	listCandidates func(task.Context) []*update
	// isCompatible, if not nil, reports whether the value makes an update supersede nothing.
	isCompatible func(task.Context, *update) bool
	// file is set if the value is bytes of that file, and sector if it is a whole sector with several ranges.
	file   *object
	sector *causalSector
	// requiresCandidate, if not nil, reports whether the value has no verdict without a started candidate.
	requiresCandidate func(task.Context) bool
	// isSelective means that a superseder need not supersede each candidate that happens before it.
	isSelective bool
}

func recordLayout(context task.Context, file *object, layout stripefs.Layout) {
	context.RaiseMaximum(layoutTable, strconv.Itoa(file.index), layout.StripeSize+int64(layout.StripeCount))
}

// findHandle returns the entry of file, if it has a name.
func findHandle(context task.Context, file *object) (handle stripefs.Entry, hasName bool) {
	value := context.GetMaximum(layoutTable, strconv.Itoa(file.index))
	stripeCount := value % stripefs.StripeAlignment
	layout := stripefs.Layout{StripeCount: int(stripeCount), StripeSize: value - stripeCount}
	return stripefs.Entry{Kind: disk.File, ID: stripefs.ID(file.id), Layout: layout}, value != 0
}

// selectUpdates returns the updates of r at indexes, without those that the setup has superseded.
func (r *register) selectUpdates(indexes []int) (updates []*update) {
	for _, index := range indexes {
		if !r.updates[index].isInitial() || !r.getSuperseders(index).isAlwaysMet {
			updates = append(updates, r.updates[index])
		}
	}
	return updates
}

func (h *history) listObservations() (observations []*observation) {
	for _, entry := range h.locations {
		observations = append(observations, h.observeAbsentEntry(entry))
	}
	for _, entry := range h.locations {
		observations = append(observations, h.observeOccupant(entry))
	}
	for _, target := range h.objectList[1:] {
		if !target.removals.isAlwaysMet {
			observations = append(observations, h.observeAbsence(target))
		}
		if !target.isDirectory {
			observations = append(append(observations, h.observeSize(target)...), h.observeBytes(target)...)
		}
	}
	for index, current := range observations {
		current.index = index
	}
	return observations
}

func (h *history) observeBytes(file *object) (observations []*observation) {
	var sectors []*causalSector
	for index := range file.content.segments {
		s := &file.content.segments[index]
		for start := s.start; start < s.end && !s.updates[len(s.updates)-1].isInitial(); start = roundUp(start+1, h.sectorSize) {
			if len(sectors) == 0 || sectors[len(sectors)-1].ranges[0].start/h.sectorSize != start/h.sectorSize {
				sectors = append(sectors, &causalSector{history: h, file: file})
			}
			last := sectors[len(sectors)-1]
			last.ranges = append(last.ranges, sectorRange{s, start, min(s.end, roundUp(start+1, h.sectorSize))})
		}
	}
	for _, sector := range sectors {
		observations = append(observations, sector.observeRanges()...)
	}
	return observations
}

// observeSize returns the two bounds of checkSize.
func (h *history) observeSize(file *object) []*observation {
	c := &file.content
	listBySize := func(list func(size int64) []*update) func(task.Context) []*update {
		return func(context task.Context) []*update {
			if handle, hasName := findHandle(context, file); hasName {
				if size, err := stripefs.NewLocalClient(context).GetSize(handle); err == nil {
					return list(size)
				}
			}
			return nil
		}
	}
	largest := &observation{
		damage: damageSizeTooLarge, path: file.path, updates: c.updates, supersedes: h.precedesUpdate,
		superseders: slices.DeleteFunc(slices.Clone(c.updates), func(u *update) bool { return u.data != nil }),
		listCandidates: listBySize(func(size int64) []*update {
			return c.largestSize.selectUpdates(c.largestSize.appendCandidates(nil, func(u *update) bool { return u.extent >= size }))
		}),
	}
	smallest := &observation{
		damage: damageDataLost, path: file.path, updates: c.updates, superseders: c.updates, supersedes: h.precedesUpdate,
		listCandidates: listBySize(func(size int64) []*update {
			r, candidates := h.newSmallestSize(c, size)
			return r.selectUpdates(candidates)
		}),
		isCompatible: func(context task.Context, u *update) bool {
			handle, hasName := findHandle(context, file)
			if !hasName {
				return true
			}
			isCovered, err := h.newSectorReader(handle).sectors.IsSizeAtLeast(context, u.extent)
			return isCovered || err != nil
		},
	}
	return []*observation{largest, smallest}
}

// newNameObservation returns an observation of entry that has no candidates yet.
func (h *history) newNameObservation(entry *location, damage string) *observation {
	o := &observation{damage: damage, path: entry.path, updates: entry.updates, superseders: entry.updates}
	o.supersedes = func(candidate, later *update) bool {
		isRelevant := later.source == entry || later.destination == entry || later.object == candidate.object
		// As in findNameSuperseders, a call follows all that precedes the creation of its object.
		creation := later.object.getCreation()
		followsCreation := creation.destination == entry && h.precedesUpdate(candidate, creation)
		return isRelevant && (followsCreation || h.precedesUpdate(candidate, later))
	}
	return o
}

func (h *history) observeAbsentEntry(entry *location) *observation {
	o := h.newNameObservation(entry, damageNameLost)
	o.listCandidates = func(context task.Context) []*update {
		if isOccupied(context, entry) || !(judge{history: h, context: context}).isReached(entry.directory) {
			return nil
		}
		return entry.selectUpdates(entry.appendCandidates(nil, func(u *update) bool { return u.destination != entry }))
	}
	return o
}

func (h *history) observeOccupant(entry *location) *observation {
	o := h.newNameObservation(entry, damageStaleName)
	o.superseders = slices.Clone(entry.updates)
	for _, placement := range entry.updates {
		if placement.destination != entry {
			continue
		}
		// A later move of the object is durable only if the first of its rank is.
		hasRank := map[int32]bool{}
		for _, move := range placement.object.placements {
			if !move.isInitial() && !hasRank[move.call.Rank] && h.precedesUpdate(placement, move) {
				hasRank[move.call.Rank] = true
				if move.source != entry && move.destination != entry {
					o.superseders, o.isSelective = append(o.superseders, move), true
				}
			}
		}
	}
	o.listCandidates = func(context task.Context) []*update {
		if !isOccupied(context, entry) {
			return nil
		}
		recovered, err := stripefs.NewLocalClient(context).Lookup(stripefs.ID(entry.directory.id), path.Base(entry.path))
		return entry.selectUpdates(entry.appendCandidates(nil, func(u *update) bool {
			return err == nil && u.destination == entry && u.object.id == uint64(recovered.ID)
		}))
	}
	return o
}

// observeAbsence follows checkExistence: an object has no name if it had no durable path, or if a removal survived.
func (h *history) observeAbsence(target *object) *observation {
	var candidates []*update
	if !h.hasPathBefore(target, initialUpdate, map[*object]bool{}) {
		candidates = append(candidates, initialUpdate)
	}
	candidates = append(candidates, h.listRemovals(target.removals.events)...)
	return &observation{
		damage: damageNameLost, path: target.path, updates: candidates, superseders: target.placements, isSelective: true,
		supersedes: func(candidate, later *update) bool {
			return candidate == initialUpdate && h.hasPathBefore(later.destination.directory, later, map[*object]bool{})
		},
		listCandidates: func(context task.Context) []*update {
			if (judge{history: h, context: context}).isReached(target) {
				return nil
			}
			return candidates
		},
	}
}

// hasPathBefore reports whether the setup and the calls before u have made entries that lead from the root to target.
func (h *history) hasPathBefore(target *object, u *update, visited map[*object]bool) bool {
	visited[target] = true
	return target == h.root || slices.ContainsFunc(target.placements, func(placement *update) bool {
		directory := placement.destination.directory
		return (placement.isInitial() || h.precedesUpdate(placement, u)) && !visited[directory] && h.hasPathBefore(directory, u, visited)
	})
}

// listRemovals returns the updates that start with beginEvents.
func (h *history) listRemovals(beginEvents []int32) (removals []*update) {
	for _, begin := range beginEvents {
		callIndex := int(h.trace.Events[begin].Call)
		index, _ := slices.BinarySearchFunc(h.tracedUpdates, callIndex, func(u *update, callIndex int) int { return u.callIndex - callIndex })
		removals = append(removals, h.tracedUpdates[index])
	}
	return removals
}

// getCreation returns the update that created o, which can have begun after another placement.
func (o *object) getCreation() *update {
	return o.placements[slices.IndexFunc(o.placements, func(placement *update) bool { return placement.source == nil })]
}
