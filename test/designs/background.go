package designs

import (
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const (
	collectorFile = "stripefs/collector.go"
	mirrorFile    = "stripefs/mirror.go"
)

var backgroundCollector = Design{
	Name: "collector", Description: "a timer on each metadata server deletes removed files through calls to the other servers",
	Edits: []overlay.Edit{
		addSource("stripefs/peers.go"),
		addSource(collectorFile),
		{File: "stripefs/metadata.go", Old: `"syscall"`, New: "\"syscall\"\n\"lakemoor.example/crashcut/sdk/wire\""},
		{File: "stripefs/metadata.go", Old: "type metadataServer struct {", New: "type metadataServer struct {\nhost wire.Host"},
		{File: "stripefs/remote.go", Old: "&metadataServer{", New: "&metadataServer{host: host, "},
		{
			File: "stripefs/metadata.go", Function: "startServer", Old: "return s.reserveEpoch()",
			New: "s.host.StartTimer(collectionPeriod, s.collectGarbage)\nreturn s.reserveEpoch()",
		},
	},
	Bugs: []mutants.Mutant{{
		Name: "no-sync", Description: "the collector deletes a file before the removal of its name is durable",
		Edits:    []overlay.Edit{{File: collectorFile, Old: "s.host.SyncConcurrently(s.disk.Syncfs)", New: "error(nil)"}},
		Workload: "remove.star", Expected: mutants.FilesystemFinding, Ordering: "order unlink/unlink unlink/unlink",
	}, {
		Name: "removal-during-sync", Description: "the collector also deletes the files that were removed while it synced",
		Edits:    []overlay.Edit{{File: collectorFile, Old: "deleteFiles(garbage)", New: "deleteFiles(append(garbage, s.takeGarbage()...))"}},
		Workload: "remove.star", Expected: mutants.FilesystemFinding, Ordering: "order unlink/unlink unlink/unlink",
	}},
}

var mirroring = Design{
	Name: "mirror", Description: "each storage server forwards its changes to a second one, and copies lost replicas in the background",
	Edits: []overlay.Edit{
		addSource("stripefs/peers.go"),
		addSource(mirrorFile),
		{File: "stripefs/protocol.go", Old: "Operation operation", New: "Operation operation\nIsForReplica bool"},
		{File: "stripefs/remote.go", Old: "&storageServer{", New: "&storageServer{mirror: mirror{index: server, host: host}, "},
		{File: "stripefs/client_data.go", Function: "readChunk", Old: "c.callAll(c.single[:])", New: "c.readFromEitherCopy()"},
		{File: storageFile, Old: "type storageServer struct {", New: "type storageServer struct {\nmirror"},
		{File: storageFile, Function: "startServer", Old: "return s.conf", New: formatCheckedCall("s.startMirror()") + "return s.conf"},
		{File: storageFile, Old: ") handleRequest(", New: ") handleChunkRequest("},
		{
			File: recoveryFile, Function: "scanServer", Old: "errors.Join(err,",
			New: `errors.Join(err, ignoreNotFound(context.SpawnForEachName(replicaPhase, key+"/", server, replicasPath)),`,
		},
		{
			File: recoveryFile, Old: "{Name: chunkPhase,",
			New: "{Name: replicaPhase, Layer: task.Filesystem, Run: withObjectKey(repairReplica)},\n{Name: chunkPhase,",
		},
	},
	Bugs: []mutants.Mutant{{
		Name: "replica-unsynced", Description: "a replica is marked as clean without a sync of its data",
		Edits:    []overlay.Edit{{File: mirrorFile, Old: "s.replicas.syncChunk(in.ID)", New: "nil"}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding, Ordering: "(order|durability) write/write fsync.*",
	}, {
		Name: "no-lock", Description: "concurrent changes to a chunk can reach its two copies in different orders",
		Edits:    []overlay.Edit{{File: mirrorFile, Old: "return !lockedChunks[id]", New: "return true"}},
		Workload: "racing_writes.star", Expected: mutants.FilesystemFinding, Title: "wrong read result.*",
	}, {
		Name: "write-before-copy", Description: "a write after a restart does not wait for the background copy of its chunk",
		Edits: []overlay.Edit{{
			File: mirrorFile, Function: "handleRequest", Old: "if err := s.restoreReplica(in.ID); err != nil { return err }",
			New: "s.replicatedChunks.addValue(in.ID)",
		}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding, Title: "second crash after a restart: durable data lost .*handleReplicaRequest.*",
	}},
}
