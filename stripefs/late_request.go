package stripefs

import (
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// The request of a dead client can arrive after another job has stored and synced something in its place. So each request
// names the last reply that its client has from that server. If a conflicting request has run since then, the
// server answers lateStatus, and only a live client sends its request again.

// conflictTracker needs no backup, because a restart closes the connections that could deliver a late request.
type conflictTracker struct {
	// conflictCount is the Index of responseEnvelope.Stamp. A read leaves it unchanged, so that equal polls get equal replies.
	conflictCount uint64
	// conflictStamps has the reply to the last request that conflicts with a local path, a fence or the write of a client.
	// No earlier entry that has been dropped is after droppedStamp.
	conflictStamps map[string]stamp
	droppedStamp   stamp
	// priority is nil unless the server waits for a resend. See resend_priority.go.
	priority *priorityGrant
	// suspendedCount is the number of requests without requestEnvelope.Priority that wait for the end of a grant.
	suspendedCount int
	// retainedMessages is ordered by expiry. See retained_messages.go.
	retainedMessages []retainedMessage
}

func (s *restartableServer) getReplyStamp() stamp {
	return stamp{Boot: s.record.Boot, Index: s.conflictCount}
}

func (s *restartableServer) noteConflicts(keys ...string) {
	if s.conflictStamps == nil {
		s.conflictStamps = map[string]stamp{}
	} else if len(s.conflictStamps) >= maximumImageCount && s.priority == nil { // The drop would make the resend late.
		clear(s.conflictStamps)
		s.droppedStamp = s.getReplyStamp()
	}
	for _, key := range keys {
		s.conflictCount++
		s.conflictStamps[key] = s.getReplyStamp()
	}
}

func (s *restartableServer) hasConflict(envelope *requestEnvelope, keys ...string) bool {
	envelope.checkedKeys = keys
	return s.droppedStamp.isAfter(envelope.LastReply) ||
		slices.ContainsFunc(keys, func(key string) bool { return s.conflictStamps[key].isAfter(envelope.LastReply) })
}

func getFenceKey(name []byte) string { return "fence " + string(name) }

// directoryRenameKey conflicts with each request whose client has resolved a path, because a server does not know the ancestors.
const directoryRenameKey = "directory rename"

func getFileRenameKey(file ID) string { return "rename " + file.String() }

func isRename(in *request) bool { return in.Operation == opRename || in.Operation == opCommitMove }

// getRenamedEntry returns the entry to which in has given a new name, or the zero Entry.
func getRenamedEntry(in *request, out *response) Entry {
	switch {
	case out.Errno != 0 || !isRename(in):
		return Entry{}
	case in.Operation == opRename:
		return out.Entry
	default:
		return in.Entry
	}
}

// noteRename takes the result of getRenamedEntry.
func (s *restartableServer) noteRename(entry Entry) {
	if entry.Kind == disk.File {
		s.noteConflicts(getFileRenameKey(entry.ID))
	}
	if entry.Kind == disk.Directory {
		s.directoryRenameCount.setValue(noGroup, struct{}{}, s.directoryRenameCount.groups[noGroup][struct{}{}]+1)
		s.noteConflicts(directoryRenameKey)
	}
}

// sendRenameConflicts follows a rename. It sends the clients with unfinished writes to the storage servers, which know no names.
func (c *Client) sendRenameConflicts() error {
	network, _ := c.network.(*clientNetwork)
	if network == nil || len(network.writers) == 0 {
		return nil
	}
	envelopes := addressEnvelopes(ServerCount, requestEnvelope{Command: noteWritersCommand, Writers: network.writers})
	return network.sendConflicts(envelopes[MetadataServerCount:])
}

// sendWriteConflicts follows each step. If envelope has ended a write, it sends those of reply.Writers that have announced theirs
// later to the storage servers of the write, because its data has named only the earlier ones. If the write has raised the size,
// it sends all of them to reply.WriterServers.
func (n *clientNetwork) sendWriteConflicts(envelope *requestEnvelope, reply *responseEnvelope) error {
	if envelope.Write == nil {
		return nil
	}
	writers, servers := reply.Writers, reply.WriterServers
	if len(servers) == 0 {
		writers = slices.DeleteFunc(slices.Clone(writers), func(clientID string) bool { return slices.Contains(n.writers, clientID) })
		for _, access := range envelope.Accesses {
			if access.Kind == writeAccess && len(writers) > 0 {
				servers = append(servers, access.Server)
			}
		}
	}
	var envelopes []requestEnvelope
	for _, server := range servers {
		envelopes = append(envelopes, requestEnvelope{server: server, Command: noteWritersCommand, Writers: writers})
	}
	return n.sendConflicts(envelopes)
}

// sendConflicts waits for each server of envelopes, even one that refuses the connection: a firewall can do that for a running server.
func (c *connection) sendConflicts(envelopes []requestEnvelope) error {
	if len(envelopes) == 0 {
		return nil
	}
	_, err := c.resendUntilResponse(c.encodeRequests(envelopes))
	return err
}

// noteRemoteConflicts precedes the update of the backup with batch. The inode of an entry, or an ancestor of its directory,
// can be on the other metadata server, whose changes arrive here before their call returns.
func (s *restartableServer) noteRemoteConflicts(batch changeBatch) {
	s.noteConflicts(s.listRemoteConflicts(batch)...)
}

func (s *restartableServer) listRemoteConflicts(batch changeBatch) (keys []string) {
	newCount := min(batch.Last.Index-min(batch.Last.Index, s.backup.last.Index), uint64(len(batch.Rows)))
	for _, change := range batch.Rows[uint64(len(batch.Rows))-newCount:] {
		if key, isLease := s.leases.decodeKey(change); isLease {
			keys = append(keys, getInodePath(key.Group))
		} else if key, isImage := s.images.decodeKey(change); isImage && strings.HasPrefix(key.Key, inodesPath) {
			keys = append(keys, key.Key)
		} else if image := new(pathImage); isImage && wire.Decode(change.Value, image) == nil {
			if entry, _ := ParseEntry(image.Attributes[entryAttribute]); entry.Kind == disk.File && entry.ID.GetServer() == s.index {
				keys = append(keys, getFileRenameKey(entry.ID))
			}
		} else if _, isRenameCount := s.directoryRenameCount.decodeKey(change); isRenameCount {
			keys = append(keys, directoryRenameKey)
		}
	}
	return keys
}

// isLate is false for a request that changes nothing, or that must complete its call.
func (s *restartableServer) isLate(envelope *requestEnvelope, in *request) bool {
	switch in.Operation { //nolint:exhaustive // See above.
	case opWriteChunk:
		return s.hasConflict(envelope, envelope.Attempt.ID.ClientID)
	case opCreateEntry:
		if !s.hasConflict(envelope, append(listChangedPaths(in), directoryRenameKey)...) {
			return false
		}
		entry, _ := ParseEntry(s.images.groups[noGroup][getEntryPath(in.ID, in.Name)].Attributes[entryAttribute])
		return entry.Kind == disk.Absent
	case opWriteIntent, opRemoveDirectory:
		return !envelope.MustComplete && !envelope.IsFromHelper && s.hasConflictDespiteLocks(envelope)
	case opCommitMove:
		return s.replacesFile(in) && !envelope.IsFromHelper && s.hasConflictDespiteLocks(envelope)
	case opRemoveEntry, opRename:
		return !in.HoldsLocks && s.hasConflict(envelope, append(s.listAffectedPaths(in), directoryRenameKey)...)
	case opBeginTruncate:
		return !in.HoldsLocks && s.hasConflict(envelope, getInodePath(in.ID), getFileRenameKey(in.ID), directoryRenameKey)
	case opExtendSize:
		keys := []string{getFileRenameKey(in.ID), directoryRenameKey}
		// Without an image the size counts as 0. A request that cannot raise the size changes nothing that another write has stored.
		if size, _ := strconv.ParseInt(s.images.groups[noGroup][getInodePath(in.ID)].Attributes[sizeAttribute], 10, 64); in.Offset > size {
			keys = append(keys, getInodePath(in.ID))
		}
		return s.hasConflict(envelope, keys...)
	default:
		return false
	}
}

// hasConflictDespiteLocks checks what the locks of names do not protect: their ancestors, and the content of their files.
func (s *restartableServer) hasConflictDespiteLocks(envelope *requestEnvelope) bool {
	keys := []string{directoryRenameKey}
	for _, file := range envelope.LockedFiles {
		keys = append(keys, getInodePath(file))
	}
	return s.hasConflict(envelope, keys...)
}

// replacesFile reports whether in is an opCommitMove that has yet to replace a file, which other clients can still write through
// their handles. An entry without an image cannot change yet.
func (s *restartableServer) replacesFile(in *request) bool {
	if in.Operation != opCommitMove {
		return false
	}
	entry, _ := ParseEntry(s.images.groups[noGroup][getEntryPath(in.ID, in.Name)].Attributes[entryAttribute])
	return entry.Kind == disk.File && entry != in.Entry
}

// listAffectedPaths adds the inodes of their files to the entries that in can change. One without an image cannot change yet.
func (s *restartableServer) listAffectedPaths(in *request) (paths []string) {
	for _, localPath := range listChangedPaths(in) {
		paths = append(paths, localPath)
		if entry, _ := ParseEntry(s.images.groups[noGroup][localPath].Attributes[entryAttribute]); entry.Kind == disk.File {
			paths = append(paths, getInodePath(entry.ID))
		}
	}
	return paths
}

// listWriters returns the clients with an unfinished write to the bytes from start to end of file, except ownID.
func (s *restartableServer) listWriters(file ID, start, end int64, ownID string) (clientIDs []string) {
	for key := range s.leases.groups[file] {
		if key.ClientID != ownID && key.Start < end && start < key.End {
			clientIDs = append(clientIDs, key.ClientID)
		}
	}
	slices.Sort(clientIDs)
	return slices.Compact(clientIDs)
}

// listWriterServers returns the storage servers of the unfinished writes to file, except those of ownID.
func (s *restartableServer) listWriterServers(file Entry, ownID string) (servers []int) {
	var isListed [ServerCount]bool
	for key := range s.leases.groups[file.ID] {
		for stripe := 0; stripe < file.Layout.StripeCount && key.ClientID != ownID; stripe++ {
			server := file.ID.getStripeServer(stripe)
			if !isListed[server] && file.Layout.getChunkOffset(stripe, key.Start) < file.Layout.getChunkOffset(stripe, key.End) {
				isListed[server], servers = true, append(servers, server)
			}
		}
	}
	slices.Sort(servers)
	return servers
}

// hasRaisedSize takes an opExtendSize and its reply.
func hasRaisedSize(in *request, reply *responseEnvelope) bool {
	out := decodeMessage[response](reply.message)
	return reply.Status == executedStatus && out.Errno == 0 && out.Generation <= in.Generation && out.Size < in.Offset
}

// listEntryWriters returns the clients with an unfinished write to a file entry, or to any file if entry is a directory.
func (s *restartableServer) listEntryWriters(entry Entry) (clientIDs []string) {
	if entry.Kind == disk.Absent {
		return nil
	}
	if entry.Kind == disk.File && entry.ID.GetServer() == s.index {
		return s.listWriters(entry.ID, 0, MaximumFileSize, "")
	}
	for _, rows := range []*rowStore{&s.log.rowStore, s.backup} {
		for encoded := range rows.values {
			if encoded[0] != s.leases.index {
				continue
			}
			if key, isLease := s.leases.decodeKey(row{Key: []byte(encoded)}); isLease && (entry.Kind == disk.Directory || key.Group == entry.ID) {
				clientIDs = append(clientIDs, key.Key.ClientID)
			}
		}
	}
	slices.Sort(clientIDs)
	return slices.Compact(clientIDs)
}
