package fsview

import "lakemoor.example/crashcut/sdk/disk"

// Simulator performs a client call on a file system without servers, for a library that a restart calls.
type Simulator func(SimulatedCall) SimulatedResult

// SimulatedCall is one call of a Simulator.
type SimulatedCall struct {
	// Name is "lookup", or a method of a script's io that reads, changes or syncs files.
	Name, Path, NewPath string
	// Handle numbers the open files. The caller chooses it in create and open.
	Handle int
	// Offset is also the size of truncate.
	Offset, Length int64
	Data           string
}

// SimulatedResult holds the result of lookup in Kind, that of size in Size, those of read and read_file in Data, and that of list_dir in Names.
type SimulatedResult struct {
	Kind  disk.Kind
	Size  int64
	Data  string
	Names []string
	Err   error
}
