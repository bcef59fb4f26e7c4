package stripefs

import (
	"fmt"
	"strconv"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// CheckDiskAges precedes Recover, which would delete the data that an earlier copy of a metadata server does not know.
// It returns an error if one of disks, given in server order, is such a copy of any server. It changes nothing.
func CheckDiskAges(disks []disk.Disk) error {
	// A new or foreign disk has other counters too, and needs its own error.
	if needsRepair, err := runCheckPhase(disks); !needsRepair || err != nil {
		return err
	}
	statuses, err := readStoppedStatuses(disks)
	if err != nil {
		return err
	}
	if server := findEarlierCopy(statuses, nil, mergeCounters(statuses)); server >= 0 {
		const format = `the directory of %s is an earlier copy; use its own directory, or accept the loss with ` + acceptCommand
		return &describedErrno{fmt.Sprintf(format, GetServerName(server)), syscall.EUCLEAN}
	}
	for server := 0; err == nil && server < len(disks); server++ {
		err = checkCopyConsistency(server, disks[server])
	}
	return err
}

// runCheckPhase returns the results of checkDisks.
func runCheckPhase(disks []disk.Disk) (needsRepair bool, err error) {
	check := task.Phase{Name: checkPhase, Keys: []string{""}, Run: func(context task.Context, _ string) (err error) {
		needsRepair, err = checkDisks(context)
		return err
	}}
	err = task.Program{Recovery: []task.Phase{check}}.Recover(disks)
	return needsRepair, err
}

func readStoppedStatuses(disks []disk.Disk) ([]bootStatus, error) {
	statuses := make([]bootStatus, ServerCount)
	for server := range statuses {
		if _, err := readStoppedRecord(disks[server], &statuses[server].Record); err != nil {
			return nil, fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	return statuses, nil
}

// AcceptDisks follows Recover. It makes the disks, given in server order, the current ones of their cluster even if some are
// earlier copies, and makes all other copies obsolete. It changes only counters, none of which a crash sets back,
// the second names that such a copy gives to moved objects, and the records of moved files that no longer exist.
func AcceptDisks(disks []disk.Disk) error {
	return runSteps(
		func() error { return raiseEpochs(disks) },
		func() error { return removeDuplicateNames(disks) },
		func() error { return collectMovedFiles(disks) },
		func() error { return advanceGenerations(disks) },
		func() error { return markAllStopped(disks) },
	)
}

func markAllStopped(disks []disk.Disk) error {
	for server, local := range disks {
		if err := markStopped(local); err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	return nil
}

// raiseEpochs keeps each metadata server from allocating an ID that an entry on either of them has.
func raiseEpochs(disks []disk.Disk) error {
	var usedEpochs [MetadataServerCount]uint64
	for server := range MetadataServerCount {
		err := visitEntries(disks[server], func(_ link, entry Entry) {
			allocator := entry.ID % idsPerSequenceNumber / MetadataServerCount
			usedEpochs[allocator] = max(usedEpochs[allocator], uint64(entry.ID)/idsPerSequenceNumber/sequenceNumbersPerEpoch)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	for server, usedEpoch := range usedEpochs {
		epoch, err := readNumber(disks[server], formatPath, epochAttribute)
		if err == nil && uint64(epoch) < usedEpoch {
			err = storeFormatAttribute(disks[server], epochAttribute, strconv.FormatUint(usedEpoch, 10))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	return nil
}

// visitEntries calls visit for each directory entry of a metadata server.
func visitEntries(local disk.Disk, visit func(link, Entry)) error {
	directoryNames, err := local.List(directoriesPath)
	if err != nil {
		return ignoreNotFound(err)
	}
	for _, directoryName := range directoryNames {
		directory, err := ParseID(directoryName)
		if err != nil {
			return err
		}
		names, err := local.List(getDirectoryPath(directory))
		if err != nil {
			return err
		}
		for _, name := range names {
			entry, err := readEntry(local, directory, name)
			if err != nil {
				return err
			}
			visit(link{directory, name}, entry)
		}
	}
	return nil
}

// advanceGenerations also makes the next incarnation, which is a boot verifier of metadata0, exceed all earlier ones.
func advanceGenerations(disks []disk.Disk) error {
	var records [ServerCount]bootRecord
	var hasRecord [ServerCount]bool
	var generations, syncCounts generationVector
	for server := range records {
		var err error
		if hasRecord[server], err = readStoppedRecord(disks[server], &records[server]); err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
		generations, syncCounts = generations.mergeWith(records[server].Generations), syncCounts.mergeWith(records[server].SyncCounts)
		records[0].Boot = max(records[0].Boot, records[server].Incarnation)
	}
	var servers []int
	for server := range records {
		if hasRecord[server] || generations[server] > 0 || syncCounts[server] > 0 { // No client has reached the others.
			generations[server]++
			servers = append(servers, server)
		}
	}
	for _, server := range servers {
		if err := records[server].renewRevision(disks[server]); err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	// Each server has its new generation before another knows it, so an interruption makes none count as a copy.
	for _, includesOthers := range []bool{false, true} {
		for _, server := range servers {
			records[server].SyncCounts[server] = syncCounts[server]
			if records[server].Generations[server] = generations[server]; includesOthers {
				records[server].Generations = generations
			}
			if err := storeStoppedRecord(disks[server], records[server]); err != nil {
				return fmt.Errorf("%s: %w", GetServerName(server), err)
			}
		}
	}
	return nil
}

// readStoppedRecord reports whether the disk has a bootRecord.
func readStoppedRecord(local disk.Disk, record *bootRecord) (bool, error) {
	exists, err := readJSONAttribute(local, bootAttribute, record)
	if err == nil {
		err = record.restoreCounters(local)
	}
	return exists, err
}

func storeStoppedRecord(local disk.Disk, record bootRecord) error {
	return runSteps(
		func() error { return local.SetAttribute(formatPath, bootAttribute, record.encodeJSON()) },
		func() error { record.saveCounters(local); return local.Fsync(formatPath) },
	)
}

func storeFormatAttribute(local disk.Disk, name, value string) error {
	return runSteps(func() error { return local.SetAttribute(formatPath, name, value) }, func() error { return local.Fsync(formatPath) })
}
