package stripefs

import (
	"maps"
	"math"
	"slices"
	"syscall"
)

// A storage server that restarts does not know what it has lost. So the metadata server of each file keeps the file's
// unsynced writes and trims, which clients report in the request that ends the call. After a restart the trims are
// repeated, and the writes are lost: every sync of their bytes fails, on any client, until they are overwritten or cut off.

type accessKind uint8

const (
	readAccess accessKind = iota + 1
	writeAccess
	trimAccess
	syncAccess
)

// chunkAccess is a successful request to a storage server, on the bytes from Start to End of a chunk.
type chunkAccess struct {
	_      struct{} `cbor:",toarray"`
	Kind   accessKind
	Server int
	// Chunk is 0 for the sync of a whole server.
	Chunk      ID
	Start, End int64
	// Stamp is that of the change itself, or of the last one before a read or sync. It is zero for the trim of a missing chunk.
	// Durable is bootRecord.Durable.
	Stamp, Durable stamp
	// JobBoot is the server's boot verifier at the start of the client's job.
	JobBoot uint64
	// ReplacesLoss is whether the change has overwritten or cut off a lost write.
	ReplacesLoss bool
}

// newChunkAccess returns the Kind 0 for a request that needs no record.
func newChunkAccess(server int, in *request) *chunkAccess {
	access := &chunkAccess{Server: server, Chunk: in.ID, Start: in.Offset, End: in.Offset + in.Length}
	switch in.Operation { //nolint:exhaustive // The chunk of a lost removal is an orphan, which Recover deletes.
	case opReadChunk:
		access.Kind = readAccess
	case opWriteChunk:
		access.Kind = writeAccess
	case opTrimChunk:
		access.Kind, access.End = trimAccess, math.MaxInt64
	case opSyncRange:
		access.Kind = syncAccess
	case opSyncChunk, opSyncServer:
		access.Kind, access.Start, access.End = syncAccess, 0, math.MaxInt64
	}
	return access
}

func (a *chunkAccess) overlapsChange(change chunkAccess) bool {
	return a.Server == change.Server && (a.Chunk == 0 || a.Chunk == change.Chunk) && a.Start < change.End && change.Start < a.End
}

type changeTable = table[ID, uint64, chunkAccess]

// takeChanges removes the changes of file that match, and returns them in order.
func takeChanges(changes *changeTable, file ID, matches func(chunkAccess) bool) (taken []chunkAccess) {
	var keys []uint64
	for key, change := range changes.groups[file] {
		if matches(change) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		taken = append(taken, changes.groups[file][key])
		changes.deleteValue(file, key)
	}
	return taken
}

func addChange(changes *changeTable, file ID, change chunkAccess) {
	if change.Start < change.End {
		changes.setValue(file, changes.log.last.Index, change)
	}
}

// addRemainders adds the parts of the writes among taken that access does not cover.
func addRemainders(changes *changeTable, file ID, taken []chunkAccess, access chunkAccess) {
	for _, change := range taken {
		if before, after := change, change; change.Kind == writeAccess {
			before.End, after.Start = access.Start, access.End
			addChange(changes, file, before)
			addChange(changes, file, after)
		}
	}
}

func (s *restartableServer) getKnownBoots() *bootVerifiers {
	boots := new(bootVerifiers)
	for server, record := range s.storageBoots.groups[noGroup] {
		boots[server] = record.Boot
	}
	boots[incarnationIndex] = s.incarnation
	return boots
}

func (s *restartableServer) hasRestartedSince(accesses []chunkAccess) bool {
	return slices.ContainsFunc(accesses, func(access chunkAccess) bool {
		return access.Kind == writeAccess && access.Stamp.Boot < s.storageBoots.groups[noGroup][access.Server].Boot
	})
}

// applyAccesses follows the successful request in, with which a client has reported accesses.
func (s *restartableServer) applyAccesses(in *request, accesses []chunkAccess) error {
	for _, access := range accesses {
		switch {
		case in.Operation == opExtendSize && access.Kind == writeAccess, in.Operation == opEndTruncate && access.Kind == trimAccess:
			replaced := takeChanges(&s.lostWrites, in.ID, access.overlapsChange)
			addRemainders(&s.lostWrites, in.ID, replaced, access)
			if len(replaced) > 0 {
				s.countRepair(in.ID)
			}
			s.recordProgress(access.Server, progress{ActiveBoot: access.Stamp.Boot, Durable: access.Durable})
			if access.ReplacesLoss = len(replaced) > 0; access.Stamp != (stamp{}) {
				addChange(&s.unsyncedChanges, in.ID, access)
				s.updateStorageBoot(access.Server, bootRecord{Boot: access.Stamp.Boot, Durable: access.Durable})
			}
		case in.Operation == opGetSize && access.Kind == readAccess:
			// A client that has started after the loss sees what has survived, as after any crash.
			for _, lost := range s.lostWrites.groups[in.ID] {
				if access.overlapsChange(lost) && lost.Stamp.Boot >= access.JobBoot {
					return newLostWriteError(access.Server)
				}
			}
		}
	}
	return nil
}

func (s *restartableServer) countRepair(file ID) {
	s.repairCounts.setValue(noGroup, file, s.repairCounts.groups[noGroup][file]+1)
}

// addRepairCount makes a client repeat a read that overlaps a repair, because it may have read the wrong bytes
// first. It reports whether it has changed out.
func (s *restartableServer) addRepairCount(in *request, out *response) (hasChanged bool) {
	count := s.repairCounts.groups[noGroup][in.ID]
	if in.Operation != opGetSize || count == 0 {
		return false
	}
	out.Generation += count
	return true
}

func newLostWriteError(server int) error {
	return &describedErrno{GetServerName(server) + " may have lost unsynced writes in a restart or a failed sync; write them again", syscall.EIO}
}

// confirmSync returns an error unless the syncs among accesses have covered all writes to file, or to all files if that is 0.
func (s *restartableServer) confirmSync(file ID, accesses []chunkAccess) (err error) {
	files := []ID{file}
	if file == 0 {
		files = slices.Concat(slices.Sorted(maps.Keys(s.unsyncedChanges.groups)), slices.Sorted(maps.Keys(s.lostWrites.groups)))
		files = slices.DeleteFunc(files, s.isRemoved)
	}
	for _, access := range accesses {
		wholeChunk := access
		wholeChunk.Start, wholeChunk.End = 0, math.MaxInt64
		for _, file := range files {
			synced := takeChanges(&s.unsyncedChanges, file, func(change chunkAccess) bool {
				isCovered := access.overlapsChange(change) || change.Kind == trimAccess && wholeChunk.overlapsChange(change)
				return isCovered && !change.Stamp.isAfter(access.Stamp)
			})
			if addRemainders(&s.unsyncedChanges, file, synced, access); s.hasLostWrite(file, access) {
				err = newLostWriteError(access.Server)
			}
		}
	}
	return err
}

// hasLostWrite includes a lost write whose replacement is not yet durable. The sync of a whole server omits the losses before
// its job, because no job could otherwise get past its setup to repair them.
func (s *restartableServer) hasLostWrite(file ID, access chunkAccess) bool {
	for _, changes := range []*changeTable{&s.lostWrites, &s.unsyncedChanges} {
		for _, change := range changes.groups[file] {
			isOfEarlierJob := access.Chunk == 0 && change.Stamp.Boot < access.JobBoot
			if access.overlapsChange(change) && !isOfEarlierJob && (changes == &s.lostWrites || change.ReplacesLoss) {
				return true
			}
		}
	}
	return false
}

// updateStorageBoot drops the changes that record shows to be durable, and marks the other writes of earlier boots as lost.
func (s *restartableServer) updateStorageBoot(server int, record bootRecord) {
	known := s.storageBoots.groups[noGroup][server]
	if record.Boot <= known.Boot && !record.Durable.isAfter(known.Durable) {
		return
	}
	s.storageBoots.setValue(noGroup, server, record)
	for _, file := range slices.Sorted(maps.Keys(s.unsyncedChanges.groups)) {
		settled := takeChanges(&s.unsyncedChanges, file, func(change chunkAccess) bool {
			isEarlierWrite := change.Kind == writeAccess && change.Stamp.Boot < record.Boot
			return change.Server == server && (isEarlierWrite || !change.Stamp.isAfter(record.Durable))
		})
		for _, change := range settled {
			if change.Stamp.isAfter(record.Durable) {
				addChange(&s.lostWrites, file, change)
			}
		}
	}
}

// announceBoots returns the trims that the inactive storage servers have to repeat: the unsynced ones, and those in progress.
func (s *restartableServer) announceBoots(statuses []bootStatus) (trims []chunkAccess) {
	for server := MetadataServerCount; server < ServerCount; server++ {
		s.updateStorageBoot(server, statuses[server].Record)
		s.recordProgress(server, progress{Durable: statuses[server].Record.Durable})
	}
	for _, file := range slices.Sorted(maps.Keys(s.unsyncedChanges.groups)) {
		trims = append(trims, sortValuesByKey(s.unsyncedChanges.groups[file])...)
	}
	for _, holder := range sortValuesByKey(s.lockHolders.groups[noGroup]) {
		file := holder.Attempt.Call.File // It has no stripes unless the call is a truncate.
		for stripe := range file.Layout.StripeCount {
			start := file.Layout.getChunkOffset(stripe, holder.TrimmedSize)
			trims = append(trims, chunkAccess{Kind: trimAccess, Server: file.ID.getStripeServer(stripe), Chunk: file.ID, Start: start})
		}
	}
	return slices.DeleteFunc(trims, func(trim chunkAccess) bool { return trim.Kind != trimAccess || statuses[trim.Server].IsActive })
}
