package statespace

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/diagram"
)

// factorGraph is the sum, over all values of some variables, of a product of factors and of the weights of the values.
type factorGraph struct {
	table     *diagram.Table
	variables []chainVariable
	factors   []diagram.Function // Their values are 0 and 1.
}

// chainVariable is the position in a chain of elements. An element adds one value if it is binary, and otherwise two.
type chainVariable struct {
	// prefixSums[i] is the total weight of the values below i.
	prefixSums []*big.Int
	// isShared is whether the chain has many neighbors, as the journal of a server does.
	isShared bool
	// isEvent is whether the elements are events, so that the weights alternate between 1 and -1.
	isEvent bool
}

// factorBuilder translates a closure that has events among its elements.
type factorBuilder struct {
	*closure
	graph        *factorGraph
	budget       *WorkBudget
	isEvent      indexSet
	covers       adjacency
	cubes        []cube // One per term.
	parentCounts []int  // By term.
	thresholds   []elementThresholds
	functions    []diagram.Function // By term.
	// products holds the partial conjunctions of children, which long terms share.
	products map[[2]diagram.Function]diagram.Function
}

// cube holds the elements of the literals of a term.
type cube struct{ full, empty []int32 }

// elementThresholds holds the least values of an element's variable at which the element is nonempty and full.
type elementThresholds struct {
	variable       diagram.Variable
	nonempty, full int32
}

// eventElement stands for any event. It requires that all below it is full or all above it is empty, and its
// negative weight subtracts the states in which both hold. It is full exactly in the states in which all below it is.
var eventElement = newElement(one, big.NewInt(-1), one, noProcess)

// countFactors returns the count of p by a method that uses a factor graph, or nil if the budget does not suffice.
func (p *problem) countFactors(method Method, budget *WorkBudget) *big.Int {
	order, sumGraph := orderByTime, (*factorGraph).searchSum
	if method == CompileDiagram {
		order, sumGraph = orderByProcess, (*factorGraph).compileSum
	}
	if g := p.buildFactorGraph(order, budget); g != nil {
		return sumGraph(g, budget)
	}
	return nil
}

// buildFactorGraph returns a graph whose sum is the count of p, or nil if the budget does not suffice.
func (p *problem) buildFactorGraph(order variableOrder, budget *WorkBudget) *factorGraph {
	isRetained := p.buildClosure(1, budget).selectEvents()
	b := &factorBuilder{graph: &factorGraph{table: diagram.NewTable()}, budget: budget}
	b.products = map[[2]diagram.Function]diagram.Function{}
	b.closure = p.buildClosureOf(budget, func(vertex int) *element {
		if isRetained[vertex] {
			return eventElement
		} else if p.modules[vertex] == nil {
			return nil
		}
		return p.modules[vertex].newElement()
	})
	b.isEvent, b.covers = b.poset.newSet(), b.poset.listCovers(budget)
	for index, e := range b.poset.elements {
		if e == eventElement {
			b.isEvent.Add(index)
		}
	}
	b.indexTerms()
	b.addVariables(b.sortChains(b.listChains(), order))
	if !b.graph.runWithinBudget(budget, budget.getShare(1), b.addEdgeFactors) {
		return nil
	}
	for index := range b.terms {
		if !b.translateTerm(index) {
			return nil
		}
	}
	if !b.graph.runWithinBudget(budget, budget.getShare(1), b.addRootFactors) {
		return nil
	}
	return b.graph
}

// One step of a term may take 1/stepShareCount of the remaining budget, so a diagram that grows exponentially ends early.
const stepShareCount = 16

// runWithinBudget charges the work of run to budget, and reports whether it stayed within both workLimit and budget.
func (g *factorGraph) runWithinBudget(budget *WorkBudget, workLimit int64, run func()) bool {
	start := g.table.Work
	g.table.Limit = start + min(workLimit, budget.getShare(1))
	g.table.OnStep = budget.Interrupt.abortIfSet
	run()
	isWithin := !g.table.IsExhausted()
	budget.Work, g.table.Limit = budget.Work+g.table.Work-start, math.MaxInt64
	return isWithin
}

// selectEvents marks the events that neither have the same modules below them as a predecessor, nor the same above them as a
// marked successor.
func (b *closure) selectEvents() []bool {
	isRetained, successors := make([]bool, len(b.modules)), b.predecessors.transposeEdges()
	for vertex := b.getVertexCount() - 1; vertex >= 0; vertex-- {
		counts := b.relatedCounts[vertex]
		if b.processes[vertex] == noProcess || counts[0] == 0 {
			continue
		}
		isEquivalent := func(other int32, direction int) bool {
			if b.modules[other] != nil {
				return b.relatedCounts[other][direction]+1 == counts[direction]
			}
			return b.relatedCounts[other][direction] == counts[direction] && (direction == 0 || b.relatedCounts[other][0] > counts[0])
		}
		isBelowTerm := slices.ContainsFunc(successors.getNeighbors(vertex), func(above int32) bool {
			return b.modules[above] == nil && b.processes[above] == noProcess
		})
		equalsBelow := slices.ContainsFunc(b.predecessors.getNeighbors(vertex), func(below int32) bool { return isEquivalent(below, 0) })
		equalsAbove := slices.ContainsFunc(successors.getNeighbors(vertex), func(above int32) bool { return isEquivalent(above, 1) })
		isRetained[vertex] = !equalsBelow && (isBelowTerm || !equalsAbove)
	}
	return isRetained
}

// indexTerms sets cubes and parentCounts.
func (b *factorBuilder) indexTerms() {
	t := b.poset.newTerm()
	b.parentCounts = make([]int, len(b.terms))
	for _, source := range b.terms {
		for _, child := range source.children {
			b.parentCounts[child]++
		}
		clear(t.full)
		clear(t.empty)
		copy(t.full, b.termSets[source.full])
		copy(t.empty, b.termSets[source.empty])
		t.empty.Subtract(b.isEvent)
		b.poset.minimizeLiterals(t)
		b.cubes = append(b.cubes, cube{listIndexes(t.full), listIndexes(t.empty)})
		b.budget.addWork(simplifyTermCost, 1, b.poset.wordCount)
	}
}

func (b *factorBuilder) addVariables(chains []chain) {
	b.thresholds = make([]elementThresholds, len(b.poset.elements))
	for variable, c := range chains {
		sums := []*big.Int{zero, one}
		for _, index := range c.elements {
			nonempty := int32(len(sums) - 1)
			if e := b.poset.elements[index]; !e.isBinary() {
				sums = append(sums, new(big.Int).Add(sums[len(sums)-1], e.partial.value))
			}
			b.thresholds[index] = elementThresholds{diagram.Variable(variable), nonempty, int32(len(sums) - 1)}
			sums = append(sums, new(big.Int).Add(sums[len(sums)-1], one))
		}
		b.graph.variables = append(b.graph.variables, chainVariable{prefixSums: sums, isShared: c.sharedDegree > 0, isEvent: c.isEvent})
	}
	b.budget.addWork(newElementCost, 2*len(b.thresholds), 0)
}

func (b *factorBuilder) newFullLiteral(element int32) diagram.Function {
	return b.graph.table.NewThreshold(b.thresholds[element].variable, b.thresholds[element].full, diagram.Function{}, diagram.One)
}

func (b *factorBuilder) newEmptyLiteral(element int32) diagram.Function {
	return b.graph.table.NewThreshold(b.thresholds[element].variable, b.thresholds[element].nonempty, diagram.One, diagram.Function{})
}

// addEdgeFactors adds a factor for each edge between two chains.
func (b *factorBuilder) addEdgeFactors() {
	table := b.graph.table
	for above := range int32(len(b.thresholds)) {
		for _, below := range b.covers.getNeighbors(above) {
			if b.thresholds[below].variable != b.thresholds[above].variable {
				isNonempty := table.ComplementFunction(b.newEmptyLiteral(above))
				isNotFull := table.ComplementFunction(b.newFullLiteral(below))
				b.graph.forbidFunction(table.MultiplyFunctions(isNonempty, isNotFull))
			}
		}
	}
}

func (b *factorBuilder) addRootFactors() {
	for _, root := range b.roots {
		b.graph.forbidFunction(b.functions[root])
	}
}

// translateTerm appends the function of the next term, and reports whether the budget sufficed.
func (b *factorBuilder) translateTerm(index int) bool {
	table := b.graph.table
	runStep := func(run func()) bool {
		return b.graph.runWithinBudget(b.budget, b.budget.getShare(stepShareCount), run)
	}
	conjunction := diagram.One
	// Long terms differ in a few children, so with the common ones first they share most of their products.
	children := slices.Clone(b.terms[index].children)
	slices.SortStableFunc(children, func(x, y int32) int { return b.parentCounts[y] - b.parentCounts[x] })
	b.budget.addWork(visitFormulaCost, len(children), 0)
	for _, child := range children {
		operands := [2]diagram.Function{conjunction, b.functions[child]}
		var exists bool
		if conjunction, exists = b.products[operands]; !exists {
			if !runStep(func() { conjunction = table.MultiplyFunctions(operands[0], table.ComplementFunction(operands[1])) }) {
				return false
			}
			b.products[operands] = conjunction
		}
	}
	return runStep(func() {
		b.functions = append(b.functions, table.MultiplyFunctions(conjunction, b.translateCube(b.cubes[index])))
	})
}

func (b *factorBuilder) translateCube(c cube) diagram.Function {
	var literals []diagram.Function
	for _, element := range c.full {
		literals = append(literals, b.newFullLiteral(element))
	}
	for _, element := range c.empty {
		literals = append(literals, b.newEmptyLiteral(element))
	}
	b.graph.sortFunctions(literals)
	result := diagram.One
	for _, literal := range literals {
		result = b.graph.table.MultiplyFunctions(result, literal)
	}
	return result
}

// sortFunctions sorts by descending first variable. In that order, each function adds nodes mostly above the product of the earlier ones.
func (g *factorGraph) sortFunctions(functions []diagram.Function) {
	slices.SortStableFunc(functions, func(a, b diagram.Function) int {
		return cmp.Compare(g.table.GetVariable(b.Node), g.table.GetVariable(a.Node))
	})
}

// forbidFunction adds the complement of f, whose values are 0 and 1, as a factor.
func (g *factorGraph) forbidFunction(f diagram.Function) {
	if f.Node != diagram.Terminal {
		g.factors = append(g.factors, g.table.ComplementFunction(f))
	} else if f == diagram.One {
		g.factors = append(g.factors, diagram.Function{})
	}
}
