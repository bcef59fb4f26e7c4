package persistence

import (
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// operationKind classifies a node for the ordering rules.
type operationKind uint8

const (
	eventOperation       operationKind = iota
	dataOperation                      // D
	sizeOperation                      // S
	truncateOperation                  // N
	discardOperation                   // the second part of a truncate, in a model that defers it
	attributeOperation                 // N
	entryOperation                     // N
	reuseOperation                     // R
	replacementOperation               // all effects of a power loss
)

// operation is what the ordering rules need to know about a node, apart from its effects.
type operation struct {
	kind operationKind
	// isReverted marks a truncate back to a size that the file has had since its previous truncate,
	// and each S that it undoes.
	isReverted bool
	// followsPrevious orders a part of a rename or a reuse after the part before it.
	followsPrevious bool
	// removesLink marks the removal of a name that link made, in a model that resurrects links.
	removesLink bool
	// inode is the operand of the call; replaced is the inode that a rename unlinks.
	inode, replaced Inode
	// previousOnOldEntry is set for the rename of a directory that later N on its old entry need not
	// follow. It is the N before the rename on that entry.
	previousOnOldEntry Node
	// forcingEvent is the sync call that forces an R, or never.
	forcingEvent int32
}

// liveInode is the state of an inode on a running server.
type liveInode struct {
	cachedFile
	attributes map[string]string
	// baseSize is the size after the last truncate, or at the start of the trace.
	baseSize int64
	// extensions are the S since then, in ascending order of size.
	extensions []Node
	// deferredTailEnd is the end of the bytes in the last page that a truncate has cut off, and that
	// the next extension zeroes. It is 0 unless the model defers discards.
	deferredTailEnd int64
	// formerEntries maps a name to the first inode that lost it since the last sync of this directory.
	formerEntries map[string]Inode
	// firstParent and firstName are the entry that this directory left in its first rename.
	firstParent Inode
	firstName   string
	blocks      blockUse
}

// splitter executes the disk calls of a trace, and appends their nodes and effects to a graph.
type splitter struct {
	graph      *Graph
	models     []*model
	namespace  *trace.Namespace
	inodes     []liveInode
	operations []operation
	// reusedDirectories lists, by server, the directories that may have formerEntries.
	reusedDirectories [][]Inode
	// isSetup suppresses all nodes.
	isSetup bool
	// setupNodeCount estimates the suppressed nodes, to bound the work of the setup.
	setupNodeCount int64
	// event is the index of the current event.
	event int32
	// allocations and releases are the input of planReuses, and reuses is the rest of its result in the second pass.
	allocations []allocation
	releases    []release
	reuses      []reuse
	// isReplacing diverts the effects of all nodes to replacementEffects.
	isReplacing        bool
	replacementEffects []Effect
}

// splitCalls sets the inodes, event nodes and effects of graph. The result has one operation per node.
func splitCalls(graph *Graph, models []*model, reuses []reuse) (*splitter, error) {
	t := graph.Trace
	s := &splitter{graph: graph, models: models, namespace: trace.NewNamespace(len(t.Servers)), isSetup: true, reuses: reuses}
	s.reusedDirectories = make([][]Inode, len(t.Servers))
	inodeCount := 1 + len(t.Servers) + countCreations(t.Setup) + countCreations(t.Events)
	s.inodes, graph.inodes = make([]liveInode, 1, inodeCount), make([]InodeState, 1, inodeCount)
	for server := range t.Servers {
		s.addInode(int32(server), trace.GetRoot(server))
	}
	for index := range t.Setup {
		if err := s.splitEvent(&t.Setup[index]); err != nil {
			return nil, &trace.EventError{Index: index, IsSetup: true, Err: err}
		}
	}
	if err := s.finishSetup(); err != nil {
		return nil, err
	}
	nodeCount := estimateNodeCount(t)
	s.operations = make([]operation, 0, nodeCount)
	graph.effectOffsets = make([]int32, 1, nodeCount+1)
	graph.effects = make([]Effect, 0, max(0, nodeCount-len(t.Events)))
	graph.eventNodes = make([]Node, len(t.Events)+1)
	replacementStart, replacementEnd := findReplacement(t)
	for index := range t.Events {
		s.event = int32(index)
		var err error
		if replacementStart <= index && index < replacementEnd {
			err = s.splitReplacement(&t.Events[index], index == replacementEnd-1)
		} else {
			err = s.splitEvent(&t.Events[index])
		}
		if err == nil {
			err = s.splitReuses()
		}
		if err != nil {
			return nil, &trace.EventError{Index: index, Err: err}
		}
		graph.eventNodes[index+1] = Node(len(s.operations))
	}
	return s, nil
}

func countCreations(events []trace.Event) (count int) {
	for index := range events {
		if op := events[index].Op; op == trace.Create || op == trace.Mkdir || op == trace.Symlink {
			count++
		}
	}
	return count
}

// estimateNodeCount returns a capacity that suffices unless writes leave large holes.
func estimateNodeCount(t *trace.Trace) int {
	count := len(t.Events)
	for index := range t.Events {
		if event := &t.Events[index]; event.Op.IsDiskCall() {
			count += 2 * (len(event.Data)/t.Servers[event.Process].SectorSize + 2)
		}
	}
	return min(count, MaxNodeCount)
}

func (s *splitter) addInode(server int32, inode Inode) {
	s.inodes = append(s.inodes, liveInode{cachedFile: cachedFile{sectorSize: int64(s.graph.Trace.Servers[server].SectorSize)}})
	s.graph.inodes = append(s.graph.inodes, InodeState{Kind: s.namespace.GetKind(inode), Server: server})
}

// finishSetup stores the current state of all inodes as their initial state.
func (s *splitter) finishSetup() error {
	s.isSetup = false
	var byteCount int64
	for index := range s.inodes {
		if byteCount += s.inodes[index].size; byteCount > trace.MaxPayloadBytes {
			return fmt.Errorf("the files of the setup exceed the limit of %d bytes", int64(trace.MaxPayloadBytes))
		}
	}
	for index := range s.inodes {
		live, initial := &s.inodes[index], &s.graph.inodes[index]
		live.baseSize, live.deferredTailEnd, live.formerEntries, live.firstParent = live.size, 0, nil, 0
		initial.Entries = maps.Clone(s.namespace.GetEntries(Inode(index)))
		initial.Attributes = maps.Clone(live.attributes)
		if initial.Kind == disk.File {
			initial.Size, initial.Sectors = live.size, live.listSectors()
		}
	}
	return nil
}

func (s *splitter) addNode(node operation, effects ...Effect) {
	if s.isReplacing {
		s.replacementEffects = append(s.replacementEffects, effects...)
	}
	if s.isSetup || s.isReplacing {
		return
	}
	for index := range effects {
		effects[index].Rank = Node(len(s.operations))
	}
	s.operations = append(s.operations, node)
	s.graph.effects = append(s.graph.effects, effects...)
	s.graph.effectOffsets = append(s.graph.effectOffsets, int32(len(s.graph.effects)))
}

// reserveNodes returns an error if count more nodes exceed the limit.
func (s *splitter) reserveNodes(count int64) error {
	total := int64(len(s.operations)) + count
	if s.isSetup {
		s.setupNodeCount += count
		total = s.setupNodeCount
	}
	if total > MaxNodeCount {
		return fmt.Errorf("the trace exceeds the limit of %d events and micro-operations", MaxNodeCount)
	}
	return nil
}

func (s *splitter) splitEvent(event *trace.Event) error {
	if err := s.reserveNodes(1); err != nil {
		return err
	}
	if !event.Op.IsDiskCall() {
		s.addNode(operation{})
		return nil
	}
	operands, err := s.namespace.Apply(event)
	if err != nil {
		return err
	}
	inode, model := operands.Inode, s.models[event.Process]
	s.addNode(operation{inode: inode})
	if model.restoresRemovedNames {
		defer s.updateFormerEntries(event, operands)
	}
	if model.exposesStaleData {
		defer s.recordNames(event.Op, operands, Node(len(s.operations)))
	}
	entryNode := operation{kind: entryOperation, inode: inode}
	switch event.Op {
	case trace.Create, trace.Mkdir, trace.Symlink:
		s.addInode(event.Process, inode)
		if event.Op == trace.Symlink {
			s.setLinkTarget(inode, event.Name)
		}
		s.addNode(entryNode, Effect{Kind: SetEntry, Inode: operands.Directory, Name: operands.Name, Child: inode})
	case trace.Link:
		s.addNode(entryNode, Effect{Kind: SetEntry, Inode: operands.NewDirectory, Name: operands.NewName, Child: inode})
	case trace.Unlink, trace.Rmdir:
		s.restoreFormerEntry(operands)
		s.addNode(entryNode, s.restoreFirstName(operands))
	case trace.Rename:
		if operands.Replaced == inode {
			break
		}
		if s.splitRename(model, operands); s.restoreFormerEntry(operands) {
			s.addNode(entryNode, Effect{Kind: SetEntry, Inode: operands.Directory, Name: operands.Name})
		}
	case trace.Setxattr:
		s.splitSetxattr(inode, event.Name, event.Data)
	case trace.Truncate:
		s.splitTruncate(model, inode, event.Offset)
	case trace.Write:
		return s.splitWrite(model, inode, event.Offset, event.Data)
	default:
	}
	return nil
}

func (s *splitter) setLinkTarget(inode Inode, target string) {
	link := &s.graph.inodes[inode]
	for data := range slices.Chunk([]byte(target), int(s.inodes[inode].sectorSize)) {
		link.Sectors, link.Size = append(link.Sectors, Sector{link.Size, data}), link.Size+int64(len(data))
	}
}

func (s *splitter) splitRename(model *model, operands trace.Operands) {
	node := operation{kind: entryOperation, inode: operands.Inode, replaced: operands.Replaced}
	setNew := Effect{Kind: SetEntry, Inode: operands.NewDirectory, Name: operands.NewName, Child: operands.Inode}
	clearOld := Effect{Kind: SetEntry, Inode: operands.Directory, Name: operands.Name}
	isDirectory := s.graph.inodes[operands.Inode].Kind == disk.Directory
	if model.rename == atomicRename || model.rename == linkThenUnlink && isDirectory {
		s.addNode(node, clearOld, setNew)
		return
	}
	unlinkNode := operation{kind: entryOperation, inode: operands.Inode}
	if isDirectory {
		s.addNode(unlinkNode, clearOld)
		node.followsPrevious = true
	}
	if model.rename == independentEntries && operands.Replaced != 0 {
		s.addNode(node, Effect{Kind: SetEntry, Inode: operands.NewDirectory, Name: operands.NewName})
	}
	s.addNode(node, setNew)
	if !isDirectory {
		unlinkNode.followsPrevious = model.rename == linkThenUnlink
		s.addNode(unlinkNode, clearOld)
	}
}

func (s *splitter) splitSetxattr(inode Inode, name string, value []byte) {
	live := &s.inodes[inode]
	if current, exists := live.attributes[name]; exists && current == string(value) {
		return
	}
	if live.attributes == nil {
		live.attributes = map[string]string{}
	}
	live.attributes[name] = string(value)
	s.addNode(operation{kind: attributeOperation, inode: inode}, Effect{Kind: SetAttribute, Inode: inode, Name: name, Data: value})
}

func (s *splitter) splitTruncate(model *model, inode Inode, size int64) {
	file := &s.inodes[inode]
	oldSize := file.size
	if size == oldSize {
		return
	}
	if size > oldSize {
		s.splitDeferredTail(inode)
	}
	discarded := file.truncateContent(size)
	node := operation{kind: truncateOperation, inode: inode, isReverted: s.markReverted(file, size)}
	file.baseSize, file.extensions = size, file.extensions[:0]
	setSize := Effect{Kind: SetSize, Inode: inode, Offset: size}
	lastSector := size - size%file.sectorSize
	if model.journalsData {
		zeroTail := Effect{Kind: ZeroFrom, Inode: inode, Offset: roundUp(size, file.sectorSize)}
		if size < oldSize && lastSector < size {
			s.addNode(node, setSize, zeroTail, Effect{Kind: SetSector, Inode: inode, Offset: lastSector, Data: file.getSector(lastSector)})
		} else {
			s.addNode(node, setSize, zeroTail)
		}
		return
	}
	pageEnd := roundUp(size, trace.PageSize)
	discard := Effect{Kind: ZeroFrom, Inode: inode, Offset: pageEnd}
	if model.defersDiscard {
		s.addNode(operation{kind: sizeOperation, inode: inode}, setSize)
		if size < oldSize {
			file.deferredTailEnd = min(max(oldSize, file.deferredTailEnd), pageEnd)
			s.addNode(operation{kind: discardOperation, inode: inode}, discard)
		}
		return
	}
	if size < oldSize {
		s.splitTail(inode, min(oldSize, pageEnd))
	}
	s.addNode(node, setSize, discard)
	if model.exposesStaleData {
		s.recordTruncate(inode, size, discarded)
	}
}

// splitTail adds a D for each sector that has bytes from the size of inode up to end.
func (s *splitter) splitTail(inode Inode, end int64) {
	file := &s.inodes[inode]
	for sector := file.size - file.size%file.sectorSize; sector < end; sector += file.sectorSize {
		s.addNode(operation{kind: dataOperation, inode: inode}, Effect{Kind: SetSector, Inode: inode, Offset: sector, Data: file.getSector(sector)})
	}
}

// splitDeferredTail zeroes the rest of the last page of inode before a call extends it.
func (s *splitter) splitDeferredTail(inode Inode) {
	s.splitTail(inode, s.inodes[inode].deferredTailEnd)
	s.inodes[inode].deferredTailEnd = 0
}

// markReverted reports whether file has had size since its last truncate. If so, it marks every S
// to a larger size.
func (s *splitter) markReverted(file *liveInode, size int64) bool {
	kept, previousSize := len(file.extensions), file.baseSize
	for ; kept > 0; kept-- {
		if extendedSize := s.graph.GetEffects(file.extensions[kept-1])[0].Offset; extendedSize <= size {
			previousSize = extendedSize
			break
		}
	}
	if previousSize != size {
		return false
	}
	for _, node := range file.extensions[kept:] {
		s.operations[node].isReverted = true
	}
	return true
}

// addExtension adds an S.
func (s *splitter) addExtension(setSize Effect) {
	if file := &s.inodes[setSize.Inode]; !s.isSetup {
		file.extensions = append(file.extensions, Node(len(s.operations)))
		s.addNode(operation{kind: sizeOperation, inode: setSize.Inode}, setSize)
	}
}

func (s *splitter) splitWrite(model *model, inode Inode, offset int64, data []byte) error {
	file := &s.inodes[inode]
	if len(data) == 0 {
		return nil
	}
	if err := s.reserveNodes(2 * int64(len(data)) / file.sectorSize); err != nil {
		return err
	}
	if offset+int64(len(data)) > file.size {
		s.splitDeferredTail(inode)
	}
	if !model.journalsData && !s.isSetup {
		if err := s.reserveNodes((offset - file.size) / trace.PageSize); err != nil {
			return err
		}
		for boundary := roundUp(file.size+1, trace.PageSize); boundary <= offset; boundary += trace.PageSize {
			s.addExtension(Effect{Kind: SetSize, Inode: inode, Offset: boundary})
		}
	}
	for len(data) > 0 {
		length := min(int64(len(data)), file.sectorSize-offset%file.sectorSize)
		s.splitSectorWrite(model, inode, offset, data[:length])
		data, offset = data[length:], offset+length
	}
	return nil
}

// splitSectorWrite adds the micro-operations for the part of a write that lies in one sector.
func (s *splitter) splitSectorWrite(model *model, inode Inode, offset int64, data []byte) {
	file := &s.inodes[inode]
	start, end := offset%file.sectorSize, offset+int64(len(data))
	sector, isExtension := offset-start, end > file.size
	dataNode := operation{kind: dataOperation, inode: inode}
	if model.exposesStaleData && file.getSector(sector) == nil {
		// The allocation acts as an earlier D of the sector, which then reads as zeros, stale bytes or data.
		s.recordAllocation(inode, sector)
		s.addNode(dataNode, s.newStaleEffect(inode, sector))
	}
	file.size = max(file.size, end)
	setSector := Effect{Kind: SetSector, Inode: inode, Offset: sector, Data: file.writeSector(sector, int(start), data)}
	setSize := Effect{Kind: SetSize, Inode: inode, Offset: end}
	switch {
	case !isExtension:
		s.addNode(dataNode, setSector)
	case model.journalsData:
		s.addNode(dataNode, setSector, setSize)
	default:
		s.addNode(dataNode, setSector)
		s.addExtension(setSize)
	}
}
