package designs

import (
	"slices"

	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const (
	storageFile  = "stripefs/storage.go"
	recoveryFile = "stripefs/recovery.go"
	logFile      = "stripefs/log.go"
	inodeFile    = "stripefs/metadata_inode.go"
)

// insertRecoveryPhases returns the edits that put phases, an expression, before the phase whose name is the constant nextPhase.
func insertRecoveryPhases(nextPhase, phases string) []overlay.Edit {
	return []overlay.Edit{
		{File: recoveryFile, Old: `"strconv"`, New: "\"slices\"\n\"strconv\""},
		{File: recoveryFile, Old: "func GetRecoveryPhases()", New: "func getPlainRecoveryPhases()"},
		{File: recoveryFile, New: `func GetRecoveryPhases() []task.Phase {
			plain := getPlainRecoveryPhases()
			index := slices.IndexFunc(plain, func(phase task.Phase) bool { return phase.Name == ` + nextPhase + ` })
			return slices.Insert(plain, index, ` + phases + `...)
		}`},
	}
}

// ownRecordFormat makes storageLog verify its records with hash/crc32, instead of package verified.
var ownRecordFormat = []overlay.Edit{
	addSource("stripefs/log_crc32.go"),
	{File: logFile, Old: "verified.AppendRecord(", New: "appendOwnRecord("},
	{File: logFile, Old: "return []task.Phase{", New: "logs = nil\nreturn []task.Phase{\nbuildOwnReplayPhase(servers, applyRecord),"},
}

// smallBudgetFlags shorten the checks of builds that exhaust the run budget.
var smallBudgetFlags = []string{"--run-budget", "512"}

var storageLog = Design{
	Name: "storage-log", Description: "storage servers make data durable through a write-ahead log with group commit",
	Edits: append([]overlay.Edit{
		addSource(logFile), addSource("stripefs/storage_log.go"),
		{File: storageFile, Old: "type storageServer struct {", New: "type storageServer struct {\nlog redoLog"},
		{File: storageFile, Function: "startServer", Old: "s.configureLengthTracking(isNew)", New: "s.startLog(isNew)"},
		{File: storageFile, Function: "handleRequest", Old: "s.syncChunk(in.ID)", New: "s.log.commitRecords()"},
		{File: storageFile, Function: "handleRequest", Old: "s.syncServer()", New: "s.log.syncInPlace()"},
		{File: storageFile, Function: "writeChunk", Old: "offset +=", New: "s.logChange(in.ID, offset, unit)\noffset +="},
		{File: storageFile, Function: "trimChunk", Old: "state.isDirty = true", New: "s.logChange(in.ID, in.Offset, nil)"},
	}, insertRecoveryPhases("scanPhase", "buildLogPhases(MetadataServerCount, ServerCount, applyChunkRecord)")...),
	Bugs: []mutants.Mutant{{
		Name: "header-checksum", Description: "the checksum covers only the header, so a torn record is replayed",
		Edits: append(slices.Clone(ownRecordFormat), overlay.Edit{
			File: "stripefs/log_crc32.go", Old: "crc32.IEEETable, payload", New: "crc32.IEEETable, nil",
		}),
		Workload: "overwrite.star", Flags: smallBudgetFlags, Expected: mutants.FilesystemFinding, Ordering: "atomicity fsync/write fsync/write",
	}, {
		Name: "replay-unsynced", Description: "recovery empties the log before the replayed data is durable",
		Edits:    []overlay.Edit{{File: logFile, Function: "buildLogPhases", Old: ".syncInPlace()", New: ".emptyLog()"}},
		Workload: "append.star", Expected: mutants.FilesystemFinding, Ordering: "order write/write truncate/truncate",
	}, {
		Name: "trim-not-logged", Description: "a truncate leaves no record, so a replay brings the data back",
		Edits:    []overlay.Edit{{File: storageFile, Old: "s.logChange(in.ID, in.Offset, nil)", New: ""}},
		Workload: "truncate.star", Expected: mutants.FilesystemFinding, Ordering: "atomicity write/setxattr end",
	}},
}

var metadataLog = Design{
	Name: "metadata-log", Description: "metadata servers make sizes durable through a write-ahead log with group commit",
	Edits: append([]overlay.Edit{
		addSource(logFile), addSource("stripefs/metadata_log.go"),
		{File: "stripefs/metadata.go", Old: "type metadataServer struct {", New: "type metadataServer struct {\nlog redoLog"},
		{
			File: "stripefs/metadata.go", Function: "startServer", Old: "return s.reserveEpoch()",
			New: "if err := s.log.openLog(s.disk); err != nil {\nreturn err\n}\nreturn s.reserveEpoch()",
		},
		{File: inodeFile, Function: "writeSize", Old: "return s.disk.SetAttribute(", New: "s.logSize(id, size)\nreturn s.disk.SetAttribute("},
		{File: inodeFile, Function: "syncInode", Old: "s.disk.Fsync(getInodePath(id))", New: "s.log.commitRecords()"},
		{File: inodeFile, Function: "syncInode", Old: "state.isNew && !s.guarantees.SyncsCreation", New: "false"},
	}, insertRecoveryPhases("scanPhase", "buildLogPhases(0, MetadataServerCount, applySizeRecord)")...),
	Bugs: []mutants.Mutant{{
		Name: "sync-before-write", Description: "a commit syncs the log before it writes, so only the previous group is durable",
		Edits: []overlay.Edit{
			{File: logFile, Old: formatCheckedCall("l.disk.Fdatasync(logPath)")},
			{File: logFile, Old: "if err := l.disk.WriteAt(", New: "_ = l.disk.Fdatasync(logPath)\nif err := l.disk.WriteAt("},
		},
		// Syncing the size in place would remove the failure too.
		Workload: "append.star", Expected: mutants.FilesystemFinding, Ordering: "durability (fsync/write|write/setxattr) fsync",
		ExtraFindingCount: 1,
	}, {
		Name: "replay-unsynced", Description: "recovery empties the log before the replayed sizes are durable", Model: "unordered",
		Edits:    []overlay.Edit{{File: logFile, Function: "buildLogPhases", Old: ".syncInPlace()", New: ".emptyLog()"}},
		Workload: "append.star", Expected: mutants.FilesystemFinding, Ordering: "order setxattr/setxattr truncate/truncate",
	}},
}
