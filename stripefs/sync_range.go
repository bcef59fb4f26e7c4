package stripefs

import (
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/instrument"
)

func (f fileCalls) SyncRange(offset, length int64) error {
	sync := func(client *Client) error { return client.SyncRange(f.entry, offset, length) }
	details := instrument.Call{Name: "sync_range", FileID: f.handle, Offset: offset, Length: length}
	return f.session.TraceCall(details, f.describeCall(sync))
}

// SyncRange is Sync for the size of a file and the length bytes at offset.
func (c *Client) SyncRange(file Entry, offset, length int64) error {
	err := checkRange(offset, int(length))
	if err == nil {
		_, err = c.callMetadata(request{Operation: opSyncInode, ID: file.ID})
	}
	for start := int64(0); err == nil && start < length; start += maximumTransferSize {
		exchanges, _ := newRangeExchanges(opSyncRange, file, offset+start, min(length-start, maximumTransferSize))
		err = c.callAll(exchanges)
	}
	return err
}

// syncChunkRange makes in.Length bytes at in.Offset durable. A synced length covers all bytes below it, and the name
// of a new chunk may need its own sync, so those cases sync the whole chunk.
func (s *storageServer) syncChunkRange(in *request) error {
	state := s.chunks[in.ID]
	syncer, canSyncRange := s.disk.(disk.RangeSyncer)
	if !canSyncRange || state == nil || !state.isDirty || s.tracksLength || state.isNew && !s.guarantees.SyncsCreation {
		in.Operation = opSyncChunk
		return s.handleRequest(in, &response{})
	}
	return syncer.SyncRange(getChunkPath(in.ID), in.Offset, in.Length)
}
