package stripefs

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
)

// An object that has moved between the metadata servers since an earlier copy of its source has a name on each.
// The removal of either would destroy it.

// RemoveCycles is the last step of PrepareAcceptance. It removes each entry that makes a directory
// its own ancestor, because the walk of Recover would not end. Every object stays reachable.
func RemoveCycles(disks []disk.Disk) error {
	if needsRepair, err := runCheckPhase(disks); !needsRepair || err != nil {
		return err
	}
	subdirectories, targets := map[ID][]link{}, map[link]ID{}
	for server := range MetadataServerCount {
		err := visitEntries(disks[server], func(name link, entry Entry) {
			if entry.Kind == disk.Directory {
				subdirectories[name.directory], targets[name] = append(subdirectories[name.directory], name), entry.ID
			}
		})
		if err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	ancestors := set[ID]{}
	var visitDirectory func(directory ID) error
	visitDirectory = func(directory ID) (err error) {
		ancestors[directory] = true
		for _, name := range subdirectories[directory] {
			if ancestors[targets[name]] {
				err = removeName(disks, name)
			} else {
				err = visitDirectory(targets[name])
			}
			if err != nil {
				return err
			}
		}
		delete(ancestors, directory)
		delete(subdirectories, directory)
		return nil
	}
	return visitDirectory(RootID)
}

// removeDuplicateNames leaves each object one name that the root reaches, if possible on a server that is no earlier copy.
func removeDuplicateNames(disks []disk.Disk) error {
	statuses, err := readStoppedStatuses(disks)
	if err != nil {
		return err
	}
	servers := []int{0, 1}
	if findEarlierCopy(statuses, nil, mergeCounters(statuses)) != 0 {
		slices.Reverse(servers)
	}
	// The first names of an object are those on the earlier copy.
	names := map[ID][]link{}
	var duplicates []ID
	for _, server := range servers {
		err := visitEntries(disks[server], func(name link, entry Entry) {
			if names[entry.ID] = append(names[entry.ID], name); len(names[entry.ID]) == 2 && entry.Kind != disk.Absent {
				duplicates = append(duplicates, entry.ID)
			}
		})
		if err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	for _, id := range duplicates {
		for _, name := range slices.Clone(names[id]) {
			names[id] = slices.DeleteFunc(names[id], func(other link) bool { return other == name })
			if !isReachable(names, id, set[ID]{}) {
				names[id] = append(names[id], name)
			} else if err := removeName(disks, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// isReachable reports whether names has a path from the root to id that avoids visited.
func isReachable(names map[ID][]link, id ID, visited set[ID]) bool {
	if id == RootID || visited[id] {
		return id == RootID
	}
	visited[id] = true
	return slices.ContainsFunc(names[id], func(name link) bool { return isReachable(names, name.directory, visited) })
}

func removeName(disks []disk.Disk, name link) error {
	server := name.directory.GetServer()
	if err := runSteps(func() error { return disks[server].Unlink(getEntryPath(name.directory, name.name)) }, disks[server].Syncfs); err != nil {
		return fmt.Errorf("%s: %w", GetServerName(server), err)
	}
	return nil
}
