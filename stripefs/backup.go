package stripefs

import (
	"cmp"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/wire"
)

// Each metadata server keeps, in memory, a backup of all that the other would lose in a restart: its locks, its reply
// cache and its changed local files. Servers do not call each other, so a response carries the changes that the backup may
// lack, and the client stores them there before it uses the response. A server that restarts returns to the state of
// its backup, which is that after some request, and includes everything that any client has seen. No sync is involved.

// replicatedState holds the tables of a server. Those of a storage server have no backup.
type replicatedState struct {
	log changeLog
	// backup holds the rows of the other metadata server. It is nil until this one has been restored.
	backup *rowStore
	// saved is nil unless the server has yet to load the tables from its last stop.
	saved *savedTables
	// minimumBackupBoot is the other server's last boot verifier for which this one had no backup to export.
	minimumBackupBoot uint64

	// attempts holds the last attemptID.Sequence of each client, and responses those to its steps.
	attempts    table[struct{}, string, uint64]
	responses   table[string, int, cachedResponse]
	lockHolders table[struct{}, string, lockHolder]
	fenceCounts table[struct{}, string, uint64]
	leases      table[ID, writeKey, writeLease]
	images      table[struct{}, string, pathImage]
	objects     table[struct{}, ID, []byte]
	garbage     table[struct{}, ID, Entry]
	// storageBoots is keyed by the server, and the chunk accesses of each file by their index in the log.
	storageBoots                table[struct{}, int, bootRecord]
	unsyncedChanges, lostWrites table[ID, uint64, chunkAccess]
	// repairCounts holds the number of changes to each file that have replaced a lost write, or cut off an unfinished one.
	repairCounts table[struct{}, ID, uint64]
	progress     table[struct{}, int, progress]
	// directoryRenameCount has one row, whose changes tell the other metadata server that paths have changed.
	directoryRenameCount table[struct{}, struct{}, uint64]
	// syncCount has one row, by which the other metadata server learns this one's element of bootRecord.SyncCounts.
	syncCount table[struct{}, struct{}, uint64]
	// startTokens is a set. See start_token.go.
	startTokens table[struct{}, uint64, bool]
}

func (s *replicatedState) createTables(hasBackup bool) {
	s.log.tables = []rowTable{
		&s.attempts, &s.responses, &s.lockHolders, &s.fenceCounts, &s.leases, &s.images, &s.objects, &s.garbage,
		&s.storageBoots, &s.unsyncedChanges, &s.lostWrites, &s.repairCounts, &s.progress, &s.directoryRenameCount, &s.syncCount,
		&s.startTokens,
	}
	for index := 0; hasBackup && index < len(s.log.tables); index++ {
		s.log.tables[index].setLog(&s.log, byte(index))
	}
}

func getBackupServer(server int) int { return (server + 1) % MetadataServerCount }

// row is one encoded value of a table. The first byte of Key selects the table, and an empty Value is a deletion.
type row struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// changeBatch holds consecutive changes, or all rows, of a server. Last identifies its last change.
type changeBatch struct {
	Last stamp
	Rows []row
}

// rowStore is the result of the changes up to last.
type rowStore struct {
	last   stamp
	values map[string][]byte
	// encodedSize is an upper bound of the bytes that the rows of a snapshot take in tablesPath.
	encodedSize int64
}

func newRowStore(snapshot changeBatch) *rowStore {
	store := &rowStore{last: snapshot.Last, values: map[string][]byte{}}
	for _, current := range snapshot.Rows {
		store.storeRow(current)
	}
	return store
}

func (s *rowStore) applyChange(change row) {
	s.last.Index++
	s.storeRow(change)
}

func (s *rowStore) storeRow(change row) {
	const maximumHeaderSize = 11 // CBOR has one for the array and one for each byte string.
	key := string(change.Key)
	if previous, exists := s.values[key]; exists {
		s.encodedSize -= int64(maximumHeaderSize + len(key) + len(previous))
	}
	if len(change.Value) == 0 {
		delete(s.values, key)
	} else {
		s.values[key] = slices.Clone(change.Value) // It would keep its whole envelope in memory.
		s.encodedSize += int64(maximumHeaderSize + len(key) + len(change.Value))
	}
}

// applyBatch returns false for the changes of a server that has since been restored without them.
func (s *rowStore) applyBatch(batch changeBatch) bool {
	missingCount := batch.Last.Index - min(batch.Last.Index, s.last.Index)
	if batch.Last.Boot != s.last.Boot || missingCount > uint64(len(batch.Rows)) {
		return false
	}
	for _, change := range batch.Rows[uint64(len(batch.Rows))-missingCount:] {
		s.applyChange(change)
	}
	return true
}

func (s *rowStore) takeSnapshot() changeBatch {
	snapshot := changeBatch{Last: s.last}
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		snapshot.Rows = append(snapshot.Rows, row{Key: []byte(key), Value: s.values[key]})
	}
	return snapshot
}

// changeLog holds a metadata server's own rows.
type changeLog struct {
	rowStore
	tables []rowTable
	// unacknowledged are the last changes, which the backup may lack.
	unacknowledged []row
}

// loadSnapshot fills the empty tables.
func (l *changeLog) loadSnapshot(snapshot changeBatch) error {
	l.rowStore = *newRowStore(snapshot)
	for _, current := range snapshot.Rows {
		if err := l.tables[current.Key[0]].loadRow(current); err != nil {
			return err
		}
	}
	return nil
}

func (l *changeLog) acknowledgeChanges(last stamp) {
	if last.Boot == l.last.Boot && last.Index > l.getAcknowledgedIndex() && last.Index <= l.last.Index {
		l.unacknowledged = l.unacknowledged[last.Index-l.getAcknowledgedIndex():]
	}
}

func (l *changeLog) getAcknowledgedIndex() uint64 {
	return l.last.Index - uint64(len(l.unacknowledged))
}

func (l *changeLog) getUnacknowledged() *changeBatch {
	if len(l.unacknowledged) == 0 {
		return nil
	}
	return &changeBatch{l.last, l.unacknowledged}
}

// table is a map with two levels whose changes are logged. It has no empty group.
type table[G, K comparable, V any] struct {
	groups map[G]map[K]V
	log    *changeLog
	index  byte
}

// noGroup is the only group of a table with one level.
var noGroup struct{}

type rowTable interface {
	setLog(log *changeLog, index byte)
	loadRow(current row) error
}

type tableKey[G, K any] struct {
	_     struct{} `cbor:",toarray"`
	Group G
	Key   K
}

func (t *table[G, K, V]) setLog(log *changeLog, index byte) { t.log, t.index = log, index }

func (t *table[G, K, V]) loadRow(current row) error {
	var key tableKey[G, K]
	var value V
	if err := wire.Decode(current.Key[1:], &key); err != nil {
		return err
	}
	err := wire.Decode(current.Value, &value)
	t.storeValue(key.Group, key.Key, value)
	return err
}

func (t *table[G, K, V]) storeValue(group G, key K, value V) {
	if t.groups == nil {
		t.groups = map[G]map[K]V{}
	}
	if t.groups[group] == nil {
		t.groups[group] = map[K]V{}
	}
	t.groups[group][key] = value
}

func (t *table[G, K, V]) setValue(group G, key K, value V) {
	if t.storeValue(group, key, value); t.log != nil {
		t.logChange(group, key, encodeValue(&value))
	}
}

func (t *table[G, K, V]) deleteValue(group G, key K) {
	if delete(t.groups[group], key); len(t.groups[group]) == 0 {
		delete(t.groups, group)
	}
	if t.log != nil {
		t.logChange(group, key, nil)
	}
}

func sortValuesByKey[K cmp.Ordered, V any](values map[K]V) (sorted []V) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		sorted = append(sorted, values[key])
	}
	return sorted
}

// deleteGroup logs the deletions in a deterministic order.
func (t *table[G, K, V]) deleteGroup(group G) {
	keys := map[string]K{}
	for key := range t.groups[group] {
		keys[string(encodeValue(&key))] = key
	}
	for _, key := range sortValuesByKey(keys) {
		t.deleteValue(group, key)
	}
}

func (t *table[G, K, V]) encodeKey(group G, key K) []byte {
	return append([]byte{t.index}, encodeValue(&tableKey[G, K]{Group: group, Key: key})...)
}

// readValue returns a value of this table among the rows of either metadata server.
func (t *table[G, K, V]) readValue(rows *rowStore, group G, key K) (value V, exists bool) {
	encoded, exists := rows.values[string(t.encodeKey(group, key))]
	exists = exists && wire.Decode(encoded, &value) == nil
	return value, exists
}

// decodeKey reports whether current, a row of either metadata server, belongs to this table.
func (t *table[G, K, V]) decodeKey(current row) (key tableKey[G, K], isOwn bool) {
	isOwn = len(current.Key) > 0 && current.Key[0] == t.index && wire.Decode(current.Key[1:], &key) == nil
	return key, isOwn
}

func (t *table[G, K, V]) logChange(group G, key K, value []byte) {
	change := row{Key: t.encodeKey(group, key), Value: value}
	if !slices.Equal(t.log.values[string(change.Key)], value) {
		t.log.applyChange(change)
		t.log.unacknowledged = append(t.log.unacknowledged, change)
	}
}
