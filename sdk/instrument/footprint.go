package instrument

// AccessMode says which accesses to one variable commute: two reads do, and so do two updates.
type AccessMode uint8

// The access modes. An update is a commutative change, such as raising a size or adding a name to a listing.
const (
	ReadAccess AccessMode = iota
	UpdateAccess
	WriteAccess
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
	// SyncsAll means that the request, with the others of its exchange, syncs every object.
	SyncsAll bool
	// IsVolatile is whether no crash can expose the changes, as after a truncate to the present size.
	IsVolatile bool
	// CreatedID, unless 0, is the ID of a new object, whose name is CreatedEntry.
	CreatedID    uint64
	CreatedEntry Variable
	// CreatedAttributes identifies the other properties of that object on which later requests depend, such as its layout.
	CreatedAttributes uint64
	// RemovedIDs are the objects that the request is known to have removed, or whose data it has deleted.
	RemovedIDs []uint64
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
