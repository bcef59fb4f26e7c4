package persistence

import (
	"cmp"
	"fmt"
	"slices"
)

// nodeRecord is the reachability index of one node.
//
// The nodes are partitioned into chains: one per process for its events, one main chain per server
// for the micro-operations that its model orders totally, and side chains for the others. A path
// from a to b is of one of three types:
//   - It contains an event. Then forcingEvent of a happens before the event of b.
//   - It contains a main node. Then mainAbove of a is at most mainBelow of b.
//   - It contains only side nodes. Then b, or a node of its side clock, is at or above a in its chain.
type nodeRecord struct {
	event, process  int32
	chain, position int32
	// forcingEvent is the first event at or above the node, or never.
	forcingEvent int32
	// mainAbove is the first main node at or above the node, or never, and mainBelow the last at or
	// below it, or none. Both consider only paths without events.
	mainAbove, mainBelow Node
	// Graph.sideClocks[clockStart:clockEnd] holds the last ancestor in each other side chain. It may
	// omit ancestors that have a path of another type, and a shared clock may hold further ancestors.
	clockStart, clockEnd int32
}

func (g *Graph) getMainChain(server int32) int32 { return int32(len(g.Trace.Processes)) + server }

func (g *Graph) isSideChain(chain int32) bool {
	return int(chain) >= len(g.Trace.Processes)+len(g.Trace.Servers)
}

func (g *Graph) getSideClock(record *nodeRecord) []Node {
	return g.sideClocks[record.clockStart:record.clockEnd]
}

// GetChain returns the chain of node and its index there. The nodes of a chain are totally ordered.
// The chain of an event is its process.
func (g *Graph) GetChain(node Node) (chain, position int32) {
	record := &g.nodes[node]
	return record.chain, record.position
}

// GetChainCount returns an exclusive upper bound of all chains.
func (g *Graph) GetChainCount() int { return g.chainCount }

// Precedes reports whether a is b or has a path to it.
func (g *Graph) Precedes(a, b Node) bool {
	if a >= b {
		return a == b
	}
	source, target := &g.nodes[a], &g.nodes[b]
	if source.process != target.process {
		if clock := g.Order.GetIndexedClock(target.event); int(source.process) < len(clock) {
			return source.forcingEvent <= clock[source.process]
		}
		return g.Order.HappensBefore(source.event, target.event)
	}
	if source.chain == target.chain || source.isImpliedBy(target) {
		return true
	}
	return slices.ContainsFunc(g.getSideClock(target), func(ancestor Node) bool {
		return a <= ancestor && g.nodes[ancestor].chain == source.chain
	})
}

// isImpliedBy reports whether r has a path through an event or a main node to target, a node of the
// same process.
func (r *nodeRecord) isImpliedBy(target *nodeRecord) bool {
	return r.forcingEvent <= target.event || r.mainAbove <= target.mainBelow
}

// indexReachability sets mainAbove, mainBelow and the side clocks.
func (g *Graph) indexReachability() error {
	for node := Node(len(g.nodes)) - 1; node >= 0; node-- {
		record := &g.nodes[node]
		if !g.IsPersist(node) {
			continue
		}
		if !g.isSideChain(record.chain) {
			record.mainAbove, record.mainBelow = node, node
		}
		for _, predecessor := range g.GetPredecessors(node) {
			if source := &g.nodes[predecessor]; g.isSideChain(source.chain) {
				source.mainAbove = min(source.mainAbove, record.mainAbove)
			}
		}
	}
	isInBase := g.NewSet()
	for node := range Node(len(g.nodes)) {
		if start := len(g.sideClocks); g.isSideChain(g.nodes[node].chain) {
			if g.indexSideNode(node); len(g.sideClocks)-start >= minSharedClockLength {
				g.shareSideClock(node, isInBase)
			}
			if len(g.sideClocks) > MaxEdgeCount {
				return fmt.Errorf("event %d: the trace exceeds the limit of %d implied orderings", g.nodes[node].event, MaxEdgeCount)
			}
		}
	}
	return nil
}

func (g *Graph) indexSideNode(node Node) {
	record := &g.nodes[node]
	needsClock := false
	for _, predecessor := range g.GetPredecessors(node) {
		source := &g.nodes[predecessor]
		record.mainBelow = max(record.mainBelow, source.mainBelow)
		if source.chain == record.chain && source.position+1 == record.position {
			record.clockStart, record.clockEnd = source.clockStart, source.clockEnd
		} else if g.isSideChain(source.chain) {
			needsClock = true
		}
	}
	if !needsClock {
		return
	}
	start := len(g.sideClocks)
	for _, predecessor := range g.GetPredecessors(node) {
		if source := &g.nodes[predecessor]; g.isSideChain(source.chain) {
			g.sideClocks = append(append(g.sideClocks, predecessor), g.getSideClock(source)...)
		}
	}
	clock := slices.DeleteFunc(g.sideClocks[start:], func(ancestor Node) bool {
		return g.nodes[ancestor].chain == record.chain || g.nodes[ancestor].isImpliedBy(record)
	})
	slices.SortFunc(clock, func(a, b Node) int {
		return cmp.Or(cmp.Compare(g.nodes[a].chain, g.nodes[b].chain), cmp.Compare(b, a))
	})
	clock = slices.CompactFunc(clock, func(a, b Node) bool { return g.nodes[a].chain == g.nodes[b].chain })
	g.sideClocks = g.sideClocks[:start+len(clock)]
	record.clockStart, record.clockEnd = int32(start), int32(len(g.sideClocks))
}

// minSharedClockLength is the length from which a side clock shares its storage. It is a variable so that a test can lower it.
var minSharedClockLength = 32

// shareSideClock replaces the clock of node, which ends sideClocks, by an extension of the longest clock of a predecessor. If that has
// too few free elements after it, the clock stays and gets some. A free element is 0. isInBase is empty storage.
func (g *Graph) shareSideClock(node Node, isInBase Set) {
	record := &g.nodes[node]
	base := &g.nodes[slices.MaxFunc(g.GetPredecessors(node), func(a, b Node) int {
		return len(g.getSideClock(&g.nodes[a])) - len(g.getSideClock(&g.nodes[b]))
	})]
	for _, ancestor := range g.getSideClock(base) {
		isInBase.Add(ancestor)
	}
	var added []Node
	for _, ancestor := range g.getSideClock(record) {
		if !isInBase.Contains(ancestor) {
			added = append(added, ancestor)
		}
	}
	for _, ancestor := range g.getSideClock(base) {
		isInBase.Remove(ancestor)
	}
	extension := g.sideClocks[base.clockEnd:][:len(added)]
	if slices.ContainsFunc(extension, func(element Node) bool { return element != 0 }) {
		g.sideClocks = append(g.sideClocks, make([]Node, 4+len(g.getSideClock(record))/4)...)
		return
	}
	copy(extension, added)
	g.sideClocks = g.sideClocks[:record.clockStart]
	record.clockStart, record.clockEnd = base.clockStart, base.clockEnd+int32(len(added))
}
