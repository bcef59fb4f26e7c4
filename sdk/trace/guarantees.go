package trace

// Guarantees is what a file system does beyond its contract, in every schedule and placement. The zero value promises
// only the contract.
type Guarantees struct {
	// AtomicSizes means that a write changes the size of its file in one step, and not page by page.
	AtomicSizes bool `cbor:",omitempty"`
	// OrdersDirectory means that the changes to the names in one directory, and to the sizes of the files that were
	// created in it, persist in the order of their calls.
	OrdersDirectory bool `cbor:",omitempty"`
	// OrdersSector means that the changes to one sector persist atomically, and in the order of their calls.
	OrdersSector bool `cbor:",omitempty"`
	// OrderedRewriteLimit, unless 0, is OrdersSector for only the files whose calls overwrite or truncate at most that many pages in all.
	OrderedRewriteLimit int64 `cbor:",omitempty"`
	// OrdersTruncate means that a truncate clears a sector only with the earlier ones of its Call.StripeSize, from its first
	// whole page on. It needs OrdersSector.
	OrdersTruncate bool `cbor:",omitempty"`
	// SyncsVisibleCalls means that a call counts as returned for a rank that has seen its last change.
	SyncsVisibleCalls bool `cbor:",omitempty"`
	// SyncedRenames are durable when they return, with the earlier changes to the names in both directories.
	SyncedRenames RenameSet `cbor:",omitempty"`
}

// RenameSet is a set of renames. A move is a rename from one directory to another.
type RenameSet uint8

// Each RenameSet includes the previous one.
const (
	NoRenames RenameSet = iota
	DirectoryMoves
	AllMoves
	AllRenames
)

// Includes reports whether s has a rename. isDirectory describes the renamed object.
func (s RenameSet) Includes(isMove, isDirectory bool) bool {
	return s == AllRenames || isMove && (s == AllMoves || s == DirectoryMoves && isDirectory)
}
