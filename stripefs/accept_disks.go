package stripefs

import (
	"fmt"
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
)

// AcceptDisks follows Recover. It makes the disks, given in server order, the current ones of their cluster even if some are
// earlier copies, and makes all other copies obsolete. It changes only counters, none of which a crash sets back.
func AcceptDisks(disks []disk.Disk) error {
	return runSteps(func() error { return raiseEpochs(disks) }, func() error { return advanceGenerations(disks) })
}

// raiseEpochs keeps each metadata server from allocating an ID that an entry on either of them has.
func raiseEpochs(disks []disk.Disk) error {
	var usedEpochs [MetadataServerCount]uint64
	for server := range MetadataServerCount {
		err := visitEntries(disks[server], func(entry Entry) {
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
func visitEntries(local disk.Disk, visit func(Entry)) error {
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
			visit(entry)
		}
	}
	return nil
}

// advanceGenerations also makes the next incarnation, which is a boot verifier of metadata0, exceed all earlier ones.
func advanceGenerations(disks []disk.Disk) error {
	var records [ServerCount]bootRecord
	var hasRecord [ServerCount]bool
	var generations generationVector
	for server := range records {
		var err error
		if hasRecord[server], err = readJSONAttribute(disks[server], bootAttribute, &records[server]); err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
		generations = generations.mergeWith(records[server].Generations)
		records[0].Boot = max(records[0].Boot, records[server].Incarnation)
	}
	var servers []int
	for server := range records {
		if hasRecord[server] || generations[server] > 0 { // No client has reached the others.
			generations[server]++
			servers = append(servers, server)
		}
	}
	// Each server has its new generation before another knows it, so an interruption makes none count as a copy.
	for _, includesOthers := range []bool{false, true} {
		for _, server := range servers {
			if records[server].Generations[server] = generations[server]; includesOthers {
				records[server].Generations = generations
			}
			if err := storeFormatAttribute(disks[server], bootAttribute, records[server].encodeJSON()); err != nil {
				return fmt.Errorf("%s: %w", GetServerName(server), err)
			}
		}
	}
	return nil
}

func storeFormatAttribute(local disk.Disk, name, value string) error {
	return runSteps(func() error { return local.SetAttribute(formatPath, name, value) }, func() error { return local.Fsync(formatPath) })
}
