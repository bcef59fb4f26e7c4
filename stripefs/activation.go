package stripefs

import (
	"fmt"
	"slices"
	"syscall"
)

// A server that has started is inactive. The first client that meets one repairs it, while the others keep serving:
//
//  1. It asks all servers for their boot verifiers.
//  2. It copies the backup of an inactive metadata server to that server, and the other server's rows as their new backup.
//     A server with saved tables loads those instead. If neither has any tables, metadata0 first gets empty ones.
//  3. It announces the storage servers' verifiers to both metadata servers. They mark the unsynced writes under earlier
//     ones as lost, and return the unsynced trims.
//  4. It activates the servers, and tells all of them the generations. A storage server first repeats its trims.
//
// Each step is idempotent and names the verifier that it is for, so any number of clients can run them, or die.

type bootStatus struct {
	Record               bootRecord
	IsRestored, IsActive bool
	Incarnation          uint64
}

func (s *restartableServer) getStatus() *bootStatus {
	return &bootStatus{s.record, s.backup != nil || s.saved != nil, s.isActive, s.incarnation}
}

func (s *restartableServer) handleActivationCommand(envelope *requestEnvelope, reply *responseEnvelope) error {
	if envelope.Command == exportBackupCommand || envelope.Command == announceBootsCommand {
		if err := s.loadSavedTables(); err != nil {
			return err
		}
		reply.Incarnation = s.incarnation
	}
	switch isCurrent := s.hasBoot && envelope.Boot == s.record.Boot; {
	case envelope.Command == getStatusCommand:
		err := s.reserveBoot()
		reply.BootStatus, reply.KnownProgress = s.getStatus(), s.listKnownProgress()
		return err
	case envelope.Command == noteWritersCommand:
		s.noteConflicts(envelope.Writers...)
	case envelope.Command == flushCommand && isCurrent:
		return s.flushChunks()
	case envelope.Command == flushCommand:
		return newRecoveryError(s.index)
	case envelope.Command == activateCommand && isCurrent && envelope.Generations != nil:
		s.incarnation = max(s.incarnation, envelope.Incarnation)
		if err := s.learnGenerations(*envelope.Generations); err != nil {
			return err
		}
		return s.activateServer(envelope.Accesses)
	case envelope.Command == restoreBackupCommand && isCurrent && s.acceptsSnapshots(envelope.Changes):
		if s.incarnation = envelope.Incarnation; s.index == 0 && s.incarnation == s.record.Boot { // The tables are empty.
			if err := s.advanceGeneration(); err != nil {
				return err
			}
		}
		return s.restoreBackup(envelope.Changes[0], envelope.Changes[1])
	case envelope.Command == activateCommand, envelope.Command == restoreBackupCommand:
	case s.backup == nil && envelope.Command == exportBackupCommand:
		s.minimumBackupBoot = max(s.minimumBackupBoot, envelope.Boot)
		reply.Status, reply.BootStatus = inactiveStatus, s.getStatus()
	case s.backup == nil, envelope.NeedsActiveServer && !s.isActive:
		reply.Status = inactiveStatus
	case envelope.Command == exportBackupCommand:
		// The backup takes no more changes from before that boot.
		s.backup.last.Boot = max(s.backup.last.Boot, envelope.Boot)
		reply.Changes = []changeBatch{s.backup.takeSnapshot(), s.log.takeSnapshot()}
	case envelope.Command == updateBackupCommand && !s.hasKnownToken(envelope):
		return errAbandonedHistory
	case envelope.Command == updateBackupCommand && len(envelope.Changes) == 1:
		batch, previousIndex := envelope.Changes[0], s.backup.last.Index
		if s.noteRemoteConflicts(batch); !s.backup.applyBatch(batch) {
			reply.Status = supersededStatus
		}
		s.learnBackupToken(batch.Rows[uint64(len(batch.Rows))-(s.backup.last.Index-previousIndex):])
	case envelope.Command == announceBootsCommand && len(envelope.Statuses) == ServerCount:
		if s.startToken != 0 {
			s.startTokens.setValue(noGroup, s.startToken, true)
		}
		reply.Trims, reply.BootStatus = s.announceBoots(envelope.Statuses), s.getStatus()
	default:
		return syscall.EPROTO
	}
	return nil
}

// acceptsSnapshots is false on metadata1 for an export from before a boot in which metadata0 may have got empty tables.
func (s *restartableServer) acceptsSnapshots(snapshots []changeBatch) bool {
	return s.backup == nil && s.saved == nil && len(snapshots) == 2 && (s.index == 0 || snapshots[1].Last.Boot >= s.minimumBackupBoot)
}

func (s *restartableServer) restoreBackup(own, other changeBatch) error {
	err := runSteps(
		func() error { return replayRedoLog(s.disk) }, // A disk error may have ended an earlier attempt.
		func() error { return s.log.loadSnapshot(own) },
		s.restoreImages,
		s.restoreObjects,
	)
	if err == nil {
		s.backup = newRowStore(other)
	}
	return err
}

func (s *restartableServer) activateServer(trims []chunkAccess) (err error) {
	if s.isActive || s.isActivating { // A wait could be for itself, if a trim calls another inactive server.
		return nil
	}
	s.isActivating, s.hasUncountedSync = true, true
	s.record.ActiveBoot, s.record.Incarnation = s.record.Boot, s.incarnation
	err = s.setNeedsRepair(true)
	if s.isMetadataServer() && err == nil {
		s.recordProgress(s.index, s.record.getProgress())
	}
	for _, trim := range trims {
		if trim.Server == s.index && err == nil {
			_, err = s.callHandler(request{Operation: opTrimChunk, ID: trim.Chunk, Offset: trim.Start})
			s.countChange()
		}
	}
	if s.isActivating, s.isActive = false, err == nil; s.isActive {
		s.allocateReserve()
	}
	return err
}

// activateServers is the client's side of the protocol.
func (c *connection) activateServers() error {
	statuses, err := c.restoreMetadataServers()
	if err != nil || len(listActivations(statuses, statuses[0].Incarnation, mergeGenerations(statuses), nil)) == 0 {
		return err
	}
	replies, err := c.callServers(addressEnvelopes(MetadataServerCount, requestEnvelope{Command: announceBootsCommand, Statuses: statuses}))
	if err == nil {
		generations := mergeGenerations(slices.Concat(statuses, []bootStatus{*replies[0].BootStatus, *replies[1].BootStatus}))
		activations := listActivations(statuses, replies[0].Incarnation, generations, slices.Concat(replies[0].Trims, replies[1].Trims))
		for index := range activations {
			activations[index].CurrentTokens = []uint64{replies[0].StartToken, replies[1].StartToken}
		}
		_, err = c.sendEnvelopes(activations)
	}
	return err
}

// restoreMetadataServers returns the statuses that it has acted on. It asks for Recover only on statuses that are still
// current, because another client may have repaired a server since its reply.
func (c *connection) restoreMetadataServers() ([]bootStatus, error) {
	statuses, err := c.getStatuses()
	for err == nil {
		var restoreErr error
		for server := 0; server < MetadataServerCount && restoreErr == nil; server++ {
			restoreErr = c.restoreMetadataServer(server, statuses)
		}
		if getErrno(restoreErr) != syscall.EUCLEAN {
			return statuses, restoreErr
		}
		previous := statuses
		if statuses, err = c.getStatuses(); slices.Equal(statuses, previous) {
			return nil, restoreErr
		}
	}
	return nil, err
}

// listActivations returns an envelope for each server that is not active in incarnation, or does not know generations.
func listActivations(statuses []bootStatus, incarnation uint64, generations generationVector, trims []chunkAccess) (activations []requestEnvelope) {
	for server, status := range statuses {
		if !status.IsActive || status.Incarnation < incarnation || status.Record.Generations != generations {
			activations = append(activations, requestEnvelope{
				server: server, Command: activateCommand, Boot: status.Record.Boot, Incarnation: incarnation, Generations: &generations, Accesses: trims,
			})
		}
	}
	return activations
}

// addressEnvelopes returns a copy of envelope for each of the first serverCount servers.
func addressEnvelopes(serverCount int, envelope requestEnvelope) []requestEnvelope {
	envelopes := slices.Repeat([]requestEnvelope{envelope}, serverCount)
	for server := range envelopes {
		envelopes[server].server = server
	}
	return envelopes
}

func (c *connection) restoreMetadataServer(server int, statuses []bootStatus) error {
	if statuses[server].IsRestored {
		return nil
	}
	other, boot := getBackupServer(server), statuses[server].Record.Boot
	replies, err := c.sendEnvelopes([]requestEnvelope{{server: other, Command: exportBackupCommand, Boot: boot}})
	if err != nil {
		return err
	}
	restore := requestEnvelope{server: server, Command: restoreBackupCommand, Boot: boot, Incarnation: replies[0].Incarnation, Changes: replies[0].Changes}
	if replies[0].Status == inactiveStatus {
		if server != 0 { // metadata0 has restarted. The announcement finds it inactive, and begins again.
			return nil
		}
		current := slices.Clone(statuses)
		current[other] = *replies[0].BootStatus
		if err := c.prepareStartWithoutBackup(current); err != nil {
			return err
		}
		restore.Incarnation, restore.Changes = boot, []changeBatch{{Last: stamp{Boot: boot}}, {}}
	}
	_, err = c.sendEnvelopes([]requestEnvelope{restore})
	return err
}

// prepareStartWithoutBackup returns an error if a server may have lost changes, because no server knows which.
func (c *connection) prepareStartWithoutBackup(statuses []bootStatus) error {
	var flushes []requestEnvelope
	for server, status := range statuses {
		if status.IsActive && server >= MetadataServerCount {
			flushes = append(flushes, requestEnvelope{server: server, Command: flushCommand, Boot: status.Record.Boot})
		} else if status.Record.NeedsRepair {
			return newRecoveryError(server)
		}
	}
	_, err := c.sendEnvelopes(flushes)
	return err
}

func newRecoveryError(server int) error {
	const format = `%s did not stop cleanly, and both metadata servers have restarted; stop all servers and run "stripefs recover"`
	return &describedErrno{fmt.Sprintf(format, GetServerName(server)), syscall.EUCLEAN}
}
