package stripefs

import (
	"cmp"
	"slices"
	"syscall"
)

// The server's side of the protocol that locking_call.go describes. A request outside a locking call is an attempt with one step.

type cachedResponse struct {
	_         struct{} `cbor:",toarray"`
	Message   []byte
	Access    *chunkAccess
	Boots     *bootVerifiers
	IsAborted bool
}

// lockHolder is an attempt that holds locks on this server.
type lockHolder struct {
	_       struct{} `cbor:",toarray"`
	Attempt callAttempt
	// LockedIDs has the request.ID of each lock.
	LockedIDs []ID
	// TrimmedSize is the file size to which a truncate trims the chunks.
	TrimmedSize int64
}

// executeOnce executes a step of an attempt, or repeats its response.
func (s *restartableServer) executeOnce(envelope *requestEnvelope, reply *responseEnvelope) error {
	id, in := envelope.Attempt.ID, decodeMessage[request](envelope.message)
	if s.runningClients[id.ClientID] {
		if err := s.host.WaitUntil(func() bool { return !s.runningClients[id.ClientID] }); err != nil {
			return handlerError{err}
		}
	}
	s.runningClients.addValue(id.ClientID)
	defer delete(s.runningClients, id.ClientID)
	cached, isCached := s.responses.groups[id.ClientID][envelope.Step]
	switch last := s.attempts.groups[noGroup][id.ClientID]; {
	case last > id.Sequence:
		reply.Status = attemptEndedStatus
	case last == id.Sequence && isCached:
		reply.message, reply.Access, reply.Boots, reply.IsAborted = cached.Message, cached.Access, cached.Boots, cached.IsAborted
	case s.isLate(envelope, in):
		reply.Status = lateStatus
	default:
		if err := s.executeStep(envelope, in, reply); err != nil {
			return err
		}
	}
	if in.Operation == opBeginTruncate {
		reply.Writers = s.listWriters(in.ID, 0, MaximumFileSize, id.ClientID)
	} else if write := envelope.Write; in.Operation == opExtendSize && write != nil && hasRaisedSize(in, reply) {
		reply.Writers, reply.WriterServers = s.listWriters(in.ID, 0, MaximumFileSize, id.ClientID), s.listWriterServers(write.File, id.ClientID)
	} else if in.Operation == opExtendSize && write != nil {
		reply.Writers = s.listWriters(in.ID, write.Key.Start, write.Key.End, id.ClientID)
	} else if isRename(in) && reply.Status == executedStatus {
		reply.Writers = s.listEntryWriters(getRenamedEntry(in, decodeMessage[response](reply.message)))
	}
	if len(s.lockHolders.groups) > 0 && decodeMessage[response](reply.message).getError() == syscall.EAGAIN { //nolint:errorlint // It is unwrapped.
		for _, holder := range sortValuesByKey(s.lockHolders.groups[noGroup]) {
			if slices.Contains(holder.LockedIDs, in.ID) || slices.Contains(holder.LockedIDs, in.NewID) {
				reply.Holders = append(reply.Holders, holder.Attempt)
			}
		}
	}
	return nil
}

func (s *restartableServer) executeStep(envelope *requestEnvelope, in *request, reply *responseEnvelope) error {
	execute, lastChange := s.executeOnStorage, s.log.last
	if s.isMetadataServer() {
		execute = s.executeOnMetadata
	}
	// The answer to a request that can change a file is final even if it has not, because a copy of it may arrive later.
	canChange := s.isMetadataServer() && len(listChangedPaths(in)) > 0
	if reply.IsAborted = s.isAbortable(envelope, in); reply.IsAborted {
		reply.message = encodeValue(&response{Errno: uint32(syscall.EAGAIN)})
	} else if err := execute(envelope, in, reply); canChange && !envelope.MustComplete && isDiskError(err) && !stopsServer(err) {
		reply.Status, reply.message = executedStatus, encodeValue(&response{Errno: uint32(cmp.Or(getErrno(err), syscall.EIO))})
	} else if reply.Status != executedStatus || err != nil {
		return err
	}
	out := decodeMessage[response](reply.message)
	if envelope.MustComplete && isDiskError(out.getError()) {
		return out.getError() // The client or a helper repeats the step.
	}
	hasChanged := s.log.last != lastChange || !s.isMetadataServer() && in.Operation != opReadChunk
	if id := envelope.Attempt.ID; hasChanged || canChange || envelope.Attempt.Call.Kind != 0 {
		if s.attempts.groups[noGroup][id.ClientID] != id.Sequence {
			s.attempts.setValue(noGroup, id.ClientID, id.Sequence)
			s.responses.deleteGroup(id.ClientID)
		}
		cached := cachedResponse{Message: reply.message, Access: reply.Access, Boots: reply.Boots, IsAborted: reply.IsAborted}
		s.responses.setValue(id.ClientID, envelope.Step, cached)
	}
	if out.Errno == 0 {
		s.updateLocks(envelope.Attempt, in, out)
		s.noteRename(getRenamedEntry(in, out))
		s.noteConflicts(append(listChangedPaths(in), envelope.Writers...)...)
	}
	return nil
}

// isAbortable reports whether a helper asks for a lock, for the first change of an attempt, or for the replacement of a file.
func (s *restartableServer) isAbortable(envelope *requestEnvelope, in *request) bool {
	precedesChanges := !envelope.MustComplete && slices.Contains([]operation{opLockEntry, opLockMoves, opRemoveDirectory, opWriteIntent}, in.Operation)
	return envelope.IsFromHelper && (precedesChanges || s.replacesFile(in))
}

// isDiskError is false for nil, and for the errors that follow from names and locks, and for the refusal of a move.
func isDiskError(err error) bool {
	return err != nil && !slices.Contains([]syscall.Errno{
		syscall.EAGAIN, syscall.ESTALE, syscall.EXDEV, syscall.ENOENT, syscall.EEXIST, syscall.EISDIR, syscall.ENOTDIR, syscall.ENOTEMPTY,
		syscall.EXFULL,
	}, getErrno(err))
}

// updateLocks follows a successful request of attempt.
func (s *restartableServer) updateLocks(attempt *callAttempt, in *request, out *response) {
	holder := s.lockHolders.groups[noGroup][attempt.ID.ClientID]
	switch in.Operation { //nolint:exhaustive // The other operations change no lock.
	case opLockEntry, opLockMoves, opBeginTruncate:
		holder.Attempt, holder.LockedIDs, holder.TrimmedSize = *attempt, append(holder.LockedIDs, in.ID), min(in.Offset, out.Size)
	case opUnlockEntry, opUnlockMoves, opEndTruncate:
		if index := slices.Index(holder.LockedIDs, in.ID); index >= 0 {
			holder.LockedIDs = slices.Delete(holder.LockedIDs, index, index+1)
		}
	default:
		return
	}
	if len(holder.LockedIDs) == 0 {
		s.lockHolders.deleteValue(noGroup, attempt.ID.ClientID)
	} else {
		s.lockHolders.setValue(noGroup, attempt.ID.ClientID, holder)
	}
}
