package blobstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/coalesce"
)

// A record of the journal is a checksum of its remainder, the length of an encoded blob, its hash, and that blob.
const (
	lengthOffset      = 8
	hashOffset        = lengthOffset + 4
	recordHeaderBytes = hashOffset + len(digest.Hash{})
	// checkpointDelay lets the kernel write the files of a segment first, so that their syncs cost little.
	checkpointDelay = 40 * time.Second
)

// journal is a write-ahead log that makes concurrently stored small copies durable with one sync. Their own
// files are synced later; see journal/blob-distribution.md. It is safe for concurrent use.
type journal struct {
	directory string
	appends   *coalesce.Queue[probe, struct{}]
	// replayError describes the segments that openJournal could not read or sync.
	replayError error

	mutex sync.Mutex
	// file, unless nil, is that of the last segment.
	file     *os.File
	segments []*segment
}

type segment struct {
	path      string
	hashes    []digest.Hash
	writtenAt time.Time
}

// openJournal passes each intact record to restoreCopy. A segment that cannot be read stays until the next start.
func openJournal(directory string, restoreCopy func(digest.Hash, []byte)) (*journal, error) {
	j := &journal{directory: directory}
	j.appends = coalesce.NewQueue(math.MaxInt, j.appendRecords)
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		current := &segment{path: filepath.Join(directory, entry.Name()), writtenAt: time.Now()}
		if err := current.replayRecords(restoreCopy); err != nil {
			j.replayError = errors.Join(j.replayError, err)
		} else {
			j.segments = append(j.segments, current)
		}
	}
	return j, err
}

// replayRecords stops at a torn record, which was never acknowledged.
func (s *segment) replayRecords(restoreCopy func(digest.Hash, []byte)) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	syncErr := file.Sync() // The previous process may have ended before its sync.
	for buffer := make([]byte, recordHeaderBytes+maximumInlineBytes); ; {
		record := buffer[:recordHeaderBytes]
		if _, err = io.ReadFull(file, record); err == nil {
			record = buffer[:recordHeaderBytes+int(min(binary.LittleEndian.Uint32(record[lengthOffset:]), maximumInlineBytes))]
			_, err = io.ReadFull(file, record[recordHeaderBytes:])
		}
		if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
			return err
		} else if err != nil || binary.LittleEndian.Uint64(record) != xxh3.Hash(record[lengthOffset:]) {
			return syncErr
		}
		hash := digest.Hash(record[hashOffset:])
		s.hashes = append(s.hashes, hash)
		restoreCopy(hash, record[recordHeaderBytes:])
	}
}

// appendRecords implements the batches of j.appends.
func (j *journal) appendRecords(copies []probe) (_ []struct{}, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.file == nil {
		if j.file, err = os.CreateTemp(j.directory, ""); err != nil {
			return nil, err
		}
		j.segments = append(j.segments, &segment{path: j.file.Name()})
		err = durable.SyncDirectory(j.directory)
	}
	last, record := j.segments[len(j.segments)-1], make([]byte, lengthOffset)
	last.writtenAt = time.Now()
	for _, current := range copies {
		record = binary.LittleEndian.AppendUint32(record[:lengthOffset], uint32(len(current.Encoded)))
		record = append(append(record, current.Hash[:]...), current.Encoded...)
		binary.LittleEndian.PutUint64(record, xxh3.Hash(record[lengthOffset:]))
		if last.hashes = append(last.hashes, current.Hash); err == nil {
			_, err = j.file.Write(record)
		}
	}
	if err = cmp.Or(err, j.file.Sync()); err != nil {
		j.closeSegment() // No record may follow a torn one.
	}
	return make([]struct{}, len(copies)), err
}

// closeSegment requires j.mutex.
func (j *journal) closeSegment() {
	if j.file != nil {
		_ = j.file.Close() // All acknowledged records are synced.
		j.file = nil
	}
}

// removeSegments removes the segments that were last written before limit, once syncCopies has succeeded for their hashes.
// Its calls must not overlap.
func (j *journal) removeSegments(limit time.Time, syncCopies func([]digest.Hash) error) error {
	j.mutex.Lock()
	j.closeSegment()
	closed := slices.Clone(j.segments)
	j.mutex.Unlock()
	for _, oldest := range closed {
		if !oldest.writtenAt.Before(limit) {
			break
		}
		if err := syncCopies(oldest.hashes); err != nil {
			return err
		}
		if err := os.Remove(oldest.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		j.mutex.Lock()
		j.segments = j.segments[1:]
		j.mutex.Unlock()
	}
	return nil
}
