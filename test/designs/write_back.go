package designs

import (
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const (
	clientFile     = "stripefs/client.go"
	clientDataFile = "stripefs/client_data.go"
	sessionFile    = "stripefs/session.go"
	objectsFile    = "stripefs/backup_objects.go"
	batchFile      = "stripefs/metadata_batch.go"
)

var flushSessionCache = formatCheckedCall("s.client.flushCache()")

var clientCache = Design{
	Name: "client-cache", Description: "a client merges adjacent writes, and sends them before its next request, close or barrier",
	Edits: []overlay.Edit{
		addSource("stripefs/client_cache.go"),
		{File: clientDataFile, Old: ") Write(", New: ") writeThrough("},
		{File: clientDataFile, Old: ") Sync(", New: ") syncUnlessLocked("},
		{File: "stripefs/protocol.go", Old: "opRemoveInode", New: "opRemoveInode\nopEnqueueFlush\nopLockFlush\nopUnlockFlush"},
		{File: "stripefs/metadata.go", Old: "type metadataServer struct {", New: "type metadataServer struct {\nflushQueues map[ID]*flushQueue"},
		{File: "stripefs/metadata.go", Old: ") handleRequest(", New: ") handleUnlockedRequest("},
		{File: clientFile, Old: "type Client struct {", New: "type Client struct {\ncache writeCache"},
		{File: clientFile, Function: "callAll", Old: "if c.network ==", New: formatCheckedCall("c.flushCache()") + "if c.network =="},
		{File: sessionFile, Function: "Barrier", Old: "_, err :=", New: flushSessionCache + "_, err :="},
		{File: sessionFile, Function: "AllGather", Old: "values, err =", New: flushSessionCache + "values, err ="},
		{File: sessionFile, Function: "Close", Old: "return nil", New: "return f.session.client.flushCache()"},
	},
	Bugs: []mutants.Mutant{{
		Name: "barrier-without-flush", Description: "a barrier keeps the cache, so the fsync of another rank misses returned writes",
		Edits:    []overlay.Edit{{File: sessionFile, Function: "Barrier", Old: flushSessionCache}},
		Workload: "shared_sync.star", Expected: mutants.FilesystemFinding, Ordering: "durability close/setxattr fsync",
	}, {
		Name: "flush-after-inode-sync", Description: "fsync flushes the cache after it has synced the size",
		Edits: []overlay.Edit{
			{File: clientDataFile, Function: "syncUnlessLocked", Old: "out, err :=", New: "cache := c.cache\nc.cache = writeCache{}\nout, err :="},
			{
				File: clientDataFile, Function: "syncUnlessLocked", Old: "return c.callStripes(file, out.Size,",
				New: "c.cache = cache\nreturn c.callStripes(file, max(out.Size, cache.offset+int64(len(cache.data))),",
			},
		},
		Workload: "append.star", Expected: mutants.FilesystemFinding, Ordering: "durability fsync/setxattr fsync",
	}},
}

var batchedSizes = Design{
	Name: "batched-sizes", Description: "metadata servers keep the size of a file in memory until it is synced",
	Edits: []overlay.Edit{
		addSource(batchFile),
		{File: objectsFile, Old: "type objectState struct {", New: "type objectState struct {\nPendingSize int64\nHasPendingSize bool"},
		{
			File: objectsFile, Function: "exportObject", Old: "object.IsTruncating,",
			New: "object.PendingSize, object.HasPendingSize = state.pendingSize, state.hasPendingSize\nobject.IsTruncating,",
		},
		{
			File: objectsFile, Function: "importObject", Old: "state.isTruncating,",
			New: "state.sizeBatch = sizeBatch{object.PendingSize, object.HasPendingSize}\nstate.isTruncating,",
		},
		{File: inodeFile, Old: "type inodeState struct {", New: "type inodeState struct {\nsizeBatch"},
		{File: inodeFile, Function: "handleInodeRequest", Old: "readSize(s.disk, in.ID)", New: "s.getCurrentSize(in.ID)"},
		{File: inodeFile, Function: "extendSize", Old: "return s.writeSize(in.ID, in.Offset, state)", New: "state.deferSize(in.Offset)\nreturn nil"},
		{
			File: inodeFile, Function: "beginTruncate", Old: formatCheckedCall("s.writeSize(in.ID, in.Offset, state)"),
			New: "state.deferSize(in.Offset)",
		},
		{File: inodeFile, Function: "syncInode", Old: "if !state.isDirty", New: formatCheckedCall("s.flushSize(id, state)") + "if !state.isDirty"},
	},
	Bugs: []mutants.Mutant{{
		Name: "shrink-not-stored", Description: "a sync stores the pending size only if the file has grown",
		Edits:    []overlay.Edit{{File: batchFile, Old: "== storedSize", New: "<= storedSize"}},
		Workload: "truncate.star", Expected: mutants.FilesystemFinding, Ordering: "atomicity fsync end",
	}, {
		Name: "update-stays-clean", Description: "storing the size in an existing inode does not mark it as dirty",
		Edits: []overlay.Edit{{
			File: batchFile, Old: "return s.writeSize(", New: "defer func() { state.isDirty = state.isNew }()\nreturn s.writeSize(",
		}},
		Workload: "append.star", Expected: mutants.FilesystemFinding, Ordering: "durability fsync/setxattr fsync",
	}},
}
