package recorder

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/instrument"
)

var scheduleModes = [...]schedule.Mode{
	instrument.ReadAccess: schedule.Read, instrument.UpdateAccess: schedule.Update, instrument.WriteAccess: schedule.Write,
}

// objectNames replaces the IDs of new objects, which depend on the order of unrelated requests, by numbers that are
// equal in all executions of a class.
type objectNames struct {
	replacements map[uint64]uint64
	// creationCounts is indexed by the location of an entry.
	creationCounts map[uint64]uint64
	// directories has the directory in which each new object was created.
	directories map[uint64]uint64
}

func (n objectNames) getCanonicalID(id uint64) uint64 {
	if replacement, isNew := n.replacements[id]; isNew {
		return replacement
	}
	return id
}

func hashPair(first, second uint64) uint64 {
	var data [16]byte
	return xxh3.Hash(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data[:0], first), second))
}

func (n objectNames) getLocation(variable instrument.Variable) uint64 {
	return xxh3.HashStringSeed(variable.Name, hashPair(n.getCanonicalID(variable.ObjectID), uint64(variable.Kind)))
}

// getKey returns the schedule.Step.IdempotenceKey of a request.
func (n objectNames) getKey(footprint instrument.Footprint) uint64 {
	if footprint.Postcondition == nil {
		return 0
	}
	return hashPair(n.getLocation(footprint.Postcondition.Variable), footprint.Postcondition.Value)
}

// addFootprint adds footprint to step, and names the object that it has created.
func (n objectNames) addFootprint(step *schedule.Step, footprint instrument.Footprint) {
	if footprint.CreatedID != 0 {
		location := n.getLocation(footprint.CreatedEntry)
		n.creationCounts[location]++
		n.directories[footprint.CreatedID] = footprint.CreatedEntry.ObjectID
		n.replacements[footprint.CreatedID] = hashPair(hashPair(location, n.creationCounts[location]), footprint.CreatedAttributes)
	}
	firstIndex := len(step.Accesses)
	for _, access := range footprint.Accesses {
		step.Accesses = append(step.Accesses, schedule.Access{
			Location: n.getLocation(access.Variable), Mode: scheduleModes[access.Mode], Start: access.Start, End: access.End,
		})
	}
	if footprint.IsVolatile {
		return
	}
	if slices.ContainsFunc(step.Accesses[firstIndex:], schedule.Access.IsChange) {
		step.Effect = schedule.HashChanges(step.Effect, step.Accesses[firstIndex:])
	}
	if footprint.CreatedAttributes != 0 {
		step.Effect = schedule.HashBytes(binary.LittleEndian.AppendUint64(step.Effect[:], footprint.CreatedAttributes))
	}
	for _, id := range footprint.ChangedIDs {
		step.ChangedObjects = append(step.ChangedObjects, n.getCanonicalID(id))
		isContent := func(access instrument.Access) bool { return access.ObjectID == id && access.IsContent }
		if slices.ContainsFunc(footprint.Accesses, isContent) {
			id = n.directories[id]
		}
		step.Journals = append(step.Journals, n.getCanonicalID(id))
	}
	if footprint.SyncsAll {
		step.SyncedObject = schedule.AllObjects
	} else if footprint.SyncedID != 0 {
		step.SyncedObject = n.getCanonicalID(footprint.SyncedID)
	}
}

// GetCanonicalID implements instrument.RecordedRank.
func (t *tracedRank) GetCanonicalID(id uint64) uint64 {
	return t.recorder.stepper.names.getCanonicalID(id)
}
