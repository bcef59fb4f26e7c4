package replication

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"lakemoor.example/crashcut/internal/base/durable"
)

const (
	diskFormatVersion = 5
	logFileName       = "log.db"
	temporarySuffix   = ".new"
	snapshotPattern   = "snapshot-%020d"
	// reserveSize is the space in bytes that is allocated past the end of the log, so that running jobs
	// still commit after another program has filled the disk.
	reserveSize = 64 << 20
)

var (
	headerBucket = []byte("header")
	headerKey    = []byte("header")
	entryBucket  = []byte("entries")
	crcTable     = crc32.MakeTable(crc32.Castagnoli)
)

// ErrInUse means that another process has the Disk open.
var ErrInUse = bbolterrors.ErrTimeout

// diskHeader is all of a State but the entries and the snapshot's data.
type diskHeader struct {
	Version   int       `json:"version"`
	ClusterID string    `json:"cluster_id"`
	Slot      int       `json:"slot"`
	Members   []Member  `json:"members"`
	HardState HardState `json:"hard_state"`
	Snapshot  Position  `json:"snapshot"`
	Origin    Origin    `json:"origin,omitempty"`
}

// Disk is a Storage in a directory: a bbolt database, and one file for the snapshot that it names.
// Every record has a checksum, because bbolt has them only for its meta pages.
type Disk struct {
	// saveDurations has those of the last two calls of Save.
	saveDurations [2]time.Duration

	directory string
	clusterID string
	database  *bbolt.DB
	snapshot  Position
	// logInfo identifies the open log, and storedSnapshot is the one that it names. CheckFiles reads them on any goroutine.
	logInfo        fs.FileInfo
	storedSnapshot atomic.Pointer[Position]
	// isDiscardDue means that the next Save replaces the whole content.
	isDiscardDue bool
	// reservedFrom is the size of the database when space was last reserved.
	reservedFrom int64
}

// OpenDisk creates or opens the storage in directory, and returns its content. It refuses that of a cluster other
// than clusterID.
func OpenDisk(directory, clusterID string) (*Disk, State, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, State{}, err
	}
	path := filepath.Join(directory, logFileName)
	if err := createDatabase(path); err != nil {
		return nil, State{}, fmt.Errorf("create %s: %w", path, err)
	}
	d := &Disk{directory: directory, clusterID: clusterID}
	// A writable open visits the pages in a goroutine of its own, where nothing can recover from a damaged one.
	state, err := readDisk(directory, checkPages)
	if err == nil && state.ClusterID != "" && state.ClusterID != clusterID {
		return nil, State{}, fmt.Errorf("%s belongs to the cluster %s, and the credential to %s; "+
			"pass that cluster's credential, or an empty data directory", directory, state.ClusterID, clusterID)
	}
	if err == nil {
		d.database, err = openDatabase(path, false)
	}
	switch {
	case errors.Is(err, ErrInUse), errors.Is(err, fs.ErrPermission):
		return nil, State{}, fmt.Errorf("open %s, which no other coordinator may use: %w", path, err)
	case err != nil:
		return nil, State{}, fmt.Errorf("read %s: %w; if the other coordinators are intact, remove this directory and start again", directory, err)
	}
	d.logInfo, err = os.Stat(path)
	if state.Snapshot.Position.Index > 0 {
		// A snapshot that was just copied from a backup may be only in the page cache.
		err = errors.Join(err, durable.SyncFileSystem(directory))
	}
	// bbolt syncs the file, but not its name.
	if err := errors.Join(err, durable.SyncDirectory(directory)); err != nil {
		return nil, State{}, errors.Join(err, d.Close())
	}
	d.snapshot = state.Snapshot.Position
	d.storedSnapshot.Store(new(d.snapshot))
	return d, state, nil
}

// CheckFiles returns an error if a restart would not find the open log or its snapshot. It is safe for concurrent use.
func (d *Disk) CheckFiles() error {
	path := filepath.Join(d.directory, logFileName)
	info, err := os.Stat(path)
	if err != nil {
		return err
	} else if !os.SameFile(info, d.logInfo) {
		return fmt.Errorf("%s has been replaced", path)
	}
	if snapshot := d.storedSnapshot.Load(); snapshot.Index > 0 {
		if _, err := os.Stat(d.getSnapshotPath(*snapshot)); err != nil && snapshot == d.storedSnapshot.Load() {
			return err
		}
	}
	return nil
}

// ReadDisk returns the content of the storage in directory, and modifies nothing.
func ReadDisk(directory string) (State, error) {
	return readDisk(directory, func(*bbolt.Tx) error { return nil })
}

// readDisk is ReadDisk that then calls check.
func readDisk(directory string, check func(*bbolt.Tx) error) (state State, err error) {
	// bbolt panics or faults on a damaged page.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%s is corrupt: %.200s", logFileName, fmt.Sprint(value))
		}
	}()
	d := &Disk{directory: directory}
	if d.database, err = openDatabase(filepath.Join(directory, logFileName), true); err != nil {
		return state, err
	}
	defer d.database.Close()
	if state, err = d.loadState(); err == nil {
		err = d.database.View(check)
	}
	if lastIndex := state.Snapshot.Position.Index + uint64(len(state.Entries)); err == nil && state.HardState.Commit > lastIndex {
		err = fmt.Errorf("log entry %d is missing", lastIndex+1)
	}
	return state, err
}

func openDatabase(path string, isReadOnly bool) (*bbolt.DB, error) {
	return bbolt.Open(path, 0o600,
		&bbolt.Options{Timeout: 5 * time.Second, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType, ReadOnly: isReadOnly})
}

// createDatabase creates path atomically unless it exists. bbolt's own initialization is not atomic: a
// power loss or a full disk can leave a file that never opens again.
func createDatabase(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := path + temporarySuffix
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	if err := createFileInPlace(temporaryPath); err != nil {
		return err
	}
	database, err := openDatabase(temporaryPath, false)
	if err == nil {
		err = database.Close()
	}
	if err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// createFileInPlace creates an empty file whose blocks are overwritten in place. On btrfs each commit would otherwise need new
// space, which the reserve does not provide.
func createFileInPlace(path string) error {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag)) // Most file systems lack the flag.
	}
	return file.Close()
}

// Close releases the directory.
func (d *Disk) Close() error { return d.database.Close() }

func (d *Disk) loadState() (state State, err error) {
	err = d.database.View(func(transaction *bbolt.Tx) error {
		if name, _ := transaction.Cursor().First(); name == nil {
			return nil
		}
		if transaction.Bucket(headerBucket) == nil || transaction.Bucket(entryBucket) == nil {
			return errors.New("a bucket is missing")
		}
		var header diskHeader
		if err := decodeRecord(transaction.Bucket(headerBucket).Get(headerKey),
			func(data []byte) error { return json.Unmarshal(data, &header) }); err != nil {
			return fmt.Errorf("header: %w", err)
		}
		if header.Version < 1 || header.Version > diskFormatVersion {
			return fmt.Errorf("format version is %d, expected 1 to %d", header.Version, diskFormatVersion)
		}
		state = State{Slot: header.Slot, Members: header.Members, HardState: header.HardState, Snapshot: Snapshot{Position: header.Snapshot}}
		state.ClusterID, state.Origin = header.ClusterID, header.Origin
		return transaction.Bucket(entryBucket).ForEach(func(key, record []byte) error {
			entry, expectedIndex := &raftpb.Entry{}, header.Snapshot.Index+uint64(len(state.Entries))+1
			if err := decodeRecord(record, func(data []byte) error { return proto.Unmarshal(data, entry) }); err != nil {
				return fmt.Errorf("log entry %d: %w", expectedIndex, err)
			}
			if entry.GetIndex() != expectedIndex || !bytes.Equal(key, toKey(expectedIndex)) || transaction.Bucket(entryBucket).Get(key) == nil {
				return fmt.Errorf("log entry %d is missing", expectedIndex)
			}
			state.Entries = append(state.Entries, entry)
			return nil
		})
	})
	if err != nil || state.Snapshot.Position.Index == 0 {
		return state, err
	}
	path := d.getSnapshotPath(state.Snapshot.Position)
	record, err := os.ReadFile(path)
	if err != nil {
		return state, err
	}
	if err := decodeRecord(record, func(data []byte) error { state.Snapshot.Data = data; return nil }); err != nil {
		return state, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}

// DiscardAtNextSave lets a node treat the disk as empty. Its content stays until that node saves something.
func (d *Disk) DiscardAtNextSave() { d.isDiscardDue, d.snapshot = true, Position{} }

// Reset atomically replaces the content with that of a member that has caught up to snapshot, and returns it.
func (d *Disk) Reset(slot int, members []Member, snapshot Snapshot, origin Origin) (State, error) {
	if snapshot.Position.Index > 0 {
		if err := d.WriteSnapshot(snapshot); err != nil {
			return State{}, err
		}
	}
	state := State{ClusterID: d.clusterID, Slot: slot, Members: members, Snapshot: snapshot, Origin: origin}
	state.HardState = HardState{Term: snapshot.Position.Term, Commit: snapshot.Position.Index}
	d.DiscardAtNextSave()
	return state, d.Save(Update{
		Slot: slot, Members: members, HardState: state.HardState, Origin: origin, Snapshot: snapshot.Position,
	})
}

// Save implements Storage.
func (d *Disk) Save(update Update) error {
	startedAt := time.Now()
	defer func() { d.saveDurations = [2]time.Duration{d.saveDurations[1], time.Since(startedAt)} }()
	header := diskHeader{
		Version:   diskFormatVersion,
		ClusterID: d.clusterID,
		Slot:      update.Slot,
		Members:   update.Members,
		HardState: update.HardState,
		Snapshot:  d.snapshot,
		Origin:    update.Origin,
	}
	if update.Snapshot.Index > 0 {
		header.Snapshot = update.Snapshot
	}
	update.DiscardsLog = update.DiscardsLog || d.isDiscardDue
	var size int64
	err := d.database.Update(func(transaction *bbolt.Tx) error {
		size = transaction.Size()
		headers, headerError := transaction.CreateBucketIfNotExists(headerBucket)
		entries, entryError := transaction.CreateBucketIfNotExists(entryBucket)
		if err := errors.Join(headerError, entryError); err != nil {
			return err
		}
		return errors.Join(putJSON(headers, headerKey, header), updateEntries(entries, update))
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", d.database.Path(), err)
	}
	d.isDiscardDue = false
	if header.Snapshot != *d.storedSnapshot.Load() {
		d.storedSnapshot.Store(new(header.Snapshot))
	}
	if d.reservedFrom == 0 || size > d.reservedFrom+reserveSize/8 {
		d.reserveSpace(size)
	}
	if header.Snapshot == d.snapshot {
		return nil
	}
	d.snapshot = header.Snapshot
	return d.removeOldSnapshots()
}

func putJSON(bucket *bbolt.Bucket, key []byte, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return bucket.Put(key, appendChecksum(data))
}

func updateEntries(bucket *bbolt.Bucket, update Update) error {
	bucket.FillPercent = 1 // Keys are only appended.
	const noLimit = ^uint64(0)
	var err error
	if update.DiscardsLog {
		err = deleteEntries(bucket, 0, noLimit)
	} else if update.Snapshot.Index > 0 {
		err = deleteEntries(bucket, 0, update.Snapshot.Index)
	}
	if err != nil || len(update.Entries) == 0 {
		return err
	}
	if err := deleteEntries(bucket, update.Entries[0].GetIndex(), noLimit); err != nil {
		return err
	}
	for _, entry := range update.Entries {
		data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(entry)+crc32.Size), entry)
		if err != nil {
			return err
		}
		if err := bucket.Put(toKey(entry.GetIndex()), appendChecksum(data)); err != nil {
			return err
		}
	}
	return nil
}

// deleteEntries removes the indexes from first to last inclusive. It collects them first, because a
// bbolt cursor skips keys after a deletion.
func deleteEntries(bucket *bbolt.Bucket, first, last uint64) error {
	var keys [][]byte
	cursor := bucket.Cursor()
	for key, _ := cursor.Seek(toKey(first)); key != nil && binary.BigEndian.Uint64(key) <= last; key, _ = cursor.Next() {
		keys = append(keys, key)
	}
	for _, key := range keys {
		if err := bucket.Delete(key); err != nil {
			return err
		}
	}
	return nil
}

// WriteSnapshot implements Storage. It renames the file, because the log may name an earlier one of that index.
func (d *Disk) WriteSnapshot(snapshot Snapshot) error {
	path := d.getSnapshotPath(snapshot.Position) + temporarySuffix
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, dataError := file.Write(snapshot.Data)
	_, checksumError := file.Write(binary.BigEndian.AppendUint32(nil, crc32.Checksum(snapshot.Data, crcTable)))
	if err := errors.Join(dataError, checksumError, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	if err := os.Rename(path, d.getSnapshotPath(snapshot.Position)); err != nil {
		return err
	}
	return durable.SyncDirectory(d.directory)
}

func (d *Disk) removeOldSnapshots() error {
	files, err := os.ReadDir(d.directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		var index uint64
		if _, err := fmt.Sscanf(file.Name(), snapshotPattern, &index); err == nil && index < d.snapshot.Index {
			if err := os.Remove(filepath.Join(d.directory, file.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// reserveSpace allocates blocks without changing the file's size. bbolt grows the file with ftruncate,
// which allocates none. If there is no space for a reserve, the log works without one.
func (d *Disk) reserveSpace(size int64) {
	d.reservedFrom = size
	if file, err := os.OpenFile(d.database.Path(), os.O_WRONLY, 0); err == nil {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, size, reserveSize)
		_ = file.Close() // Nothing was written.
	}
}

// ReleaseReserve frees the blocks past the end of a log that is not going to grow.
func (d *Disk) ReleaseReserve() error {
	info, err := os.Stat(d.database.Path())
	if err != nil {
		return err
	}
	return os.Truncate(d.database.Path(), info.Size())
}

func (d *Disk) getSnapshotPath(position Position) string {
	return filepath.Join(d.directory, fmt.Sprintf(snapshotPattern, position.Index))
}

func toKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, crcTable))
}

// decodeRecord verifies the trailing checksum of record, and passes the rest to decode.
func decodeRecord(record []byte, decode func([]byte) error) error {
	length := len(record) - crc32.Size
	if length < 0 || crc32.Checksum(record[:length], crcTable) != binary.BigEndian.Uint32(record[length:]) {
		return errors.New("checksum mismatch")
	}
	return decode(record[:length])
}

// GetSaveDuration implements Storage. One slow write, as during a pause of the process, does not count.
func (d *Disk) GetSaveDuration() time.Duration { return min(d.saveDurations[0], d.saveDurations[1]) }
