package diagram

import (
	"math"
	"math/big"
)

type operator int32

const (
	multiplication operator = iota + 1
	addition
	summation
	clamping
)

// operation identifies a result in the cache. A unary operation has a variable and its parameters in the other fields.
type operation struct {
	firstWeight, secondWeight Weight
	first, second             Node
	operator                  operator
}

type cachedResult struct {
	operation
	result Function
}

func (t *Table) findResult(o operation) *cachedResult {
	hash := mixWords(uint64(o.first)<<32|uint64(o.second), uint64(o.firstWeight*0x9e3779b1+o.secondWeight)<<3|uint64(o.operator))
	return &t.results[hash&uint64(len(t.results)-1)]
}

func (t *Table) getResult(o operation) (result Function, exists bool) {
	t.Work += lookupWork
	if t.IsExhausted() {
		return Function{}, true
	}
	entry := t.findResult(o)
	return entry.result, entry.operation == o
}

func (t *Table) putResult(o operation, result Function) Function {
	if !t.IsExhausted() {
		*t.findResult(o) = cachedResult{o, result}
	}
	return result
}

// ScaleFunction returns weight times f.
func (t *Table) ScaleFunction(f Function, weight Weight) Function {
	switch weight {
	case 0:
		return Function{}
	case 1:
		return f
	}
	return Function{t.multiplyWeights(f.Weight, weight), f.Node}
}

// MultiplyFunctions returns f times g.
func (t *Table) MultiplyFunctions(f, g Function) Function {
	if f.Node > g.Node {
		f, g = g, f
	}
	if f.Node == Terminal || f.Node == g.Node && t.nodes[f.Node].isBoolean {
		return t.ScaleFunction(g, f.Weight)
	}
	return t.ScaleFunction(t.applyBinary(operation{1, 1, f.Node, g.Node, multiplication}), t.multiplyWeights(f.Weight, g.Weight))
}

// AddFunctions returns f plus g.
func (t *Table) AddFunctions(f, g Function) Function {
	switch {
	case f.Weight == 0:
		return g
	case g.Weight == 0:
		return f
	case f.Node == g.Node:
		return t.ScaleFunction(Function{1, f.Node}, t.addWeights(f.Weight, g.Weight))
	}
	divisor := t.findCommonDivisor(f.Weight, g.Weight)
	sum := t.applyBinary(operation{t.divideWeights(f.Weight, divisor), t.divideWeights(g.Weight, divisor), f.Node, g.Node, addition})
	return t.ScaleFunction(sum, divisor)
}

func getNextStart(edges []Edge) int32 {
	if len(edges) > 1 {
		return edges[1].Start
	}
	return math.MaxInt32
}

func (t *Table) applyBinary(o operation) Function {
	if result, exists := t.getResult(o); exists {
		return result
	}
	variable, stackStart := min(t.GetVariable(o.first), t.GetVariable(o.second)), len(t.edgeStack)
	first, second := []Edge{{1, o.first, 0}}, []Edge{{1, o.second, 0}}
	if t.GetVariable(o.first) == variable {
		first = t.GetEdges(o.first)
	}
	if t.GetVariable(o.second) == variable {
		second = t.GetEdges(o.second)
	}
	for start := int32(0); start != math.MaxInt32; {
		f, g := t.ScaleFunction(first[0].getFunction(), o.firstWeight), t.ScaleFunction(second[0].getFunction(), o.secondWeight)
		if o.operator == addition {
			f = t.AddFunctions(f, g)
		} else {
			f = t.MultiplyFunctions(f, g)
		}
		t.edgeStack = append(t.edgeStack, newEdge(start, f))
		start = min(getNextStart(first), getNextStart(second))
		if getNextStart(first) == start {
			first = first[1:]
		}
		if getNextStart(second) == start {
			second = second[1:]
		}
	}
	return t.putResult(o, t.popNode(variable, stackStart))
}

// mapEdges returns the function of node with transform applied to that of each edge.
func (t *Table) mapEdges(node Node, transform func(Function) Function) Function {
	stackStart := len(t.edgeStack)
	for _, edge := range t.GetEdges(node) {
		transformed := transform(edge.getFunction())
		t.edgeStack = append(t.edgeStack, newEdge(edge.Start, transformed))
	}
	return t.popNode(t.GetVariable(node), stackStart)
}

// ComplementFunction returns 1 minus f, whose values must be 0 and 1.
func (t *Table) ComplementFunction(f Function) Function {
	if f.Node == Terminal {
		return Function{Weight: 1 - f.Weight}
	}
	if t.Work += edgeWork; t.nodes[f.Node].complement == Terminal && !t.IsExhausted() {
		if result := t.mapEdges(f.Node, t.ComplementFunction); !t.IsExhausted() {
			t.nodes[f.Node].complement, t.nodes[result.Node].complement = result.Node, f.Node
		}
	}
	return Function{1, t.nodes[f.Node].complement}
}

// SumOutVariable returns the sum, over the values of variable, of f times the value's weight. prefixSums[i] is the sum of the
// weights of the values below i, up to the number of values. It must be the same in each call with variable.
func (t *Table) SumOutVariable(f Function, variable Variable, prefixSums []*big.Int) Function {
	if f.Weight == 0 {
		return f
	}
	o := operation{operator: summation, first: f.Node, second: Node(variable)}
	sum, exists := t.getResult(o)
	if exists {
		return t.ScaleFunction(sum, f.Weight)
	}
	switch valueCount := int32(len(prefixSums) - 1); {
	case t.GetVariable(f.Node) > variable:
		sum = t.ScaleFunction(Function{1, f.Node}, t.NewWeight(prefixSums[valueCount]))
	case t.GetVariable(f.Node) < variable:
		sum = t.mapEdges(f.Node, func(child Function) Function { return t.SumOutVariable(child, variable, prefixSums) })
	default:
		sum = Function{}
		for edges := t.GetEdges(f.Node); len(edges) > 0; edges = edges[1:] {
			weight := t.NewWeight(t.scratch[0].Sub(prefixSums[min(getNextStart(edges), valueCount)], prefixSums[edges[0].Start]))
			sum = t.AddFunctions(sum, t.ScaleFunction(edges[0].getFunction(), weight))
		}
	}
	return t.ScaleFunction(t.putResult(o, sum), f.Weight)
}

// ClampVariable returns f with each value of variable replaced by the nearest one from low to high.
func (t *Table) ClampVariable(f Function, variable Variable, low, high int32) Function {
	if t.GetVariable(f.Node) > variable {
		return f
	}
	o := operation{Weight(low), Weight(high), f.Node, Node(variable), clamping}
	result, exists := t.getResult(o)
	if exists {
		return t.ScaleFunction(result, f.Weight)
	}
	if t.GetVariable(f.Node) < variable {
		result = t.mapEdges(f.Node, func(child Function) Function { return t.ClampVariable(child, variable, low, high) })
	} else {
		stackStart := len(t.edgeStack)
		for edges := t.GetEdges(f.Node); len(edges) > 0 && edges[0].Start <= high; edges = edges[1:] {
			if getNextStart(edges) > low {
				t.edgeStack = append(t.edgeStack, edges[0])
			}
		}
		t.edgeStack[stackStart].Start = 0
		result = t.popNode(variable, stackStart)
	}
	return t.ScaleFunction(t.putResult(o, result), f.Weight)
}

// DetachNode returns the function of one variable that has the weights of the edges of node.
func (t *Table) DetachNode(node Node) Function {
	return t.mapEdges(node, func(child Function) Function { return Function{Weight: child.Weight} })
}
