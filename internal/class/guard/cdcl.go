package guard

import (
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// cdclSolver decides the formulas on which Solver's search thrashes, by conflict-driven clause learning.
// A long history of one location gives many overlapping disjunctions over a few chains, and picking
// an operand of each repeats the same conflicts. See journal/clause-learning.md.
//
// Each term is a variable, and each Guard a literal. Every clause holds on all down-closed sets: it
// defines a conjunction, states the graph's order, or was learned from those. Calls with different
// assumptions therefore share the clauses.
type cdclSolver struct {
	table *Table
	// variables is indexed by term, and watches and isTrue by Guard.
	variables []variable
	watches   [][]watch
	isTrue    []bool
	// encodedTerms lists the terms that have clauses.
	encodedTerms []int32
	// clauses holds each clause as its length and its literals. The first two literals are watched.
	clauses []Guard
	// chains holds the encoded nodes of each chain of the graph, in order of first use.
	chains          [][]persistence.Node
	chainIndexes    map[int32]int
	eagerChainCount int
	// stepsSinceReview counts the steps since discardUnrelatedClauses last looked at the clauses.
	stepsSinceReview int
	totalStepCount   int64

	proof
}

type variable struct {
	// level is the number of decisions before the assignment, and reason the clause that implied it.
	level, reason     int32
	isEncoded, isSeen bool
}

// watch is a clause to visit when a literal becomes false, unless blocker is true.
type watch struct {
	clause  int32
	blocker Guard
}

const (
	noClause = -1
	// eagerChainLimit is the number of chains whose order against each new node becomes clauses at
	// once. The rest of the order becomes clauses when an assignment violates it.
	eagerChainLimit = 16
	// wideChainCount is the number of chains above which formulas are mostly independent sectors, and
	// a new node is ordered only on its own chain.
	wideChainCount = 1024
	// reviewInterval is the number of steps per clause element between two reviews.
	reviewInterval = 8
	// clauseLimit is the number of clause elements at which all are discarded.
	clauseLimit = 1 << 23
)

func newCDCLSolver(table *Table) *cdclSolver {
	return &cdclSolver{table: table, eagerChainCount: eagerChainLimit, chainIndexes: map[int32]int{}, proof: proof{class: table.graph.NewClass()}}
}

// addVariables adds a variable for each new term of the table.
func (p *cdclSolver) addVariables() {
	if missing := len(p.table.terms) - len(p.variables); missing > 0 {
		p.variables = append(p.variables, make([]variable, missing)...)
		p.watches = append(p.watches, make([][]watch, 2*missing)...)
		p.isTrue = append(p.isTrue, make([]bool, 2*missing)...)
		p.isJustified = append(p.isJustified, make([]bool, 2*missing)...)
	}
}

// prepareClauses encodes the terms below assumptions.
func (p *cdclSolver) prepareClauses(assumptions []Guard) {
	p.addVariables()
	p.discardUnrelatedClauses(assumptions)
	for _, assumption := range assumptions {
		p.encodeTerm(assumption &^ 1)
	}
}

// discardUnrelatedClauses starts afresh if most encoded terms are not below assumptions. They would
// only slow down propagation.
func (p *cdclSolver) discardUnrelatedClauses(assumptions []Guard) {
	isFarSmaller := len(p.encodedTerms) > minBisectedSize+reviewInterval*p.table.sumSizes(assumptions)
	if !isFarSmaller && p.stepsSinceReview < reviewInterval*len(p.clauses) && len(p.clauses) < clauseLimit {
		return
	}
	p.stepsSinceReview = 0
	if len(p.clauses) < clauseLimit && 2*p.table.countTerms(assumptions) > len(p.encodedTerms) {
		return
	}
	for _, index := range p.encodedTerms {
		p.variables[index].isEncoded = false
		p.watches[2*index], p.watches[2*index+1] = p.watches[2*index][:0], p.watches[2*index+1][:0]
	}
	p.encodedTerms, p.clauses, p.chains = p.encodedTerms[:0], p.clauses[:0], p.chains[:0]
	clear(p.chainIndexes)
}

// countTerms returns the number of distinct terms in roots.
func (t *Table) countTerms(roots []Guard) int {
	t.values.startEpoch(len(t.terms))
	var count func(guards []Guard) int
	count = func(guards []Guard) (total int) {
		for _, f := range guards {
			if visited := &t.values.entries[f>>1]; *visited>>2 != t.values.epoch {
				*visited = t.values.epoch << 2
				operands, _ := t.GetOperands(f)
				total += 1 + count(operands)
			}
		}
		return total
	}
	return count(roots)
}

// encodeTerm adds the clauses of f, which is not negated or constant, and of the terms below it.
func (p *cdclSolver) encodeTerm(f Guard) {
	if p.variables[f>>1].isEncoded {
		return
	}
	p.variables[f>>1].isEncoded = true
	p.encodedTerms = append(p.encodedTerms, int32(f>>1))
	if node, _, isLiteral := p.table.GetLiteral(f); isLiteral {
		p.encodeNode(node)
		return
	}
	operands, _ := p.table.GetOperands(f)
	for _, operand := range operands {
		p.encodeTerm(operand &^ 1)
		p.addClause(f.Not(), operand)
	}
	p.learned = append(p.learned[:0], f)
	for _, operand := range operands {
		p.learned = append(p.learned, operand.Not())
	}
	p.addClause(p.learned...)
}

// encodeNode orders node against its nearest encoded predecessor and successor on several chains.
func (p *cdclSolver) encodeNode(node persistence.Node) {
	graph := p.table.graph
	chain, _ := graph.GetChain(node)
	own, isKnown := p.chainIndexes[chain]
	if !isKnown {
		own = len(p.chains)
		p.chainIndexes[chain], p.chains = own, append(p.chains, nil)
	}
	orderAgainst := func(nodes []persistence.Node) {
		if count := sort.Search(len(nodes), func(i int) bool { return !graph.Precedes(nodes[i], node) }); count > 0 {
			p.addOrder(nodes[count-1], node)
		}
		if first := p.findFirstSuccessor(nodes, node); first < len(nodes) {
			p.addOrder(node, nodes[first])
		}
	}
	eagerCount := min(len(p.chains), p.eagerChainCount)
	if len(p.chains) > wideChainCount {
		eagerCount = 0
	}
	for _, nodes := range p.chains[:eagerCount] {
		orderAgainst(nodes)
	}
	if own >= eagerCount {
		orderAgainst(p.chains[own])
	}
	position, _ := slices.BinarySearch(p.chains[own], node)
	p.chains[own] = slices.Insert(p.chains[own], position, node)
	// A sync call orders n sectors before m later ones. With its event, that takes n+m clauses instead of n×m.
	if graph.IsPersist(node) {
		p.addOrder(p.encodeEvent(graph.GetEvent(node)), node)
		if event := graph.GetForcingEvent(node); event >= 0 {
			p.addOrder(node, p.encodeEvent(event))
		}
	}
}

func (p *cdclSolver) encodeEvent(event int32) persistence.Node {
	node := p.table.graph.GetEventNode(event)
	literal := p.table.NewLiteral(node)
	p.addVariables()
	p.encodeTerm(literal)
	return node
}

// findFirstSuccessor returns the index of the first element of a chain that node precedes.
func (p *cdclSolver) findFirstSuccessor(chain []persistence.Node, node persistence.Node) int {
	return sort.Search(len(chain), func(i int) bool { return p.table.graph.Precedes(node, chain[i]) })
}

// addOrder adds the clause that later is in only if earlier is.
func (p *cdclSolver) addOrder(earlier, later persistence.Node) int32 {
	return p.addClause(p.table.literals[earlier], p.table.literals[later].Not())
}

// addClause stores at least two literals, and watches the first two.
func (p *cdclSolver) addClause(literals ...Guard) int32 {
	clause := int32(len(p.clauses))
	p.clauses = append(append(p.clauses, Guard(len(literals))), literals...)
	p.watches[literals[0]] = append(p.watches[literals[0]], watch{clause, literals[1]})
	p.watches[literals[1]] = append(p.watches[literals[1]], watch{clause, literals[0]})
	return clause
}

func (p *cdclSolver) getLiterals(clause int32) []Guard {
	return p.clauses[clause+1 : clause+1+int32(p.clauses[clause])]
}

// GetSolverStepCount returns the steps that all solvers of t have taken so far.
func (t *Table) GetSolverStepCount() int64 {
	if t.cdclSolver == nil {
		return int64(t.values.stepCount)
	}
	return int64(t.values.stepCount) + t.cdclSolver.totalStepCount
}
