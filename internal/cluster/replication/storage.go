package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Storage is a node's disk. A method returns nil only when its effect is durable.
type Storage interface {
	// Save applies update atomically.
	Save(update Update) error
	// WriteSnapshot stores data for a later Update.Snapshot to name. It may run concurrently with Save.
	WriteSnapshot(snapshot Snapshot) error
	// GetSaveDuration estimates the duration of the next Save. It does not run concurrently with Save.
	GetSaveDuration() time.Duration
}

// Snapshot is the state machine after the entry at Position.
type Snapshot struct {
	Position Position
	Data     []byte
}

// HardState is raftpb.HardState as a value.
type HardState struct {
	Term   uint64 `json:"term"`
	Vote   uint64 `json:"vote"`
	Commit uint64 `json:"commit"`
}

// Origin says how a disk has obtained its log.
type Origin int

// The origins. With any but Emptied, the log may be empty without a loss.
const (
	Emptied Origin = iota // The disk has joined an existing group, and has never caught up.
	// Founding means that the disk has the initial state of a new cluster, which empty coordinators may copy.
	Founding
	Established
)

// Update is one atomic change of a Storage, applied in the order of its fields.
type Update struct {
	Slot      int
	Members   []Member
	HardState HardState
	Origin    Origin
	// Snapshot, unless its index is 0, names a written snapshot, which replaces the entries up to it.
	Snapshot Position
	// DiscardsLog removes the entries after Snapshot too.
	DiscardsLog bool
	// Entries replace the log from the index of the first one on.
	Entries []*raftpb.Entry
}

// State is the content of a Storage. An empty one has no Members.
type State struct {
	// ClusterID is empty for an empty Disk, and up to version 4 of its format.
	ClusterID string
	Slot      int
	Members   []Member
	HardState HardState
	Snapshot  Snapshot
	Origin    Origin
	// Entries directly follow Snapshot.
	Entries []*raftpb.Entry
}

// ReplayEntries passes each command after s.Snapshot to apply, whether or not it is known to be committed. It returns
// the end of the log, and the members at that position.
func (s State) ReplayEntries(apply func(index uint64, command []byte) error) (Position, []Member, error) {
	position, members := s.Snapshot.Position, s.Members
	for _, entry := range s.Entries {
		var err error
		if _, payload, isReplacement := parseEntry(entry); isReplacement {
			members, err = applyReplacement(members, payload)
		} else if payload != nil {
			err = apply(entry.GetIndex(), payload)
		}
		if err != nil {
			return position, nil, fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
		}
		position = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	return position, members, nil
}

// memoryLog mirrors a Storage for the Raft library.
type memoryLog struct {
	*raft.MemoryStorage
	confState *raftpb.ConfState
	hardState HardState
	// snapshot is kept outside MemoryStorage, which would copy the data on each access.
	snapshot Snapshot
}

func newMemoryLog(state State) (*memoryLog, error) {
	log := &memoryLog{MemoryStorage: raft.NewMemoryStorage(), confState: newConfState(len(state.Members)), hardState: state.HardState}
	// A change of the commit index alone is not saved, so it may be behind the snapshot.
	log.hardState.Commit = max(log.hardState.Commit, state.Snapshot.Position.Index)
	if state.Snapshot.Position.Index > 0 {
		if err := log.installSnapshot(state.Snapshot); err != nil {
			return nil, err
		}
	}
	return log, log.Append(state.Entries)
}

// InitialState implements raft.Storage.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.hardState.Term), Vote: new(l.hardState.Vote), Commit: new(l.hardState.Commit)}, l.confState, nil
}

// Snapshot implements raft.Storage.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Data: l.snapshot.Data, Metadata: l.newMetadata(l.snapshot.Position)}, nil
}

func (l *memoryLog) newMetadata(position Position) *raftpb.SnapshotMetadata {
	return &raftpb.SnapshotMetadata{ConfState: l.confState, Index: new(position.Index), Term: new(position.Term)}
}

// installSnapshot replaces the whole log.
func (l *memoryLog) installSnapshot(snapshot Snapshot) error {
	l.snapshot = snapshot
	return l.ApplySnapshot(&raftpb.Snapshot{Metadata: l.newMetadata(snapshot.Position)})
}

func (l *memoryLog) getPosition() Position {
	// MemoryStorage fails only for an index outside the log.
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return Position{Term: term, Index: index}
}
