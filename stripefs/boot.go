package stripefs

import (
	"encoding/json"
	"fmt"
	"syscall"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
)

// bootAttribute of formatPath holds a bootRecord in JSON.
const bootAttribute = "user.boot"

// countersAttribute of formatPath holds the counters of the bootRecord again, because earlier releases drop them from bootAttribute.
// Recordings omit it.
const countersAttribute = "user.counters"

// flushDelay bounds the age of the writes that the restart of a storage server's process counts as lost.
const flushDelay = 30 * time.Second

// bootRecord is what a server durably knows of its own starts.
type bootRecord struct {
	Boot uint64 `json:"boot"`
	// Durable is a change of a storage server that has been synced, with all earlier ones.
	Durable stamp `json:"durable"`
	// NeedsRepair is set from the activation to a clean stop or Recover.
	NeedsRepair bool `json:"needs_repair"`
	// ActiveBoot is the Boot of the last activation.
	ActiveBoot uint64 `json:"active_boot"`
	// TablesVersion is that of tablesPath, from a clean stop of a metadata server to the next use of its tables. Otherwise it is 0.
	TablesVersion int `json:"tables_version,omitempty"`
	// Generations has the generation of this server, and a lower bound of that of each other one.
	Generations generationVector `json:"generations,omitzero"`
	// Incarnation is that of the last activation.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// SyncCounts has the count of this server, and a lower bound of that of each other one. See sync_count.go.
	SyncCounts generationVector `json:"sync_counts,omitzero"`
	// Revision is 0 unless a server from StartProcess has stored the record. See revision.go.
	Revision int64 `json:"revision,omitempty"`
}

type bootState struct {
	record bootRecord
	// hasBoot is whether record.Boot is that of the current start. isActive is whether the server executes requests.
	hasBoot, isActivating, isActive bool
	// incarnation is 0 until the server has been restored or activated. See saved_tables.go.
	incarnation uint64
	// startToken is 0 in a recording. backupToken is that of the other metadata server, if it has started later. See start_token.go.
	startToken, backupToken uint64
	// changeCount is the stamp.Index of a storage server's last write or trim.
	changeCount uint64
	// failedSyncCount is that of a storage server. A write or a trim can sync too.
	failedSyncCount int
	// flushDelay is 0 if the server never flushes. hasFlushTimer is whether a flush is due.
	flushDelay    time.Duration
	hasFlushTimer bool
}

// readJSONAttribute reports whether formatPath has the attribute name, and decodes it into value.
func readJSONAttribute(local disk.Disk, name string, value any) (bool, error) {
	text, err := readAttribute(local, formatPath, name)
	if text != "" && json.Unmarshal([]byte(text), value) != nil {
		err = fmt.Errorf("%s: invalid attribute %s=%q: %w", formatPath, name, text, syscall.EUCLEAN)
	}
	return text != "", err
}

// prepareDisk reads the boot record, and makes the repairs that need no other server.
func (s *restartableServer) prepareDisk() error {
	exists, err := readJSONAttribute(s.disk, bootAttribute, &s.record)
	if !exists && err == nil {
		var isUnused bool
		isUnused, err = holdsNoObject(s.disk)
		s.record.NeedsRepair = !isUnused
	}
	if !s.record.NeedsRepair && s.record.TablesVersion == 0 || err != nil {
		return err
	}
	switch mark, err := readNumber(s.disk, formatPath, recoveredAttribute); {
	case err != nil:
		return err
	case mark != 0: // StartServer clears the mark. The Recover of earlier releases leaves tablesPath, which this invalidates.
		return s.setNeedsRepair(false)
	case !s.record.NeedsRepair:
		return nil
	case s.isMetadataServer():
		if err := replayRedoLog(s.disk); err != nil {
			return err
		}
	}
	return recoverLocally(s.index, s.disk)
}

func (r bootRecord) encodeJSON() string {
	text, _ := json.Marshal(r) //nolint:errchkjson // It has only numbers and booleans.
	return string(text)
}

// saveCounters precedes the sync of bootAttribute. It ignores errors, because only a start of an earlier release makes its result necessary.
func (r bootRecord) saveCounters(local disk.Disk) {
	counters := bootRecord{ActiveBoot: r.ActiveBoot, Generations: r.Generations, Incarnation: r.Incarnation, SyncCounts: r.SyncCounts}
	_ = local.SetAttribute(formatPath, countersAttribute, counters.encodeJSON())
}

// restoreCounters raises the counters of r to those of countersAttribute.
func (r *bootRecord) restoreCounters(local disk.Disk) error {
	var saved bootRecord
	_, err := readJSONAttribute(local, countersAttribute, &saved)
	r.ActiveBoot, r.Incarnation = max(r.ActiveBoot, saved.ActiveBoot), max(r.Incarnation, saved.Incarnation)
	r.Generations, r.SyncCounts = r.Generations.mergeWith(saved.Generations), r.SyncCounts.mergeWith(saved.SyncCounts)
	return err
}

// storeRecord counts a failed sync in failedSyncCount.
func (s *restartableServer) storeRecord(record bootRecord) error {
	if s.countsSyncs && (record.Revision != 0 || !s.lacksReserve()) { // The first revision must not take the inode of the reserve.
		if err := record.advanceRevision(syncCountingDisk{s.disk, &s.failedSyncCount, new(bool)}, s.guarantees); err != nil {
			return err
		}
	}
	if err := s.disk.SetAttribute(formatPath, bootAttribute, record.encodeJSON()); err != nil {
		return err
	}
	if s.countsSyncs {
		record.saveCounters(s.disk)
	}
	if err := s.disk.Fsync(formatPath); err != nil {
		s.failedSyncCount++
		return err
	}
	s.record = record
	return nil
}

// storeRecordOrDiscardBoot is storeRecord for a server that may have unsynced writes, which a failed sync can drop.
func (s *restartableServer) storeRecordOrDiscardBoot(record bootRecord) error {
	failedSyncCount := s.failedSyncCount
	err := s.storeRecord(record)
	if s.failedSyncCount != failedSyncCount && !s.isMetadataServer() {
		s.discardBoot()
	}
	return err
}

func (s *restartableServer) setNeedsRepair(needsRepair bool) error {
	record := s.record
	record.NeedsRepair, record.TablesVersion = needsRepair, 0
	return s.storeRecord(record)
}

func (r bootRecord) advanceBoot() bootRecord {
	r.Boot++
	return r
}

// reserveBoot durably advances the boot verifier, once per start.
func (s *restartableServer) reserveBoot() (err error) {
	if !s.hasBoot {
		err = s.storeRecord(s.record.advanceBoot())
		s.hasBoot = err == nil
	}
	return err
}

// discardBoot follows a failed sync of a storage server. The kernel has then dropped the dirty pages, as in a power
// loss, and the next sync would succeed without them.
func (s *bootState) discardBoot() { s.hasBoot, s.isActive = false, false }

// syncCountingDisk counts the syncs that fail, and sets hasSynced in each sync.
type syncCountingDisk struct {
	disk.Disk
	failureCount *int
	hasSynced    *bool
}

func (d syncCountingDisk) countFailure(err error) error {
	if *d.hasSynced = true; isDiskError(err) {
		*d.failureCount++
	}
	return err
}

func (d syncCountingDisk) Fsync(path string) error { return d.countFailure(d.Disk.Fsync(path)) }

func (d syncCountingDisk) Fdatasync(path string) error { return d.countFailure(d.Disk.Fdatasync(path)) }

// SyncRange implements disk.RangeSyncer. Only a sync request calls it, whose failure needs no count.
func (d syncCountingDisk) SyncRange(path string, offset, length int64) error {
	*d.hasSynced = true
	if syncer, canSyncRange := d.Disk.(disk.RangeSyncer); canSyncRange {
		return syncer.SyncRange(path, offset, length)
	}
	return d.Disk.Fdatasync(path)
}

func (s *bootState) getStamp() stamp { return stamp{Boot: s.record.Boot, Index: s.changeCount} }

// countChange returns the stamp.Index of a write or trim that has just ended.
func (s *restartableServer) countChange() uint64 {
	if s.flushDelay > 0 && !s.hasFlushTimer {
		s.hasFlushTimer = true
		s.host.StartTimer(s.flushDelay, func() error {
			s.hasFlushTimer = false
			_ = s.flushChunks() // The next sync of each affected file fails.
			return nil
		})
	}
	s.changeCount++
	return s.changeCount
}

// flushChunks syncs all changes of a storage server, and records that no restart can lose them.
func (s *restartableServer) flushChunks() error {
	durable := s.getStamp()
	if !s.isActive || s.isMetadataServer() {
		return nil
	}
	if _, err := s.callHandler(request{Operation: opSyncServer}); err != nil {
		s.discardBoot()
		return err
	}
	record := s.record
	record.Durable, record.NeedsRepair = durable, true
	return s.storeRecord(record)
}

// stopCleanly lets the whole cluster start again without Recover, and its clients continue.
func (s *restartableServer) stopCleanly() error {
	if !s.isActive && s.backup == nil {
		return nil
	}
	if err := runSteps(s.flushChunks, s.disk.Syncfs); err != nil {
		return err
	}
	// Without the tables, only Recover can finish a call, or make a loss part of a crash.
	err := s.setNeedsRepair(len(s.lockHolders.groups)+len(s.leases.groups)+len(s.lostWrites.groups) > 0)
	if err != nil || !s.isMetadataServer() {
		return err
	}
	return s.saveTables()
}
