package designs

import (
	"slices"

	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const (
	chainedMirrorFile = "stripefs/chained_mirror.go"
	lostWritesFile    = "stripefs/lost_writes.go"
	restartableFile   = "stripefs/restartable_server.go"
)

var faultDesigns = []Design{stopOnSyncError, writeRetry, synchronousTrims, checkpointRewrite, chainedMirroring}

// ListFaultBuilds returns correct designs, and bugs of error paths, retries and mirrors, for the quick suite.
// The Title of a bug must match one of its findings. One that the suite once missed has a Workload of suite.GetFaultSuite.
func ListFaultBuilds() (builds []mutants.Mutant) {
	for _, design := range faultDesigns {
		builds = append(builds, design.ListBuilds()...)
	}
	return slices.Concat(builds, faultBugs, laterFaultBugs)
}

var stopOnSyncError = Design{
	Name: "stop-on-sync-error", Description: "a storage server stops after a failed sync, and its restart reports the lost writes",
	Edits: []overlay.Edit{{
		File: restartableFile, Function: "executeOnStorage", Old: "s.discardBoot()", New: "return handlerError{out.getError()}",
	}},
}

var writeRetry = Design{
	Name: "write-retry", Description: "a storage server repeats the disk writes of a request after an error",
	Edits: []overlay.Edit{{
		File: storageFile, Function: "writeChunk",
		Old: `offset := in.Offset
		for _, unit := range in.Units {
			if err := s.disk.WriteAt(path, unit, offset); err != nil { return err }
			offset += int64(len(unit))
		}
		return nil`,
		New: `for range maximumDiskErrorCount { offset := in.Offset
			for _, unit := range in.Units {
				if err = s.disk.WriteAt(path, unit, offset); err != nil { break }
				offset += int64(len(unit))
			}
			if err == nil { break }
		}
		return err`,
	}},
	Bugs: []mutants.Mutant{{
		Name: "offset-not-reset", Description: "the retry writes the first unit at the offset of the failed one",
		Edits: []overlay.Edit{{
			File: storageFile, Function: "writeChunk",
			Old: "for range maximumDiskErrorCount { offset := in.Offset", New: "offset := in.Offset; for range maximumDiskErrorCount {",
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a disk write fails in .*writeChunk",
	}},
}

var synchronousTrims = Design{
	Name: "synchronous-trims", Description: "a storage server syncs each trim, so that a restart repeats only those in progress",
	Edits: []overlay.Edit{
		{
			File: storageFile, Function: "trimChunk",
			Old: "state.isDirty = true return nil", New: "state.isDirty = true; return s.syncChunk(in.ID)",
		},
		{
			File: restartableFile, Function: "executeOnStorage",
			Old: "case out.Errno != 0 && access.Kind == trimAccess:", New: "case out.Errno != 0 && access.Kind == trimAccess: s.discardBoot()",
		},
		{
			File: lostWritesFile, Function: "applyAccesses",
			Old: "access.Stamp != (stamp{}) {", New: "access.Kind == writeAccess {",
		},
	},
}

var checkpointRewrite = Design{
	Name: "checkpoint-rewrite", Description: "a rank writes and syncs its extent again after an error",
	Edits: []overlay.Edit{{
		File: saveFile, Function: "writeData",
		Old: "if err := file.WriteAt(s.data, extent.Offset); err != nil { return err } return file.Sync()",
		New: `writeExtent := func(offset int64) error {
			if err := file.WriteAt(s.data, offset); err != nil { return err }
			return file.Sync()
		}
		if writeExtent(extent.Offset) == nil { return nil }
		return writeExtent(extent.Offset)`,
	}},
	Bugs: []mutants.Mutant{{
		Name: "offset-zero", Description: "the retry writes at offset 0, which in a shared file is the extent of rank 0",
		Edits:    []overlay.Edit{{File: saveFile, Old: "return writeExtent(extent.Offset)", New: "return writeExtent(0)"}},
		Expected: mutants.CheckpointFinding, Title: "(checkpoint corrupt|restore failed) if (.* fails in .*|a storage server restarts)",
	}},
}

var chainedMirroring = Design{
	Name: "chained-mirror", Description: "each storage server mirrors its predecessor, and a read fails over per stripe",
	Edits: []overlay.Edit{
		addSource(chainedMirrorFile),
		{File: "stripefs/redundancy.go", Old: "false", New: "true"},
		{File: clientFile, Old: ") callAll(", New: ") callServers("},
		{
			File: recoveryFile, Old: "{Name: inodePhase,",
			New: "{Name: resyncPhase, Layer: task.Filesystem, Run: withObjectKey(resyncChunk)},\n{Name: inodePhase,",
		},
		{
			File: recoveryFile, Function: "scanServer", Old: "errors.Join(err,",
			New: `errors.Join(err, context.SpawnForEachName(resyncPhase, key+"/", server, chunksPath),`,
		},
		{File: recoveryFile, Function: "repairChunk", Old: "getLiveLayout(context, id)", New: "getLiveLayout(context, id&^mirrorBit)"},
		{
			File: recoveryFile, Function: "repairChunk", Old: "stripe := id.getServerStripe(server)",
			New: `stripe := id.getServerStripe(server)
			if id&mirrorBit != 0 { stripe = (id &^ mirrorBit).getServerStripe(getPrimaryServer(server)) }`,
		},
		{File: recoveryFile, Function: "repairChunk", Old: "id.GetServer()), id)", New: "id.GetServer()), id&^mirrorBit)"},
		{
			File: lostWritesFile, Function: "announceBoots", Old: "Chunk: file.ID, Start: start})",
			New: `Chunk: file.ID, Start: start})
			mirror := trims[len(trims)-1]
			mirror.Server, mirror.Chunk = getMirrorServer(mirror.Server), mirror.Chunk|mirrorBit
			trims = append(trims, mirror)`,
		},
	},
	Bugs: []mutants.Mutant{{
		Name: "mirror-sync-error-ignored", Description: "fsync succeeds with one durable copy",
		Edits: []overlay.Edit{{
			File: chainedMirrorFile, Function: "changeCopies", Old: "err := c.callServers(mirrored)",
			New: "err := c.callServers(mirrored); if exchanges[0].request.Operation == opSyncChunk { return nil }",
		}},
		Workload: "faults-append-and-sync",
		Expected: mutants.FilesystemFinding, Title: "durable data lost if .*(sync fails|storage server restarts).*",
	}, {
		Name: "failover-at-first-offset", Description: "the failover of a read of several stripes uses the chunk offset of the first",
		Edits: []overlay.Edit{{
			File: chainedMirrorFile, Function: "readCopies", Old: "if err := c.callServers(mirrored)",
			New: "mirrored[0].request.Offset = exchanges[0].request.Offset\nif err := c.callServers(mirrored)",
		}},
		Workload: "faults-copy-what-was-read",
		Expected: "application", Title: "check failed if a disk read fails in .*readChunk",
	}, {
		Name: "stale-primary-wins", Description: "a write succeeds on the mirror alone, but reads and recovery prefer the primary",
		Edits: []overlay.Edit{{
			File: chainedMirrorFile, Function: "changeCopies", Old: "c.callServers(exchanges); err != nil {",
			New: "c.callServers(exchanges); err != nil && exchanges[0].request.Operation != opWriteChunk {",
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a disk .* fails in .*(writeChunk|TrackedWrite|Length|Lengths).*",
	}, {
		Name: "mirror-trim-not-repeated", Description: "a server that restarts during a truncate trims its primaries, but not its mirrors",
		Edits:    []overlay.Edit{{File: lostWritesFile, Old: "trims = append(trims, mirror)", New: ""}},
		Workload: "faults-truncate-and-extend",
		Expected: mutants.FilesystemFinding, Title: ".* if .*a storage server restarts.*",
	}},
}
