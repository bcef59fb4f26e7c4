package replication

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// requestID marks a log entry or a read as one request of one process: a nonce and a sequence number.
type requestID [16]byte

// requests tracks the proposals and reads that wait for an answer.
type requests struct {
	sequenceNumber uint64
	// proposals is in log order. The entries of its tail are in unsubmitted until the next Flush.
	proposals   []proposal
	unsubmitted []*raftpb.Entry
	reads       []*readBatch
}

type proposal struct {
	id     requestID
	finish func(result any, err error)
}

// readBatch is the reads that arrived between two calls of Flush. They share one ReadIndex round.
type readBatch struct {
	id        requestID
	callbacks []func(error)
	isClosed  bool
	// index is the commit index that the leader confirmed, or 0.
	index                   uint64
	retryTick, deadlineTick int
}

func (n *Node) newRequestID() (id requestID) {
	n.sequenceNumber++
	binary.BigEndian.PutUint64(id[:8], n.config.Nonce)
	binary.BigEndian.PutUint64(id[8:], n.sequenceNumber)
	return id
}

// Propose appends command to the log, and calls finish once with the result of StateMachine.Apply or
// with an error.
func (n *Node) Propose(command []byte, finish func(result any, err error)) {
	if n.leadingTerm == 0 {
		finish(nil, ErrNotLeader)
		return
	}
	id := n.newRequestID()
	n.proposals = append(n.proposals, proposal{id, finish})
	n.unsubmitted = append(n.unsubmitted, &raftpb.Entry{Data: slices.Concat(id[:], command)})
}

// Read calls finish once: with nil when the state machine has every command that was committed before
// the call, or with ErrNoQuorum. It relies on a round of messages to a quorum, not on clocks.
func (n *Node) Read(finish func(error)) {
	if len(n.reads) == 0 || n.reads[len(n.reads)-1].isClosed {
		n.reads = append(n.reads, &readBatch{id: n.newRequestID(), retryTick: n.tick, deadlineTick: n.tick + readTimeoutTicks})
	}
	batch := n.reads[len(n.reads)-1]
	batch.callbacks = append(batch.callbacks, finish)
}

func (n *Node) submitRequests() {
	if entries := n.unsubmitted; len(entries) > 0 {
		n.unsubmitted = nil
		if err := n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(toRaftID(n.slot)), Entries: entries}); err != nil {
			acceptedCount := len(n.proposals) - len(entries)
			dropped := slices.Clone(n.proposals[acceptedCount:])
			n.proposals = n.proposals[:acceptedCount]
			for _, proposal := range dropped {
				proposal.finish(nil, err)
			}
		}
	}
	// A sole voter would answer ReadIndex before it has committed an entry of its own term.
	canRead := n.raft != nil && (len(n.members) > 1 || n.leadingTerm != 0)
	for _, batch := range n.reads {
		batch.isClosed = true
		if canRead && batch.index == 0 && n.tick >= batch.retryTick {
			batch.retryTick = n.tick + readRetryTicks
			n.raft.ReadIndex(batch.id[:])
		}
	}
}

// parseEntry returns a nil payload for the first entry of a leader, which is shorter than a requestID.
func parseEntry(entry *raftpb.Entry) (id requestID, payload []byte, isReplacement bool) {
	data := entry.GetData()
	if len(data) < len(id) {
		return id, nil, false
	}
	return requestID(data), data[len(id):], binary.BigEndian.Uint64(data[8:]) == replacementSequenceNumber
}

func (n *Node) applyEntry(entry *raftpb.Entry) error {
	id, payload, isReplacement := parseEntry(entry)
	if payload == nil {
		return nil
	}
	if isReplacement {
		members, err := applyReplacement(n.members, payload)
		return errors.Join(err, n.mergeMembers(members))
	}
	result, err := n.config.StateMachine.Apply(entry.GetIndex(), payload)
	if err == nil && len(n.proposals) > 0 && n.proposals[0].id == id {
		finish := n.proposals[0].finish
		n.proposals = n.proposals[1:]
		finish(result, nil)
	}
	return err
}

func (n *Node) failProposals(err error) {
	failed := n.proposals
	n.proposals, n.unsubmitted = nil, nil
	for _, proposal := range failed {
		proposal.finish(nil, err)
	}
}

func (n *Node) finishReads(confirmations []raft.ReadState) {
	for _, confirmation := range confirmations {
		for _, batch := range n.reads {
			if batch.index == 0 && string(batch.id[:]) == string(confirmation.RequestCtx) {
				batch.index = confirmation.Index
			}
		}
	}
	n.removeReads(nil, func(batch *readBatch) bool { return batch.index != 0 && batch.index <= n.applied.Index })
}

func (n *Node) expireReads() {
	n.removeReads(ErrNoQuorum, func(batch *readBatch) bool { return n.tick >= batch.deadlineTick })
}

// removeReads finishes the batches for which isFinished holds with err.
func (n *Node) removeReads(err error, isFinished func(*readBatch) bool) {
	var callbacks []func(error)
	n.reads = slices.DeleteFunc(n.reads, func(batch *readBatch) bool {
		if !isFinished(batch) {
			return false
		}
		callbacks = append(callbacks, batch.callbacks...)
		return true
	})
	for _, finish := range callbacks {
		finish(err)
	}
}
