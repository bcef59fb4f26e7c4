package statespace

import "slices"

// maxPropagationRounds bounds the passes of one conditioning. What they miss stays in the terms.
const maxPropagationRounds = 6

// assignment gives a value to a vertex.
type assignment struct {
	vertex int32
	value  moduleValue
}

// fixedModule is a module that is independent of all others, and is restricted to a value unless that
// is undecided.
type fixedModule struct {
	module *module
	value  moduleValue
}

// What is known about the modules below and above a vertex. A module counts as its own neighbor.
const (
	needsFullBelow = 1 << iota
	needsEmptyAbove
	hasNonemptyAbove
	hasNotFullBelow
	hasUndecidedBelow
	hasUndecidedAbove
	hasSourceBelow // The source of a retained term.
	hasSinkAbove   // The sink of a retained term.
)

// flagsByValue holds the flags that a module passes on to the vertices above it.
var flagsByValue = [...]uint8{
	undecided: hasUndecidedBelow | hasUndecidedAbove, empty: hasNotFullBelow, partial: hasNotFullBelow, full: 0,
}

type truth uint8

const (
	isUnknown truth = iota
	isFalse
	isTrue
)

// conditioner applies assignments to a problem.
type conditioner struct {
	*problem
	values []moduleValue
	flags  []uint8
	truths []truth
	// forbidden replaces the roots of the problem.
	forbidden []int32
}

func newConditioner(p *problem, assignments []assignment) *conditioner {
	for _, a := range assignments {
		if p.forbidsFullBelow(a) {
			p = p.forbidFullBelow(a.vertex)
		}
	}
	c := &conditioner{
		problem: p, values: make([]moduleValue, len(p.modules)), flags: make([]uint8, len(p.modules)),
		truths: make([]truth, len(p.terms)), forbidden: p.roots,
	}
	for _, a := range assignments {
		switch {
		case p.modules[a.vertex] != nil:
			c.values[a.vertex] = a.value
		case a.value == full:
			c.flags[a.vertex] |= needsFullBelow
		default:
			c.flags[a.vertex] |= needsEmptyAbove
		}
	}
	return c
}

// applyAssignments applies the assignments and what they imply. It returns the modules that this decides
// and the problem over the others, which is nil if there is no such state.
func (p *problem) applyAssignments(assignments []assignment, budget *WorkBudget) ([]fixedModule, *problem) {
	c := newConditioner(p, assignments)
	for round := 0; ; round++ {
		budget.addPasses(propagatePassCount, p)
		if !c.closeValues() {
			return nil, nil
		}
		c.evaluateTerms()
		if slices.ContainsFunc(c.forbidden, func(root int32) bool { return c.truths[root] == isTrue }) {
			return nil, nil
		}
		if round == maxPropagationRounds || !c.forceRoots() {
			break
		}
	}
	var fixed []fixedModule
	for vertex, value := range c.values {
		if value != undecided {
			fixed = append(fixed, fixedModule{p.modules[vertex], value})
		}
	}
	budget.addPasses(remainderPassCount, p)
	return fixed, c.buildRemainder()
}

// closeValues extends the values along the order, and sets the flags. It returns false on a conflict.
func (c *conditioner) closeValues() bool {
	for vertex := c.getVertexCount() - 1; vertex >= 0; vertex-- {
		inherited := c.flags[vertex] & (needsFullBelow | hasNonemptyAbove)
		if c.modules[vertex] != nil {
			if inherited != 0 && !c.setValue(vertex, full) {
				return false
			}
			if c.values[vertex] >= partial {
				inherited = hasNonemptyAbove
			}
		}
		c.flags[vertex] &^= hasUndecidedBelow | hasUndecidedAbove
		c.markPredecessors(vertex, inherited)
	}
	for vertex := range c.getVertexCount() {
		inherited := c.uniteFlags(vertex) & (needsEmptyAbove | hasNotFullBelow | hasUndecidedBelow)
		if c.modules[vertex] == nil {
			c.flags[vertex] |= inherited
			continue
		}
		if inherited&(needsEmptyAbove|hasNotFullBelow) != 0 && !c.setValue(vertex, empty) {
			return false
		}
		c.flags[vertex] = flagsByValue[c.values[vertex]]
	}
	for vertex := c.getVertexCount() - 1; vertex >= 0; vertex-- {
		c.markPredecessors(vertex, c.flags[vertex]&hasUndecidedAbove)
	}
	return true
}

func (c *conditioner) setValue(vertex int32, value moduleValue) bool {
	previous := c.values[vertex]
	c.values[vertex] = value
	return previous == undecided || previous == value
}

func (c *conditioner) markPredecessors(vertex int32, flags uint8) {
	if flags != 0 {
		for _, predecessor := range c.predecessors.getNeighbors(vertex) {
			c.flags[predecessor] |= flags
		}
	}
}

func (c *conditioner) uniteFlags(vertex int32) (flags uint8) {
	for _, predecessor := range c.predecessors.getNeighbors(vertex) {
		flags |= c.flags[predecessor]
	}
	return flags
}

func (c *conditioner) hasFlag(vertex int32, flag uint8) bool {
	return vertex != noVertex && c.flags[vertex]&flag != 0
}

func (c *conditioner) hasUndecidedLiteral(t *sparseTerm) bool {
	return c.hasFlag(t.full, hasUndecidedBelow) || c.hasFlag(t.empty, hasUndecidedAbove)
}

func (c *conditioner) evaluateTerms() {
	for index := range c.terms {
		t, value := &c.terms[index], isTrue
		if c.hasFlag(t.full, hasNotFullBelow) || c.hasFlag(t.empty, hasNonemptyAbove) {
			value = isFalse
		} else if c.hasUndecidedLiteral(t) {
			value = isUnknown
		}
		for _, child := range t.children {
			if c.truths[child] == isTrue {
				value = isFalse
			} else if c.truths[child] == isUnknown && value == isTrue {
				value = isUnknown
			}
		}
		c.truths[index] = value
	}
}

func (c *conditioner) listUnknown(terms []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(terms), func(index int32) bool { return c.truths[index] != isUnknown })
}

// forceRoots replaces each root that is reduced to the negation of one term by that term's requirements.
// It reports whether there was any.
func (c *conditioner) forceRoots() (hasForced bool) {
	pending, isVisited := c.listUnknown(c.forbidden), make([]bool, len(c.terms))
	c.forbidden = nil
	for next := 0; next < len(pending); next++ {
		root := pending[next]
		if isVisited[root] {
			continue
		}
		isVisited[root] = true
		children := c.listUnknown(c.terms[root].children)
		if c.hasUndecidedLiteral(&c.terms[root]) || len(children) != 1 {
			c.forbidden = append(c.forbidden, root)
			continue
		}
		hasForced = true
		required := &c.terms[children[0]]
		if required.full != noVertex {
			c.flags[required.full] |= needsFullBelow
		}
		if required.empty != noVertex {
			c.flags[required.empty] |= needsEmptyAbove
		}
		pending = append(pending, c.listUnknown(required.children)...)
	}
	return hasForced
}

// markRetainedTerms returns the undecided terms that the forbidden ones depend on, and flags the
// vertices that connect them to modules.
func (c *conditioner) markRetainedTerms() []bool {
	isRetained := make([]bool, len(c.terms))
	for _, root := range c.listUnknown(c.forbidden) {
		isRetained[root] = true
	}
	for index, t := range slices.Backward(c.terms) {
		if !isRetained[index] {
			continue
		}
		for _, child := range t.children {
			isRetained[child] = c.truths[child] == isUnknown
		}
		if t.full != noVertex {
			c.flags[t.full] |= hasSinkAbove
		}
		if t.empty != noVertex {
			c.flags[t.empty] |= hasSourceBelow
		}
	}
	for vertex := c.getVertexCount() - 1; vertex >= 0; vertex-- {
		c.markPredecessors(vertex, c.flags[vertex]&hasSinkAbove)
	}
	return isRetained
}

func (c *conditioner) buildRemainder() *problem {
	isRetained := c.markRetainedTerms()
	result := new(problem)
	newVertices := make([]int32, len(c.modules))
	var predecessors []int32
	for vertex, m := range c.modules {
		c.flags[vertex] |= c.uniteFlags(int32(vertex)) & hasSourceBelow
		flags := c.flags[vertex]
		isNeeded := flags&hasUndecidedBelow != 0 && flags&(hasUndecidedAbove|hasSinkAbove) != 0 ||
			flags&hasUndecidedAbove != 0 && flags&hasSourceBelow != 0
		if newVertices[vertex] = noVertex; isNeeded && c.values[vertex] == undecided {
			predecessors = appendRenumbered(predecessors[:0], c.predecessors.getNeighbors(int32(vertex)), newVertices)
			newVertices[vertex] = result.addVertex(m, c.processes[vertex], predecessors)
			result.origins = append(result.origins, int32(vertex))
		}
	}
	newTerms := make([]int32, len(c.terms))
	for index, t := range c.terms {
		if newTerms[index] = noVertex; isRetained[index] {
			t = t.renumberVertices(newVertices)
			t.children = appendRenumbered(nil, t.children, newTerms)
			newTerms[index], result.terms = int32(len(result.terms)), append(result.terms, t)
		}
	}
	result.roots = appendRenumbered(nil, c.forbidden, newTerms)
	return result
}
