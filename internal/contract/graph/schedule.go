package graph

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// crash is the smallest cut of a cube, with the changes that the cube needs to be persisted or lost.
type crash struct {
	*history
	included        persistence.Set
	persisted, lost map[*change]bool
	// lossyDirectories hold the lost names and sizes, and lossyFiles the lost data.
	lossyDirectories, lossyFiles map[uint64]bool
	// executed has the innermost calls of the cut, by phase and rank. next has the first call of each rank beyond the cut.
	executed [][][]*call
	next     []*call
	// syncedWrites is the result of addSyncs, or nil.
	syncedWrites map[*call][]*call
}

// DictateSchedule returns a schedule in which the calls of the smallest cut of cube run first. Among them, a call that
// must be lost waits for those of other ranks that would force it.
func (g *Graph) DictateSchedule(cube guard.Cube) (schedule trace.Schedule) {
	c := g.newCrash(cube)
	schedule = trace.Schedule{Pauses: g.listPauses(c), SeparatedDirectoryIDs: c.lossyDirectories, LossyFileIDs: c.lossyFiles}
	if synced, syncedWrites := g.addSyncs(c, cube); len(syncedWrites) > 0 {
		c = g.newCrash(synced)
		c.syncedWrites = syncedWrites
		schedule.SyncedPauses = g.listPauses(c)
	}
	return schedule
}

// BuildScheduleGuard returns the crashes that differ from cube only in which sectors of a call persist. They need the same schedule.
func (g *Graph) BuildScheduleGuard(cube guard.Cube) guard.Guard {
	type sectorGuards struct{ some, all guard.Guard }
	sectors := map[persistence.Node]*sectorGuards{}
	for _, node := range slices.Concat(cube.In, cube.Out) {
		sectors[node] = &sectorGuards{g.Table.NewLiteral(node), g.Table.NewLiteral(node)}
	}
	for index := range g.history.calls {
		changes := g.history.calls[index].changes
		isNamed := func(made *change) bool { return made.journalIDs == nil && sectors[made.node] != nil }
		if g.history.calls[index].isSetup() || !slices.ContainsFunc(changes, isNamed) {
			continue
		}
		var literals []guard.Guard
		for _, made := range changes {
			if made.journalIDs == nil {
				literals = append(literals, made.getGuard(g.Table))
			}
		}
		persisted := &sectorGuards{g.Table.Or(literals...), g.Table.And(literals...)}
		for _, made := range changes {
			if isNamed(made) {
				sectors[made.node] = persisted
			}
		}
	}
	var conditions []guard.Guard
	for _, node := range cube.In {
		conditions = append(conditions, sectors[node].some)
	}
	for _, node := range cube.Out {
		conditions = append(conditions, sectors[node].all.Not())
	}
	return g.Table.And(conditions...)
}

// addSyncs extends cube, which c is the crash of, with a sync for each write that must survive, where the cube permits one: a recovery
// may discard all data beyond the synced length. syncedWrites has the writes that each such sync must follow.
func (g *Graph) addSyncs(c *crash, cube guard.Cube) (_ guard.Cube, syncedWrites map[*call][]*call) {
	isRequired, beginNodes, permittedCalls := g.NewSet(), map[*call]persistence.Node{}, map[uint64][]*call{}
	for _, node := range cube.In {
		isRequired.Add(node)
	}
	for index := range c.calls {
		if current := &c.calls[index]; !current.isSetup() && (current.Name == "write" || current.Name == "fsync") {
			begin := g.GetEventNode(g.Trace.Calls[index].Begin)
			if !slices.ContainsFunc(cube.Out, func(node persistence.Node) bool { return node == begin || g.Precedes(node, begin) }) {
				beginNodes[current], permittedCalls[current.FileID] = begin, append(permittedCalls[current.FileID], current)
			}
		}
	}
	cube.In, syncedWrites = slices.Clip(cube.In), map[*call][]*call{}
	for index := range c.calls {
		write := &c.calls[index]
		mustSurvive := func(made *change) bool { return c.persisted[made] && isRequired.Contains(made.node) }
		if write.Name != "write" || !slices.ContainsFunc(write.changes, mustSurvive) {
			continue
		}
		if extension, sync := c.findSyncedExtension(write, permittedCalls[write.FileID]); sync != nil {
			cube.In, syncedWrites[sync] = append(cube.In, beginNodes[extension], beginNodes[sync]), append(syncedWrites[sync], extension)
		}
	}
	return cube, syncedWrites
}

// findSyncedExtension returns write, or else one of calls that ends no earlier in the file, and a sync in calls that can follow it
// without forcing a lost write. Both are nil if there is none.
func (c *crash) findSyncedExtension(write *call, calls []*call) (extension, sync *call) {
	syncs := slices.DeleteFunc(slices.Clone(calls), func(other *call) bool { return !other.isSync() })
	lostWrites := slices.DeleteFunc(slices.Clone(calls), func(other *call) bool { return !c.hasLoss(other) })
	for _, extension := range slices.Concat([]*call{write}, calls) {
		isForced := func(lost *call) bool { return lost.precedesCall(extension) }
		if extension.Offset+int64(len(extension.Data)) < write.Offset+int64(len(write.Data)) || slices.ContainsFunc(lostWrites, isForced) {
			continue
		}
		if index := slices.IndexFunc(syncs, func(sync *call) bool { return !sync.precedesCall(extension) }); index >= 0 {
			return extension, syncs[index]
		}
	}
	return nil, nil
}

func (c *crash) hasLoss(current *call) bool {
	return slices.ContainsFunc(current.changes, func(made *change) bool { return c.lost[made] })
}

func (g *Graph) listPauses(c *crash) (pauses []trace.Pause) {
	for _, queues := range c.executed {
		for rank := range queues {
			queues[rank] = c.skipToLoss(queues[rank])
		}
		for rank := c.selectRank(queues); rank >= 0; rank = c.selectRank(queues) {
			pauses = append(pauses, queues[rank][0].pause)
			queues[rank] = c.skipToLoss(queues[rank][1:])
		}
	}
	for _, pause := range g.listFinalPauses(c) {
		if pause != nil {
			pauses = append(pauses, *pause)
		}
	}
	return pauses
}

// listFinalPauses returns a pause or nil for each rank: at its element of c.next, or at an earlier mark beyond the cut.
// Any request after such a mark would order it before the later requests of other ranks to the same server.
func (g *Graph) listFinalPauses(c *crash) []*trace.Pause {
	pauses, positions := make([]*trace.Pause, len(c.next)), make([]trace.Pause, len(c.next))
	for index := range g.Trace.Events {
		event := &g.Trace.Events[index]
		rank := int(event.Process) - len(g.Trace.Servers)
		if rank < 0 || pauses[rank] != nil {
			continue
		}
		advancePause(&positions[rank], event.Op)
		if event.Op == trace.CallBegin && &c.calls[event.Call] == c.next[rank] ||
			event.Op == trace.Mark && !c.included.Contains(g.GetEventNode(int32(index))) {
			positions[rank].Rank, pauses[rank] = rank, &positions[rank]
		}
	}
	return pauses
}

// advancePause moves pause past an event of its rank with the operation op.
func advancePause(pause *trace.Pause, op trace.Op) {
	switch op { //nolint:exhaustive // A pause counts no other events.
	case trace.CallEnd:
		pause.ReturnCount++
	case trace.Mark:
		pause.MarkCount++
	}
}

func (g *Graph) newCrash(cube guard.Cube) *crash {
	included, excluded, rankCount := g.CloseCube(cube), g.NewSet(), len(g.Trace.Processes)-len(g.Trace.Servers)
	for _, node := range cube.Out {
		excluded.Add(node)
	}
	c := &crash{
		history: g.history, included: included, persisted: map[*change]bool{}, lost: map[*change]bool{},
		lossyDirectories: map[uint64]bool{}, lossyFiles: map[uint64]bool{}, next: make([]*call, rankCount),
	}
	for index := range g.history.calls {
		switch current := &g.history.calls[index]; {
		case current.isSetup() || current.hasChildren || len(current.changes) == 0 && !current.isSync():
		case !included.Contains(g.GetEventNode(g.Trace.Calls[index].Begin)):
			c.next[current.Rank] = cmp.Or(c.next[current.Rank], current)
		default:
			for len(c.executed) <= current.phase {
				c.executed = append(c.executed, make([][]*call, rankCount))
			}
			c.executed[current.phase][current.Rank] = append(c.executed[current.phase][current.Rank], current)
			for _, made := range current.changes {
				if c.persisted[made], c.lost[made] = included.Contains(made.node), excluded.Contains(made.node); c.lost[made] {
					if made.journalIDs == nil {
						c.lossyFiles[current.FileID] = true
					}
					for _, id := range made.journalIDs {
						c.lossyDirectories[id] = true
					}
				}
			}
		}
	}
	return c
}

func (c *crash) skipToLoss(calls []*call) []*call {
	for len(calls) > 0 && c.syncedWrites[calls[0]] == nil && !c.hasLoss(calls[0]) {
		calls = calls[1:]
	}
	return calls
}

// selectRank returns a rank whose queue is not empty, or -1. It prefers one whose first call no other queue forces.
func (c *crash) selectRank(queues [][]*call) int {
	for rank, queue := range queues {
		forcesHead := func(other *call) bool {
			if queue[0].isSync() {
				return slices.Contains(c.syncedWrites[queue[0]], other)
			}
			return int(other.Rank) != rank && c.forcesLoss(other, queue[0])
		}
		if len(queue) > 0 && !slices.ContainsFunc(queues, func(others []*call) bool { return slices.ContainsFunc(others, forcesHead) }) {
			return rank
		}
	}
	return slices.IndexFunc(queues, func(queue []*call) bool { return len(queue) > 0 })
}

// forcesLoss reports whether a change of earlier that must be lost persists if later runs after it.
func (c *crash) forcesLoss(later, earlier *call) bool {
	if later.isSync() && later.FileID == earlier.FileID {
		return true
	}
	if !slices.ContainsFunc(earlier.changes, func(made *change) bool { return c.lost[made] && made.journalIDs != nil }) {
		return false
	}
	syncedID := later.FileID
	if synced := c.files[syncedID]; synced != nil {
		syncedID = synced.directoryID
	}
	isLossy := func(id uint64) bool { return c.lossyDirectories[id] }
	return later.isSync() && isLossy(syncedID) ||
		slices.ContainsFunc(later.changes, func(made *change) bool { return c.persisted[made] && slices.ContainsFunc(made.journalIDs, isLossy) })
}
