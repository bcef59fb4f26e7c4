package recorder

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/contract/schedule"
)

// AccessMode says which accesses to one variable commute: two reads do, and so do two updates.
type AccessMode = schedule.Mode

// The access modes. An update is a commutative change, such as raising a size or adding a name to a listing.
const (
	ReadAccess   = schedule.Read
	UpdateAccess = schedule.Update
	WriteAccess  = schedule.Write
)

// Variable is a part of the state of the file or directory with the Call.FileID ObjectID. The target chooses Kind
// and Name.
type Variable struct {
	ObjectID uint64
	Kind     int
	Name     string
	// IsContent is whether the variable is a file's size or data, which decide no error of a read.
	IsContent bool
}

// Access is a use of the range of a variable from Start to before End.
type Access struct {
	Variable
	Mode       AccessMode
	Start, End int64
}

// Footprint is what one request has read and changed of the state that clients can observe. Two requests without
// conflicting accesses must have the same results in both orders.
type Footprint struct {
	Accesses []Access
	// LockCount is 1 if the request has acquired a lock, and -1 if it has released one. No other rank runs in between.
	LockCount int
	// ChangedIDs are the objects whose syncs make the request durable, and SyncedID, unless 0, is one that it syncs.
	ChangedIDs []uint64
	SyncedID   uint64
	// IsVolatile is whether no crash can expose the changes, as after a truncate to the present size.
	IsVolatile bool
	// CreatedID, unless 0, is the ID of a new object, whose name is CreatedEntry.
	CreatedID    uint64
	CreatedEntry Variable
	// AddedEntries and RemovedEntries are the names that the request has added to directories, and removed from them.
	AddedEntries, RemovedEntries []Variable
	// Listing is nil unless the request has listed a directory.
	Listing *Listing
	// Postcondition is nil unless the request is idempotent.
	Postcondition *Postcondition
}

// Listing relates the variable Names that a listing reads to that of each Entry, apart from Entry.Name.
type Listing struct{ Names, Entry Variable }

// Postcondition is equal for requests of which any one has the same effect as all. The target chooses Value.
type Postcondition struct {
	Variable Variable
	Value    uint64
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

func (n objectNames) getLocation(variable Variable) uint64 {
	return xxh3.HashStringSeed(variable.Name, hashPair(n.getCanonicalID(variable.ObjectID), uint64(variable.Kind)))
}

// getKey returns the schedule.Step.IdempotenceKey of a request.
func (n objectNames) getKey(footprint Footprint) uint64 {
	if footprint.Postcondition == nil {
		return 0
	}
	return hashPair(n.getLocation(footprint.Postcondition.Variable), footprint.Postcondition.Value)
}

// addFootprint adds footprint to step, and names the object that it has created.
func (n objectNames) addFootprint(step *schedule.Step, footprint Footprint) {
	if footprint.CreatedID != 0 {
		location := n.getLocation(footprint.CreatedEntry)
		n.creationCounts[location]++
		n.directories[footprint.CreatedID] = footprint.CreatedEntry.ObjectID
		n.replacements[footprint.CreatedID] = hashPair(location, n.creationCounts[location])
	}
	firstIndex := len(step.Accesses)
	for _, access := range footprint.Accesses {
		step.Accesses = append(step.Accesses, schedule.Access{
			Location: n.getLocation(access.Variable), Mode: access.Mode, Start: access.Start, End: access.End,
		})
	}
	if footprint.IsVolatile {
		return
	}
	if slices.ContainsFunc(step.Accesses[firstIndex:], schedule.Access.IsChange) {
		step.Effect = schedule.HashChanges(step.Effect, step.Accesses[firstIndex:])
	}
	for _, id := range footprint.ChangedIDs {
		step.ChangedObjects = append(step.ChangedObjects, n.getCanonicalID(id))
		isContent := func(access Access) bool { return access.ObjectID == id && access.IsContent }
		if slices.ContainsFunc(footprint.Accesses, isContent) {
			id = n.directories[id]
		}
		step.Journals = append(step.Journals, n.getCanonicalID(id))
	}
	if footprint.SyncedID != 0 {
		step.SyncedObject = n.getCanonicalID(footprint.SyncedID)
	}
}

// GetCanonicalID returns a number that stands for a Call.FileID in all executions. It requires IsControlled.
func GetCanonicalID(rank Rank, id uint64) uint64 {
	return rank.(*tracedRank).recorder.stepper.names.getCanonicalID(id)
}
