package persistence

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/disk"
)

// ruleSet states the orderings of docs/models.md for each pair of nodes, without any reduction.
type ruleSet struct {
	graph      *Graph
	models     []*model
	operations []operation
}

func newRuleSet(t *testing.T, g *Graph) *ruleSet {
	t.Helper()
	rules := &ruleSet{graph: g}
	for _, server := range g.Trace.Servers {
		model, err := findModel(server.Model)
		if err != nil {
			t.Fatal(err)
		}
		rules.models = append(rules.models, model)
	}
	s, err := splitAndOrder(g.Trace, g.Order, rules.models)
	if err != nil {
		t.Fatal(err)
	}
	rules.operations = s.operations
	return rules
}

func (r *ruleSet) getPredecessors(b Node) (predecessors []Node) {
	g := r.graph
	for a := range b {
		var hasEdge bool
		switch {
		case !g.IsPersist(a):
			hasEdge = g.Order.HappensBefore(g.GetEvent(a), g.GetEvent(b))
		case g.GetProcess(a) != g.GetProcess(b):
		case r.operations[a].kind == reuseOperation || r.operations[b].kind == reuseOperation:
			// The package reference tests the forcing event.
			hasEdge = !g.IsPersist(b) && g.GetEvent(b) == r.operations[a].forcingEvent || a == b-1 && r.operations[b].followsPrevious
		case g.IsPersist(b):
			hasEdge = r.isOrdered(a, b)
		default:
			hasEdge = r.isForced(a, b)
		}
		if hasEdge {
			predecessors = append(predecessors, a)
		}
	}
	return predecessors
}

func (r *ruleSet) isOrdered(a, b Node) bool {
	model, first, second := r.models[r.graph.GetProcess(a)], r.operations[a], r.operations[b]
	firstEffects, secondEffects := r.graph.GetEffects(a), r.graph.GetEffects(b)
	setsSize := func(o operation) bool { return o.kind == sizeOperation || o.kind == truncateOperation }
	isName := first.kind != dataOperation && first.kind != sizeOperation
	isSameInode := first.inode == second.inode
	switch {
	case model.journalsData, second.followsPrevious && a == b-1 && (model.rename != linkThenUnlink || !r.isVolatile(second.inode, b)),
		isSameInode && setsSize(first) && setsSize(second):
		return true
	case second.kind == discardOperation:
		return isSameInode && (first.kind == discardOperation || setsSize(first))
	case second.kind == dataOperation:
		offset, sector := firstEffects[0].Offset, secondEffects[0].Offset
		isDiscard := first.kind == truncateOperation || first.kind == discardOperation
		return isSameInode && (first.kind == dataOperation && offset == sector || isDiscard && offset <= sector-sector%trace.PageSize)
	case model.ordersMetadata && isName && !second.isReverted:
		return true
	}
	if model.rename == linkThenUnlink && len(firstEffects) == 2 && r.isVolatile(first.inode, a) {
		firstEffects = firstEffects[1:]
	}
	return slices.ContainsFunc(firstEffects, func(x Effect) bool {
		return x.Name != "" && slices.ContainsFunc(secondEffects, func(y Effect) bool { return x.Kind == y.Kind && x.Inode == y.Inode && x.Name == y.Name })
	})
}

func (r *ruleSet) isForced(a, sync Node) bool {
	g := r.graph
	call, forced, inode := g.Trace.Events[g.GetEvent(sync)], r.operations[a], r.operations[sync].inode
	if !call.Op.IsSync() || g.Order.GetPosition(g.GetEvent(sync))-g.Order.GetPosition(g.GetEvent(a)) <= call.ConcurrentCount {
		return false
	}
	syncsMetadata := call.Op == trace.Fsync || g.GetInitialInode(inode).Kind == disk.Directory
	switch {
	case call.Op == trace.Syncfs:
		return true
	case forced.kind == dataOperation && call.Length > 0 && len(g.GetEffects(a)) == 1:
		pageOffset := g.GetEffects(a)[0].Offset / trace.PageSize * trace.PageSize
		return forced.inode == inode && pageOffset < call.Offset+call.Length && call.Offset < pageOffset+trace.PageSize
	case forced.kind != entryOperation:
		return forced.inode == inode && (syncsMetadata || forced.kind != attributeOperation)
	case r.models[call.Process].restoresRemovedNames && r.removesLink(a):
		return false
	case slices.ContainsFunc(g.GetEffects(a), func(effect Effect) bool { return effect.Inode == inode }):
		return true
	}
	mode := r.models[call.Process].syncedNames
	return (mode == allNames && (forced.inode == inode || forced.replaced == inode) || mode == currentNames && r.setsCurrentName(a, sync, inode)) &&
		(syncsMetadata || g.Trace.Events[g.GetEvent(a)].Op == trace.Create)
}

// isVolatile reports whether inode is a new inode of which no name is forced before node.
func (r *ruleSet) isVolatile(inode Inode, node Node) (isCreated bool) {
	g := r.graph
	for earlier := range node {
		if slices.ContainsFunc(g.GetEffects(earlier), func(effect Effect) bool { return effect.Child == inode }) {
			if g.Precedes(earlier, g.GetEventNode(g.GetEvent(node))) {
				return false
			}
			isCreated = isCreated || g.getOp(earlier) == trace.Create || g.getOp(earlier) == trace.Mkdir
		}
	}
	return isCreated
}

// removesLink reports whether node clears an entry that a link call has set.
func (r *ruleSet) removesLink(node Node) bool {
	removal := r.graph.GetEffects(node)[0]
	for earlier := node - 1; earlier > 0 && removal.Child == 0; earlier-- {
		if slices.ContainsFunc(r.graph.GetEffects(earlier), func(effect Effect) bool {
			return effect.Kind == SetEntry && effect.Inode == removal.Inode && effect.Name == removal.Name
		}) {
			return r.graph.getOp(earlier) == trace.Link
		}
	}
	return false
}

// setsCurrentName reports whether a gives inode a name that no node before sync changes again.
func (r *ruleSet) setsCurrentName(a, sync Node, inode Inode) bool {
	return slices.ContainsFunc(r.graph.GetEffects(a), func(name Effect) bool {
		for later := a + 1; later < sync; later++ {
			if slices.ContainsFunc(r.graph.GetEffects(later), func(effect Effect) bool { return effect.Inode == name.Inode && effect.Name == name.Name }) {
				return false
			}
		}
		return name.Child == inode
	})
}

func TestReducedEdgesMatchPairwiseRules(t *testing.T) {
	for seed := range uint64(600) {
		g, _ := generateGraph(t, seed)
		expected := computeAncestors(g, newRuleSet(t, g).getPredecessors)
		for node, ancestors := range computeAncestors(g, g.GetPredecessors) {
			if !slices.Equal(ancestors, expected[node]) {
				t.Fatalf("seed %d: %s has the ancestors %v, expected %v", seed, g.describeNode(Node(node)),
					slices.Collect(ancestors.GetNodes()), slices.Collect(expected[node].GetNodes()))
			}
		}
	}
}

func TestHandleAddressesUnlinkedFile(t *testing.T) {
	create := trace.Event{Op: trace.Create, Path: "/a"}
	g := buildGraph(t, tracetest.NewSingleServer("unordered", []trace.Event{create}, []trace.Event{
		{Op: trace.Unlink, Path: "/a", Handle: 1}, create, {Op: trace.Write, Path: "/a", Handle: 1, Data: []byte("x")},
	}))
	first, _ := g.GetPersistNodes(2)
	if inode, expected := g.GetEffects(first)[0].Inode, g.GetInitialInode(g.GetRoot(0)).Entries["a"]; inode != expected {
		t.Errorf("the write went to inode %d, expected the unlinked inode %d", inode, expected)
	}
}

func TestBuildRejectsInvalidTraces(t *testing.T) {
	create := trace.Event{Op: trace.Create, Path: "/a"}
	for expected, recorded := range map[string]*trace.Trace{
		`model "zfs" is not one of ext4-ordered`: tracetest.NewSingleServer("zfs", nil, nil),
		`event 1: create "/a": file exists`:      tracetest.NewSingleServer("posix", nil, []trace.Event{create, create}),
		"events and micro-operations":            tracetest.NewSingleServer("unordered", nil, []trace.Event{create, {Op: trace.Write, Path: "/a", Offset: 1 << 39, Data: []byte("x")}}),
		"the files of the setup exceed":          tracetest.NewSingleServer("unordered", []trace.Event{create, {Op: trace.Truncate, Path: "/a", Offset: 1 << 39}}, nil),
	} {
		if _, err := Build(recorded); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
