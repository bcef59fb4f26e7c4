package stripefs

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
)

// acceptanceGenerationStep exceeds the number of generations that a replaced directory can have begun without a record on another one.
const acceptanceGenerationStep = 1 << 20

// PrepareAcceptance replaces CheckDiskAges if an earlier copy is to be accepted. It makes the directories that disks have
// replaced obsolete, and then gives Recover a tree without cycles that reaches each object whose name the copy lacks.
// The copies count as such until AcceptDisks, so an interrupted acceptance can only be repeated.
func PrepareAcceptance(disks []disk.Disk) error {
	if needsRepair, err := runCheckPhase(disks); !needsRepair || err != nil {
		return err
	}
	statuses, err := readStoppedStatuses(disks)
	if err != nil {
		return err
	}
	counters := mergeCounters(statuses)
	var isCopy [ServerCount]bool
	for server, status := range statuses {
		if isCopy[server], err = isInconsistentCopy(disks[server]); err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
		isCopy[server] = isCopy[server] || status.Record.isBehind(server, counters)
	}
	if err := invalidateReplacedDisks(disks, statuses, isCopy); err != nil {
		return err
	}
	if slices.Contains(isCopy[:MetadataServerCount], true) {
		if err := linkUnreachableObjects(disks); err != nil {
			return err
		}
	}
	return RemoveCycles(disks)
}

// invalidateReplacedDisks makes each of disks require a new generation of all servers, which only the current ones among them get.
func invalidateReplacedDisks(disks []disk.Disk, statuses []bootStatus, isCopy [ServerCount]bool) error {
	generations := mergeGenerations(statuses)
	for server, status := range statuses {
		// No client has reached the others.
		if isCopy[server] || status.Record != (bootRecord{}) {
			generations[server] += acceptanceGenerationStep
		}
	}
	// A current server has its new generation before another requires it, so an interruption makes none count as a copy.
	for _, includesOthers := range []bool{false, true} {
		for server, status := range statuses {
			record := status.Record
			if includesOthers {
				record.Generations = generations
			}
			if record.Generations[server] = generations[server]; isCopy[server] {
				record.Generations[server] = status.Record.Generations[server]
			}
			if status.Record == (bootRecord{}) || record == status.Record {
				continue
			}
			if err := storeStoppedRecord(disks[server], record); err != nil {
				return fmt.Errorf("%s: %w", GetServerName(server), err)
			}
		}
	}
	return nil
}
