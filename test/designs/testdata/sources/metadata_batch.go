package stripefs

// sizeBatch holds the changes to the size of a file, which only a sync stores.
type sizeBatch struct {
	pendingSize    int64
	hasPendingSize bool
}

func (state *inodeState) deferSize(size int64) {
	state.pendingSize, state.hasPendingSize, state.peakSize = size, true, max(state.peakSize, size)
}

// getCurrentSize returns the pending size of a file, or the stored one if there is none.
func (s *metadataServer) getCurrentSize(id ID) (int64, error) {
	if state := s.inodes[id]; state != nil && state.hasPendingSize {
		return state.pendingSize, nil
	}
	return readSize(s.disk, id)
}

// flushSize stores the pending size, unless the inode has it already.
func (s *metadataServer) flushSize(id ID, state *inodeState) error {
	storedSize, err := readSize(s.disk, id)
	if err != nil || !state.hasPendingSize || state.pendingSize == storedSize {
		return err
	}
	return s.writeSize(id, state.pendingSize, state)
}
