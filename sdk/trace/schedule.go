package trace

// Schedule dictates a further execution.
type Schedule struct {
	// Pauses end in their order, each when nothing else can run.
	Pauses []Pause
	// SyncedPauses, unless empty, is an alternative that also runs syncs after the writes that must survive.
	SyncedPauses []Pause
	// SeparatedDirectoryIDs, unless empty, are directories of the first execution that share a server with no other.
	SeparatedDirectoryIDs map[uint64]bool
	// LossyFileIDs are the files of the first execution that must lose data.
	LossyFileIDs map[uint64]bool
	// Assertion names the failure that the schedule should show.
	Assertion string
}

// Pause delays the first request that Rank makes after ReturnCount successful calls and MarkCount marks.
type Pause struct{ Rank, ReturnCount, MarkCount int }
