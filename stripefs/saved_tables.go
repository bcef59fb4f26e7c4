package stripefs

import (
	"fmt"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// A metadata server that stops cleanly saves its tables and its backup of the other's, and its next start resumes with
// them as after a pause. If neither server has them, as after Recover, both start with empty tables. That begins a new
// incarnation of the cluster, which knows no removed file, lost write or executed request, and so refuses all earlier clients.

const (
	// tablesPath holds savedTables. It is valid only while bootRecord.TablesVersion is not 0.
	tablesPath = "/tables"
	// tablesVersion changes with the encoding of savedTables or of any row.
	tablesVersion = 1
	// incarnationIndex is the element of bootVerifiers that holds the incarnation: the boot verifier under which
	// metadata0 has started with empty tables.
	incarnationIndex = 0
)

var errEarlierIncarnation = &describedErrno{
	"the cluster has been recovered since this job's first call, and may have lost the job's unsynced changes; start the job again",
	syscall.ESHUTDOWN,
}

type savedTables struct {
	Incarnation    uint64
	Own, Backup    changeBatch
	Unacknowledged []row
}

// isFromOtherIncarnation accepts a later one on a storage server, which learns it only from an activation.
func (s *restartableServer) isFromOtherIncarnation(envelope *requestEnvelope) bool {
	return envelope.Incarnation < s.incarnation || envelope.Incarnation > s.incarnation && s.isMetadataServer()
}

// saveTables follows the last request.
func (s *restartableServer) saveTables() error {
	saved := savedTables{s.incarnation, s.log.takeSnapshot(), s.backup.takeSnapshot(), s.log.unacknowledged}
	record := s.record
	record.TablesVersion = tablesVersion
	err := runSteps(
		func() error { return ignoreNotFound(s.disk.Unlink(tablesPath)) },
		func() error { return s.disk.Create(tablesPath) },
		func() error { return s.disk.WriteAt(tablesPath, encodeValue(&saved), 0) },
		s.disk.Syncfs,
		func() error { return s.storeRecord(record) },
	)
	if err != nil {
		_ = discardSavedTables(s.disk) // It frees the space for the reserve. Otherwise discardInvalidTables does.
	}
	return err
}

// discardInvalidTables precedes a start, which may need the space of what an interrupted saveTables has written.
func discardInvalidTables(local disk.Disk) {
	var record bootRecord
	if exists, err := readJSONAttribute(local, bootAttribute, &record); exists && err == nil && record.TablesVersion == 0 {
		_ = discardSavedTables(local) // No server reads the file.
	}
}

// readSavedTables sets s.saved, unless the last stop has saved nothing or Recover has removed it.
func (s *restartableServer) readSavedTables() error {
	if s.record.TablesVersion == 0 {
		return nil
	}
	content, err := readLocalFile(s.disk, tablesPath)
	if err != nil {
		return ignoreNotFound(err)
	}
	if s.record.TablesVersion != tablesVersion || wire.Decode(content, &s.saved) != nil {
		const format = `%s of version %d cannot be decoded; stop all servers and run "stripefs recover": %w`
		return fmt.Errorf(format, tablesPath, s.record.TablesVersion, syscall.EUCLEAN)
	}
	return nil
}

// loadSavedTables first invalidates them on the disk, because the next request can make them obsolete.
func (s *restartableServer) loadSavedTables() error {
	if s.saved == nil {
		return nil
	}
	err := runSteps(
		s.advanceGeneration,
		func() error { return s.setNeedsRepair(true) },
		func() error { return ignoreNotFound(s.disk.Unlink(tablesPath)) },
		func() error { return s.restoreBackup(s.saved.Own, s.saved.Backup) },
	)
	if err == nil {
		s.incarnation, s.log.unacknowledged, s.saved = s.saved.Incarnation, s.saved.Unacknowledged, nil
	}
	return err
}

// discardSavedTables precedes the repairs of Recover, which the images among them would undo.
func discardSavedTables(local disk.Disk) error {
	if kind, err := local.GetKind(tablesPath); kind == disk.Absent || err != nil {
		return err
	}
	return runSteps(func() error { return local.Unlink(tablesPath) }, func() error { return local.Fsync("/") })
}
