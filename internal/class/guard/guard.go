package guard

import (
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// Guard is a formula in a Table: twice the index of a term, plus 1 if the term is negated.
type Guard int32

// The constants. True is the conjunction of no operands.
const (
	True  Guard = 0
	False Guard = 1
)

// Not returns the complement of f.
func (f Guard) Not() Guard { return f ^ 1 }

func (f Guard) isNegated() bool { return f&1 != 0 }

// copySign negates f if sign is negated.
func (f Guard) copySign(sign Guard) Guard { return f ^ sign&1 }

const (
	noNode persistence.Node = -1
	// flattenLimit is the largest conjunction whose operands And copies instead of nesting it.
	flattenLimit = 16
	// pairwiseLimit is the largest number of literals that And compares pairwise.
	pairwiseLimit = 24
)

// term is a literal or a conjunction. Operands always have smaller indexes than their conjunction.
type term struct {
	node         persistence.Node // noNode for a conjunction.
	start, count int32            // Range in Table.operands.
	size         int32            // Number of literals in the expanded tree, saturating.
	// chains has a bit for the chain of each literal, modulo 32.
	chains uint32
	// firstParent starts the list of the conjunctions whose last operand is this term, and
	// nextSibling continues the list that this conjunction is in. 0 ends a list. See also getChain.
	firstParent, nextSibling int32
	hasEvents                bool
	// isIntractable means that Simplify has given up on the term, or on one that it contains.
	isIntractable bool
	// isAtom marks an atom, and isInAtom an operand of the definition of one.
	isAtom, isInAtom bool
}

// Table owns formulas over one graph. It is not safe for concurrent use.
type Table struct {
	// RefutesEagerly makes clause learning test all disjuncts of a goal before it decides on one. That saves a conflict per
	// sector where a variable selects between two contents, 15 times the time of one restart. It is off because other formulas
	// gain nothing. Set it for second crashes; see journal/symbolic-second-crashes.md.
	RefutesEagerly bool
	// forgottenStepCount is the step count at which ForgetClauses has last dropped cdclSolver.
	forgottenStepCount int
	// visitCount counts the steps of VisitLiterals and of projections.
	visitCount int64

	graph                       *persistence.Graph
	terms                       []term
	operands                    []Guard
	literals                    []Guard // By node; True if there is none yet.
	overflow                    overflowIndex
	scratch                     []Guard
	bdds                        *bddTable
	bisector                    bisector
	contexts                    contextTree
	restrictor                  *Solver
	cdclSolver, deferringSolver *cdclSolver
	unions                      map[[2]Guard]Guard
	values                      valueCache
	restrictions                restrictionCache
	summaries                   pagedArray[termSummary]
	// serialCount is the number of literals that solvers have assumed.
	serialCount uint64
	evaluator   Evaluator
	// expansionSerial counts the calls of Solver.assumeFormula, and expansionSerials has the latest that has expanded a term.
	expansionSerial  uint64
	expansionSerials pagedArray[uint64]
	atomTable
	// strongestIndexes is the storage of markChainImplications, by chain and sign.
	strongestIndexes [][2]int32
}

// NewTable returns a table that holds only the constants.
func NewTable(graph *persistence.Graph) *Table {
	return &Table{
		graph:    graph,
		terms:    []term{{node: noNode}},
		literals: make([]Guard, graph.GetNodeCount()),
		contexts: contextTree{halves: map[Guard]contextHalves{}},
		unions:   map[[2]Guard]Guard{},
	}
}

// GetGraph returns the graph whose nodes the formulas name.
func (t *Table) GetGraph() *persistence.Graph { return t.graph }

// NewLiteral returns the formula "node is in".
func (t *Table) NewLiteral(node persistence.Node) Guard {
	literal := t.literals[node]
	if literal == True {
		literal = Guard(2 * len(t.terms))
		chain, _ := t.graph.GetChain(node)
		entry := term{node: node, size: 1, nextSibling: chain, chains: 1 << (chain % 32), hasEvents: !t.graph.IsPersist(node)}
		t.terms = append(reserveCapacity(t.terms, 1), entry)
		t.literals[node] = literal
	}
	return literal
}

// NewSingleton returns the formula that only the down-closed set satisfies: its maximal nodes are in,
// and the minimal nodes of its complement are out.
func (t *Table) NewSingleton(set persistence.Set) Guard {
	maximal := slices.Clone(set)
	var literals []Guard
	for node := range persistence.Node(t.graph.GetNodeCount()) {
		predecessors := t.graph.GetPredecessors(node)
		if set.Contains(node) {
			for _, predecessor := range predecessors {
				maximal.Remove(predecessor)
			}
		} else if !slices.ContainsFunc(predecessors, func(predecessor persistence.Node) bool { return !set.Contains(predecessor) }) {
			literals = append(literals, t.NewLiteral(node).Not())
		}
	}
	for node := range maximal.GetNodes() {
		literals = append(literals, t.NewLiteral(node))
	}
	return t.And(literals...)
}

// GetLiteral returns the node and the sign of f, if f is a literal.
func (t *Table) GetLiteral(f Guard) (node persistence.Node, isIn, isLiteral bool) {
	node = t.terms[f>>1].node
	return node, !f.isNegated(), node != noNode
}

// GetOperands decomposes a formula that is not a literal: f is the conjunction of operands, negated
// if isNegated. The caller must not modify operands.
func (t *Table) GetOperands(f Guard) (operands []Guard, isNegated bool) {
	return t.getTermOperands(int32(f >> 1)), f.isNegated()
}

// Or returns the disjunction of operands. Union is slower and gives smaller formulas.
func (t *Table) Or(operands ...Guard) Guard { return t.conjoinOperands(operands, False).Not() }

// And returns the conjunction of operands.
func (t *Table) And(operands ...Guard) Guard { return t.conjoinOperands(operands, True) }

// conjoinOperands returns the conjunction of operands, each negated if sign is.
func (t *Table) conjoinOperands(operands []Guard, sign Guard) Guard {
	if len(operands) == 1 {
		return operands[0].copySign(sign)
	}
	list := t.scratch[:0]
	var widest []Guard
	for _, operand := range operands {
		operand = operand.copySign(sign)
		if operand == False {
			return False
		}
		if entry := &t.terms[operand>>1]; entry.node == noNode && !operand.isNegated() && entry.count <= flattenLimit && !entry.isAtom {
			inner := t.operands[entry.start : entry.start+entry.count]
			if list = append(list, inner...); len(inner) > len(widest) {
				widest = inner
			}
		} else {
			list = append(list, operand)
		}
	}
	t.scratch = list
	slices.Sort(list)
	list = slices.Compact(list)
	for index := 1; index < len(list); index++ {
		if list[index] == list[index-1].Not() {
			return False
		}
	}
	if len(list) > pairwiseLimit {
		t.markChainImplications(list)
		list = slices.DeleteFunc(list, isTrue)
	}
	if len(list) <= pairwiseLimit && !t.markImplications(list, widest) {
		return False
	}
	return t.internConjunction(slices.DeleteFunc(list, isTrue))
}

func isTrue(f Guard) bool { return f == True }

// markImplications replaces by True each literal that another implies. It returns false on a contradiction.
// unrelated is a subsequence of list, whose literals were compared with each other before.
func (t *Table) markImplications(list, unrelated []Guard) bool {
	var nodes [pairwiseLimit]persistence.Node
	var remainingMask, addedMask uint32 // Each has a bit per index of list.
	for index, operand := range list {
		otherMask := remainingMask
		if len(unrelated) > 0 && unrelated[0] == operand {
			unrelated, otherMask = unrelated[1:], remainingMask&addedMask
		} else {
			addedMask |= 1 << index
		}
		if nodes[index] = t.terms[operand>>1].node; nodes[index] == noNode {
			continue
		}
		for remainingMask |= 1 << index; otherMask != 0 && list[index] != True; otherMask &= otherMask - 1 {
			early, late := bits.TrailingZeros32(otherMask), index
			if nodes[early] > nodes[late] {
				early, late = late, early
			}
			switch isEarlyIn, isLateIn := !list[early].isNegated(), !list[late].isNegated(); {
			case isEarlyIn && !isLateIn || !t.graph.Precedes(nodes[early], nodes[late]):
			case isEarlyIn:
				list[early], remainingMask = True, remainingMask&^(1<<early)
			case !isLateIn:
				list[late], remainingMask = True, remainingMask&^(1<<late)
			default:
				return false
			}
		}
	}
	return true
}

// markChainImplications replaces by True all but the strongest literal of each sign on each chain.
func (t *Table) markChainImplications(list []Guard) {
	if t.strongestIndexes == nil {
		t.strongestIndexes = make([][2]int32, t.graph.GetChainCount())
	}
	// An element of strongestIndexes is stale unless it is the index of an earlier literal with its chain and sign.
	for index, operand := range list {
		entry := &t.terms[operand>>1]
		if entry.node == noNode {
			continue
		}
		strongest := &t.strongestIndexes[entry.getChain()][operand&1]
		if int(*strongest) < index && (list[*strongest]^operand)&1 == 0 {
			if other := &t.terms[list[*strongest]>>1]; other.node != noNode && other.getChain() == entry.getChain() {
				if (entry.node > other.node) == operand.isNegated() {
					list[index] = True
					continue
				}
				list[*strongest] = True
			}
		}
		*strongest = int32(index)
	}
}

// getChain returns the chain of a literal, which is in no list of conjunctions.
func (entry *term) getChain() int32 { return entry.nextSibling }
