package persistence

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// inodeHistory holds the latest micro-operations on one inode. Node 0 is an event, so the zero
// value of a field means that there is none.
type inodeHistory struct {
	lastData sectorMap[Node]
	// lastEntry and lastAttribute hold the last N on each name.
	lastEntry, lastAttribute map[string]Node
	// lastSize is the last S or truncate, and lastSideSize the last one outside the main chain.
	lastSize, lastSideSize Node
	// lastOrderedSize is the last S or truncate that is ordered after all earlier N.
	lastOrderedSize Node
	// truncates holds the truncates or discards that have no later one to at most their size, so sizes ascend.
	truncates []Node
	// The micro-operations that the next fdatasync forces, and those that only fsync forces.
	unsyncedData, unsyncedMetadata []Node
	// unsyncedPages holds, by page index, the D that a range sync has taken out of unsyncedData.
	unsyncedPages map[int64][]Node
	// isVolatile marks an inode that the trace created, until a sync call forces one of its names. It
	// is set only if the model renames by linkThenUnlink.
	isVolatile bool
}

// serverHistory holds the latest micro-operations on one server.
type serverHistory struct {
	model    *model
	lastMain Node
	// revertedTruncates are the N after lastMain, at most one per inode.
	revertedTruncates []Node
	unsynced          []Node
}

// orderer adds the edges and the chains of a graph, in node order.
type orderer struct {
	graph      *Graph
	operations []operation
	servers    []serverHistory
	inodes     []inodeHistory
	// chainLengths is indexed by chain.
	chainLengths []int32
	stack        []Node
	// unforcedReuses holds the R by their forcing events.
	unforcedReuses map[int32][]Node
}

// addEdges sets the nodes, predecessors and chains of graph.
func addEdges(graph *Graph, models []*model, operations []operation) error {
	t := graph.Trace
	o := &orderer{
		graph: graph, operations: operations, unforcedReuses: map[int32][]Node{},
		servers:      make([]serverHistory, len(models)),
		inodes:       make([]inodeHistory, len(graph.inodes)),
		chainLengths: make([]int32, len(t.Processes)+len(t.Servers)),
	}
	for server, model := range models {
		o.servers[server].model = model
	}
	graph.nodes = make([]nodeRecord, len(operations))
	graph.predecessorOffsets = make([]int32, len(operations)+1)
	graph.predecessors = make([]Node, 0, 2*len(operations))
	for event := range int32(len(t.Events)) {
		process := t.Events[event].Process
		for node := graph.eventNodes[event]; node < graph.eventNodes[event+1]; node++ {
			graph.nodes[node] = nodeRecord{event: event, process: process, forcingEvent: never, mainAbove: never, mainBelow: none}
			switch operations[node].kind {
			case eventOperation:
				o.orderEvent(node, event)
			case reuseOperation:
				o.orderReuse(node)
			default:
				o.orderOperation(node, &o.servers[process])
			}
			if len(graph.predecessors) > MaxEdgeCount {
				return fmt.Errorf("event %d: the trace exceeds the limit of %d orderings", event, MaxEdgeCount)
			}
			graph.predecessorOffsets[node+1] = int32(len(graph.predecessors))
		}
	}
	graph.chainCount = len(o.chainLengths)
	return nil
}

func (o *orderer) appendToChain(node Node, chain int32) {
	record := &o.graph.nodes[node]
	record.chain, record.position = chain, o.chainLengths[chain]
	o.chainLengths[chain]++
}

// appendToSideChain continues the chain that ends in previous, or starts one if there is none.
func (o *orderer) appendToSideChain(node, previous Node) {
	if record := &o.graph.nodes[previous]; previous != 0 && o.chainLengths[record.chain] == record.position+1 {
		o.appendToChain(node, record.chain)
		return
	}
	o.chainLengths = append(o.chainLengths, 0)
	o.appendToChain(node, int32(len(o.chainLengths)-1))
}

func (o *orderer) appendToMainChain(node Node, server *serverHistory) {
	o.appendToChain(node, o.graph.getMainChain(o.graph.nodes[node].process))
	server.lastMain, server.revertedTruncates = node, server.revertedTruncates[:0]
}

// addEdge orders the persist node source, unless it is 0, before the node that is being added.
func (o *orderer) addEdge(source Node) {
	if source != 0 {
		o.graph.predecessors = append(o.graph.predecessors, source)
	}
}

func (o *orderer) orderEvent(node Node, event int32) {
	g := o.graph
	g.nodes[node].forcingEvent = event
	o.appendToChain(node, g.nodes[node].process)
	previous, send := g.Order.GetPrevious(event), g.Order.GetSend(event)
	if send != trace.None && previous != trace.None {
		if g.Order.HappensBefore(send, previous) {
			send = trace.None
		} else if g.Order.HappensBefore(previous, send) {
			previous = trace.None
		}
	}
	for _, source := range [...]int32{previous, send} {
		if source != trace.None {
			g.predecessors = append(g.predecessors, g.eventNodes[source])
		}
	}
	if g.Trace.Events[event].Op.IsSync() {
		o.orderSync(node, event)
		o.forceReuses(event)
	}
}

func (o *orderer) orderOperation(node Node, server *serverHistory) {
	g := o.graph
	start := len(g.predecessors)
	switch kind := o.operations[node].kind; {
	case server.model.journalsData:
		o.addEdge(server.lastMain)
		o.appendToMainChain(node, server)
	case kind == replacementOperation: // A Syncfs precedes and follows it.
		o.appendToSideChain(node, 0)
	case kind == dataOperation:
		o.orderData(node)
	case kind == sizeOperation || kind == truncateOperation:
		o.orderSize(node, server)
	case kind == discardOperation:
		o.orderDiscard(node)
	case server.model.ordersMetadata:
		o.orderAfterMetadata(server, 0)
		o.appendToMainChain(node, server)
	default:
		o.orderName(node, server.model)
	}
	// A predecessor that the same event made already implies the event.
	eventNode := g.eventNodes[g.nodes[node].event]
	if len(g.predecessors) == start || slices.Max(g.predecessors[start:]) < eventNode {
		g.predecessors = append(g.predecessors, eventNode)
	}
	o.registerUnsynced(node, server)
}

// orderData orders a D after the previous D of its sector, and after the truncates that zero its page.
func (o *orderer) orderData(node Node) {
	history, sector := &o.inodes[o.operations[node].inode], o.graph.GetEffects(node)[0].Offset
	last := history.lastData.getSlot(sector / int64(o.graph.Trace.Servers[o.graph.nodes[node].process].SectorSize))
	previous := *last
	*last = node
	o.addEdge(previous)
	if count := o.countTruncatesBelow(history, sector-sector%trace.PageSize+1); count > 0 && history.truncates[count-1] > previous {
		o.addEdge(history.truncates[count-1])
	}
	o.appendToSideChain(node, previous)
}

// countTruncatesBelow returns the number of history.truncates to less than size.
func (o *orderer) countTruncatesBelow(history *inodeHistory, size int64) int {
	count, _ := slices.BinarySearchFunc(history.truncates, size, func(node Node, size int64) int {
		return int(o.graph.GetEffects(node)[0].Offset - size)
	})
	return count
}

func (o *orderer) appendTruncate(history *inodeHistory, node Node) {
	kept := o.countTruncatesBelow(history, o.graph.GetEffects(node)[0].Offset)
	history.truncates = append(history.truncates[:kept], node)
}

// orderDiscard orders a discard after the size of its truncate, and after the previous discard.
func (o *orderer) orderDiscard(node Node) {
	history := &o.inodes[o.operations[node].inode]
	var previous Node
	if count := len(history.truncates); count > 0 {
		previous = history.truncates[count-1]
	}
	o.addEdge(previous)
	o.addEdge(history.lastSize)
	o.appendTruncate(history, node)
	o.appendToSideChain(node, previous)
}

// orderSize orders an S or a truncate.
func (o *orderer) orderSize(node Node, server *serverHistory) {
	operation := o.operations[node]
	history := &o.inodes[operation.inode]
	isTruncate := operation.kind == truncateOperation
	isOrdered := server.model.ordersMetadata && !operation.isReverted
	start := len(o.graph.predecessors)
	if isOrdered {
		o.orderAfterMetadata(server, history.lastOrderedSize)
		history.lastOrderedSize = node
	}
	if !slices.Contains(o.graph.predecessors[start:], history.lastSize) {
		o.addEdge(history.lastSize)
	}
	history.lastSize = node
	if isTruncate {
		o.appendTruncate(history, node)
	}
	if isTruncate && isOrdered {
		o.appendToMainChain(node, server)
		return
	}
	o.appendToSideChain(node, history.lastSideSize)
	history.lastSideSize = node
	if isTruncate && server.model.ordersMetadata {
		// An earlier truncate of the inode precedes this one, and a forced one precedes all later events.
		server.revertedTruncates = append(slices.DeleteFunc(server.revertedTruncates, func(earlier Node) bool {
			return o.operations[earlier].inode == operation.inode || o.isForced(earlier)
		}), node)
	}
}

// orderAfterMetadata adds the edges from all earlier N, omitting those up to the node implied.
func (o *orderer) orderAfterMetadata(server *serverHistory, implied Node) {
	if server.lastMain > implied {
		o.addEdge(server.lastMain)
	}
	first, _ := slices.BinarySearch(server.revertedTruncates, implied)
	for _, truncate := range server.revertedTruncates[first:] {
		o.addEdge(truncate)
	}
}

// orderName orders an N after the last one on each of its directory entries, or on its attribute.
func (o *orderer) orderName(node Node, model *model) {
	g := o.graph
	start := len(g.predecessors)
	operation := &o.operations[node]
	if op := g.getOp(node); model.rename == linkThenUnlink && (op == trace.Create || op == trace.Symlink || op == trace.Mkdir) {
		o.inodes[operation.inode].isVolatile = true
	}
	if operation.followsPrevious && !o.inodes[operation.inode].isVolatile {
		o.addEdge(node - 1)
	}
	var latest Node
	effects := g.GetEffects(node)
	for _, effect := range effects {
		names := &o.inodes[effect.Inode].lastEntry
		if effect.Kind == SetAttribute {
			names = &o.inodes[effect.Inode].lastAttribute
		}
		previous := replaceLast(names, effect.Name, node)
		if earlier := o.operations[previous].previousOnOldEntry; earlier != 0 && isSameEntry(g.GetEffects(previous)[0], effect) {
			previous = earlier
		}
		if len(effects) == 2 && effect.Child == 0 && o.inodes[operation.inode].isVolatile {
			operation.previousOnOldEntry = previous
		}
		if !slices.Contains(g.predecessors[start:], previous) {
			o.addEdge(previous)
		}
		if model.restoresRemovedNames && previous != 0 && effect.Child == 0 && g.getOp(previous) == trace.Link {
			operation.removesLink = true
		}
		latest = max(latest, previous)
	}
	o.appendToSideChain(node, latest)
}

func isSameEntry(a, b Effect) bool { return a.Inode == b.Inode && a.Name == b.Name }

// replaceLast stores node under key, and returns the node that it replaces.
func replaceLast(nodes *map[string]Node, key string, node Node) Node {
	if *nodes == nil {
		*nodes = map[string]Node{}
	}
	previous := (*nodes)[key]
	(*nodes)[key] = node
	return previous
}
