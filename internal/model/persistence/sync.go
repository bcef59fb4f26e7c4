package persistence

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// registerUnsynced adds a micro-operation to the lists of the sync calls that force it.
func (o *orderer) registerUnsynced(node Node, server *serverHistory) {
	g, operation := o.graph, o.operations[node]
	server.unsynced = append(server.unsynced, node)
	if operation.kind != entryOperation {
		o.registerWithInode(node, operation.inode, operation.kind != attributeOperation)
		return
	}
	if operation.removesLink {
		return
	}
	for _, effect := range g.GetEffects(node) {
		o.registerWithInode(node, effect.Inode, true)
	}
	if server.model.syncedNames != noNames {
		o.registerWithInode(node, operation.inode, g.getOp(node) == trace.Create)
		if operation.replaced != 0 {
			o.registerWithInode(node, operation.replaced, false)
		}
	}
}

// registerWithInode makes fsync of inode force node, and fdatasync too if isData or on a directory.
func (o *orderer) registerWithInode(node Node, inode Inode, isData bool) {
	history := &o.inodes[inode]
	if isData || o.graph.inodes[inode].Kind == disk.Directory {
		history.unsyncedData = append(history.unsyncedData, node)
	} else {
		history.unsyncedMetadata = append(history.unsyncedMetadata, node)
	}
}

// orderSync adds an edge from each maximal micro-operation that the sync call is the first to force.
func (o *orderer) orderSync(node Node, event int32) {
	g := o.graph
	call := &g.Trace.Events[event]
	// Micro-operations from limit on completed after the call began.
	limit := g.eventNodes[g.Order.GetEvents(call.Process)[max(0, g.Order.GetPosition(event)-call.ConcurrentCount)]]
	history := &o.inodes[o.operations[node].inode]
	var candidates []Node
	if call.Op == trace.Syncfs {
		candidates = removeBelow(&o.servers[call.Process].unsynced, limit)
	} else {
		candidates = o.removeSyncedOperations(history, call, limit)
	}
	skipsFormerNames := o.servers[call.Process].model.syncedNames == currentNames && call.Op != trace.Syncfs
	for _, candidate := range slices.Backward(candidates) {
		if skipsFormerNames && o.isFormerName(candidate, o.operations[node].inode) {
			continue
		}
		if !o.isForced(candidate) {
			o.addEdge(candidate)
			o.markForced(candidate, event)
		}
	}
}

// removeSyncedOperations removes from history, and returns in ascending order, the nodes below limit
// that an fsync or fdatasync call forces.
func (o *orderer) removeSyncedOperations(history *inodeHistory, call *trace.Event, limit Node) []Node {
	nodes := slices.Clip(removeBelow(&history.unsyncedData, limit))
	removePage := func(page int64) {
		remaining := history.unsyncedPages[page]
		nodes = append(nodes, removeBelow(&remaining, limit)...)
		if delete(history.unsyncedPages, page); len(remaining) > 0 {
			history.unsyncedPages[page] = remaining
		}
	}
	firstPage, lastPage := int64(0), int64(trace.MaxFileSize/trace.PageSize)
	if call.Length > 0 {
		firstPage, lastPage = call.Offset/trace.PageSize, (call.Offset+call.Length-1)/trace.PageSize
		nodes = o.moveDataToPages(history, nodes)
	}
	if lastPage-firstPage < int64(len(history.unsyncedPages)) {
		for page := firstPage; page <= lastPage; page++ {
			removePage(page)
		}
	} else {
		for _, page := range slices.Collect(maps.Keys(history.unsyncedPages)) {
			if firstPage <= page && page <= lastPage {
				removePage(page)
			}
		}
	}
	if call.Op == trace.Fsync {
		nodes = append(nodes, removeBelow(&history.unsyncedMetadata, limit)...)
	}
	slices.Sort(nodes)
	return nodes
}

// moveDataToPages adds each D of nodes that sets no size to history.unsyncedPages, and returns the other nodes.
func (o *orderer) moveDataToPages(history *inodeHistory, nodes []Node) (others []Node) {
	if history.unsyncedPages == nil {
		history.unsyncedPages = map[int64][]Node{}
	}
	for _, node := range nodes {
		if effects := o.graph.GetEffects(node); o.operations[node].kind == dataOperation && effects[len(effects)-1].Kind != SetSize {
			page := effects[0].Offset / trace.PageSize
			history.unsyncedPages[page] = append(history.unsyncedPages[page], node)
		} else {
			others = append(others, node)
		}
	}
	return others
}

// isFormerName reports whether node is a directory operation that changed no entry in inode and
// gave it no name that it still has.
func (o *orderer) isFormerName(node Node, inode Inode) bool {
	return o.operations[node].kind == entryOperation && !slices.ContainsFunc(o.graph.GetEffects(node), func(effect Effect) bool {
		return effect.Inode == inode || effect.Child == inode && o.inodes[effect.Inode].lastEntry[effect.Name] == node
	})
}

// removeBelow removes and returns the nodes below limit from an ascending list.
func removeBelow(nodes *[]Node, limit Node) []Node {
	count, _ := slices.BinarySearch(*nodes, limit)
	removed := (*nodes)[:count]
	*nodes = (*nodes)[count:]
	return removed
}

// isForced reports whether node is an event, or a micro-operation that an earlier sync call forces.
func (o *orderer) isForced(node Node) bool { return o.graph.nodes[node].forcingEvent != never }

// markForced assigns event as the forcing event of node and of its ancestors that have none.
func (o *orderer) markForced(node Node, event int32) {
	o.graph.nodes[node].forcingEvent = event
	for o.stack = append(o.stack, node); len(o.stack) > 0; {
		node, o.stack = o.stack[len(o.stack)-1], o.stack[:len(o.stack)-1]
		if o.operations[node].kind == entryOperation {
			for _, effect := range o.graph.GetEffects(node) {
				o.inodes[effect.Child].isVolatile = false
			}
		}
		for _, predecessor := range o.graph.GetPredecessors(node) {
			if !o.isForced(predecessor) {
				o.graph.nodes[predecessor].forcingEvent = event
				o.stack = append(o.stack, predecessor)
			}
		}
	}
}
