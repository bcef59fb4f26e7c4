package instrument

// Placement describes a storage system that assigns each new directory to one of several servers.
type Placement struct {
	// ServerCount is 0 if executions cannot vary the assignment.
	ServerCount int
	// GetServer returns the server, below ServerCount, of the directory with a Call.FileID.
	GetServer func(directoryID uint64) int
	// StorageCount and GetFirstStorage are the same for the server on which the data of a file starts.
	StorageCount    int
	GetFirstStorage func(fileID uint64) int
	// HasLocalChanges declares a guarantee that refutes failures: in every schedule and placement, a name or size changes
	// by a disk call on the server of its directory, and data by a write on the server of its stripe, during the
	// client's request. So a disk that orders those calls orders the changes. The storage servers follow the others, and
	// a rename between two servers is durable when it returns.
	HasLocalChanges bool
	// DiscardsUnsyncedData declares that, on a disk that can expose stale data, recovery discards the data of a file
	// beyond the length that a sync has found on its server, after it had synced the size.
	DiscardsUnsyncedData bool
}

// GetPlacement returns the server on which the execution of rank puts a new directory. If isPlaced is false,
// the storage system chooses as usual.
func GetPlacement(rank Rank, path string) (server int, isPlaced bool) {
	return getAssignedServer(rank, path, false)
}

// GetFilePlacement is GetPlacement for the first storage server of a new file.
func GetFilePlacement(rank Rank, path string) (server int, isPlaced bool) {
	return getAssignedServer(rank, path, true)
}

func getAssignedServer(rank Rank, path string, isFile bool) (server int, isPlaced bool) {
	type placingRank interface {
		GetPlacement(path string, isFile bool) (int, bool)
	}
	if placing, canPlace := rank.(placingRank); canPlace { // A RecordedRank, or the rank of a program.
		return placing.GetPlacement(path, isFile)
	}
	return 0, false
}
