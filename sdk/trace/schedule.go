package trace

// Schedule dictates a further execution.
type Schedule struct {
	// Pauses end in their order, each when nothing else can run.
	Pauses []Pause
	// SeparatedDirectoryIDs, unless empty, are directories of the first execution that share a server with no other.
	SeparatedDirectoryIDs map[uint64]bool
}

// Pause delays the first request that Rank makes after ReturnCount successful calls and MarkCount marks.
type Pause struct{ Rank, ReturnCount, MarkCount int }
