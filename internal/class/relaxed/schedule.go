package relaxed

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
}

// DictateSchedule returns a schedule in which the calls of the smallest cut of cube run first. Among them, a call that
// must be lost waits for those of other ranks that would force it.
func (g *Graph) DictateSchedule(cube guard.Cube) (schedule trace.Schedule) {
	c := g.newCrash(cube)
	for _, queues := range c.executed {
		for rank := range queues {
			queues[rank] = c.skipToLoss(queues[rank])
		}
		for rank := c.selectRank(queues); rank >= 0; rank = c.selectRank(queues) {
			schedule.Pauses = append(schedule.Pauses, queues[rank][0].pause)
			queues[rank] = c.skipToLoss(queues[rank][1:])
		}
	}
	for _, pause := range g.listFinalPauses(c) {
		if pause != nil {
			schedule.Pauses = append(schedule.Pauses, *pause)
		}
	}
	schedule.SeparatedDirectoryIDs, schedule.LossyFileIDs = c.lossyDirectories, c.lossyFiles
	return schedule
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
	for len(calls) > 0 && !slices.ContainsFunc(calls[0].changes, func(made *change) bool { return c.lost[made] }) {
		calls = calls[1:]
	}
	return calls
}

// selectRank returns a rank whose queue is not empty, or -1. It prefers one whose first call no other queue forces.
func (c *crash) selectRank(queues [][]*call) int {
	for rank, queue := range queues {
		forcesHead := func(other *call) bool { return int(other.Rank) != rank && c.forcesLoss(other, queue[0]) }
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
