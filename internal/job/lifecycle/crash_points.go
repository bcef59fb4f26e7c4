package lifecycle

import (
	"cmp"
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// callFamily is the client calls that differ only in their rank, step or data.
type callFamily struct {
	isMark bool
	// ends holds the nodes at which the calls return, by rank and then in order.
	ends []persistence.Node
}

// listCallFamilies groups the marks, and the client calls that change or sync a disk, by their call stack and path.
func listCallFamilies(graph *persistence.Graph) (families []*callFamily) {
	type familyKey struct {
		site       int32
		name, path string
	}
	t, byKey := graph.Trace, map[familyKey]*callFamily{}
	hasEffect := make([]bool, len(t.Calls))
	for index := range t.Events {
		if event := &t.Events[index]; event.Call != trace.None && event.Op.IsDiskCall() {
			hasEffect[event.Call] = true
		}
	}
	for index := range t.Calls {
		call := &t.Calls[index]
		if call.End == trace.None || !hasEffect[index] && call.Name != "mark" {
			continue
		}
		key := familyKey{call.Site, call.Name, explore.RemoveDigits(call.Path)}
		if byKey[key] == nil {
			byKey[key] = &callFamily{isMark: call.Name == "mark"}
			families = append(families, byKey[key])
		}
		byKey[key].ends = append(byKey[key].ends, graph.GetEventNode(call.End))
	}
	for _, family := range families {
		slices.SortFunc(family.ends, func(a, b persistence.Node) int {
			return cmp.Or(cmp.Compare(graph.GetProcess(a), graph.GetProcess(b)), cmp.Compare(a, b))
		})
	}
	return families
}

// crashPoint is a cut. The zero value is the empty one.
type crashPoint struct {
	// end is one more than the last node of the cut.
	end persistence.Node
	// isPrefix selects all events that were recorded before the last one, instead of those that happen before it.
	isPrefix bool
}

// buildCube returns the last executed event and the next event of each process.
func (p crashPoint) buildCube(graph *persistence.Graph) (cube guard.Cube) {
	isExecuted := func(event int32) bool {
		node := graph.GetEventNode(event)
		return node < p.end && (p.isPrefix || node == p.end-1 || graph.Order.HappensBefore(event, graph.GetEvent(p.end-1)))
	}
	for process := range int32(len(graph.Trace.Processes)) {
		events := graph.Order.GetEvents(process)
		count, _ := slices.BinarySearchFunc(events, 0, func(event int32, _ int) int {
			if isExecuted(event) {
				return -1
			}
			return 1
		})
		if count > 0 {
			cube.In = append(cube.In, graph.GetEventNode(events[count-1]))
		}
		if count < len(events) {
			cube.Out = append(cube.Out, graph.GetEventNode(events[count]))
		}
	}
	return cube
}

// lossMode selects the unsynced micro-operations that a crash loses where its class leaves the choice.
type lossMode uint8

const (
	loseAll lossMode = iota
	loseNone
	// loseAlternateSectors keeps all names and sizes, and tears the data.
	loseAlternateSectors
	lossModeCount
)

// cutStates describes the crashes that have one cut.
type cutStates struct {
	graph *persistence.Graph
	// forced is the smallest of them, and unsynced the ascending micro-operations that the others may add.
	forced   persistence.Set
	unsynced []persistence.Node
}

// newCutStates returns the crashes with the smallest cut that contains required, which they all keep.
func newCutStates(graph *persistence.Graph, required []persistence.Node) *cutStates {
	states := &cutStates{graph: graph, forced: buildSmallestCrash(graph, required)}
	for event := range int32(len(graph.Trace.Events)) {
		if !states.forced.Contains(graph.GetEventNode(event)) {
			continue
		}
		for node, end := graph.GetPersistNodes(event); node < end; node++ {
			if !states.forced.Contains(node) {
				states.unsynced = append(states.unsynced, node)
			}
		}
	}
	return states
}

// completeCube returns the crash that satisfies cube, and otherwise has the losses of mode.
func (s *cutStates) completeCube(cube guard.Cube, mode lossMode) persistence.Set {
	crash, lost := slices.Clone(s.forced), s.graph.NewSet()
	for _, node := range cube.In {
		crash.Add(node)
	}
	for _, node := range slices.Backward(s.unsynced) {
		for _, predecessor := range s.graph.GetPredecessors(node) {
			if crash.Contains(node) {
				crash.Add(predecessor)
			}
		}
	}
	if mode == loseAll {
		return crash
	}
	for _, node := range cube.Out {
		lost.Add(node)
	}
	isMissing, isTorn := func(node persistence.Node) bool { return !crash.Contains(node) }, false
	for _, node := range s.unsynced {
		if slices.ContainsFunc(s.graph.GetPredecessors(node), lost.Contains) {
			lost.Add(node)
		}
		if crash.Contains(node) || lost.Contains(node) {
			continue
		}
		if mode == loseAlternateSectors && setsSector(s.graph, node) {
			if isTorn = !isTorn; isTorn {
				continue
			}
		}
		if !slices.ContainsFunc(s.graph.GetPredecessors(node), isMissing) {
			crash.Add(node)
		}
	}
	return crash
}

// listAllSubsets returns each subset of nodes that some crash has, or nil if there are more than limit.
func listAllSubsets(graph *persistence.Graph, nodes []persistence.Node, limit int) (subsets [][]persistence.Node) {
	if len(nodes) >= limit { // The empty set and each prefix of the topological order are subsets.
		return nil
	}
	class := graph.NewClass()
	var decideNodes func(included, undecided []persistence.Node)
	// Nodes are decided in topological order, so only exclusions constrain the remaining ones.
	decideNodes = func(included, undecided []persistence.Node) {
		switch {
		case len(subsets) > limit:
		case len(undecided) == 0:
			subsets = append(subsets, slices.Clone(included))
		case class.Excludes(undecided[0]):
			decideNodes(included, undecided[1:])
		default:
			decideNodes(append(included, undecided[0]), undecided[1:])
			defer class.Undo(class.GetMark())
			class.Exclude(undecided[0])
			decideNodes(included, undecided[1:])
		}
	}
	if decideNodes(nil, slices.Sorted(slices.Values(nodes))); len(subsets) > limit {
		return nil
	}
	return subsets
}

// buildSmallestCrash returns the downward closure of nodes.
func buildSmallestCrash(graph *persistence.Graph, nodes []persistence.Node) persistence.Set {
	crash := graph.NewSet()
	for _, node := range nodes {
		crash.Add(node)
	}
	graph.CloseDownward(crash)
	return crash
}

// iterateLostCallCrashes yields for each client call two crashes that lose only that call, or its data if it has any. One keeps
// the next change of its rank, and the other all later changes that can persist without it.
func iterateLostCallCrashes(graph *persistence.Graph) iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		complete := buildFinalCrashes(graph)[0]
		for _, nodes := range groupNodesByCall(graph, graph.NewPersistSet().GetNodes()) {
			nodes = selectLostNodes(graph, nodes)
			lost, latest := graph.NewSet(), slices.Clone(complete)
			for _, node := range nodes {
				lost.Add(node)
			}
			graph.CloseUpward(lost)
			latest.Subtract(lost)
			horizon := graph.GetEventNode(findHorizon(graph.Trace, graph.GetEvent(nodes[0])))
			if !yield(latest) || !lost.Contains(horizon) && !yield(buildCrash(graph, []persistence.Node{horizon}, nodes)) {
				return
			}
		}
	}
}

// groupNodesByCall returns the persist nodes among nodes for each client call that has any.
func groupNodesByCall(graph *persistence.Graph, nodes iter.Seq[persistence.Node]) [][]persistence.Node {
	groups := make([][]persistence.Node, len(graph.Trace.Calls))
	for node := range nodes {
		if call := graph.Trace.Events[graph.GetEvent(node)].Call; call != trace.None && graph.IsPersist(node) {
			groups[call] = append(groups[call], node)
		}
	}
	return slices.DeleteFunc(groups, func(group []persistence.Node) bool { return group == nil })
}

// selectLostNodes returns the data among the nodes of a call, or all of them if it has none.
func selectLostNodes(graph *persistence.Graph, nodes []persistence.Node) []persistence.Node {
	if data := slices.DeleteFunc(slices.Clone(nodes), func(node persistence.Node) bool { return !setsSector(graph, node) }); len(data) > 0 {
		return data
	}
	return nodes
}

// listWholeCallCrashes returns a crash for each combination of the marks and whole client calls among nodes, or nil if there
// are more than limit.
func listWholeCallCrashes(graph *persistence.Graph, nodes []persistence.Node, limit int) (crashes []persistence.Set) {
	groups, choices := groupNodesByCall(graph, slices.Values(nodes)), slices.DeleteFunc(slices.Clone(nodes), graph.IsPersist)
	losses := make([][]persistence.Node, len(groups))
	for index, group := range groups {
		losses[index] = selectLostNodes(graph, group)
		choices = append(choices, losses[index][0])
	}
	for _, required := range listAllSubsets(graph, choices, limit) {
		var excluded []persistence.Node
		chosen := slices.Clone(required)
		for index, lost := range losses {
			if _, isKept := slices.BinarySearch(chosen, lost[0]); isKept {
				required = append(required, groups[index]...)
			} else {
				excluded = append(excluded, lost...)
			}
		}
		crashes = append(crashes, buildCrash(graph, required, excluded))
	}
	return crashes
}

func setsSector(graph *persistence.Graph, node persistence.Node) bool {
	effects := graph.GetEffects(node)
	return len(effects) > 0 && effects[0].Kind == persistence.SetSector
}
