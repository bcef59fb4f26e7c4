package replication

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// After the restore of a backup, the group reuses the terms and indexes of the history that it has abandoned, so Raft
// cannot recognize a disk of that history. Therefore:
//
//  1. The first entry of a term has the random nonce of its leader's process. A restore restarts all processes, so
//     two histories share no term that began after their last common backup.
//  2. A member keeps a record of each term of its log forever, and a snapshot travels with all records.
//  3. Each envelope has the sender's records from an index that both members have committed, and is ignored
//     if they contradict the receiver's.
//  4. A leader accepts commands only after its first entry is committed. So after the first acknowledged command, a
//     majority has a record that each abandoned log lacks. Such a log contradicts it, unless it has neither committed
//     that index nor reached that term. It then loses each election, and Raft overwrites its end.
//  5. A starting member needs a report from one of that majority (see recovery.go). So a contradicted disk never
//     completes its peer state query, and has the effect of a dead member.

// leaderNonceSize is the size in bytes of a term's first entry. Earlier releases left that entry empty.
const leaderNonceSize = 8

// TermRecord describes the entries of one term in a log. A list of them omits no term after its first.
type TermRecord struct {
	_                struct{} `cbor:",toarray"`
	Term, FirstIndex uint64
	// LeaderNonce is the Config.Nonce of the term's leader. If IsLegacy, it is 0 until the log has a command of that term.
	LeaderNonce uint64
	// IsPartial means that FirstIndex is that of a snapshot, before which the term may have begun. It implies IsLegacy.
	IsPartial bool
	// IsLegacy means that the leader used version 1 or 2 of Disk. Only such a term can be in a log that has no record of it.
	IsLegacy bool
}

// addLeaderNonces returns entries with Config.Nonce in the empty ones that the library has created for this process.
func (n *Node) addLeaderNonces(entries []*raftpb.Entry) []*raftpb.Entry {
	for index, entry := range entries {
		if len(entry.GetData()) == 0 && entry.GetTerm() > n.foreignTerm {
			entries = slices.Clone(entries)
			entries[index] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Data: binary.BigEndian.AppendUint64(nil, n.config.Nonce)}
		}
	}
	return entries
}

// recordTerms returns the records of a log after entries have replaced its end. It does not modify records.
func recordTerms(records []TermRecord, entries []*raftpb.Entry) []TermRecord {
	if len(entries) == 0 {
		return records
	}
	records = truncateTerms(records, entries[0].GetIndex()-1)
	for _, entry := range entries {
		switch data, last := entry.GetData(), len(records)-1; {
		case len(data) == leaderNonceSize:
			records = append(records, TermRecord{Term: entry.GetTerm(), FirstIndex: entry.GetIndex(), LeaderNonce: binary.BigEndian.Uint64(data)})
		case len(data) == 0:
			records = append(records, TermRecord{Term: entry.GetTerm(), FirstIndex: entry.GetIndex(), IsLegacy: true})
		case last >= 0 && records[last].Term == entry.GetTerm() && records[last].LeaderNonce == 0 && len(data) >= len(requestID{}):
			records = slices.Clone(records)
			records[last].LeaderNonce = binary.BigEndian.Uint64(data)
		}
	}
	return records
}

// truncateTerms returns the records of the entries up to lastIndex.
func truncateTerms(records []TermRecord, lastIndex uint64) []TermRecord {
	return slices.Clip(records[:sort.Search(len(records), func(index int) bool { return records[index].FirstIndex > lastIndex })])
}

// selectTerms returns the records of the entries from firstIndex on. The first one identifies all earlier entries, unless it is legacy.
func selectTerms(records []TermRecord, firstIndex uint64) []TermRecord {
	if index := len(truncateTerms(records, firstIndex)) - 1; index >= 0 && !records[index].IsLegacy {
		return records[index:]
	}
	return records
}

// findUpgradeIndex returns the index of the entry that follows the legacy terms, or 0 if there is none.
func findUpgradeIndex(records []TermRecord) uint64 {
	if index := slices.IndexFunc(records, func(record TermRecord) bool { return !record.IsLegacy }); index > 0 {
		return records[index].FirstIndex
	}
	return 0
}

// contradictsLog reports whether a term of the log that e describes cannot belong to one history with the log of other.
func (e *Envelope) contradictsLog(other *Envelope) bool {
	lastIndex := e.Position.Index
	for _, record := range slices.Backward(e.Terms) {
		hasCommand := lastIndex > record.FirstIndex
		lastIndex = record.FirstIndex - 1
		index, isShared := slices.BinarySearchFunc(other.Terms, record, func(a, b TermRecord) int { return cmp.Compare(a.Term, b.Term) })
		if isShared {
			if record.contradictsRecord(other.Terms[index]) {
				return true
			}
			continue
		}
		// Committed entries are equal, and an entry that was committed in its own term precedes those of all later terms.
		isRequired := record.FirstIndex <= min(e.CommitIndex, other.CommitIndex) || hasCommand && record.Term <= other.Position.Term
		if isRequired && (!record.IsLegacy || len(other.Terms) > 0 && other.Terms[0].FirstIndex <= record.FirstIndex) {
			return true
		}
	}
	return false
}

// contradictsRecord compares two records with the same Term.
func (r TermRecord) contradictsRecord(other TermRecord) bool {
	if !r.IsLegacy || !other.IsLegacy {
		return r != other
	}
	return other.FirstIndex < r.FirstIndex && !r.IsPartial || r.FirstIndex < other.FirstIndex && !other.IsPartial ||
		other.LeaderNonce != r.LeaderNonce && other.LeaderNonce != 0 && r.LeaderNonce != 0
}

// describeLog sets the fields of envelope that describe the node's log from termsIndex on.
func (n *Node) describeLog(envelope *Envelope, termsIndex uint64) {
	envelope.Position, envelope.CommitIndex = n.log.getPosition(), n.log.hardState.Commit
	envelope.TermsIndex, envelope.Terms = termsIndex, selectTerms(n.log.terms, termsIndex)
}

// hasOtherHistory reports whether the sender's log contradicts that of the node, which must have committed envelope.TermsIndex.
func (n *Node) hasOtherHistory(envelope *Envelope) bool {
	own := &Envelope{}
	n.describeLog(own, envelope.TermsIndex)
	isConflicting, sender := own.contradictsLog(envelope) || envelope.contradictsLog(own), &n.peers[envelope.From]
	if isConflicting && !sender.isConflictLogged {
		sender.isConflictLogged = true
		n.config.Logger.Error("the ledger contradicts that of a peer; stop the coordinator whose directory has a history that a restore "+
			"abandoned, and remove its DIR/ledger", "peer", envelope.Members[envelope.From].Address)
	}
	return isConflicting
}
