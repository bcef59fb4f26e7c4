package stripefs_test

import (
	"encoding/json"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
)

// changesOnlySyncCounts reports whether two values of the attribute user.boot differ in nothing else.
func changesOnlySyncCounts(earlier, later string) bool {
	var earlierFields, laterFields map[string]json.RawMessage
	if json.Unmarshal([]byte(earlier), &earlierFields) != nil || json.Unmarshal([]byte(later), &laterFields) != nil {
		return false
	}
	hasOtherCounts := !slices.Equal(earlierFields["sync_counts"], laterFields["sync_counts"])
	earlierFields["sync_counts"], laterFields["sync_counts"] = nil, nil
	return hasOtherCounts && maps.EqualFunc(earlierFields, laterFields, slices.Equal)
}

// syncLastChange persists no earlier change, so that the sync of a count hides no missing sync.
func (d *journaledDisk) syncLastChange() error {
	err := d.cluster.getDiskError()
	if err == nil {
		d.changes = slices.Concat(d.changes[:d.syncedCount], d.changes[len(d.changes)-1:], d.changes[d.syncedCount:])
		d.syncedCount++
	}
	return err
}

func (d *journaledDisk) SetAttribute(path, name, value string) error {
	earlier, _ := d.GetAttribute(path, name) // A missing attribute has no counts.
	err := d.applyChange(func(inner disk.Disk) error { return inner.SetAttribute(path, name, value) })
	d.hasNewCounts = err == nil && name == "user.boot" && changesOnlySyncCounts(earlier, value)
	return err
}

func (d *journaledDisk) Fsync(string) error {
	if d.hasNewCounts {
		d.hasNewCounts = false
		return d.syncLastChange()
	}
	return d.Syncfs()
}
