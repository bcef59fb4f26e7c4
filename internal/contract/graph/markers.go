package graph

import (
	"slices"
	"strconv"
)

// markerServer holds changes of one rank. Its events are totally ordered, so a sync or a receive there also precedes
// all its later markers. The cost of a graph grows with its servers, of which there are three types:
//
//   - A chain has changes that each follow the previous one, with any other edges.
//   - The local server of a rank has the changes that only that rank forces, in a markerFile per group.
//   - Any other has the markerFile of one group.
//
// A rank reuses a server after its changes are forced.
type markerServer struct {
	index   int32
	isChain bool
	last    *change
}

// markerFile holds changes of one rank and group. A slot is a sector or an attribute, whose changes form a chain.
type markerFile struct {
	server    *markerServer
	path      string
	slotCount int
	hasSize   bool
}

// markerPosition locates the marker of a change.
type markerPosition struct {
	server *markerServer
	// file is nil if needsChain.
	file *markerFile
	slot int
	// needsChain means that an edge of the change's connected component does not fit in a slot.
	needsChain, isLastInSlot bool
	// signalsGroup marks the last change of a group on a server other than the local one.
	signalsGroup bool
}

type markerKey struct {
	rank  int32
	group *forcedGroup
}

// markerLayout holds the servers and the files of all markers.
type markerLayout struct {
	servers      []*markerServer
	markerFiles  []*markerFile
	localServers map[int32]*markerServer
	otherServers map[int32][]*markerServer
	filesByGroup map[markerKey]*markerFile
}

// placeMarkers sets the markerPosition of the changes of calls, which are in topological order.
func placeMarkers(calls []*call) markerLayout {
	l := markerLayout{
		localServers: map[int32]*markerServer{}, otherServers: map[int32][]*markerServer{},
		filesByGroup: map[markerKey]*markerFile{},
	}
	calls = slices.DeleteFunc(slices.Clone(calls), (*call).isSetup)
	markChains(calls)
	for _, current := range calls {
		for _, c := range current.changes {
			if c.needsChain {
				c.server = l.selectServer(c)
			} else {
				l.placeInFile(c)
			}
			if last := c.server.last; last != nil && last.getGroup() == c.getGroup() {
				last.signalsGroup = false
			}
			c.server.last, c.signalsGroup = c, c.getGroup() != nil && c.server != l.localServers[current.Rank]
		}
	}
	return l
}

func (c *change) getMarkerKey() markerKey { return markerKey{c.call.Rank, c.getGroup()} }

func markChains(calls []*call) {
	var pending []*change
	for _, current := range calls {
		for _, c := range current.changes {
			if len(c.predecessors) > 1 || len(c.successors) > 1 ||
				len(c.predecessors) == 1 && c.predecessors[0].getMarkerKey() != c.getMarkerKey() {
				pending = append(pending, c)
			}
		}
	}
	for len(pending) > 0 {
		c := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !c.needsChain {
			c.needsChain, pending = true, append(append(pending, c.predecessors...), c.successors...)
		}
	}
}

func (l *markerLayout) addServer(isChain bool) *markerServer {
	l.servers = append(l.servers, &markerServer{index: int32(len(l.servers)), isChain: isChain})
	return l.servers[len(l.servers)-1]
}

// selectServer returns a server other than the local one whose changes all precede c.
func (l *markerLayout) selectServer(c *change) *markerServer {
	for _, earlier := range slices.Backward(c.predecessors) {
		if earlier.call.Rank == c.call.Rank && earlier.server.last == earlier {
			return earlier.server
		}
	}
	for _, server := range l.otherServers[c.call.Rank] {
		if server.isChain == c.needsChain && server.last.isForcedBefore(c.call) {
			return server
		}
	}
	added := l.addServer(c.needsChain)
	l.otherServers[c.call.Rank] = append(l.otherServers[c.call.Rank], added)
	return added
}

func (l *markerLayout) placeInFile(c *change) {
	key := c.getMarkerKey()
	if c.file = l.filesByGroup[key]; c.file == nil {
		c.file = l.addFile(c)
		l.filesByGroup[key], l.markerFiles = c.file, append(l.markerFiles, c.file)
	}
	previous := c.superseded
	if len(c.predecessors) > 0 {
		previous = c.predecessors[0]
	} else if previous != nil && (previous.file != c.file || !previous.isLastInSlot || len(previous.successors) > 0) {
		previous = nil
	}
	if c.server, c.isLastInSlot = c.file.server, true; previous != nil {
		c.slot, previous.isLastInSlot = previous.slot, false
		return
	}
	c.slot = c.file.slotCount
	c.file.slotCount++
}

// addFile returns the file for the rank and the group of c.
func (l *markerLayout) addFile(c *change) *markerFile {
	rank, group, added := c.call.Rank, c.getGroup(), &markerFile{path: "/group" + strconv.Itoa(len(l.markerFiles))}
	if group != nil && (len(group.syncs) > 1 || group.syncs[0].Rank != rank) {
		added.server = l.selectServer(c)
		return added
	}
	if l.localServers[rank] == nil {
		l.localServers[rank] = l.addServer(false)
	}
	if added.server = l.localServers[rank]; group != nil {
		group.localMarkers = added
	}
	return added
}
