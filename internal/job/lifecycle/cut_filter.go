package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// cutsPerMask is the number of cuts that one pass over the graph and the formulas evaluates.
const cutsPerMask = 64

// cutMasks is the value of a formula at up to cutsPerMask cuts, with one bit for each.
type cutMasks struct {
	// mayHold and mayFail are its three-valued truth, with the unsynced micro-operations of the cut as the unknowns.
	mayHold, mayFail uint64
	// afterPowerLoss and afterKill are its values if all or none of those are lost.
	afterPowerLoss, afterKill uint64
}

func (m cutMasks) negateIf(isNegated bool) cutMasks {
	if isNegated {
		return cutMasks{m.mayFail, m.mayHold, ^m.afterPowerLoss, ^m.afterKill}
	}
	return m
}

// cutFilter tells without a solver at which cuts a class has no member, and at which it certainly has one.
type cutFilter struct {
	// positions maps the last node of each cut to its index.
	positions map[persistence.Node]int
	masks     map[guard.Guard][]cutMasks
}

// newCutFilter evaluates classes at the smallest cut that contains each of ends.
func newCutFilter(table *guard.Table, classes []guard.Guard, ends []persistence.Node) *cutFilter {
	graph, filter := table.GetGraph(), &cutFilter{positions: map[persistence.Node]int{}, masks: map[guard.Guard][]cutMasks{}}
	if len(classes) == 0 {
		return filter
	}
	formulas := table.Export(classes)
	isForced, isExecuted := make([]uint64, graph.GetNodeCount()), make([]uint64, graph.GetNodeCount())
	var terms []cutMasks
	for chunk := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ends))), cutsPerMask) {
		clear(isForced)
		for index, end := range chunk {
			filter.positions[end], isForced[end] = len(filter.positions), 1<<index
		}
		propagateCuts(graph, chunk[len(chunk)-1], isForced, isExecuted)
		terms = evaluateTerms(terms[:0], formulas, isForced, isExecuted)
		for index, root := range formulas.Roots {
			if !slices.Contains(classes[:index], classes[index]) {
				filter.masks[classes[index]] = append(filter.masks[classes[index]], terms[root>>1].negateIf(root&1 == 1))
			}
		}
	}
	return filter
}

// propagateCuts closes isForced downward, and sets isExecuted to it plus the micro-operations of its events. No cut goes beyond last.
func propagateCuts(graph *persistence.Graph, last persistence.Node, isForced, isExecuted []uint64) {
	for node := last; node >= 0; node-- {
		if mask := isForced[node]; mask != 0 {
			for _, predecessor := range graph.GetPredecessors(node) {
				isForced[predecessor] |= mask
			}
		}
	}
	for node := range last + 1 {
		isExecuted[node] = isForced[graph.GetEventNode(graph.GetEvent(node))]
	}
}

// evaluateTerms appends the value of each term of formulas, from True on.
func evaluateTerms(terms []cutMasks, formulas guard.Exported, isForced, isExecuted []uint64) []cutMasks {
	terms = append(terms, cutMasks{mayFail: ^uint64(0)}.negateIf(true))
	for rest := formulas.Terms; len(rest) > 0; {
		head := rest[0]
		if rest = rest[1:]; head >= 0 {
			terms = append(terms, cutMasks{isExecuted[head], ^isForced[head], isForced[head], isExecuted[head]})
			continue
		}
		all := terms[0]
		for _, operand := range rest[:-head] {
			m := terms[operand>>1].negateIf(operand&1 == 1)
			all = cutMasks{all.mayHold & m.mayHold, all.mayFail | m.mayFail, all.afterPowerLoss & m.afterPowerLoss, all.afterKill & m.afterKill}
		}
		terms, rest = append(terms, all), rest[-head:]
	}
	return terms
}

// testCut returns guard.Unknown if only the solver can tell whether class has a member at the cut of end.
func (f *cutFilter) testCut(class guard.Guard, end persistence.Node) guard.Answer {
	position := f.positions[end]
	switch masks, bit := f.masks[class][position/cutsPerMask], uint64(1)<<(position%cutsPerMask); {
	case (masks.afterPowerLoss|masks.afterKill)&bit != 0:
		return guard.Satisfiable
	case masks.mayHold&bit == 0:
		return guard.Unsatisfiable
	default:
		return guard.Unknown
	}
}
