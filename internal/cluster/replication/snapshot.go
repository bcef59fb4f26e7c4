package replication

// BeginSnapshot returns nil unless the log has grown enough. Otherwise it returns a function that
// writes a snapshot of the present state, and may run concurrently with the node. The caller passes
// its result to FinishSnapshot. Both are called directly after Flush.
func (n *Node) BeginSnapshot() func() (Snapshot, error) {
	if n.appliedSize < max(n.config.SnapshotThreshold, len(n.log.snapshot.Data)) {
		return nil
	}
	n.appliedSize = 0
	position, encode, storage := n.applied, n.config.StateMachine.Capture(), n.config.Storage
	return func() (Snapshot, error) {
		data, err := encode()
		if err != nil {
			return Snapshot{}, err
		}
		snapshot := Snapshot{Position: position, Data: data}
		return snapshot, storage.WriteSnapshot(snapshot)
	}
}

// FinishSnapshot removes the log entries that a written snapshot replaces. An error stops the node.
func (n *Node) FinishSnapshot(snapshot Snapshot) error {
	previousIndex := n.log.snapshot.Position.Index
	if snapshot.Position.Index <= previousIndex {
		return nil // The leader has sent a later one meanwhile.
	}
	if err := n.saveUpdate(Update{Snapshot: snapshot.Position}); err != nil {
		return err
	}
	n.log.snapshot = snapshot
	// Memory keeps the last quarter of the replaced entries, for followers that are slightly behind.
	index := snapshot.Position.Index
	return n.log.Compact(index - (index-previousIndex)/4)
}
