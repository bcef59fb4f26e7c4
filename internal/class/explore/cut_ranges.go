package explore

import (
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Where one process is within a range of its events, the writes that are synced before the range have persisted, and those
// that start after it have not. Only the others are open, and the cost of a symbolic run grows with their number.

const (
	// rangeCount is about the number of ranges of one division.
	rangeCount = 8
	// sampledNodeCount is the number of micro-operations on which the ranges are balanced.
	sampledNodeCount = 256
)

// cutRanges divides the events of one process.
type cutRanges struct {
	// starts holds the first event of each range but the first.
	starts []persistence.Node
	// largestCount and totalCount are the maximum and the sum of the numbers of open nodes of the ranges.
	largestCount, totalCount int
}

// divideCuts partitions all pairs so that, within class, each part leaves few of nodes open. It returns nil if no process allows that.
func divideCuts(table *guard.Table, class guard.Guard, nodes []persistence.Node) (parts []guard.Guard) {
	graph, solver := table.GetGraph(), table.NewSolver()
	solver.Assume(class)
	isDecided := func(node persistence.Node) bool {
		return solver.IsKnownTrue(table.NewLiteral(node)) || solver.IsKnownTrue(table.NewLiteral(node).Not())
	}
	nodes = slices.DeleteFunc(nodes, isDecided)
	sample := make([]persistence.Node, min(len(nodes), sampledNodeCount))
	for index := range sample {
		sample[index] = nodes[index*len(nodes)/len(sample)]
	}
	byProcess := make([][]persistence.Node, len(graph.Trace.Processes))
	for index := range graph.Trace.Events {
		if node := graph.GetEventNode(int32(index)); !isDecided(node) {
			byProcess[graph.GetProcess(node)] = append(byProcess[graph.GetProcess(node)], node)
		}
	}
	best := cutRanges{largestCount: len(sample) * 2 / 3}
	for _, events := range slices.Backward(byProcess) { // The ranks come last, and their events give the simplest classes.
		if ranges := findCutRanges(graph, events, sample); ranges.largestCount < best.largestCount && ranges.totalCount <= 2*len(sample) {
			best = ranges
		}
	}
	if best.starts == nil {
		return nil
	}
	hasStarted := guard.True
	for _, start := range best.starts {
		parts, hasStarted = append(parts, table.And(hasStarted, table.NewLiteral(start).Not())), table.NewLiteral(start)
	}
	return append(parts, hasStarted)
}

// findCutRanges divides events, which are those of one process.
func findCutRanges(graph *persistence.Graph, events, nodes []persistence.Node) (ranges cutRanges) {
	// A node is open while the number of executed events is from its element of firsts to its element of lasts.
	firsts, lasts := make([]int, len(nodes)), make([]int, len(nodes))
	for index, node := range nodes {
		firsts[index] = sort.Search(len(events), func(event int) bool { return !graph.Precedes(events[event], node) })
		lasts[index] = sort.Search(len(events), func(event int) bool { return graph.Precedes(node, events[event]) })
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	countOpenNodes := func(first, last int) int { return sort.SearchInts(firsts, last+1) - sort.SearchInts(lasts, first) }
	// A range ends only where a node closes.
	first, ends := 0, slices.Compact(slices.Clone(lasts))
	for index, last := range ends {
		count, isFinal := countOpenNodes(first, last), index == len(ends)-1
		if !isFinal && countOpenNodes(first, ends[index+1]) <= max(countOpenNodes(first, first)+len(nodes)/rangeCount, count) {
			continue
		}
		ranges.largestCount, ranges.totalCount, first = max(ranges.largestCount, count), ranges.totalCount+count, last+1
		if !isFinal {
			ranges.starts = append(ranges.starts, events[last])
		}
	}
	return ranges
}
