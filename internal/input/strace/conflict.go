package strace

import (
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// blockShift is the binary logarithm of the blocks by which writes are indexed.
const blockShift = 16

// entryChange holds the directory entries at the Path and the NewPath of a call that changes names. They
// identify a directory by its inode, so they do not depend on the order of the call and a rename of that directory.
type entryChange struct{ entry, newEntry fileName }

// getEntryChange returns the entries that event has just changed.
func (d *disks) getEntryChange(event trace.Event) (change entryChange) {
	getEntry := func(entryPath string) fileName {
		return fileName{d.findFile(location{event.Process, path.Dir(entryPath)}).inode, path.Base(entryPath)}
	}
	switch event.Op {
	case trace.Rename:
		return entryChange{getEntry(event.Path), getEntry(event.NewPath)}
	case trace.Create, trace.Mkdir, trace.Unlink, trace.Rmdir:
		change.entry = getEntry(event.Path)
	}
	return change
}

// conflictFinder holds the calls so far that a later one can conflict with, as indexes of calls.
type conflictFinder struct {
	calls     []sdktrace.HistoryCall
	conflicts [][]int
	// objects is indexed by a fileName, or by a trace.Inode for its existence.
	objects map[any]objectHistory
	// blocks is indexed by a file ID and a block.
	blocks map[[2]int64][]int
}

// objectHistory holds the last exclusive call on an object, and the shared calls since.
type objectHistory struct{ exclusive, shared []int }

// findConflicts returns, for each call, earlier ones that it must follow so that every call succeeds and
// overlapping writes keep their order.
func findConflicts(calls []sdktrace.HistoryCall, changes []entryChange, placements map[int]placement) [][]int {
	f := conflictFinder{
		calls: calls, conflicts: make([][]int, len(calls)), objects: map[any]objectHistory{}, blocks: map[[2]int64][]int{},
	}
	for index, call := range calls {
		if placements[index].isPartOfSyncfs {
			continue
		}
		switch call.Name {
		case "mark", "close":
		case "fsync", "sync_range", "truncate":
			f.useOpenFile(index)
		case "write":
			f.useOpenFile(index)
			f.addWrite(index)
		default:
			f.addNameCall(index, changes[index])
		}
	}
	return f.conflicts
}

// useOpenFile orders a call before the removal of its file, and returns the file's creation, if that is a call.
func (f *conflictFinder) useOpenFile(index int) (creation []int) {
	inode := trace.Inode(f.calls[index].FileID)
	object := f.objects[inode]
	f.objects[inode] = objectHistory{object.exclusive, append(object.shared, index)}
	return object.exclusive
}

func (f *conflictFinder) addNameCall(index int, change entryChange) {
	call := &f.calls[index]
	if canCreate := call.Name == "open" && change.entry.name != ""; canCreate {
		f.conflicts[index] = f.conflicts[f.useOpenFile(index)[0]]
		return
	}
	f.useObject(index, trace.Inode(call.FileID), call.Name == "create" || call.Name == "mkdir" || call.RemovedID == call.FileID)
	if call.RemovedID != 0 && call.RemovedID != call.FileID {
		f.useObject(index, trace.Inode(call.RemovedID), true)
	}
	for _, entry := range slices.Compact([]fileName{change.entry, change.newEntry}) {
		if entry.name != "" {
			f.useObject(index, entry, true)
			f.useObject(index, entry.directory, false)
		}
	}
}

func (f *conflictFinder) useObject(index int, key any, isExclusive bool) {
	object := f.objects[key]
	f.conflicts[index] = append(f.conflicts[index], object.exclusive...)
	if isExclusive {
		f.conflicts[index], f.objects[key] = append(f.conflicts[index], object.shared...), objectHistory{exclusive: []int{index}}
	} else {
		f.objects[key] = objectHistory{object.exclusive, append(object.shared, index)}
	}
}

func (f *conflictFinder) getEnd(index int) int64 {
	return f.calls[index].Offset + int64(len(f.calls[index].Data))
}

// addWrite orders a write after those that it overlaps.
func (f *conflictFinder) addWrite(index int) {
	fileID, start, end := f.calls[index].FileID, f.calls[index].Offset, f.getEnd(index)
	for block := start >> blockShift; block<<blockShift < end; block++ {
		key := [2]int64{int64(fileID), block}
		f.blocks[key] = append(slices.DeleteFunc(f.blocks[key], func(other int) bool {
			otherStart, otherEnd := f.calls[other].Offset, f.getEnd(other)
			if otherStart < end && start < otherEnd {
				f.conflicts[index] = append(f.conflicts[index], other)
			}
			return start <= otherStart && otherEnd <= end
		}), index)
	}
	f.conflicts[index] = slices.Compact(f.conflicts[index])
}
