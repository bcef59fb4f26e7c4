package confirm

import (
	"cmp"
	"path"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
)

const noNode persistence.Node = -1

// classIndex relates the nodes of a contract graph to the steps and servers of the recorded execution of its class.
type classIndex struct {
	*recorder.Class
	graph     *graph.Graph
	placement instrument.Placement
	rootID    uint64
	// isJobKill is that of the suspects.
	isJobKill bool
	// predecessors has the direct ones of each step, with program order and barriers.
	predecessors [][]int
	// laterNodes has, for each step, the first beginning, return or mark of its rank that implies it, or noNode.
	laterNodes []persistence.Node
	// tails has the changes of the kind graph.Tail.
	tails []graph.Change
	// The other fields are parallel to Trace.Calls. requestSteps are those that reach a server.
	callNodes    [][]persistence.Node
	callChanges  [][]locatedChange
	requestSteps [][]int
}

// locatedChange is a change of the contract graph, with the request that makes it.
type locatedChange struct {
	change
	node      persistence.Node
	isData    bool
	stepIndex int
	// isGuaranteed means that instrument.Placement.HasLocalChanges applies to it, on a disk that orders such calls.
	isGuaranteed bool
	// needsSyncedLength means that instrument.Placement.DiscardsUnsyncedData applies to its data, which starts at offset.
	needsSyncedLength bool
	offset            int64
}

func newClassIndex(class *recorder.Class, g *graph.Graph, placement instrument.Placement) *classIndex {
	callCount := len(class.Trace.Calls)
	x := &classIndex{
		Class: class, graph: g, placement: placement, callNodes: make([][]persistence.Node, callCount),
		callChanges: make([][]locatedChange, callCount), requestSteps: make([][]int, callCount),
	}
	x.indexSteps()
	x.indexChanges()
	for index, call := range g.Trace.Calls {
		if len(x.callNodes[index]) == 0 &&
			call.End != trace.None { // On real servers, a sync may store what the calls before it lack.
			x.callNodes[index] = []persistence.Node{g.GetEventNode(call.End)}
		}
	}
	return x
}

func isRankEvent(event *trace.Event) bool {
	return event.Op == trace.CallBegin || event.Op == trace.CallEnd || event.Op == trace.Mark
}

// listRankEvents returns the events of each rank that an execution and its contract graph have in common.
func listRankEvents(t *trace.Trace) [][]int32 {
	events := make([][]int32, len(t.Processes)-len(t.Servers))
	for index := range t.Events {
		if rank := int(t.Events[index].Process) - len(t.Servers); rank >= 0 && isRankEvent(&t.Events[index]) {
			events[rank] = append(events[rank], int32(index))
		}
	}
	return events
}

func (x *classIndex) indexSteps() {
	recordedEvents, graphEvents := listRankEvents(x.Trace), listRankEvents(x.graph.Trace)
	lastSteps, barrierSteps := slices.Repeat([]int{-1}, len(recordedEvents)), []int(nil)
	for index, current := range x.Steps {
		if index > 0 && x.Steps[index-1].Phase != current.Phase {
			barrierSteps = slices.DeleteFunc(slices.Clone(lastSteps), func(last int) bool { return last < 0 })
		}
		predecessors := barrierSteps
		if last := lastSteps[current.Rank]; last >= 0 && x.Steps[last].Phase == current.Phase {
			predecessors = []int{last}
		}
		x.predecessors = append(x.predecessors, slices.Concat(predecessors, current.Predecessors))
		lastSteps[current.Rank] = index
		laterNode := noNode
		position, _ := slices.BinarySearch(recordedEvents[current.Rank], current.FirstEvent)
		if position < len(graphEvents[current.Rank]) {
			laterNode = x.graph.GetEventNode(graphEvents[current.Rank][position])
		}
		x.laterNodes = append(x.laterNodes, laterNode)
		isOnServer := func(event trace.Event) bool { return int(event.Process) < len(x.Trace.Servers) }
		if current.Call != trace.None &&
			slices.ContainsFunc(x.Trace.Events[current.FirstEvent:current.EndEvent], isOnServer) {
			x.requestSteps[current.Call] = append(x.requestSteps[current.Call], index)
		}
	}
}

// findStep returns the request of call during which event has happened, or else the nearest one.
func (x *classIndex) findStep(call, event int32) int {
	steps := x.requestSteps[call]
	return steps[max(0, sort.Search(len(steps), func(index int) bool { return x.Steps[steps[index]].FirstEvent > event })-1)]
}

func listSyncTargets(ids []uint64, part int) (targets []syncTarget) {
	for _, id := range ids {
		targets = append(targets, syncTarget{id, part})
	}
	return targets
}

func (x *classIndex) locateDirectories(ids []uint64) (locations []location) {
	for _, id := range ids {
		if x.placement.ServerCount > 0 {
			directory := object{id: id, recordedServer: x.placement.GetServer(id), serverCount: x.placement.ServerCount}
			locations = append(locations, location{object: directory})
		}
	}
	return locations
}

// locateFile returns the server on which the data of a file starts.
func (x *classIndex) locateFile(id uint64) location {
	return location{
		object: object{
			id:             id,
			isFile:         true,
			recordedServer: x.placement.GetFirstStorage(id),
			serverCount:    x.placement.StorageCount,
		},
	}
}

func (x *classIndex) indexChanges() {
	t := x.Trace
	for _, call := range t.Calls {
		if path.Dir(call.Path) == "/" {
			x.rootID = cmp.Or(x.rootID, call.DirectoryID)
		}
	}
	diskEvents := make([][]int32, len(t.Calls))
	for index := range t.Events {
		if event := &t.Events[index]; event.Call != trace.None && event.Op.IsDiskCall() && !event.Op.IsSync() {
			diskEvents[event.Call] = append(diskEvents[event.Call], int32(index))
		}
	}
	pieces := map[int32][]graph.DiskWrite{}
	for _, c := range x.graph.ListChanges() {
		call := &t.Calls[c.Call]
		if c.Kind == graph.Tail {
			x.tails = append(x.tails, c)
		}
		if x.callNodes[c.Call] = append(x.callNodes[c.Call], c.Node); len(x.requestSteps[c.Call]) == 0 {
			continue // A client may cache a change.
		}
		located := locatedChange{node: c.Node, stepIndex: x.findStep(c.Call, call.End), offset: c.Offset}
		switch c.Kind {
		case graph.Name:
			located.syncTargets = listSyncTargets(c.DirectoryIDs, wholeObject)
			x.locateMetadata(&located, c.DirectoryIDs, diskEvents[c.Call])
		case graph.Size:
			located.syncTargets = []syncTarget{{c.FileID, wholeObject}, {c.FileID, sizePart}}
			x.locateMetadata(&located, c.DirectoryIDs, diskEvents[c.Call])
		default:
			if _, isListed := pieces[c.Call]; !isListed {
				pieces[c.Call] = x.graph.ListDiskWrites(c.Call, diskEvents[c.Call])
			}
			if events := diskEvents[c.Call]; len(events) > 0 {
				located.stepIndex = x.findStep(c.Call, events[0])
			}
			x.locateData(&located, c, pieces[c.Call])
		}
		x.callChanges[c.Call] = append(x.callChanges[c.Call], located)
	}
}

func (x *classIndex) locateMetadata(located *locatedChange, directoryIDs []uint64, diskEvents []int32) {
	t := x.Trace
	located.locations = x.locateDirectories(directoryIDs)
	located.isGuaranteed = x.placement.HasLocalChanges
	for _, at := range located.locations {
		index := slices.IndexFunc(diskEvents, func(event int32) bool { return int(t.Events[event].Process) == at.object.recordedServer })
		if index < 0 {
			located.isGuaranteed = false
			continue
		}
		event := &t.Events[diskEvents[index]]
		located.stepIndex = x.findStep(event.Call, diskEvents[index])
		// Any disk call of the request may hold the change.
		located.isGuaranteed = located.isGuaranteed && !slices.ContainsFunc(diskEvents, func(other int32) bool {
			return t.Events[other].Process == event.Process && !x.isJournaled(&t.Events[other])
		})
	}
}

// isJournaled reports whether event is a change of metadata that forces all earlier ones on its server. That order
// implies OrdersDirectory and SyncedRenames, so it is withdrawn with either.
func (x *classIndex) isJournaled(event *trace.Event) bool {
	kept := x.Trace.System.Guarantees
	return x.placement.HasLocalChanges && kept.OrdersDirectory && kept.SyncedRenames != trace.NoRenames &&
		event.Op.IsDiskCall() && !event.Op.IsSync() && event.Op != trace.Write &&
		persistence.OrdersNames(x.Trace.Servers[event.Process].Model)
}

func (x *classIndex) locateData(located *locatedChange, c graph.Change, pieces []graph.DiskWrite) {
	t, p := x.Trace, x.placement
	if located.isData, located.syncTargets = true, []syncTarget{{c.FileID, wholeObject}}; p.StorageCount == 0 {
		return
	}
	at := x.locateFile(c.FileID)
	if len(pieces) > 0 {
		offset := int(c.Offset - t.Calls[c.Call].Offset)
		written := pieces[max(0, sort.Search(len(pieces), func(index int) bool { return pieces[index].Offset > offset })-1)]
		server, end := int(t.Events[written.Event].Process), written.Offset+written.Length
		at.offset = (server - p.ServerCount - at.object.recordedServer + p.StorageCount) % p.StorageCount
		located.stepIndex = x.findStep(c.Call, written.Event)
		if p.HasLocalChanges && c.Kind == graph.Data && !written.IsAmbiguous && offset < end && server >= p.ServerCount {
			located.isGuaranteed = t.Servers[server].Model == "ext4-journal" && t.System.Guarantees.OrdersSector
			located.needsSyncedLength = p.DiscardsUnsyncedData && persistence.ExposesStaleData(t.Servers[server].Model)
			located.syncTargets = append(located.syncTargets, syncTarget{c.FileID, firstChunkPart + at.offset})
		}
	}
	located.locations = []location{at}
}
