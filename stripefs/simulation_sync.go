package stripefs

import (
	"slices"

	"lakemoor.example/crashcut/sdk/instrument"
)

// createdFile is the file that a simulation has created last, as long as no other handle may have changed it. It is zero otherwise.
type createdFile struct {
	// path is empty once it may denote another file.
	path    string
	handles []uint64
	// The bytes below syncedEnd are durable.
	size, syncedEnd int64
}

// addCall follows a successful call, whose FileID is its handle.
func (f *createdFile) addCall(call *instrument.Call) {
	switch isChange := call.Name == "write" || call.Name == "truncate"; {
	case call.Name == "create":
		*f = createdFile{path: call.Path, handles: []uint64{call.FileID}}
	case call.Name == "open" && call.Path == f.path:
		f.handles = append(f.handles, call.FileID)
	case call.Name == "rename" || call.Name == "unlink":
		f.path = ""
	case isChange && !slices.Contains(f.handles, call.FileID):
		*f = createdFile{}
	case call.Name == "write":
		f.size, f.syncedEnd = max(f.size, call.Offset+int64(len(call.Data))), min(f.syncedEnd, f.size, call.Offset)
	case call.Name == "truncate":
		f.size, f.syncedEnd = call.Offset, min(f.syncedEnd, f.size, call.Offset)
	}
}

// addRangeSync follows a sync_range, and reports whether all of its file is then known to be durable.
func (f *createdFile) addRangeSync(call *instrument.Call) bool {
	if !slices.Contains(f.handles, call.FileID) || call.Offset > f.syncedEnd {
		return false
	}
	f.syncedEnd = max(f.syncedEnd, call.Offset+call.Length)
	return f.syncedEnd >= f.size
}
