package faults

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// StateLimit is the number of a server's crash states at one position up to which it restarts on all their images. Beyond
// that, the images lose everything unsynced, or lose, tear or keep one disk call.
const StateLimit = 1024

// serverHistory is the graph of one server's events. The other processes do not constrain its crash states.
type serverHistory struct {
	graph   *persistence.Graph
	builder *image.Builder
}

func newServerHistory(projected *trace.Trace) (*serverHistory, error) {
	graph, err := persistence.Build(projected)
	if err != nil {
		return nil, err
	}
	return &serverHistory{graph, image.NewBuilder(graph)}, nil
}

func projectEvent(event trace.Event) trace.Event {
	if event.Process, event.Call, event.Site = 0, trace.None, trace.None; !event.Op.IsDiskCall() {
		event.Op, event.Name = trace.Mark, event.Op.String()
	}
	return event
}

// projectServer returns the trace of one server up to the next job, in which marks replace the messages. Its first
// startCount events are those of the setup after its last client call and Syncfs, such as the server's start. A restart
// can lose them. For each later position, isSeparated tells whether anything but a disk call of the server lies between it
// and the previous one.
func projectServer(t *trace.Trace, server int) (projected *trace.Trace, startCount int, isSeparated []bool) {
	projected = &trace.Trace{Servers: t.Servers[server : server+1], Processes: t.Processes[server : server+1]}
	for _, event := range t.Setup {
		if int(event.Process) != server {
			continue
		}
		if projected.Events = append(projected.Events, projectEvent(event)); event.Op == trace.Syncfs || event.Call != trace.None {
			projected.Setup, projected.Events = append(projected.Setup, projected.Events...), nil
		}
	}
	startCount = len(projected.Events)
	hasOtherEvent := true
	for _, event := range t.Events {
		if event.IsFaultMark(trace.NextJob) {
			break
		}
		if int(event.Process) == server {
			projected.Events, isSeparated = append(projected.Events, projectEvent(event)), append(isSeparated, hasOtherEvent)
		}
		hasOtherEvent = int(event.Process) != server || !event.Op.IsDiskCall()
	}
	return projected, startCount, append(isSeparated, true)
}

// addRestarts omits a restart that no other process can tell from an earlier one: it has the same image, and only disk
// calls of the server lie between them. A kill comes first, because more crash states follow it.
func (l *FaultList) addRestarts(t *trace.Trace, server int) error {
	projected, startCount, isSeparated := projectServer(t, server)
	if len(projected.Events) == startCount {
		return nil
	}
	history, err := newServerHistory(projected)
	if err != nil {
		return err
	}
	isListed := map[digest.Hash]bool{}
	for position := range isSeparated {
		if isSeparated[position] {
			clear(isListed)
		}
		eventCount := startCount + position
		states, isComplete := history.listStates(eventCount)
		l.IsBounded = l.IsBounded || !isComplete
		// A rank is paused where the server has just answered, and loses all that it can.
		var pausedHash digest.Hash
		if position > 0 && projected.Events[eventCount-1].Name == trace.Send.String() {
			pausedHash = history.builder.Hash(slices.MinFunc(states, func(a, b persistence.Set) int { return a.CountNodes() - b.CountNodes() }))
		}
		for index, state := range states {
			hash, isKill := history.builder.Hash(state), index == 0
			if !isListed[hash] || isKill && !projected.Events[eventCount-1].Op.IsSync() {
				crashed := &CrashImage{history: history, state: state, executed: states[0], IsKill: isKill}
				l.Faults = append(l.Faults, Fault{Kind: ServerRestart, Process: server, Position: position, Image: crashed, HasPauses: hash == pausedHash})
			}
			isListed[hash] = true
		}
	}
	return nil
}

// addLostResponses adds the restarts after which a rank resends a request whose effect the others have already used.
func (l *FaultList) addLostResponses(t *trace.Trace) {
	eventCounts, sends := make([]int, len(t.Servers)), map[int32]Fault{}
	for _, event := range t.Events[:t.FindFaultMark(trace.NextJob)] {
		if server := int(event.Process); server < len(t.Servers) {
			if event.Op == trace.Send {
				sends[event.Message] = Fault{Kind: ServerRestart, Process: server, Position: eventCounts[server]}
			}
			eventCounts[server]++
		} else if fault, isResponse := sends[event.Message]; isResponse && event.Op == trace.Receive {
			l.Faults = append(l.Faults, fault)
		}
	}
}

// listStates returns the crash states of the cut with eventCount events. The first loses nothing.
func (h *serverHistory) listStates(eventCount int) (states []persistence.Set, isComplete bool) {
	cut := h.graph.NewClass()
	if eventCount > 0 {
		cut.Include(h.graph.GetEventNode(int32(eventCount - 1)))
	}
	if eventCount < len(h.graph.Trace.Events) {
		cut.Exclude(h.graph.GetEventNode(int32(eventCount)))
	}
	for state := range h.graph.EnumerateStatesOf(cut) {
		if states = append(states, slices.Clone(state)); len(states) > StateLimit {
			break
		}
	}
	if len(states) <= StateLimit {
		return states, true
	}
	return h.listStatesByCall(cut, states[0], eventCount), false
}

// listStatesByCall returns the states that StateLimit describes. executed is the state of cut that loses nothing.
func (h *serverHistory) listStatesByCall(cut *persistence.Class, executed persistence.Set, eventCount int) []persistence.Set {
	g, forced := h.graph, h.graph.NewSet()
	for node := range executed.GetNodes() {
		if cut.Contains(node) {
			forced.Add(node)
		}
	}
	states := []persistence.Set{executed, forced}
	for event := range int32(eventCount) {
		var unforced []persistence.Node
		for node, end := g.GetPersistNodes(event); node < end; node++ {
			if !forced.Contains(node) {
				unforced = append(unforced, node)
			}
		}
		if len(unforced) == 0 {
			continue
		}
		kept := addNodes(forced, unforced)
		g.CloseDownward(kept)
		states = append(states, kept, h.loseNodes(executed, unforced), h.loseNodes(executed, unforced[len(unforced)/2:]))
	}
	return states
}

func addNodes(set persistence.Set, nodes []persistence.Node) persistence.Set {
	set = slices.Clone(set)
	for _, node := range nodes {
		set.Add(node)
	}
	return set
}

// loseNodes returns state without nodes and all that they precede.
func (h *serverHistory) loseNodes(state persistence.Set, nodes []persistence.Node) persistence.Set {
	result := addNodes(h.graph.NewSet(), nodes)
	h.graph.CloseUpward(result)
	for index, word := range state {
		result[index] = word &^ result[index]
	}
	return result
}
