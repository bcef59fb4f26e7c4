package guard

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// listPivots returns the nodes that may halve a formula with the ascending sample of nodes, the most likely one first.
func listPivots(graph *persistence.Graph, sample []persistence.Node, isLarge bool) (pivots []persistence.Node) {
	if isLarge {
		if separator := findSeparator(graph, sample); separator != noNode {
			pivots = append(pivots, separator)
		}
	}
	median := sample[len(sample)/2]
	pivots = append(pivots, median)
	// The unordered neighbors of a sector stay in both halves, but its sync leaves them in one.
	for _, node := range [...]persistence.Node{median, sample[0]} {
		if graph.IsPersist(node) && graph.GetForcingEvent(node) != trace.None {
			pivots = append(pivots, graph.GetEventNode(findCallEnd(graph.Trace, graph.GetForcingEvent(node))))
		}
	}
	return slices.Compact(pivots)
}

// findCallEnd returns the return of the client call that has caused event, or event if there is none.
func findCallEnd(t *trace.Trace, event int32) int32 {
	if call := t.Events[event].Call; call != trace.None {
		return max(event, t.Calls[call].End)
	}
	return event
}

// findSeparator returns an event that follows many nodes of sample and precedes nearly all others, as a barrier or the
// return of a sync call does, or noNode. sample is ascending. The sectors of one write are not ordered, so none of them would do.
func findSeparator(graph *persistence.Graph, sample []persistence.Node) persistence.Node {
	// common has the latest event of each indexed process that precedes all of sample[index:].
	common := slices.Clone(graph.Order.GetIndexedClock(graph.GetEvent(sample[len(sample)-1])))
	tested := slices.Repeat([]int32{-1}, len(common))
	best, bestScore := noNode, 0
	for index := len(sample) - 1; index > 0; index-- {
		for process, event := range graph.Order.GetIndexedClock(graph.GetEvent(sample[index])) {
			common[process] = min(common[process], event)
			if common[process] < 0 || common[process] == tested[process] {
				continue
			}
			candidate := graph.GetEventNode(common[process])
			if candidate < sample[index/2] || !graph.Precedes(sample[index/2], candidate) {
				continue
			}
			tested[process] = common[process]
			if score := scoreSeparator(graph, sample, candidate, bestScore); score > bestScore {
				best, bestScore = candidate, score
			}
		}
	}
	return best
}

// scoreSeparator rates how many nodes of sample candidate separates, and how evenly. It returns 0 unless that exceeds bestScore.
func scoreSeparator(graph *persistence.Graph, sample []persistence.Node, candidate persistence.Node, bestScore int) int {
	// Both counts are upper bounds until all nodes have been tested.
	earlierCount, _ := slices.BinarySearch(sample, candidate)
	firstLater, _ := slices.BinarySearch(sample, candidate+1)
	laterCount := len(sample) - firstLater
	for index := 0; ; index++ {
		score := 3*(earlierCount+laterCount) + min(earlierCount, laterCount)
		switch {
		case score <= bestScore || min(earlierCount, laterCount) <= 2:
			return 0
		case index == len(sample):
			return score
		case sample[index] < candidate && !graph.Precedes(sample[index], candidate):
			earlierCount--
		case sample[index] > candidate && !graph.Precedes(candidate, sample[index]):
			laterCount--
		}
	}
}
