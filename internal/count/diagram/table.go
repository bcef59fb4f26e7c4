// Package diagram represents integer functions of integer variables as edge-valued multi-valued decision diagrams.
//
// A node tests one variable, and has an edge for each interval of its values. The value of a function is the product of the
// weights on a path. Nodes are reduced, shared and normalized: the weights of a node have no common divisor, and the first
// that is not 0 is positive. Two functions therefore have the same node exactly if one is a multiple of the other.
package diagram

import (
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// Variable is also its position in the order: a node's children test greater variables.
type Variable int32

// Node is an index in a Table. A node's children have lower indexes.
type Node int32

// Terminal is the node of the constant functions.
const Terminal Node = 0

// Function is Weight times the function of Node. The zero value is the constant 0, which has no other representation.
type Function struct {
	Weight Weight
	Node   Node
}

// One is the constant 1.
var One = Function{Weight: 1}

// Edge gives the function for the values from Start to below the Start of the next edge. The first edge starts at 0.
type Edge struct {
	Weight Weight
	Node   Node
	Start  int32
}

func newEdge(start int32, f Function) Edge { return Edge{f.Weight, f.Node, start} }

func (e Edge) getFunction() Function { return Function{e.Weight, e.Node} }

type nodeEntry struct {
	variable           Variable
	firstEdge, edgeEnd int32
	visitStamp         int32
	complement         Node // Terminal until ComplementFunction has computed it.
	isBoolean          bool // Whether all values are 0 or 1.
}

// slot is unused if its node is Terminal.
type slot struct {
	node Node
	hash uint32
}

// The logical work of each step, in units of about a nanosecond.
const (
	nodeWork        = 200
	edgeWork        = 40
	lookupWork      = 80
	largeWeightWork = 250
	largeWordWork   = 12
	divisorWordWork = 300
)

// Table holds diagrams. It never frees a node, so its memory is proportional to Work. It is not safe for concurrent use.
type Table struct {
	// Work is the logical work so far. While it exceeds Limit, the results of operations are meaningless.
	Work, Limit int64
	// OnStep, unless nil, is called before each test of Limit. It may panic, which leaves the table unusable.
	OnStep func()

	nodes        []nodeEntry
	edges        []Edge
	slots        []slot // The unique table, with open addressing.
	results      []cachedResult
	edgeStack    []Edge
	largeValues  []*big.Int
	largeWeights map[string]Weight
	scratch      [3]big.Int
	visitStamp   int32
}

// NewTable returns a table without a limit.
func NewTable() *Table {
	return &Table{
		Limit: math.MaxInt64, nodes: []nodeEntry{{variable: math.MaxInt32, isBoolean: true}},
		slots: make([]slot, 256), results: make([]cachedResult, 256), largeWeights: map[string]Weight{},
	}
}

// IsExhausted reports whether Work exceeds Limit.
func (t *Table) IsExhausted() bool {
	if t.OnStep != nil {
		t.OnStep()
	}
	return t.Work > t.Limit
}

// GetVariable returns the variable that node tests. That of Terminal is greater than all others.
func (t *Table) GetVariable(node Node) Variable { return t.nodes[node].variable }

// GetEdges returns the read-only edges of node.
func (t *Table) GetEdges(node Node) []Edge {
	entry := &t.nodes[node]
	return t.edges[entry.firstEdge:entry.edgeEnd]
}

// NewThreshold returns the function that is below where variable is less than the positive threshold, and otherwise above.
// Those two must depend only on greater variables.
func (t *Table) NewThreshold(variable Variable, threshold int32, below, above Function) Function {
	t.edgeStack = append(t.edgeStack, newEdge(0, below), newEdge(threshold, above))
	return t.popNode(variable, len(t.edgeStack)-2)
}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0xa0761d6478bd642f, b^0xe7037ed1a0b428db)
	return high ^ low
}

// popNode removes the edges from stackStart on from the stack, and returns their function.
func (t *Table) popNode(variable Variable, stackStart int) Function {
	edges := t.edgeStack[stackStart:]
	t.edgeStack, t.Work = t.edgeStack[:stackStart], t.Work+int64(edgeWork*len(edges))
	edges = slices.CompactFunc(edges, func(a, b Edge) bool { return a.getFunction() == b.getFunction() })
	if len(edges) == 1 {
		return edges[0].getFunction()
	}
	var divisor Weight
	for _, edge := range edges {
		divisor = t.findCommonDivisor(divisor, edge.Weight)
	}
	if edges[0].Weight < 0 || edges[0].Weight == 0 && edges[1].Weight < 0 {
		divisor = -divisor
	}
	hash := uint64(variable)
	for index := range edges {
		edge := &edges[index]
		edge.Weight = t.divideWeights(edge.Weight, divisor)
		hash = mixWords(hash*31+uint64(edge.Weight), uint64(edge.Node)<<32|uint64(edge.Start))
	}
	return Function{divisor, t.internNode(variable, edges, uint32(hash))}
}

func (t *Table) internNode(variable Variable, edges []Edge, hash uint32) Node {
	t.Work += nodeWork
	mask := uint32(len(t.slots) - 1)
	index := hash & mask
	for ; t.slots[index].node != Terminal; index = (index + 1) & mask {
		if s := t.slots[index]; s.hash == hash && t.nodes[s.node].variable == variable && slices.Equal(t.GetEdges(s.node), edges) {
			return s.node
		}
	}
	node := Node(len(t.nodes))
	entry := nodeEntry{variable: variable, firstEdge: int32(len(t.edges)), edgeEnd: int32(len(t.edges) + len(edges))}
	entry.isBoolean = !slices.ContainsFunc(edges, func(e Edge) bool { return e.Weight&^1 != 0 || !t.nodes[e.Node].isBoolean })
	t.nodes = append(t.nodes, entry)
	t.slots[index], t.edges = slot{node, hash}, append(t.edges, edges...)
	if 2*len(t.nodes) > len(t.slots) {
		t.growTables()
	}
	return node
}

// maxResultCount bounds the cache of operations, so that it stays in the processor's cache.
const maxResultCount = 1 << 15

func (t *Table) growTables() {
	previous := t.slots
	t.slots = make([]slot, 2*len(previous))
	t.nodes, t.edges = slices.Grow(t.nodes, len(t.nodes)), slices.Grow(t.edges, len(t.edges)*9/8)
	mask := uint32(len(t.slots) - 1)
	for _, s := range previous {
		if s.node != Terminal {
			index := s.hash & mask
			for t.slots[index].node != Terminal {
				index = (index + 1) & mask
			}
			t.slots[index] = s
		}
	}
	if len(t.results) < maxResultCount {
		t.results = make([]cachedResult, 2*len(t.results))
	}
}

// AppendNodes appends root and its descendants, other than Terminal, each once and after its children.
func (t *Table) AppendNodes(nodes []Node, root Node) []Node {
	t.visitStamp++
	return t.appendUnvisited(nodes, root)
}

func (t *Table) appendUnvisited(nodes []Node, node Node) []Node {
	if node == Terminal || t.nodes[node].visitStamp == t.visitStamp {
		return nodes
	}
	t.nodes[node].visitStamp, t.Work = t.visitStamp, t.Work+lookupWork
	for _, edge := range t.GetEdges(node) {
		nodes = t.appendUnvisited(nodes, edge.Node)
	}
	return append(nodes, node)
}
