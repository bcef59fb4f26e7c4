package statespace

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/diagram"
)

// residual is a function of several variables, none of which factors out of it.
type residual struct {
	node diagram.Node
	key  hashKey
	// mask has the bit of each variable of scope, modulo 64.
	mask  uint64
	size  int // The number of edges.
	scope []scopeEntry
}

// scopeEntry describes how a residual depends on one variable.
type scopeEntry struct {
	variable diagram.Variable
	// The function can differ between the values i - 1 and i only if thresholds, from first to last, holds i.
	first, last int32
	thresholds  []int32
	// transitions[2*i] is the function below thresholds[i], and the next that from it on. Each is computed on first use.
	transitions []*transition
}

// transition is a weight times a decomposition.
type transition struct {
	weight *weight
	*decomposition
}

// decomposition is a function as a product of bounds on variables, functions of one variable, and at most one residual.
type decomposition struct {
	bounds        []bound
	stepFunctions []*stepFunction
	residual      *residual
}

type bound struct {
	variable  diagram.Variable
	low, high int32
}

// stepFunction is a function of one variable.
type stepFunction struct {
	variable diagram.Variable
	key      hashKey
	node     diagram.Node
	steps    []step
}

// step gives the weight of the values from the end of the previous step to below end.
type step struct {
	end    int32
	weight *weight
}

// decomposer decomposes diagrams, and keeps the results.
type decomposer struct {
	*factorGraph
	decompositions map[diagram.Node]*decomposition
	weights        map[diagram.Weight]*weight
	nodes          []diagram.Node
}

func (d *decomposer) getWeight(w diagram.Weight) *weight {
	result := d.weights[w]
	if result == nil {
		result = new(newWeight(d.table.GetInteger(new(big.Int), w)))
		d.weights[w] = result
	}
	return result
}

func (d *decomposer) clampNode(node diagram.Node, b bound) diagram.Function {
	return d.table.ClampVariable(diagram.Function{Weight: 1, Node: node}, b.variable, b.low, b.high)
}

func getNodeKey(node diagram.Node) hashKey { return hashKey{low: uint64(node)}.deriveKey(7) }

func getVariableMask(variable diagram.Variable) uint64 { return 1 << (variable & 63) }

func (d *decomposer) decomposeNode(node diagram.Node) *decomposition {
	result := d.decompositions[node]
	if result == nil {
		result = d.buildDecomposition(node)
		d.decompositions[node] = result
	}
	return result
}

// listNodes sets d.nodes to those of root, and returns their number of edges.
func (d *decomposer) listNodes(root diagram.Node) (edgeCount int) {
	d.nodes = d.table.AppendNodes(d.nodes[:0], root)
	for _, node := range d.nodes {
		edgeCount += len(d.table.GetEdges(node))
	}
	return edgeCount
}

func (d *decomposer) buildDecomposition(root diagram.Node) *decomposition {
	table := d.table
	size := d.listNodes(root)
	table.Work += decomposeCost.getWork(len(d.nodes))
	switch len(d.nodes) {
	case 0:
		return new(decomposition)
	case 1:
		return &decomposition{stepFunctions: []*stepFunction{d.newStepFunction(root)}, bounds: []bound{d.findSupport(d.nodes)}}
	}
	slices.SortFunc(d.nodes, func(a, b diagram.Node) int { return cmp.Compare(table.GetVariable(a), table.GetVariable(b)) })
	r, result := &residual{node: root, size: size, key: getNodeKey(root)}, new(decomposition)
	var separable []diagram.Node
	// reach is the greatest variable at which an edge of an earlier level ends.
	reach := table.GetVariable(root)
	for rest := d.nodes; len(rest) > 0; {
		variable, width := table.GetVariable(rest[0]), 1
		for width < len(rest) && table.GetVariable(rest[width]) == variable {
			width++
		}
		level := rest[:width]
		if rest = rest[width:]; reach <= variable { // Every path with a weight tests the variable.
			if d.isSeparable(level) {
				separable = append(separable, level[0])
			} else if support := d.findSupport(level); support.low > 0 || support.high < math.MaxInt32 {
				result.bounds = append(result.bounds, support)
			}
		}
		thresholds := make([]int32, 0, 2)
		for _, node := range level {
			for _, edge := range table.GetEdges(node) {
				if edge.Weight != 0 {
					reach = max(reach, table.GetVariable(edge.Node))
				}
				if index, exists := slices.BinarySearch(thresholds, edge.Start); !exists && edge.Start > 0 {
					thresholds = slices.Insert(thresholds, index, edge.Start)
				}
			}
		}
		r.mask |= getVariableMask(variable)
		first, last := thresholds[0], thresholds[len(thresholds)-1]
		r.scope = append(r.scope, scopeEntry{variable: variable, first: first, last: last, thresholds: thresholds})
	}
	if len(separable)+len(result.bounds) == 0 {
		result.residual = r
		return result
	}
	for _, support := range result.bounds {
		root = d.clampNode(root, support).Node
	}
	// Normalized functions of different variables have a normalized product, so no weight remains.
	for _, node := range separable {
		part := d.decomposeNode(table.DetachNode(node).Node)
		support := part.bounds[0]
		result.addParts(part)
		root = d.clampNode(root, bound{support.variable, support.low, support.low}).Node
	}
	result.addParts(d.decomposeNode(root))
	return result
}

func (d *decomposition) addParts(other *decomposition) {
	d.bounds, d.stepFunctions = append(d.bounds, other.bounds...), append(d.stepFunctions, other.stepFunctions...)
	d.residual = other.residual
}

// findSupport returns the range of values outside which all nodes of one level are 0.
func (d *decomposer) findSupport(level []diagram.Node) bound {
	support := bound{variable: d.table.GetVariable(level[0]), low: math.MaxInt32}
	for _, node := range level {
		edges, low, high := d.table.GetEdges(node), int32(0), int32(math.MaxInt32)
		if edges[0].Weight == 0 {
			low = edges[1].Start
		}
		if last := edges[len(edges)-1]; last.Weight == 0 {
			high = last.Start - 1
		}
		support.low, support.high = min(support.low, low), max(support.high, high)
	}
	return support
}

// isSeparable reports whether the nodes of one level have equal weights, and each has one child.
func (d *decomposer) isSeparable(level []diagram.Node) bool {
	first := d.table.GetEdges(level[0])
	for _, node := range level {
		edges := d.table.GetEdges(node)
		child := max(edges[0].Node, edges[1].Node)
		if !slices.EqualFunc(edges, first, func(a, b diagram.Edge) bool {
			return a.Start == b.Start && a.Weight == b.Weight && (a.Weight == 0 || a.Node == child)
		}) {
			return false
		}
	}
	return true
}

func (d *decomposer) newStepFunction(node diagram.Node) *stepFunction {
	edges := d.table.GetEdges(node)
	f := &stepFunction{variable: d.table.GetVariable(node), node: node, key: getNodeKey(node), steps: make([]step, len(edges))}
	end := int32(math.MaxInt32)
	for index, edge := range slices.Backward(edges) {
		f.steps[index], end = step{end, d.getWeight(edge.Weight)}, edge.Start
	}
	return f
}

// getTransition returns r under one of the two bounds low and high on the variable of entry. One must decide a threshold.
func (d *decomposer) getTransition(r *residual, entry *scopeEntry, low, high int32, budget *WorkBudget) *transition {
	index, restriction := 0, bound{entry.variable, 0, math.MaxInt32}
	if low >= entry.first {
		count, _ := slices.BinarySearch(entry.thresholds, low+1)
		index, restriction.low = 2*count-1, low
	} else {
		count, _ := slices.BinarySearch(entry.thresholds, high+1)
		index, restriction.high = 2*count, high
	}
	if entry.transitions == nil {
		entry.transitions = make([]*transition, 2*len(entry.thresholds))
	}
	if entry.transitions[index] == nil {
		start := d.table.Work
		f := d.clampNode(r.node, restriction)
		entry.transitions[index] = &transition{d.getWeight(f.Weight), d.decomposeNode(f.Node)}
		budget.Work += d.table.Work - start + newTransitionCost.getWork(0)
	}
	return entry.transitions[index]
}
