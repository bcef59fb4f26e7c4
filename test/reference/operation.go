// Package reference is a deliberately naive implementation of the definition of a crash state: it
// enumerates every cut and every permitted set, and recovers each image whole. It shares no code
// with the engines beyond the trace types and task.RunProgram, and exists only to test them.
package reference

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

const (
	pageSize = 4096
	// staleText fills a sector whose allocation persisted without its data.
	staleText = "<STALE DISK DATA"
)

// entryChange sets the entry name of directory to child, or clears it if child is noInode.
type entryChange struct {
	directory int
	name      string
	child     int
}

func (c entryChange) isSameEntry(other entryChange) bool {
	return c.directory == other.directory && c.name == other.name
}

// operation is a micro-operation.
type operation struct {
	// isData and isSize mark a D and an S, and both together the combined one of ext4-journal. An
	// operation with neither is an N.
	isData, isSize bool
	call           *trace.Event
	// event indexes Trace.Events, and index counts the operations of that event.
	event, index int32
	// position is the number of earlier events of the server.
	position int
	// inode is the operand of the call, and replaced the inode that a rename unlinks.
	inode, replaced int
	// offset and data are the sector of a D. size is that of an S or a truncate.
	offset, size int64
	data         []byte
	entries      []entryChange
	// isReverted marks a truncate back to an earlier size, and each S that it undoes.
	isReverted bool
	// previousPart, if not nil, is a part of the same call that is ordered before this one.
	previousPart *operation
	// isDiscard marks the second part of a truncate of btrfs, whose first part is an S.
	isDiscard bool
	// freesOldEntry marks a rename that later operations on its old entry need not follow.
	freesOldEntry bool
	// isAllocation marks the stale D of a new sector. If isFreed, the call at freedPosition has discarded the sector.
	isAllocation, isFreed bool
	freedPosition         int
	// reused is set for an R, which has no call.
	reused *release
}

func (o *operation) isName() bool     { return !o.isData && !o.isSize }
func (o *operation) isTruncate() bool { return o.isName() && o.call.Op == trace.Truncate }
func (o *operation) setsSize() bool   { return o.isSize || o.isTruncate() && !o.isDiscard }
func (o *operation) isSetxattr() bool { return o.isName() && o.call.Op == trace.Setxattr }

// server executes the disk calls of one process.
type server struct {
	trace.Server
	// live is what the page cache holds, and initial the disk after the setup.
	live, initial *memoryDisk
	operations    []*operation
	// calls lists the calls that have changed or synced names, for btrfs.
	calls []nameCall
	// firstEntries maps a directory to the entry that it left in its first rename. It is nil in the setup.
	firstEntries map[int]entryChange
	// forced[p] lists the operations that the event at position p forces.
	forced [][]int
	// sizes maps an inode to the sizes that it has had since its last truncate, and extensions to
	// the S that made them.
	sizes      map[int][]int64
	extensions map[int][]*operation
	// allocated holds the allocation of each sector that a write has touched and no call has freed since.
	allocated map[sectorAddress]*operation
	releases  []release
	// cutSectors holds the sectors that a truncate of btrfs has cut into, and that are not zeroed yet.
	cutSectors map[sectorAddress]bool
}

// nameCall says that a call took the entry name of directory from the inode removed, if that is not noInode.
type nameCall struct {
	op        trace.Op
	directory int
	name      string
	removed   int
}

type sectorAddress struct {
	inode  int
	offset int64
}

func (s *server) isJournal() bool { return s.Model == "ext4-journal" }

func (s *server) finishSetup() {
	s.initial = s.live.cloneDisk()
	s.operations, s.forced, s.calls, s.cutSectors, s.releases = nil, nil, nil, nil, nil
	s.sizes, s.extensions, s.firstEntries = map[int][]int64{}, map[int][]*operation{}, map[int]entryChange{}
	for number, current := range s.live.inodes {
		s.sizes[number] = []int64{int64(len(current.data))}
	}
}

// executeCall runs one event, which is a disk call or something else, and appends its operations.
func (s *server) executeCall(event int32, call *trace.Event) error {
	first := len(s.operations)
	forced, err := s.splitCall(call)
	if err != nil {
		return fmt.Errorf("%s %s on %s: %w", call.Op, call.Path, s.Name, err)
	}
	for index, added := range s.operations[first:] {
		added.call, added.event, added.index, added.position = call, event, int32(index), len(s.forced)
	}
	s.freeSectors()
	s.forced = append(s.forced, forced)
	return nil
}

func (s *server) splitCall(call *trace.Event) (forced []int, err error) {
	switch call.Op {
	case trace.Create, trace.Mkdir, trace.Link, trace.Unlink, trace.Rmdir, trace.Rename:
		return nil, s.splitNameCall(call)
	case trace.Syncfs:
		s.calls = nil
		return s.findForced(call, noInode), nil
	case trace.Write, trace.Truncate, trace.Setxattr, trace.Fsync, trace.Fdatasync:
	default:
		return nil, nil
	}
	number, err := s.live.resolvePath(call.Path)
	if err != nil {
		return nil, err
	}
	switch call.Op {
	case trace.Write:
		s.splitWrite(number, call.Offset, call.Data)
	case trace.Truncate:
		s.splitTruncate(number, call.Offset)
	case trace.Setxattr:
		attributes := s.live.inodes[number].attributes
		if value, exists := attributes[call.Name]; !exists || value != string(call.Data) {
			attributes[call.Name] = string(call.Data)
			s.operations = append(s.operations, &operation{inode: number})
		}
	default:
		s.calls = slices.DeleteFunc(s.calls, func(earlier nameCall) bool { return earlier.directory == number })
		forced = s.findForced(call, number)
	}
	return forced, nil
}

func (s *server) splitNameCall(call *trace.Event) error {
	directory, err := s.live.resolvePath(path.Dir(call.Path))
	if err != nil {
		return err
	}
	name := path.Base(call.Path)
	added := &operation{inode: s.live.inodes[directory].entries[name]}
	switch call.Op {
	case trace.Create, trace.Mkdir:
		kind := disk.File
		if call.Op == trace.Mkdir {
			kind = disk.Directory
		}
		added.inode = s.live.addInode(kind)
		s.sizes[added.inode] = []int64{0}
		added.entries = []entryChange{{directory, name, added.inode}}
	case trace.Unlink, trace.Rmdir:
		added.entries = []entryChange{{directory, name, noInode}}
		s.restoreFormerInode(directory, name)
		s.calls = append(s.calls, nameCall{call.Op, directory, name, added.inode})
		if first, isRenamed := s.firstEntries[added.inode]; isRenamed && s.Model == "btrfs" && s.live.inodes[first.directory].entries[first.name] == noInode {
			s.live.changeEntries(added.entries)
			s.operations = append(s.operations, s.splitRename(&operation{inode: added.inode, entries: []entryChange{first, added.entries[0]}})...)
			added.entries = []entryChange{{first.directory, first.name, noInode}}
		}
	default:
		newDirectory, err := s.live.resolvePath(path.Dir(call.NewPath))
		if err != nil {
			return err
		}
		newName := path.Base(call.NewPath)
		if added.replaced = s.live.inodes[newDirectory].entries[newName]; added.replaced == added.inode {
			return nil
		}
		s.calls = append(s.calls, nameCall{call.Op, newDirectory, newName, added.replaced})
		added.entries = []entryChange{{newDirectory, newName, added.inode}}
		if call.Op == trace.Rename {
			added.entries = append(added.entries, entryChange{directory, name, noInode})
			if _, isRenamed := s.firstEntries[added.inode]; !isRenamed && s.firstEntries != nil && s.live.inodes[added.inode].kind == disk.Directory {
				s.firstEntries[added.inode] = entryChange{directory, name, added.inode}
			}
		}
	}
	s.live.changeEntries(added.entries)
	if call.Op == trace.Rename {
		s.operations = append(s.operations, s.splitRename(added)...)
		if s.restoreFormerInode(directory, name) {
			s.operations = append(s.operations, &operation{inode: added.inode, entries: []entryChange{{directory, name, noInode}}})
		}
	} else {
		s.operations = append(s.operations, added)
	}
	return nil
}

// restoreFormerInode adds, on btrfs, an operation that gives an entry to the first inode that lost it
// since the last sync of its directory and the last link to it.
func (s *server) restoreFormerInode(directory int, name string) bool {
	former := noInode
	for _, call := range s.calls {
		if call.directory == directory && call.name == name && (call.op == trace.Link || former == noInode) {
			former = call.removed
		}
	}
	if former == noInode || s.Model != "btrfs" {
		return false
	}
	s.operations = append(s.operations, &operation{inode: former, entries: []entryChange{{directory, name, former}}})
	return true
}

// splitRename returns the parts of a rename, whose entries are the new one and the old one.
func (s *server) splitRename(whole *operation) []*operation {
	newEntry, oldEntry := whole.entries[0], whole.entries[1]
	setNew := &operation{inode: whole.inode, replaced: whole.replaced, entries: []entryChange{newEntry}}
	clearOld := &operation{inode: whole.inode, entries: []entryChange{oldEntry}}
	isDirectory := s.live.inodes[whole.inode].kind == disk.Directory
	if s.Model == "btrfs" {
		isDurable := whole.inode < len(s.initial.inodes) || s.hasForcedName(whole.inode)
		if isDirectory {
			whole.freesOldEntry = !isDurable
			return []*operation{whole}
		}
		if isDurable {
			clearOld.previousPart = setNew
		}
		return []*operation{setNew, clearOld}
	}
	if s.Model != "posix" {
		return []*operation{whole}
	}
	parts := []*operation{setNew}
	if whole.replaced != noInode {
		parts = []*operation{{inode: whole.inode, replaced: whole.replaced, entries: []entryChange{{newEntry.directory, newEntry.name, noInode}}}, setNew}
	}
	if !isDirectory {
		return append(parts, clearOld)
	}
	parts[0].previousPart = clearOld
	return append([]*operation{clearOld}, parts...)
}

// newDataOperation returns a D with what the page cache holds in the sector at offset.
func (s *server) newDataOperation(number int, offset int64) *operation {
	added := &operation{isData: true, inode: number, offset: offset, data: make([]byte, s.SectorSize)}
	if content := s.live.inodes[number].data; offset < int64(len(content)) {
		copy(added.data, content[offset:])
	}
	return added
}

func (s *server) addExtension(added *operation, size int64) {
	added.isSize, added.size = true, size
	s.sizes[added.inode] = append(s.sizes[added.inode], size)
	s.extensions[added.inode] = append(s.extensions[added.inode], added)
	s.operations = append(s.operations, added)
}

func (s *server) splitWrite(number int, offset int64, data []byte) {
	if len(data) == 0 {
		return
	}
	file := s.live.inodes[number]
	oldSize, end, sectorSize := int64(len(file.data)), offset+int64(len(data)), int64(s.SectorSize)
	if end > oldSize {
		s.zeroCutSectors(number)
	}
	file.writeAt(data, offset)
	for boundary := int64(0); boundary <= offset && !s.isJournal(); boundary += pageSize {
		if boundary > oldSize {
			s.addExtension(&operation{inode: number}, boundary)
		}
	}
	for sector := offset - offset%sectorSize; sector < end; sector += sectorSize {
		if address := (sectorAddress{number, sector}); s.allocated[address] == nil && (s.Model == "ext4-writeback" || s.Model == "posix") {
			allocation := s.newStaleOperation(number, sector)
			allocation.isAllocation, s.allocated[address] = true, allocation
			s.operations = append(s.operations, allocation)
		}
		written, writtenEnd := s.newDataOperation(number, sector), min(end, sector+sectorSize)
		switch {
		case writtenEnd <= oldSize:
			s.operations = append(s.operations, written)
		case s.isJournal():
			s.addExtension(written, writtenEnd)
		default:
			s.operations = append(s.operations, written)
			s.addExtension(&operation{inode: number}, writtenEnd)
		}
	}
}

// zeroCutSectors adds a D for each of the cutSectors in the last page of the inode number.
func (s *server) zeroCutSectors(number int) {
	size := int64(len(s.live.inodes[number].data))
	for sector := size - size%pageSize; sector < (size+pageSize-1)/pageSize*pageSize; sector += int64(s.SectorSize) {
		if s.cutSectors[sectorAddress{number, sector}] {
			s.operations = append(s.operations, s.newDataOperation(number, sector))
		}
	}
	maps.DeleteFunc(s.cutSectors, func(address sectorAddress, _ bool) bool { return address.inode == number })
}

func (s *server) splitTruncate(number int, size int64) {
	file := s.live.inodes[number]
	oldSize, sectorSize := int64(len(file.data)), int64(s.SectorSize)
	if size == oldSize {
		return
	}
	if size > oldSize {
		s.zeroCutSectors(number)
	}
	file.resizeData(size)
	if size < oldSize && size%pageSize != 0 && !s.isJournal() {
		pageStart := size - size%pageSize
		for sector := pageStart; sector < pageStart+pageSize; sector += sectorSize {
			if sector+sectorSize > size && sector < oldSize {
				if s.cutSectors == nil {
					s.cutSectors = map[sectorAddress]bool{}
				}
				s.cutSectors[sectorAddress{number, sector}] = true
			}
		}
	}
	if s.Model == "btrfs" {
		setSize := &operation{isSize: true, inode: number, size: size}
		if s.operations = append(s.operations, setSize); size < oldSize {
			s.operations = append(s.operations, &operation{isDiscard: true, inode: number, size: size, previousPart: setSize})
		}
		return
	}
	s.zeroCutSectors(number)
	added := &operation{inode: number, size: size, isReverted: slices.Contains(s.sizes[number], size)}
	for _, extension := range s.extensions[number] {
		extension.isReverted = added.isReverted && extension.size > size
	}
	s.sizes[number], s.extensions[number] = []int64{size}, nil
	s.operations = append(s.operations, added)
}

// buildImage returns the initial disk with the operations in set applied in execution order.
func (s *server) buildImage(set uint64) *memoryDisk {
	image := s.initial.cloneDisk()
	for _, created := range s.live.inodes[len(image.inodes):] {
		image.addInode(created.kind)
	}
	// Until the end, an inode's data also holds the sectors beyond its size.
	sizes := make([]int64, len(image.inodes))
	for number, current := range image.inodes {
		sizes[number] = int64(len(current.data))
	}
	for index, current := range s.operations {
		if set&(1<<index) == 0 || s.isVoid(current, set) {
			continue
		}
		target := image.inodes[current.inode]
		image.changeEntries(current.entries)
		if current.isData {
			target.writeAt(current.data, current.offset)
		}
		if current.setsSize() {
			sizes[current.inode] = current.size
		}
		if current.isSetxattr() {
			target.attributes[current.call.Name] = string(current.call.Data)
		}
		if current.isTruncate() {
			zeroStart := current.size
			if !s.isJournal() {
				zeroStart = (zeroStart + pageSize - 1) / pageSize * pageSize
			}
			target.resizeData(min(zeroStart, int64(len(target.data))))
		}
	}
	for number, current := range image.inodes {
		current.resizeData(sizes[number])
	}
	return image
}
