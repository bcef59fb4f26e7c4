package graph

import (
	"errors"
	"fmt"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// ErrUnsupported is the error of Build for a trace whose calls are not those of a file system.
var ErrUnsupported = errors.New("the trace has no contract graph")

// Graph is the contract graph of a class. Its trace has the calls, the marks and the barriers of the recorded
// execution. Its servers are artificial: they hold a marker per change, and their messages are the edges.
type Graph struct {
	*persistence.Graph
	Table   *guard.Table
	history *history
	edges   []Edge
	// comparisons has the conditions of CompareSectors by key.
	comparisons map[string]guard.Guard
}

// Build returns the contract graph of the class of recorded, under recorded.System.Guarantees. Changes that do not
// commute have their recorded order. edges are those of the class beyond program order and barriers.
func Build(recorded *trace.Trace, edges []Edge) (*Graph, error) {
	return BuildWith(recorded, edges, persistence.Build)
}

// BuildWith is Build with another function for persistence.Build, which may append events to the trace of the graph.
func BuildWith(recorded *trace.Trace, edges []Edge, build func(*trace.Trace) (*persistence.Graph, error)) (*Graph, error) {
	calls := locateCalls(recorded)
	if err := applyEdges(recorded, calls, edges); err != nil {
		return nil, err
	}
	h, err := newHistory(recorded, calls, recorded.System.Guarantees)
	if err != nil {
		return nil, err
	}
	g, e := &Graph{history: h, edges: edges, comparisons: map[string]guard.Guard{}}, newEncoder(h)
	if g.Graph, err = build(e.encodeTrace(edges)); err != nil {
		return nil, fmt.Errorf("contract graph: %w", err)
	}
	for _, marked := range e.markers {
		first, _ := g.GetPersistNodes(marked.event)
		for index, c := range marked.changes {
			c.node = first + persistence.Node(index)
		}
	}
	g.Table = guard.NewTable(g.Graph)
	return g, nil
}

// Kind says what a Change sets.
type Kind uint8

// The kinds of Change.
const (
	// Name sets one directory entry, or the two of a rename.
	Name Kind = iota
	// Size sets the size of a file to Offset.
	Size
	// Data sets the bytes of a call that lie in one sector, from Offset on.
	Data
	// Tail is lost if its sector reads as zeros from Offset on, whichever Data has persisted.
	Tail
)

// Change is a part of the effect of a call that persists atomically.
type Change struct {
	Node persistence.Node
	// Call indexes Trace.Calls.
	Call int32
	Kind Kind
	// DirectoryIDs holds the directories of a Name, or the one in which the file of a Size was created.
	DirectoryIDs []uint64
	FileID       uint64
	Offset       int64
	// ExtendingCalls has, for a Tail, the writes beyond Offset in its sector. The sync of any ends the loss of the Tail.
	ExtendingCalls []int32
}

// ListChanges returns the changes outside the setup, by call. A Size or a Data also stands for the earlier changes
// to its size or sector, even if it has no edge from them.
func (g *Graph) ListChanges() (changes []Change) {
	for index := range g.history.calls {
		if current := &g.history.calls[index]; !current.isSetup() {
			for _, c := range current.changes {
				changes = append(changes, Change{
					c.node, int32(index), c.kind, c.journalIDs, current.FileID, c.offset, g.history.listExtendingCalls(c),
				})
			}
		}
	}
	return changes
}
