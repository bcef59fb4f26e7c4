package stripefs_test

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
)

// changesOnlySyncCounts reports whether two values of the attribute user.boot differ in nothing else, apart from the revision.
func changesOnlySyncCounts(earlier, later string) bool {
	var earlierFields, laterFields map[string]json.RawMessage
	if json.Unmarshal([]byte(earlier), &earlierFields) != nil || json.Unmarshal([]byte(later), &laterFields) != nil {
		return false
	}
	hasOtherCounts := !slices.Equal(earlierFields["sync_counts"], laterFields["sync_counts"])
	earlierFields["sync_counts"], laterFields["sync_counts"] = nil, nil
	earlierFields["revision"], laterFields["revision"] = nil, nil
	return hasOtherCounts && maps.EqualFunc(earlierFields, laterFields, slices.Equal)
}

func isRevisionPath(path string) bool { return strings.HasPrefix(path, "/revision-") }

// applyCountChange is applyChange for a change that belongs to a sync count if isCount is true.
func (d *journaledDisk) applyCountChange(isCount bool, change diskChange) error {
	if !d.hasNewCounts {
		d.countStart = len(d.changes)
		if d.countEnd > d.syncedCount { // A revision cannot persist before that of an interrupted count.
			d.countStart = d.syncedCount
		}
	}
	err := d.applyChange(change)
	if d.hasNewCounts = isCount && err == nil; d.hasNewCounts {
		d.countEnd = len(d.changes)
	}
	return err
}

// syncCountChanges persists no earlier change, so that the sync of a count hides no missing sync.
func (d *journaledDisk) syncCountChanges() error {
	err := d.cluster.getDiskError()
	if err == nil {
		start := max(d.countStart, d.syncedCount)
		d.changes = slices.Concat(d.changes[:d.syncedCount], d.changes[start:], d.changes[d.syncedCount:start])
		d.syncedCount += len(d.changes) - start
		d.countStart, d.countEnd = len(d.changes), d.syncedCount
	}
	return err
}

func (d *journaledDisk) SetAttribute(path, name, value string) error {
	earlier, _ := d.GetAttribute(path, name) // A missing attribute has no counts.
	isCount := name == "user.boot" && changesOnlySyncCounts(earlier, value) || d.hasNewCounts && (name == "user.revision" || name == "user.counters")
	return d.applyCountChange(isCount, func(inner disk.Disk) error { return inner.SetAttribute(path, name, value) })
}

func (d *journaledDisk) Fsync(path string) error {
	if !d.hasNewCounts {
		return d.Syncfs()
	}
	err := d.syncCountChanges()
	d.hasNewCounts = err == nil && path != "/format" // The sync of the record ends a count.
	return err
}
