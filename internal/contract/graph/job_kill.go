package graph

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// JobKill reads a crash of a Graph as two events: a kill of the job at the cut of the crash, after which the servers show the
// changes of all returned calls, and a later power loss, which keeps only the changes that the crash has.
type JobKill struct {
	graph *Graph
	// visible has the history in which the node of each change is the beginning of its call. In a cut that is no kill, a crash
	// then still keeps only visible changes, which spares the evaluation impossible states.
	visible *Graph
	// The keys of these maps are what has been read through OpenFileSystem.
	readEntries map[entryKey]bool
	readObjects map[uint64]bool
}

// NewJobKill takes time linear in the size of g.
func (g *Graph) NewJobKill() *JobKill {
	calls := locateCalls(g.history.recorded)
	_ = applyEdges(g.history.recorded, calls, g.edges) // Build has had no error with the same arguments.
	h, _ := newHistory(g.history.recorded, calls, g.history.guarantees)
	for _, current := range h.changingCalls {
		for index := 0; index < len(current.changes) && !current.isSetup(); index++ {
			current.changes[index].node = g.GetEventNode(g.Trace.Calls[current.index].Begin)
		}
	}
	for _, f := range h.files {
		for _, s := range f.sectors {
			s.tails = nil
		}
	}
	visible := &Graph{Graph: g.Graph, Table: g.Table, history: h, comparisons: map[string]guard.Guard{}}
	return &JobKill{graph: g, visible: visible, readEntries: map[entryKey]bool{}, readObjects: map[uint64]bool{}}
}

// OpenFileSystem returns the file system that the running servers show. Its nodes are those of Graph.OpenFileSystem.
func (k *JobKill) OpenFileSystem() fsview.FileSystem {
	return visibleFileSystem{fileSystem{k.visible}, k}
}

// visibleFileSystem logs its reads in kill.
type visibleFileSystem struct {
	fileSystem
	kill *JobKill
}

func (f visibleFileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	f.kill.readEntries[entryKey{getID(directory), name}] = true
	return f.fileSystem.LookUpName(context, directory, name)
}

func (f visibleFileSystem) ListNames(context task.Context, directory fsview.Node) ([]string, error) {
	f.kill.readObjects[getID(directory)] = true
	return f.fileSystem.ListNames(context, directory)
}

func (f visibleFileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	f.kill.readObjects[getID(directory)] = true
	return f.fileSystem.SpawnForEachName(context, phase, keyPrefix, directory)
}

func (f visibleFileSystem) OpenFile(node fsview.Node) *fsview.File {
	f.kill.readObjects[getID(node)] = true
	return f.openFileWithKey(f.history.files[getID(node)], "visible/"+node.Handle)
}

// uncutPrefix precedes the handle of a file in a result of FindUncutNode.
const uncutPrefix = "uncut/"

// FindUncutNode returns, if the job has truncated the file node, a file of Graph.OpenFileSystem that has all its sectors whatever its size.
// No recovery follows the kill, so an extension by restart can expose the bytes that a lost truncate has not cleared.
func (k *JobKill) FindUncutNode(node fsview.Node) (uncut fsview.Node, isFound bool) {
	f := k.graph.history.files[getID(node)]
	isFound = f != nil && f.peakEnd > 0 && slices.ContainsFunc(f.calls, func(c *call) bool { return c.isTruncate() && !c.isSetup() })
	return fsview.Node{Kind: node.Kind, Handle: uncutPrefix + node.Handle}, isFound
}

// buildUncutFile returns a copy of f that has its largest size in every crash.
func (f *file) buildUncutFile() *file {
	uncut := *f
	uncut.size = register{changes: []*change{{call: &call{phase: -1}}}, values: []uint64{slices.Max(f.size.values)}}
	uncut.pieceCases = nil
	return &uncut
}

// VolatileChange is the changes of one kind that one call of the job has made.
type VolatileChange struct {
	// Kind is Name, Size, or Data for all changes to sectors.
	Kind Kind
	// Object is the file or directory of the call.
	Object fsview.Node
	// Entries are those of a Name. A rename has two, the destination first. A removal has the zero Node.
	Entries []Entry
	// IsLost means that the call precedes the kill, and that the power loss undoes a part of its changes.
	IsLost guard.Guard
	// WasRead means that a read through OpenFileSystem may have depended on the changes.
	WasRead bool
}

// Entry is a directory entry with its new value.
type Entry struct {
	Directory, Node fsview.Node
	Name            string
}

// ListVolatileChanges returns the changes outside the setup.
func (k *JobKill) ListVolatileChanges() (changes []VolatileChange) {
	table, files := k.graph.Table, fileSystem{k.graph}
	for _, current := range k.graph.history.changingCalls {
		if current.isSetup() {
			continue
		}
		var losses [Tail][]guard.Guard
		for _, c := range current.changes {
			losses[min(c.kind, Data)] = append(losses[min(c.kind, Data)], c.getGuard(table).Not())
		}
		for kind, alternatives := range losses {
			if alternatives == nil {
				continue
			}
			added := VolatileChange{Kind: Kind(kind), Object: files.getNode(current.FileID)} //nolint:gosec // kind is below Tail.
			added.IsLost = table.And(k.testBegun(current), table.Or(alternatives...))
			added.WasRead = added.Kind != Name && k.readObjects[current.FileID]
			for index, key := range current.listEntryKeys() {
				entry := Entry{Directory: files.getNode(key.directoryID), Name: key.name}
				if index == 0 && !current.isRemoval() {
					entry.Node = added.Object
				}
				added.Entries = append(added.Entries, entry)
				added.WasRead = added.WasRead || k.readEntries[key] || k.readObjects[key.directoryID]
			}
			changes = append(changes, added)
		}
	}
	return changes
}

// listEntryKeys returns the entries that c changes, the destination of a rename first.
func (c *call) listEntryKeys() []entryKey {
	switch {
	case !c.changesName():
		return nil
	case c.Name == "rename":
		return []entryKey{c.getDestination(), c.getSource()}
	}
	return []entryKey{c.getSource()}
}

func (k *JobKill) testBegun(c *call) guard.Guard {
	return k.graph.Table.NewLiteral(k.graph.GetEventNode(k.graph.Trace.Calls[c.index].Begin))
}

// TestBetweenCalls returns the cuts in which no call that changes something is in progress. Only those are kills.
func (k *JobKill) TestBetweenCalls() guard.Guard {
	g := k.graph
	var conditions []guard.Guard
	for _, current := range g.history.changingCalls {
		if !current.isSetup() {
			hasReturned := g.Table.NewLiteral(g.GetEventNode(g.Trace.Calls[current.index].End))
			conditions = append(conditions, g.Table.Or(k.testBegun(current).Not(), hasReturned))
		}
	}
	return g.Table.And(conditions...)
}

// NewWriteBack returns a function that evaluates a formula as if the servers had written back all changes at the kill.
func (k *JobKill) NewWriteBack() func(guard.Guard) guard.Guard {
	owners := make([]*call, k.graph.GetNodeCount())
	for _, current := range k.graph.history.changingCalls {
		for index := 0; index < len(current.changes) && !current.isSetup(); index++ {
			owners[current.changes[index].node] = current
		}
	}
	return k.graph.Table.NewSubstitution(func(node persistence.Node) guard.Guard {
		if owners[node] != nil {
			return k.testBegun(owners[node])
		}
		return k.graph.Table.NewLiteral(node)
	})
}

// ListObservedEdges returns the edges that order the calls of recorded as its messages do: each call follows the last change of each
// other rank that has happened before it began.
func ListObservedEdges(recorded trace.Indexed) (edges []Edge) {
	calls := locateCalls(recorded.Trace)
	rankCount := len(recorded.Processes) - len(recorded.Servers)
	changing := make([][]*call, rankCount)
	for _, c := range sortChangingCalls(calls) {
		if !c.isSetup() {
			changing[c.Rank] = append(changing[c.Rank], c)
		}
	}
	// followedCounts has, for each pair of ranks, the number of changing calls of the second that the first follows.
	followedCounts := make([]int, rankCount*rankCount)
	for index := range calls {
		later := &calls[index]
		for other := 0; other < rankCount && !later.isSetup(); other++ {
			count := &followedCounts[int(later.Rank)*rankCount+other]
			previousCount := *count
			for other != int(later.Rank) && *count < len(changing[other]) && recorded.Order.HappensBefore(changing[other][*count].effectTime, later.Begin) {
				*count++
			}
			if *count > previousCount && changing[other][*count-1].phase == later.phase {
				edges = append(edges, Edge{Earlier: changing[other][*count-1].index, Later: later.index, IsComplete: true, PrecedesBegin: true})
			}
		}
	}
	return edges
}
