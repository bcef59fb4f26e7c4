package lazydisk

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/disk"
)

// CanCopyFrom implements disk.LazyCopier.
func (d *Disk) CanCopyFrom(source disk.Disk) bool {
	lazy, isLazy := source.(*Disk)
	return isLazy && lazy.resolver == d.resolver && lazy.sectorSize == d.sectorSize
}

// CopyFrom implements disk.LazyCopier.
func (d *Disk) CopyFrom(source disk.Disk, path, newPath string) error {
	original, err := source.(*Disk).openRange(path, 0, 0)
	copied, copiedErr := d.openRange(newPath, 0, 0)
	if err := cmp.Or(disk.WrapError("stat", path, err), disk.WrapError("stat", newPath, copiedErr)); err != nil {
		return err
	}
	d.engine.RecordRead(&original.version)
	edits := slices.Clone(original.local)
	if base, _ := original.getLocalBase(); base == original {
		edits = slices.Insert(edits, 0, edit{source: original.takeSnapshot()})
	}
	copied.addEdits(d.engine)
	copied.local = edits
	return nil
}

// takeSnapshot returns the immutable content from before the current task.
func (c *content) takeSnapshot() *content {
	if c.snapshot == nil {
		c.snapshot = new(*c)
		c.snapshot.editLog = editLog{layers: slices.Clone(c.layers)}
	}
	return c.snapshot
}

// getLocalBase returns the edits of the current run since its last copy, and the content to which they apply.
func (c *content) getLocalBase() (*content, []edit) {
	if len(c.local) > 0 && c.local[0].source != nil {
		return c.local[0].source, c.local[1:]
	}
	return c, c.local
}

// addCopyLayers adds a layer for each source with which the edits of some groups begin, and returns the remaining edits.
func (l *editLog) addCopyLayers(table *guard.Table, condition guard.Guard, groups []editGroup) []editGroup {
	var copies []*editLayer
	for index, group := range groups {
		source := group.edits[0].source
		if source == nil {
			continue
		}
		groups[index].edits = group.edits[1:]
		if known := slices.IndexFunc(copies, func(layer *editLayer) bool { return layer.source == source }); known >= 0 {
			copies[known].unions[0] = table.Union(copies[known].unions[0], group.condition)
		} else {
			copies = append(copies, &editLayer{source: source, written: wholeFile, unions: []guard.Guard{group.condition}})
		}
	}
	for _, layer := range copies {
		layer.unions[0] = table.FoldAtoms(condition, layer.unions[0])
	}
	l.layers = append(l.layers, copies...)
	return slices.DeleteFunc(groups, func(group editGroup) bool { return len(group.edits) == 0 })
}

// applyCopy replaces cases by copied where isCopied holds. It overwrites before.
func applyCopy[T comparable](table *guard.Table, cases *branch.Cases[T], before, copied *branch.Variable[T], isCopied guard.Guard) {
	cases.BuildInto(table, before)
	cases.Clear()
	for value, hasValue := range copied.VisitCases {
		cases.Add(value, table.And(hasValue, isCopied))
	}
	for value, hasValue := range before.VisitCases {
		cases.Add(value, table.And(hasValue, isCopied.Not()))
	}
}

// newNestedResolver returns a resolver that leaves the intermediate results of r unchanged.
func (r *resolver) newNestedResolver() *resolver { return &resolver{engine: r.engine, table: r.table} }
