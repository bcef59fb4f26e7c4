// Package instrument is what the client of a storage system calls so that package record can trace it. It links neither
// the recorder nor the exploration.
package instrument

import (
	"lakemoor.example/crashcut/internal/recorder/callsite"
	"lakemoor.example/crashcut/internal/recorder/remote"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

type (
	// Call is one successful call of a client.
	Call = trace.Call
	// Site is a source line.
	Site = trace.Site
)

// Rank is one member of a parallel job: its network, its peers and its tracer. It is not safe for
// concurrent use.
type Rank interface {
	wire.Network

	GetIndex() int
	GetCount() int
	// AllGather waits until all ranks have called it with the same name, and returns their values
	// in rank order. The caller must not change them.
	AllGather(name string, value []byte) ([][]byte, error)

	// BeginCall starts a client call at a source line. Calls may nest.
	BeginCall(name string, site Site)
	// EndCall ends the innermost call. It takes the paths, offset, data and IDs from details, and
	// retains details.Data. A call that was not successful is left out of the trace.
	EndCall(details Call, isSuccessful bool)
	// Mark records that the program has reached a label.
	Mark(label string)
}

// RecordedRank is a Rank in the process of the recorder. Its methods implement the functions with the same names.
type RecordedRank interface {
	Rank
	DeclareCallData(data []byte, offset int64)
	GetCanonicalID(id uint64) uint64
	// GetPlacement is GetFilePlacement if isFile is set.
	GetPlacement(path string, isFile bool) (server int, isPlaced bool)
}

// ConnectRank returns the Rank of a process that record.RunProgram has started. Call it once. If the
// launcher exits, all further calls of the Rank fail.
func ConnectRank() (Rank, error) {
	rank, err := remote.Connect()
	if err != nil {
		return nil, err
	}
	return rank, nil
}

// IsProcessRank reports whether rank is a result of ConnectRank.
func IsProcessRank(rank Rank) bool {
	_, isRemote := rank.(*remote.Rank)
	return isRemote
}

// GetCallerSite returns the line of a calling Go function; skip is as for runtime.Caller. The result
// does not depend on the directory that the program was built in.
func GetCallerSite(skip int) Site { return callsite.GetCaller(skip + 1) }

// DeclareCallData passes the Data and Offset of the innermost call of rank ahead of EndCall. It is optional: it
// lets the disk writes of the call share the memory of data, which must never change.
func DeclareCallData(rank Rank, data []byte, offset int64) {
	if recorded, isRecorded := rank.(RecordedRank); isRecorded {
		recorded.DeclareCallData(data, offset)
	}
}

// GetCanonicalID returns a number that stands for a Call.FileID in all executions. It requires record.IsControlled.
func GetCanonicalID(rank Rank, id uint64) uint64 { return rank.(RecordedRank).GetCanonicalID(id) }
