package stripefs

import (
	"encoding/binary"
	"hash/crc32"
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// This file frames the records of the log without the SDK: a CRC-32, the payload's length and the payload.

func computeRecordSum(lengthField, payload []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(lengthField), crc32.IEEETable, payload)
}

func appendOwnRecord(records, payload []byte) []byte {
	lengthField := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	return append(append(binary.BigEndian.AppendUint32(records, computeRecordSum(lengthField, payload)), lengthField...), payload...)
}

func buildOwnReplayPhase(servers []string, applyRecord func(local disk.Disk, payload []byte) error) task.Phase {
	return task.Phase{Name: "stripefs-replay-own-log", Keys: servers, Run: func(context task.Context, key string) error {
		server, _ := strconv.Atoi(key)
		local, header := context.GetDisk(server), make([]byte, 8)
		for offset := int64(0); ; {
			count, err := local.ReadAt(logPath, header, offset)
			length := binary.BigEndian.Uint32(header[4:])
			if count < len(header) || length > maximumLogSize {
				return ignoreNotFound(err)
			}
			payload := make([]byte, length)
			count, err = local.ReadAt(logPath, payload, offset+int64(len(header)))
			if count < len(payload) || computeRecordSum(header[4:], payload) != binary.BigEndian.Uint32(header) {
				return err
			}
			if err := applyRecord(local, payload); err != nil {
				return err
			}
			offset += int64(len(header) + len(payload))
		}
	}}
}
