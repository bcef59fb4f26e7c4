// Package audit selects the (cut, state) pairs on which concrete runs test the classes of a job. Every sequence is a
// deterministic function of the graph, and none uses the solver, the lazy disks or the lazy evaluator.
//
// A wrong shortcut usually shows in few states of a small part of a workload, so no sequence draws nodes uniformly. They
// select a source line first, then one of its calls, and lose operations there.
package audit

import (
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// nodesPerCost is the number of nodes that the selection of a pair processes per unit of Cost.
const nodesPerCost = 100

// site is the client calls of one source line, each as its ascending persist nodes.
type site struct {
	calls     [][]persistence.Node
	nodeCount int
}

// Selector generates pairs of one graph.
type Selector struct {
	graph *persistence.Graph
	// observableSet has the persist nodes and the marks, which are the inputs of a check.
	observableSet persistence.Set
	// persistNodes are the ascending nodes of sites. A pair loses another node only together with one of them.
	persistNodes []persistence.Node
	sites        []site
	// syncCuts and callCuts are ascending, exclusive upper bounds of prefixes of the schedule.
	syncCuts, callCuts []persistence.Node
}

// NewSelector indexes graph in linear time.
func NewSelector(graph *persistence.Graph) *Selector {
	s := &Selector{graph: graph, observableSet: graph.NewPersistSet()}
	s.persistNodes = slices.Collect(s.observableSet.GetNodes())
	// The last element has the nodes that no client call has caused.
	callNodes := make([][]persistence.Node, len(graph.Trace.Calls)+1)
	for index := range graph.Trace.Events {
		event, eventNode := &graph.Trace.Events[index], graph.GetEventNode(int32(index))
		first, end := graph.GetPersistNodes(int32(index))
		if event.Op == trace.Mark {
			s.observableSet.Add(eventNode)
		}
		if event.Op == trace.Mark || event.Op == trace.Rename || event.Op.IsSync() {
			s.syncCuts = append(s.syncCuts, eventNode, end)
		} else if event.Op == trace.CallEnd {
			s.callCuts = append(s.callCuts, end)
		}
		nodes := &callNodes[(int(event.Call)+len(callNodes))%len(callNodes)]
		for node := first; node < end; node++ {
			*nodes = append(*nodes, node)
		}
	}
	s.syncCuts, s.callCuts = append(s.syncCuts, s.getFinalCut()), append(s.callCuts, s.getFinalCut())
	s.indexSites(callNodes)
	return s
}

func (s *Selector) indexSites(callNodes [][]persistence.Node) {
	indexes := map[int32]int{}
	for call, nodes := range callNodes {
		if len(nodes) == 0 {
			continue
		}
		key := int32(trace.None)
		if call < len(s.graph.Trace.Calls) {
			key = s.graph.Trace.Calls[call].Site
		}
		if _, exists := indexes[key]; !exists {
			indexes[key], s.sites = len(s.sites), append(s.sites, site{})
		}
		current := &s.sites[indexes[key]]
		current.calls, current.nodeCount = append(current.calls, nodes), current.nodeCount+len(nodes)
	}
}

// GetPairCost returns the cost of selecting one pair of graph.
func GetPairCost(graph *persistence.Graph) Cost { return 10 + Cost(graph.GetNodeCount())/nodesPerCost }

func (s *Selector) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.graph.GetNodeCount())<<32+uint64(len(s.persistNodes)), stream))
}

func (s *Selector) getFinalCut() persistence.Node { return persistence.Node(s.graph.GetNodeCount()) }

// BuildLatestPair returns the largest pair that has none of excluded.
func (s *Selector) BuildLatestPair(excluded ...persistence.Node) persistence.Set {
	return s.buildPair(s.getFinalCut(), excluded...)
}

// buildPair returns the largest pair that has no node from cut on, and none of excluded.
func (s *Selector) buildPair(cut persistence.Node, excluded ...persistence.Node) persistence.Set {
	pair := s.graph.NewSet()
	for _, node := range excluded {
		pair.Add(node)
	}
	s.graph.CloseUpward(pair)
	for index := range pair {
		pair[index] = ^pair[index]
	}
	pair.KeepPrefix(cut)
	return pair
}

// BuildExtremePairs returns the smallest and the largest pair that have the state of pair.
func (s *Selector) BuildExtremePairs(pair persistence.Set) (earliest, latest persistence.Set) {
	var lost []persistence.Node
	earliest = s.graph.NewSet()
	for node := range s.observableSet.GetNodes() {
		switch {
		case !s.graph.IsPersist(node):
		case pair.Contains(node):
			earliest.Add(node)
		default:
			lost = append(lost, node)
		}
	}
	s.graph.CloseDownward(earliest)
	return earliest, s.BuildLatestPair(lost...)
}

// listUnforced returns the elements of persistNodes that pair has, and that no sync in pair forces.
func (s *Selector) listUnforced(pair persistence.Set) (nodes []persistence.Node) {
	for _, node := range s.persistNodes {
		if !pair.Contains(node) {
			continue
		}
		if sync := s.graph.GetForcingEvent(node); sync == trace.None || !pair.Contains(s.graph.GetEventNode(sync)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// listSectors returns the elements of nodes that write a sector.
func (s *Selector) listSectors(nodes []persistence.Node) (sectors []persistence.Node) {
	isSector := func(effect persistence.Effect) bool { return effect.Kind == persistence.SetSector }
	for _, node := range nodes {
		if slices.ContainsFunc(s.graph.GetEffects(node), isSector) {
			sectors = append(sectors, node)
		}
	}
	return sectors
}
