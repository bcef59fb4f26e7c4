package verified

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// A record is the CRC-32C of the next two fields, the payload's length, the payload, and zeros up to a multiple
// of headerLength. Both numbers have four big-endian bytes. No header spans two sectors, so none is torn.
const sumLength, headerLength = 4, 8

// MaximumPayloadLength limits the payload of a record.
const MaximumPayloadLength = 1 << 30

func getRecordLength(payloadLength int) int {
	return headerLength + (payloadLength+headerLength-1)/headerLength*headerLength
}

// AppendRecord appends the record of payload to records. It panics if payload exceeds MaximumPayloadLength.
func AppendRecord(records, payload []byte) []byte {
	if len(payload) > MaximumPayloadLength {
		panic(fmt.Sprintf("the payload has %d bytes, expected at most %d", len(payload), MaximumPayloadLength))
	}
	start := len(records)
	records = append(records, make([]byte, getRecordLength(len(payload)))...)
	record := records[start:][:headerLength+len(payload)]
	binary.BigEndian.PutUint32(record[sumLength:], uint32(len(payload)))
	copy(record[headerLength:], payload)
	copy(record, ComputeSum(checksum.CRC32C, record[sumLength:]))
	return records
}

// ReadRecord returns the payload of the record at offset, and the offset of the next. If there is no valid
// record, or no file, it returns nil and offset.
func ReadRecord(context task.Context, file *fsview.File, offset int64) (payload []byte, nextOffset int64, err error) {
	read := func(context task.Context) (string, error) {
		result, err := readRecordFields(context, file, offset)
		if errors.Is(err, fs.ErrNotExist) {
			return "", nil
		}
		return result, err
	}
	var result string
	if hasLazyDisks(context) {
		result, err = getClassContext(context).EvaluateRecord("verified.record/"+strconv.FormatInt(offset, 10)+"/"+file.Key, read)
	} else {
		result, err = read(context)
	}
	if result == "" || err != nil {
		return nil, offset, err
	}
	payload = []byte(result[len(validPrefix)+headerLength-sumLength:])
	return payload, offset + int64(getRecordLength(len(payload))), nil
}

func readRecordFields(context task.Context, file *fsview.File, offset int64) (string, error) {
	if hasHeader, err := file.IsSizeAtLeast(context, offset+headerLength); !hasHeader || err != nil {
		return "", err
	}
	header, err := readBytes(context, file, offset, headerLength)
	if len(header) < headerLength || header == zeroPage[:headerLength] || err != nil {
		return "", err
	}
	length := headerLength - sumLength + int64(binary.BigEndian.Uint32([]byte(header[sumLength:])))
	return rangeQuery{file, offset + sumLength, length, checksum.CRC32C, checksum.Sum(header[:sumLength]), true, true}.readRange(context)
}

// ScanRecords calls visit for each record before the first invalid one, and returns the offset after them. The class
// engine runs the caller once per number of valid records, so a long log is cheaper to replay with NewReplayPhase.
func ScanRecords(context task.Context, file *fsview.File, visit func(payload []byte) error) (endOffset int64, err error) {
	return scanBatch(context, file, 0, math.MaxInt, visit)
}

// scanBatch is ScanRecords for at most recordCount records from offset on.
func scanBatch(context task.Context, file *fsview.File, offset int64, recordCount int, visit func([]byte) error) (int64, error) {
	for range recordCount {
		payload, nextOffset, err := ReadRecord(context, file, offset)
		if nextOffset == offset {
			return offset, err
		}
		if err := visit(payload); err != nil {
			return offset, err
		}
		offset = nextOffset
	}
	return offset, nil
}

// Log names a file of records on a server's disk.
type Log struct {
	Server int
	Path   string
}

// getBatchSize returns the number of records that a task replays. The class engine is fastest with one, and later
// batches grow, so that a log of any length stays within task.MaximumRounds. Production uses the same batches, because they decide
// the order between logs and the disk calls of a task.
func getBatchSize(round int) int {
	const doublingInterval = 64
	return 1 << (max(0, round-task.MaximumRounds*3/4) / doublingInterval)
}

// NewReplayPhase returns a recovery phase that calls applyRecord for each record of logs, up to the first invalid
// one of each. The records of one log are applied in order, and those of different logs are interleaved.
func NewReplayPhase(name string, logs []Log, applyRecord func(context task.Context, log Log, payload []byte) error) task.Phase {
	// A key is the log's index, the round, the offset, and a hash of the previous record. The hash keeps the
	// generations of a reused log in separate tasks.
	const keyFormat = "%d %d %d %d"
	phase := task.Phase{Name: name, Layer: task.Filesystem, Run: func(context task.Context, key string) error {
		var (
			logIndex, round int
			offset          int64
			hash            uint64
		)
		if _, err := fmt.Sscanf(key, keyFormat, &logIndex, &round, &offset, &hash); err != nil {
			return err
		}
		log, batchSize, recordCount := logs[logIndex], getBatchSize(round), 0
		_, err := scanBatch(context, OpenDiskFile(context, log.Server, log.Path), offset, batchSize, func(payload []byte) error {
			// The spawn comes first, so that the decisions of applyRecord do not enter the condition of every later task.
			recordCount, offset = recordCount+1, offset+int64(getRecordLength(len(payload)))
			if recordCount == batchSize {
				context.Spawn(name, fmt.Sprintf(keyFormat, logIndex, round+1, offset, xxh3.Hash(payload)))
			}
			return applyRecord(context, log, payload)
		})
		return err
	}}
	for index := range logs {
		phase.Keys = append(phase.Keys, fmt.Sprintf(keyFormat, index, 0, 0, 0))
	}
	return phase
}
