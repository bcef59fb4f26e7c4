package stripefs

import (
	"encoding/binary"
	"errors"

	"lakemoor.example/crashcut/sdk/disk"
)

func (s *storageServer) startLog(isNewDisk bool) error {
	if !s.guarantees.HidesStaleData || !s.guarantees.ZeroesCutPage {
		return errors.New("the storage log needs a model that never exposes stale data")
	}
	return errors.Join(s.configureLengthTracking(isNewDisk), s.log.openLog(s.disk))
}

// logChange records a write of data at offset or, if data is empty, a trim to offset.
func (s *storageServer) logChange(id ID, offset int64, data []byte) {
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id)), uint64(offset))
	s.log.appendRecord(append(header, data...))
}

func applyChunkRecord(local disk.Disk, payload []byte) error {
	path, offset, data := getChunkPath(ID(binary.BigEndian.Uint64(payload))), int64(binary.BigEndian.Uint64(payload[8:])), payload[16:]
	if len(data) == 0 {
		return ignoreNotFound(local.Trim(path, offset))
	}
	if err := createIfAbsent(local, path); err != nil {
		return err
	}
	return local.WriteAt(path, data, offset)
}
