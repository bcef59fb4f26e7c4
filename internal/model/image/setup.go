package image

import (
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// fillLimit is the offset up to which AppendSetup fills holes.
const fillLimit = 256 << 20

// GetServerName returns the name of a server in the trace.
func (i *Image) GetServerName(server int) string { return i.disks[server].name }

// AppendSetup appends the disk calls that build the current content of a server's disk from an empty
// one. They share their data with the image. An image does not tell written zeros from holes;
// isAllocated, unless nil, selects the sectors of zeros that the calls write. Each write has one sector.
func (i *Image) AppendSetup(events []trace.Event, server int, isAllocated func(persistence.Inode, int64) bool) []trace.Event {
	// A caller appends every server, so the first call makes room for all.
	const eventsPerInode = 4
	eventCount := 0
	for _, n := range i.inodes[1:] {
		eventCount += len(n.sectors) + eventsPerInode*len(n.entries)
	}
	events = slices.Grow(events, max(0, eventCount-len(events)))
	return i.writeSetup(setupWriter{server: int32(server), isAllocated: isAllocated, events: events})
}

// AppendJoinedSetup is AppendSetup with one write for consecutive sectors that are adjacent in memory.
func (i *Image) AppendJoinedSetup(events []trace.Event, server int, isAllocated func(persistence.Inode, int64) bool) []trace.Event {
	return i.writeSetup(setupWriter{server: int32(server), isAllocated: isAllocated, joinsSectors: true, events: events})
}

func (i *Image) writeSetup(w setupWriter) []trace.Event {
	w.disk = &i.disks[w.server]
	w.firstPaths = map[persistence.Inode]string{}
	w.addContent("/", w.disk.root)
	return w.events
}

// NewAllocationTest returns whether a sector of server is allocated after crash, or nil if its model treats holes like zeros.
func NewAllocationTest(graph *persistence.Graph, crash persistence.Set, server int32) func(persistence.Inode, int64) bool {
	if !persistence.ExposesStaleData(graph.Trace.Servers[server].Model) {
		return nil
	}
	allocated := make([]map[int64]bool, graph.GetInodeCount())
	getOffsets := func(inode persistence.Inode) map[int64]bool {
		if allocated[inode] == nil {
			allocated[inode] = map[int64]bool{}
			for _, sector := range graph.GetInitialInode(inode).Sectors {
				allocated[inode][sector.Offset] = true
			}
		}
		return allocated[inode]
	}
	for node := range crash.GetNodes() {
		if !graph.IsPersist(node) || graph.GetProcess(node) != server {
			continue
		}
		for _, effect := range graph.GetEffects(node) {
			if effect.Kind == persistence.SetSector {
				getOffsets(effect.Inode)[effect.Offset] = true
			}
			if effect.Kind == persistence.ZeroFrom {
				maps.DeleteFunc(getOffsets(effect.Inode), func(offset int64, _ bool) bool { return offset >= effect.Offset })
			}
		}
	}
	// A file that recovery has created has no inode in graph.
	return func(inode persistence.Inode, offset int64) bool {
		return inode < 0 || getOffsets(inode)[offset]
	}
}

type setupWriter struct {
	disk         *memoryDisk
	server       int32
	isAllocated  func(persistence.Inode, int64) bool
	joinsSectors bool
	events       []trace.Event
	firstPaths   map[persistence.Inode]string
}

func (w *setupWriter) addEvent(event trace.Event) {
	event.Process, event.Call, event.Site = w.server, trace.None, trace.None
	w.events = append(w.events, event)
}

func (w *setupWriter) addEntry(entryPath string, id persistence.Inode) {
	if firstPath, isLink := w.firstPaths[id]; isLink {
		w.addEvent(trace.Event{Op: trace.Link, Path: firstPath, NewPath: entryPath})
		return
	}
	w.firstPaths[id] = entryPath
	switch n := w.disk.getInode(id); n.kind {
	case disk.Symlink:
		target := make([]byte, n.size)
		n.readData(target, 0, w.disk.sectorSize)
		w.addEvent(trace.Event{Op: trace.Symlink, Path: entryPath, Name: string(target)})
	case disk.Directory:
		w.addEvent(trace.Event{Op: trace.Mkdir, Path: entryPath})
		w.addContent(entryPath, id)
	default:
		w.addEvent(trace.Event{Op: trace.Create, Path: entryPath})
		w.addContent(entryPath, id)
	}
}

func (w *setupWriter) addContent(inodePath string, id persistence.Inode) {
	n := w.disk.getInode(id)
	for _, attribute := range n.attributes {
		w.addEvent(trace.Event{Op: trace.Setxattr, Path: inodePath, Name: attribute.key, Data: []byte(*attribute.value)})
	}
	for offset := int64(0); w.isAllocated != nil && offset < min(n.size, fillLimit); offset += w.disk.sectorSize {
		if n.sectors.getValue(offset) == nil && w.isAllocated(id, offset) {
			w.addEvent(trace.Event{Op: trace.Write, Path: inodePath, Offset: offset, Data: []byte{0}})
		}
	}
	for index := 0; index < len(n.sectors); {
		offset, data := n.sectors[index].key, n.sectors[index].value.data
		for index++; w.joinsSectors && index < len(n.sectors) && isContinuedBy(data, offset, n.sectors[index]); index++ {
			data = data[:len(data)+len(n.sectors[index].value.data)]
		}
		w.addEvent(trace.Event{Op: trace.Write, Path: inodePath, Offset: offset, Data: slices.Clip(data)})
	}
	if n.size > 0 {
		w.addEvent(trace.Event{Op: trace.Truncate, Path: inodePath, Offset: n.size})
	}
	for _, entry := range n.entries {
		w.addEntry(path.Join(inodePath, entry.key), entry.value)
	}
}

// isContinuedBy reports whether next follows the data at offset, both in the file and in the capacity of data.
func isContinuedBy(data []byte, offset int64, next keyValue[int64, *sector]) bool {
	spare := data[len(data):cap(data)]
	return next.key == offset+int64(len(data)) && len(spare) >= len(next.value.data) && &spare[0] == &next.value.data[0]
}
