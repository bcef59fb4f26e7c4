package stripefs

import "slices"

// A snapshot of a running server differs from its directory after a kill only in what the server has synced since. So a
// server from StartProcess durably counts its syncs, and before the call returns a metadata server other than itself durably
// records the count. Those of a sync of chunks are recorded by both metadata servers, and by all storage servers that took part.
//
// A count is durable on its own server before any other learns it, so no crash leaves a server behind the record of another.

type syncCounter struct {
	// countsSyncs is false in a recording, which has no copies of disks.
	countsSyncs bool
	// guarantees are those of the model, if countsSyncs is true.
	guarantees Guarantees
	// hasUncountedSync is whether a request, a flush or the start has synced the disk since the last count.
	hasUncountedSync bool
	// learnedSyncCounts are those of the other servers, which the next count stores.
	learnedSyncCounts generationVector
}

// storeSyncCounts follows each request. It returns no error, because the request's own changes are durable: the next request
// repeats a failed count. The learned counts wait for the next own one, unless recordsLearnedCounts is true.
func (s *restartableServer) storeSyncCounts(envelope *requestEnvelope, recordsLearnedCounts bool) {
	if !s.countsSyncs || s.backup == nil && !s.isActive || !s.hasKnownToken(envelope) {
		return
	}
	if envelope.SyncCounts != nil && !s.isFromOtherIncarnation(envelope) {
		s.learnedSyncCounts = s.learnedSyncCounts.mergeWith(*envelope.SyncCounts)
	}
	if envelope.Command == updateBackupCommand {
		other := getBackupServer(s.index)
		count, _ := s.syncCount.readValue(s.backup, noGroup, struct{}{})
		s.learnedSyncCounts[other] = max(s.learnedSyncCounts[other], count)
	}
	record := s.record
	s.learnedSyncCounts[s.index] = 0
	if record.SyncCounts = record.SyncCounts.mergeWith(s.learnedSyncCounts); s.hasUncountedSync {
		record.SyncCounts[s.index]++
	} else if record == s.record || !recordsLearnedCounts {
		return
	}
	if s.storeRecordOrDiscardBoot(record) != nil {
		return
	}
	if s.hasUncountedSync = false; s.isMetadataServer() {
		s.syncCount.setValue(noGroup, struct{}{}, record.SyncCounts[s.index])
	}
}

// addCountRecorders extends envelopes, which confirm the syncs among accesses, by one for each other server that records their counts.
func (c *connection) addCountRecorders(envelopes []requestEnvelope, accesses []chunkAccess) []requestEnvelope {
	if c.syncCounts == (generationVector{}) {
		return envelopes
	}
	for server := range ServerCount {
		hasSynced := slices.ContainsFunc(accesses, func(access chunkAccess) bool { return access.Server == server })
		isAddressed := slices.ContainsFunc(envelopes, func(envelope requestEnvelope) bool { return envelope.server == server })
		if !isAddressed && (server < MetadataServerCount || hasSynced && len(accesses) > 1) {
			envelopes = append(envelopes, requestEnvelope{server: server, Command: confirmSyncCommand})
		}
	}
	return envelopes
}
