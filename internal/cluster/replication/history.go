package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// After the restore of a backup, the group reuses the terms and indexes of the history that it has abandoned, so Raft
// cannot recognize a disk of that history. Each member therefore keeps a record of the latest terms of its log, which
// outlasts snapshots, and ignores a peer whose record contradicts its own.

// maximumTermRecordCount bounds the records, which are part of each Update.
const maximumTermRecordCount = 128

// TermRecord describes the entries of one term in a log. A list of them omits no term after its first.
type TermRecord struct {
	_                struct{} `cbor:",toarray"`
	Term, FirstIndex uint64
	// LeaderNonce is the Config.Nonce of the term's leader, or 0 until the log has a command of that term.
	LeaderNonce uint64
	// IsPartial means that FirstIndex is that of a snapshot, before which the term may have begun.
	IsPartial bool
}

// recordTerms returns the records of a log after entries have replaced its end. It does not modify records.
func recordTerms(records []TermRecord, entries []*raftpb.Entry) []TermRecord {
	if len(entries) == 0 {
		return records
	}
	records = truncateTerms(records, entries[0].GetIndex()-1)
	for _, entry := range entries {
		if data, last := entry.GetData(), len(records)-1; len(data) == 0 {
			records = append(records, TermRecord{Term: entry.GetTerm(), FirstIndex: entry.GetIndex()})
		} else if last >= 0 && records[last].Term == entry.GetTerm() && len(data) >= len(requestID{}) {
			records[last].LeaderNonce = binary.BigEndian.Uint64(data)
		}
	}
	return records[max(0, len(records)-maximumTermRecordCount):]
}

// truncateTerms returns a copy of the records of the entries up to lastIndex.
func truncateTerms(records []TermRecord, lastIndex uint64) []TermRecord {
	return slices.DeleteFunc(slices.Clone(records), func(record TermRecord) bool { return record.FirstIndex > lastIndex })
}

// contradictsLog reports whether a term of the log that e describes cannot belong to one history with the log of other.
func (e *Envelope) contradictsLog(other *Envelope) bool {
	// Committed entries are equal. So are those that a later leader has sent.
	sharedIndex := min(e.CommitIndex, other.CommitIndex)
	if other.Position.Term >= e.Term {
		sharedIndex = min(e.CommitIndex, other.Position.Index)
	}
	return slices.ContainsFunc(e.Terms, func(record TermRecord) bool {
		index := slices.IndexFunc(other.Terms, func(candidate TermRecord) bool { return candidate.Term == record.Term })
		if index < 0 {
			return len(other.Terms) > 0 && other.Terms[0].FirstIndex <= record.FirstIndex && record.FirstIndex <= sharedIndex
		}
		peer := other.Terms[index]
		return peer.FirstIndex < record.FirstIndex && !record.IsPartial || record.FirstIndex < peer.FirstIndex && !peer.IsPartial ||
			peer.LeaderNonce != record.LeaderNonce && peer.LeaderNonce != 0 && record.LeaderNonce != 0
	})
}

// hasOtherHistory reports whether the sender's log contradicts that of the node.
func (n *Node) hasOtherHistory(envelope *Envelope) bool {
	own := &Envelope{Term: n.log.hardState.Term, Position: n.log.getPosition(), CommitIndex: n.log.hardState.Commit, Terms: n.log.terms}
	isConflicting, sender := own.contradictsLog(envelope) || envelope.contradictsLog(own), &n.peers[envelope.From]
	if isConflicting && !sender.isConflictLogged {
		sender.isConflictLogged = true
		n.config.Logger.Error("the ledger contradicts that of a peer; stop the coordinator whose directory has a history that a restore "+
			"abandoned, and remove its DIR/ledger", "peer", n.members[envelope.From].Address)
	}
	return isConflicting
}
