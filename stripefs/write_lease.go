package stripefs

import (
	"slices"
	"syscall"
	"time"
)

// A writer that dies between its data and its size leaves bytes beyond the size, which the hole of a later write must
// not show. So a client of restartable servers first announces each write to the file's metadata server. A write
// extends the size over another announced one only after that writer has sent a later request, which makes the two
// concurrent, or after its lease has expired and the bytes beyond the size have been discarded. A discard is a truncate
// to the current size, so a writer that was only slow repeats its write: the lease affects only speed.

const writeLeaseDuration = 2 * time.Second

// keepSizeLength as the Length of an opBeginTruncate replaces its Offset by the current size.
const keepSizeLength = -1

// writeKey has the range, so that the lease of a failed write outlives its client's next write.
type writeKey struct {
	_ struct{} `cbor:",toarray"`
	// ClientID is empty before the announcement.
	ClientID   string
	Start, End int64
}

type announcedWrite struct {
	_            struct{} `cbor:",toarray"`
	Key          writeKey
	File         Entry
	HasDiscarded bool
}

// writeLease is an announced write that has not set its size. Its indexes are those of the changeLog.
type writeLease struct {
	_                                   struct{} `cbor:",toarray"`
	AnnouncementIndex, LastRequestIndex uint64
	Expiry                              time.Time
}

// beginWrite makes the client's requests part of a write, until endCall of the result.
func (c *Client) beginWrite(file Entry, offset int64, length int) *clientNetwork {
	network, _ := c.network.(*clientNetwork)
	if network == nil || network.isPlain || network.attempt.Call.Kind != 0 {
		return nil
	}
	network.write = &announcedWrite{Key: writeKey{Start: offset, End: offset + int64(length)}, File: file}
	return network
}

// announceWrite precedes the first request of the write in progress.
func (n *clientNetwork) announceWrite() error {
	if n.write == nil || n.write.Key.ClientID != "" {
		return nil
	}
	n.write.Key.ClientID, n.accesses = n.getClientID(), nil
	replies, err := n.callServers([]requestEnvelope{{server: n.write.File.ID.GetServer(), Command: announceWriteCommand, Write: n.write}})
	n.writers = replies[0].Writers
	return err
}

// sendUnderLease is sendStep, and waits for the writes that overlap the hole of the one in progress.
func (n *clientNetwork) sendUnderLease(envelopes []requestEnvelope) ([]responseEnvelope, error) {
	for backoff := initialBackoff; ; backoff = min(2*backoff, maximumBackoff) {
		switch replies, err := n.sendStep(envelopes); {
		case err != nil:
			return nil, err
		case replies[0].Status == leaseHeldStatus:
			n.Network.Sleep(backoff)
		case replies[0].Status == leaseExpiredStatus:
			sibling := &clientNetwork{connection: n.connection}
			sibling.attempt.KeepsSize, n.write.HasDiscarded = true, true
			if err := (&Client{network: sibling}).Truncate(n.write.File, MaximumFileSize); err != nil {
				return nil, err
			}
		default:
			return replies, nil
		}
	}
}

func (s *restartableServer) renewLease(write *announcedWrite, isAnnouncement bool) writeLease {
	lease := s.leases.groups[write.File.ID][write.Key]
	if lease.LastRequestIndex, lease.Expiry = s.log.last.Index+1, s.host.Now().Add(writeLeaseDuration); isAnnouncement {
		lease.AnnouncementIndex = lease.LastRequestIndex
	}
	s.leases.setValue(write.File.ID, write.Key, lease)
	return lease
}

// checkLeases returns executedStatus if write is nil, or may extend the size.
func (s *restartableServer) checkLeases(write *announcedWrite) (status replyStatus, err error) {
	if write == nil {
		return executedStatus, nil
	}
	own := s.renewLease(write, false)
	if write.HasDiscarded || len(s.leases.groups[write.File.ID]) == 1 {
		return executedStatus, nil
	}
	out, err := s.callHandler(request{Operation: opGetSize, ID: write.File.ID})
	if getErrno(err) == syscall.ESTALE {
		return executedStatus, nil
	}
	for key, other := range s.leases.groups[write.File.ID] {
		overlapsHole := err == nil && max(key.Start, out.Size) < min(key.End, write.Key.Start)
		if !overlapsHole || other.LastRequestIndex > own.AnnouncementIndex {
			continue
		}
		if s.host.Now().Before(other.Expiry) {
			return leaseHeldStatus, nil
		}
		status = leaseExpiredStatus
	}
	return status, err
}

// releaseLease follows the request in of write, which may be nil.
func (s *restartableServer) releaseLease(write *announcedWrite, in *request, out *response) {
	hasSetSize := in.Operation == opExtendSize && out.Errno == 0 && out.Generation <= in.Generation
	if write != nil && (hasSetSize || syscall.Errno(out.Errno) == syscall.ESTALE) {
		s.leases.deleteValue(write.File.ID, write.Key)
	}
}

// mayReadUntrimmedBytes reports whether in ends a read during a truncate, whose size may cover the bytes of an unfinished write.
func (s *restartableServer) mayReadUntrimmedBytes(envelope *requestEnvelope, in *request) bool {
	isRead := func(access chunkAccess) bool { return access.Kind == readAccess && access.Chunk == in.ID }
	if in.Operation != opGetSize || len(s.leases.groups[in.ID]) == 0 || !slices.ContainsFunc(envelope.Accesses, isRead) {
		return false
	}
	for _, holder := range s.lockHolders.groups[noGroup] {
		if holder.Attempt.Call.File.ID == in.ID {
			return true
		}
	}
	return false
}
