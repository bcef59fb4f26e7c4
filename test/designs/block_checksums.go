package designs

import (
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const checksumFile = "stripefs/storage_checksum.go"

// formatCheckedCall returns the statement that returns the error of call.
func formatCheckedCall(call string) string {
	return "if err := " + call + "; err != nil {\nreturn err\n}\n"
}

var blockChecksums = Design{
	Name: "block-checksums", Description: "storage servers keep a checksum of each synced block, which recovery verifies",
	Edits: append([]overlay.Edit{
		addSource(checksumFile),
		{File: storageFile, Old: "type chunkState struct {", New: "type chunkState struct {\ndirtyBlocks set[int64]\nisInvalidating bool"},
		{File: storageFile, Function: "startServer", Old: "return s.conf", New: formatCheckedCall("s.createSumDirectory()") + "return s.conf"},
		{
			File: storageFile, Function: "handleRequest", Old: "delete(s.chunks, in.ID)",
			New: formatCheckedCall("ignoreNotFound(s.disk.Unlink(getSumPath(in.ID)))") + "delete(s.chunks, in.ID)",
		},
		{
			File: storageFile, Function: "writeChunk", Old: "range in.Units {",
			New: "range in.Units {\n" + formatCheckedCall("s.invalidateSums(in.ID, offset, offset+int64(len(unit)))"),
		},
		{
			File: storageFile, Function: "trimChunk", Old: "state.generation =",
			New: formatCheckedCall("s.invalidateTrimmedSums(in.ID, in.Offset)") + "state.generation =",
		},
		{File: storageFile, Function: "syncChunk", Old: "false, false return nil", New: "false, false\nreturn s.storeSums(id)"},
		{
			File: recoveryFile, Function: "scanServer", Old: "errors.Join(err,",
			New: `errors.Join(err, ignoreNotFound(context.SpawnForEachName(sumFilePhase, key+"/", server, sumsPath)),`,
		},
	}, insertRecoveryPhases("chunkPhase", "buildChecksumPhases()")...),
	Bugs: []mutants.Mutant{{
		Name: "invalidation-unsynced", Description: "an overwrite can persist before the invalidation of its block's checksum",
		Edits:    []overlay.Edit{{File: checksumFile, Function: "invalidateSums", Old: "s.disk.Fdatasync(getSumPath(id))", New: "nil"}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding, Ordering: "order write/write write/write",
	}, {
		Name: "stored-before-sync", Description: "the checksums are written before the data is synced",
		Edits: []overlay.Edit{{
			File: storageFile, Function: "syncChunk", Old: "if err := s.disk.Fdatasync(",
			New: formatCheckedCall("s.storeSums(id)") + "if err := s.disk.Fdatasync(",
		}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding, Ordering: "order write/write fsync/write",
	}},
}
