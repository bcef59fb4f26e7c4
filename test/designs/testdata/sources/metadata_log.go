package stripefs

import (
	"encoding/binary"
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
)

func (s *metadataServer) logSize(id ID, size int64) {
	s.log.appendRecord(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id)), uint64(size)))
}

func applySizeRecord(local disk.Disk, payload []byte) error {
	path := getInodePath(ID(binary.BigEndian.Uint64(payload)))
	if err := createIfAbsent(local, path); err != nil {
		return err
	}
	return local.SetAttribute(path, sizeAttribute, strconv.FormatUint(binary.BigEndian.Uint64(payload[8:]), 10))
}
