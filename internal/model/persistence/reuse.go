package persistence

import (
	"cmp"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/model/trace"
)

// A model that exposes stale data also gives a freed block to another file before the call that freed it is
// durable. If the new data persists and that call does not, the old file shows the new data. Each freed sector
// then has two micro-operations R: stale bytes, which stand for any allocation, and the data of the earliest one.
// Whether it has them depends on what sync calls force, so Build plans the R on a graph that has none, and then
// builds the graph again.

// release is the sectors of one inode that one call frees.
type release struct {
	inode   Inode
	sectors []int64
	// event is a truncate, or the last call on an inode that has no name left.
	event      int32
	isTruncate bool
	// nodes are the micro-operations that together make the sectors unreachable.
	nodes []Node
}

// allocation is the first write to a sector. It may take a free block at any event from start to before end.
type allocation struct {
	node       Node
	start, end int32
}

// reuse is a release whose sectors an allocation may take.
type reuse struct {
	release
	// reusingEvent makes the R, and forcingEvent, unless it is never, forces them.
	reusingEvent, forcingEvent int32
	// data is the first content of the allocated sector.
	data []byte
}

// blockUse is what the splitter knows about the blocks of one inode, in a model that exposes stale data.
type blockUse struct {
	// extraLinkCount is the number of names minus 1.
	extraLinkCount int
	lastEvent      int32
	// nameRemovals holds each N that took a name from the inode.
	nameRemovals []Node
	// allocations maps the offset of a sector to an index in splitter.allocations.
	allocations map[int64]int
}

// recordNames updates the blockUse of the operands of a call, whose micro-operations start at first.
func (s *splitter) recordNames(op trace.Op, operands trace.Operands, first Node) {
	own, replaced := &s.inodes[operands.Inode].blocks, &s.inodes[operands.Replaced].blocks
	own.lastEvent = s.event
	switch {
	case op == trace.Link:
		own.extraLinkCount++
	case op == trace.Unlink:
		own.extraLinkCount--
	case op == trace.Rename && operands.Replaced != 0 && own != replaced:
		replaced.extraLinkCount, replaced.lastEvent = replaced.extraLinkCount-1, s.event
	}
	for node := first; int(node) < len(s.operations) && s.operations[node].kind == entryOperation; node++ {
		if s.operations[node].replaced != 0 {
			replaced.nameRemovals = append(replaced.nameRemovals, node)
		}
		if effect := s.graph.GetEffects(node)[0]; effect.Child == 0 && effect.Inode == operands.Directory && effect.Name == operands.Name {
			own.nameRemovals = append(own.nameRemovals, node)
		}
	}
}

// recordAllocation precedes the addition of the node that allocates a sector.
func (s *splitter) recordAllocation(inode Inode, sector int64) {
	if s.isSetup {
		return
	}
	blocks := &s.inodes[inode].blocks
	if blocks.allocations == nil {
		blocks.allocations = map[int64]int{}
	}
	blocks.allocations[sector] = len(s.allocations)
	s.allocations = append(s.allocations, allocation{node: Node(len(s.operations)), start: s.event, end: never})
}

// endAllocations records that event drops sectors of inode from the page cache, so that they need no block.
func (s *splitter) endAllocations(inode Inode, sectors []int64, event int32) {
	for _, sector := range sectors {
		if index, exists := s.inodes[inode].blocks.allocations[sector]; exists {
			s.allocations[index].end = event
		}
	}
}

// recordTruncate follows the addition of the N of a truncate to size, which has discarded the ascending sectors.
func (s *splitter) recordTruncate(inode Inode, size int64, sectors []int64) {
	s.endAllocations(inode, sectors, s.event)
	if first, _ := slices.BinarySearch(sectors, roundUp(size, trace.PageSize)); first < len(sectors) && !s.isSetup {
		s.releases = append(s.releases, release{inode, sectors[first:], s.event, true, []Node{Node(len(s.operations) - 1)}})
	}
}

// planReuses returns the reuses of a trace in the order of their reusing events. s.graph must have its edges.
func (s *splitter) planReuses() (reuses []reuse) {
	for index := range s.inodes {
		if file := &s.inodes[index]; file.blocks.extraLinkCount < 0 && len(file.blocks.nameRemovals) > 0 {
			var sectors []int64
			file.visitSectors(0, func(offset int64, _ *[]byte) { sectors = append(sectors, offset) })
			if len(sectors) == 0 {
				continue
			}
			s.endAllocations(Inode(index), sectors, file.blocks.lastEvent)
			s.releases = append(s.releases, release{Inode(index), sectors, file.blocks.lastEvent, false, file.blocks.nameRemovals})
		}
	}
	// Both the starts and the ends of a server's pending allocations ascend, because nested ones are omitted.
	pending := make([][]allocation, len(s.models))
	for _, a := range s.allocations {
		record := &s.graph.nodes[a.node]
		a.end = min(a.end, record.forcingEvent)
		if list := pending[record.process]; a.start < a.end && (len(list) == 0 || list[len(list)-1].end < a.end) {
			pending[record.process] = append(list, a)
		}
	}
	for _, freed := range s.releases {
		list := pending[s.graph.inodes[freed.inode].Server]
		index := sort.Search(len(list), func(index int) bool { return list[index].end > freed.event })
		if index == len(list) {
			continue
		}
		planned := reuse{release: freed, reusingEvent: max(freed.event, list[index].start)}
		planned.data = s.graph.GetEffects(list[index].node + 1)[0].Data
		for _, node := range freed.nodes {
			planned.forcingEvent = max(planned.forcingEvent, s.graph.nodes[node].forcingEvent)
		}
		if planned.reusingEvent < planned.forcingEvent {
			reuses = append(reuses, planned)
		}
	}
	slices.SortFunc(reuses, func(a, b reuse) int {
		return cmp.Or(cmp.Compare(a.reusingEvent, b.reusingEvent), cmp.Compare(a.event, b.event))
	})
	return reuses
}

// splitReuses adds the R of the current event.
func (s *splitter) splitReuses() error {
	for ; len(s.reuses) > 0 && s.reuses[0].reusingEvent == s.event; s.reuses = s.reuses[1:] {
		planned := &s.reuses[0]
		if err := s.reserveNodes(2 * int64(len(planned.sectors))); err != nil {
			return err
		}
		node := operation{kind: reuseOperation, inode: planned.inode, forcingEvent: planned.forcingEvent}
		for _, sector := range planned.sectors {
			effect := s.newStaleEffect(planned.inode, sector)
			for index, data := range [2][]byte{effect.Data, planned.data} {
				node.followsPrevious, effect.Data = index > 0, data
				s.addNode(node, effect)
				if planned.isTruncate {
					s.graph.effects[len(s.graph.effects)-1].Rank = s.graph.eventNodes[planned.event]
				}
			}
		}
	}
	return nil
}

func (s *splitter) newStaleEffect(inode Inode, sector int64) Effect {
	size := s.inodes[inode].sectorSize
	return Effect{Kind: SetSector, Inode: inode, Offset: sector, Data: staleSector[:size:size]}
}

// orderReuse orders an R after its event, and the second of a sector after the first.
func (o *orderer) orderReuse(node Node) {
	if o.operations[node].followsPrevious {
		o.appendToSideChain(node, node-1)
		o.addEdge(node - 1)
	} else {
		o.appendToSideChain(node, 0)
		o.graph.predecessors = append(o.graph.predecessors, o.graph.eventNodes[o.graph.nodes[node].event])
	}
	forcingEvent := o.operations[node].forcingEvent
	o.unforcedReuses[forcingEvent] = append(o.unforcedReuses[forcingEvent], node)
}

// forceReuses orders the R of each release that a sync call makes durable before that call. No image shows them
// from then on, so losing them would only multiply the states.
func (o *orderer) forceReuses(event int32) {
	for _, node := range o.unforcedReuses[event] {
		o.addEdge(node)
		o.markForced(node, event)
	}
}
