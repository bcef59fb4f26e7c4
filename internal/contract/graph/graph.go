package graph

import (
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// The limits of a graph keep its cost below that of the executions which it replaces.
const (
	maximumIndexSteps   = 1 << 22
	maximumClockEntries = 1 << 25
	// Beyond these limits, sectors are merged. Each sector with several unsynced changes needs its own server.
	maximumExtentCount, maximumServersPerRank = 1 << 19, 256
)

// ErrUnsupported is the error of Build for a trace that is too large, or whose calls are not those of a file system.
var ErrUnsupported = errors.New("the trace has no contract graph")

// Graph is the contract graph of an execution. Its trace has the calls, the marks and the barriers of that execution.
// Its servers are artificial: they hold a marker file or a sector per change, and their messages are the edges.
type Graph struct {
	*persistence.Graph
	Table *guard.Table
	// IsPartial means that a real execution may have a state that the graph lacks: calls race that do not commute,
	// a truncate or an extension can tear a sector, one write sets several sizes, or there are too many sectors for one change each.
	IsPartial bool
	history   *history
	// comparisons has the conditions of CompareSectors by key.
	comparisons map[string]guard.Guard
}

// Edge says that, in every execution of a class, the call Earlier has begun to take effect before the call Later
// has finished to. Both index Trace.Calls. Earlier need not have returned.
type Edge struct {
	Earlier, Later int32
	// IsComplete means that Earlier has made its last change, and FollowsEnd that it has returned.
	IsComplete, FollowsEnd bool
	// PrecedesBegin means that Later has not begun.
	PrecedesBegin bool
}

// getEvents returns the event of t that the edge follows, and the one that it precedes.
func (e Edge) getEvents(t *trace.Trace) (source, target int32) {
	source, target = t.Calls[e.Earlier].Begin, t.Calls[e.Later].End
	if e.FollowsEnd {
		source = t.Calls[e.Earlier].End
	}
	if e.PrecedesBegin {
		target = t.Calls[e.Later].Begin
	}
	return source, target
}

// Build returns the contract graph of the class of recorded. order has the edges of that class beyond program order
// and barriers: between conflicting calls, and from each call to the reads that have seen it.
func Build(recorded *trace.Trace, order []Edge) (*Graph, error) {
	g, err := buildGraph(recorded, order, false)
	if errors.Is(err, ErrUnsupported) {
		return buildGraph(recorded, order, true)
	}
	return g, err
}

// buildGraph returns a partial graph if it has merged sectors. That can still dictate schedules.
func buildGraph(recorded *trace.Trace, order []Edge, mergesSectors bool) (*Graph, error) {
	h := newHistory(recorded, mergesSectors)
	if h == nil || h.rootID == 0 {
		return nil, ErrUnsupported
	}
	g, budget := &Graph{IsPartial: h.conflicts.hasConflict || h.canTearSector || !h.hasAtomicSizes(), history: h}, maximumIndexSteps
	isMerged := func(e *extent) bool { return !e.call.isSetup() && e.end-e.start > h.sectorSize }
	for _, f := range h.files {
		g.IsPartial = f.indexSectors(h.sectorSize, &budget) || g.IsPartial || slices.ContainsFunc(f.extents, isMerged)
	}
	if budget <= 0 {
		return nil, ErrUnsupported
	}
	for _, d := range h.directories {
		slices.Sort(d.names)
	}
	h.assignGroups()
	for _, f := range h.files {
		for index := range f.runs {
			g.IsPartial = g.IsPartial || f.runs[index].canHideTail(&budget)
		}
	}
	e := &encoder{history: h, rankServers: map[int32][]*markerServer{}, edgeMessages: map[[2]*change]int32{}}
	encoded := e.encodeTrace(order)
	if encoded == nil || int(e.messageCount)*len(encoded.Processes) > maximumClockEntries {
		return nil, ErrUnsupported
	}
	var err error
	if g.Graph, err = persistence.Build(encoded); err != nil {
		return nil, err
	}
	for _, marked := range e.markers {
		first, _ := g.GetPersistNodes(marked.event)
		for index, c := range marked.changes {
			c.node = first + persistence.Node(index)
		}
	}
	g.Table, g.comparisons = guard.NewTable(g.Graph), map[string]guard.Guard{}
	return g, nil
}
