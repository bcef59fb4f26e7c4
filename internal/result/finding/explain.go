package finding

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// scanStepCount is the number of steps in which the shrinker moves a crash point over the trace.
// A binary search over the whole trace could skip a passing interval and arrive at another cause.
const scanStepCount = 32

// Explain shrinks a failing crash to a witness with an early crash point, few lost operations and a
// minimal set of servers that lose any, and returns the witness and its cause. fails evaluates a
// down-closed set, must be true for crash, and is called a few dozen times plus O(log n) times per
// necessary loss. Explain modifies neither crash nor a set that it has passed to fails.
func Explain(g *persistence.Graph, crash persistence.Set, fails func(persistence.Set) bool) (persistence.Set, Cause) {
	s := &shrinker{graph: g, fails: fails, witness: crash}
	var required []persistence.Node
	for previous := persistence.Set(nil); previous == nil || !slices.Equal(previous, s.witness); {
		previous = s.witness
		required = s.moveCrashPointBack()
		s.persistLostNodes()
		s.dropConcurrentEvents(required)
	}
	excluded := s.listRootLostNodes()
	if len(excluded) == 0 {
		excluded = s.findRepairingNode()
	}
	return s.witness, FindCause(g, required, excluded, s.witness)
}

type shrinker struct {
	graph *persistence.Graph
	fails func(persistence.Set) bool
	// witness is a down-closed set that fails.
	witness persistence.Set
}

// tryWitness replaces the witness with crash if crash fails.
func (s *shrinker) tryWitness(crash persistence.Set) bool {
	if !slices.Equal(crash, s.witness) && !s.fails(crash) {
		return false
	}
	s.witness = crash
	return true
}

// addNodes returns the smallest down-closed superset of the down-closed set that contains nodes.
func addNodes(g *persistence.Graph, set persistence.Set, nodes ...persistence.Node) persistence.Set {
	result := slices.Clone(set)
	for stack := slices.Clone(nodes); len(stack) > 0; {
		node := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !result.Contains(node) {
			result.Add(node)
			stack = append(stack, g.GetPredecessors(node)...)
		}
	}
	return result
}

// removeNodes returns the largest down-closed subset of the down-closed set that lacks nodes.
func removeNodes(g *persistence.Graph, set persistence.Set, nodes ...persistence.Node) persistence.Set {
	result := g.NewSet()
	for _, node := range nodes {
		result.Add(node)
	}
	g.CloseUpward(result)
	for index, word := range set {
		result[index] = word &^ result[index]
	}
	return result
}

// addPrefix returns set with all nodes up to last. Nodes are in topological order, so a down-closed set stays so.
func addPrefix(set persistence.Set, last persistence.Node) persistence.Set {
	result := slices.Clone(set)
	for index := range result[:last/64] {
		result[index] = math.MaxUint64
	}
	result[last/64] |= math.MaxUint64 >> (63 - last%64)
	return result
}

// findFirstPass returns an index in [0, count] such that fails is false there, unless the index is
// count, and true at the index before it, unless the index is 0.
func findFirstPass(count int, fails func(index int) bool) int {
	step := count/scanStepCount + 1
	failing, passing := -1, count
	for failing < count-1 {
		index := min(failing+step, count-1)
		if !fails(index) {
			passing = index
			break
		}
		failing = index
	}
	// Exponential search: most failures end a few nodes after the last known one, and a passing run of a checker costs most.
	for distance := 1; passing-failing > 1; distance *= 2 {
		if middle := min(failing+distance, (failing+passing)/2); fails(middle) {
			failing = middle
		} else {
			passing = middle
		}
	}
	return passing
}

// moveCrashPointBack removes the latest nodes of the witness while it fails. It returns the latest
// remaining node, which the failure requires, or nothing if the witness has become empty.
func (s *shrinker) moveCrashPointBack() []persistence.Node {
	nodes := slices.Collect(s.witness.GetNodes())
	slices.Reverse(nodes)
	index := findFirstPass(len(nodes), func(index int) bool {
		earlier := slices.Clone(s.witness)
		earlier.KeepPrefix(nodes[index])
		return s.tryWitness(earlier)
	})
	return nodes[index:min(index+1, len(nodes))]
}

// persistLostNodes persists as many lost micro-operations as the failure allows, whole servers first.
func (s *shrinker) persistLostNodes() {
	lost := listLostNodes(s.graph, s.witness)
	for server := range int32(len(s.graph.Trace.Servers)) {
		nodes := slices.DeleteFunc(slices.Clone(lost), func(node persistence.Node) bool { return s.graph.GetProcess(node) != server })
		if len(nodes) > 0 {
			s.tryWitness(addNodes(s.graph, s.witness, nodes...))
		}
	}
	s.persistNodes(listLostNodes(s.graph, s.witness))
}

// persistNodes persists nodes, or else as much of each half as the failure allows.
func (s *shrinker) persistNodes(nodes []persistence.Node) {
	if len(nodes) == 0 || s.tryWitness(addNodes(s.graph, s.witness, nodes...)) || len(nodes) == 1 {
		return
	}
	// The earlier half comes first, so that the loss nearest to the crash point remains.
	s.persistNodes(nodes[:len(nodes)/2])
	later := nodes[len(nodes)/2:]
	if s.graph.Trace.HasCheckerProgram() && len(later) > 2 { // Each dependent of a necessary loss would cost a run.
		possible := removeNodes(s.graph, addNodes(s.graph, s.witness, later...), slices.DeleteFunc(slices.Clone(nodes[:len(nodes)/2]), s.witness.Contains)...)
		later = slices.DeleteFunc(slices.Clone(later), func(node persistence.Node) bool { return !possible.Contains(node) })
	}
	s.persistNodes(later)
}

// listRootLostNodes returns the lost micro-operations that no other lost one is ordered before.
func (s *shrinker) listRootLostNodes() []persistence.Node {
	return slices.DeleteFunc(listLostNodes(s.graph, s.witness), func(node persistence.Node) bool {
		return slices.ContainsFunc(s.graph.GetPredecessors(node), func(earlier persistence.Node) bool { return !s.witness.Contains(earlier) })
	})
}

// dropConcurrentEvents removes the events that required does not depend on. A lost operation that
// need not have been executed then needs no power loss.
func (s *shrinker) dropConcurrentEvents(required []persistence.Node) {
	g := s.graph
	cut := addNodes(g, g.NewSet(), required...)
	crash := g.NewSet()
	for node := range s.witness.GetNodes() {
		if cut.Contains(g.GetEventNode(g.GetEvent(node))) {
			crash.Add(node)
		}
	}
	g.CloseDownward(crash)
	if s.tryWitness(crash) {
		return
	}
	for _, node := range s.listRootLostNodes() {
		if event := g.GetEventNode(g.GetEvent(node)); !cut.Contains(event) {
			s.tryWitness(removeNodes(g, s.witness, event))
		}
	}
}

// FindFirstPassingNode adds nodes and their predecessors to a copy of witness, and returns the one at which it stops failing, or NoNode.
func FindFirstPassingNode(
	g *persistence.Graph, witness persistence.Set, nodes []persistence.Node, fails func(persistence.Set) bool,
) persistence.Node {
	index := findFirstPass(len(nodes), func(index int) bool { return fails(addNodes(g, witness, nodes[:index+1]...)) })
	return append(slices.Clip(nodes), NoNode)[index]
}

// findRepairingNode continues the witness with nothing lost, and returns the node at which it stops
// failing, or nothing if it fails to the end of the trace.
func (s *shrinker) findRepairingNode() []persistence.Node {
	var nodes []persistence.Node
	for node := range persistence.Node(s.graph.GetNodeCount()) {
		if !s.witness.Contains(node) {
			nodes = append(nodes, node)
		}
	}
	fails := func(index int) bool { return s.fails(addPrefix(s.witness, nodes[index])) }
	// With many ranks, the scan can miss the short interval around a barrier that separates the failures of two steps.
	if index := s.findBarrierEnd(nodes); index >= 0 && !fails(index) {
		nodes = nodes[:index+1]
	} else if index := s.findRepetition(nodes) - 1; index >= 0 && !fails(index) {
		nodes = nodes[:index+1]
	}
	index := findFirstPass(len(nodes), fails)
	return nodes[index:min(index+1, len(nodes))]
}

// findRepetition returns the index of the first of nodes at which the rank of the witness's latest call repeats that line, or -1.
func (s *shrinker) findRepetition(nodes []persistence.Node) int {
	t, latest := s.graph.Trace, slices.Max(append(slices.Collect(s.witness.GetNodes()), NoNode))
	if latest == NoNode {
		return -1
	}
	last := getEventCall(t, s.graph.GetEvent(latest))
	return slices.IndexFunc(nodes, func(node persistence.Node) bool {
		call := getEventCall(t, s.graph.GetEvent(node))
		return last != nil && call != nil && call.Begin > last.Begin && call.Rank == last.Rank && call.Site == last.Site
	})
}

// findBarrierEnd returns the index of the first of nodes that is the return of a barrier after the witness, or -1.
func (s *shrinker) findBarrierEnd(nodes []persistence.Node) int {
	latest := slices.Max(append(slices.Collect(s.witness.GetNodes()), NoNode))
	return slices.IndexFunc(nodes, func(node persistence.Node) bool {
		event := getEvent(s.graph, node)
		return node > latest && event.Op == trace.CallEnd && s.graph.Trace.Calls[event.Call].Name == "barrier"
	})
}
