package persistence

// ExplainedClass is a Class that also finds the constrained node which decides another one.
type ExplainedClass struct {
	class *Class
	// links has an element for each of class.trail.
	links []trailLink
	// latestMarks holds, for the lower and the upper bound of each chain, the mark after its latest change, or 0.
	latestMarks [][2]int32
}

// trailLink describes the change of one bound.
type trailLink struct {
	// previousMark is the mark after the previous change of that bound, or 0.
	previousMark int32
	// cause is the node whose constraint implies the bound, and causeMark the mark before that constraint.
	cause     Node
	causeMark int32
}

// causeSearchLimit is the number of changes of one bound among which FindCause seeks the earliest.
const causeSearchLimit = 32

// NewExplainedClass returns the class of all down-closed sets.
func (g *Graph) NewExplainedClass() *ExplainedClass {
	return &ExplainedClass{class: g.NewClass(), latestMarks: make([][2]int32, g.chainCount+1)}
}

// GetMark is Class.GetMark.
func (e *ExplainedClass) GetMark() int { return len(e.links) }

// GetClass returns the class, which the caller must not change.
func (e *ExplainedClass) GetClass() *Class { return e.class }

// ConstrainNode is Class.Include if isIn, and otherwise Class.Exclude.
func (e *ExplainedClass) ConstrainNode(node Node, isIn bool) bool {
	c, mark, side := e.class, len(e.links), 1
	if isIn && !c.Include(node) || !isIn && !c.Exclude(node) {
		return false
	}
	if isIn {
		side = 0
	}
	for index, entry := range c.trail[mark:] {
		latestMark := &e.latestMarks[entry.chain][side]
		if entry.chain == c.latestChain {
			// All entries but the one before this have merged the clock of the previous latest event.
			for merged := range index - 1 {
				link, previous := &e.links[mark+merged], e.links[*latestMark-1]
				link.cause, link.causeMark = previous.cause, previous.causeMark
			}
		}
		e.links = append(e.links, trailLink{*latestMark, node, int32(mark)})
		*latestMark = int32(len(e.links))
	}
	return true
}

// Undo is Class.Undo.
func (e *ExplainedClass) Undo(mark int) {
	for index := len(e.links) - 1; index >= mark; index-- {
		if latestMarks := &e.latestMarks[e.class.trail[index].chain]; int(latestMarks[0]) == index+1 {
			latestMarks[0] = e.links[index].previousMark
		} else {
			latestMarks[1] = e.links[index].previousMark
		}
	}
	e.links = e.links[:mark]
	e.class.Undo(mark)
}

// FindCause returns an early argument of ConstrainNode that gives node its value, which must not be Undecided.
func (e *ExplainedClass) FindCause(node Node, value Value) Node {
	search := causeSearch{ExplainedClass: e, earliest: trailLink{causeMark: never}}
	if record := &e.class.graph.nodes[node]; value == In {
		search.visitLowerBounds(node, record)
	} else {
		search.visitUpperBounds(node, record)
	}
	if search.earliest.causeMark == never {
		panic("persistence: no constraint gives the node this value")
	}
	return search.earliest.cause
}

// causeSearch visits the bounds that Class.isIn or Class.isOut tests.
type causeSearch struct {
	*ExplainedClass
	earliest trailLink
}

func (s *causeSearch) visitLowerBounds(node Node, record *nodeRecord) {
	c := s.class
	visit := func(chain, threshold int32) {
		s.visitBound(chain, 0, func(bounds chainBounds) bool { return threshold <= bounds.low })
	}
	visit(record.process, record.forcingEvent)
	visitLatest := func(process, event int32) {
		s.visitBound(c.latestChain, 0, func(latest chainBounds) bool {
			return latest.low != none && event <= c.graph.Order.GetIndexedClock(c.graph.nodes[latest.low].event)[process]
		})
	}
	if record.process >= c.indexedCount {
		for indexed, successor := range c.graph.Order.GetFirstSuccessors(record.event) {
			visit(int32(indexed), successor)
			visitLatest(int32(indexed), successor)
		}
		return
	}
	visitLatest(record.process, record.forcingEvent)
	if record.chain >= c.processCount {
		visit(record.chain, int32(node))
		visit(c.processCount+record.process, int32(record.mainAbove))
	}
}

func (s *causeSearch) visitUpperBounds(node Node, record *nodeRecord) {
	c := s.class
	visit := func(chain, threshold int32) {
		s.visitBound(chain, 1, func(bounds chainBounds) bool { return threshold >= bounds.high })
	}
	visit(record.process, record.event)
	if record.chain >= c.processCount {
		visit(record.chain, int32(node))
		visit(c.processCount+record.process, int32(record.mainBelow))
		for _, ancestor := range c.graph.getSideClock(record) {
			visit(c.graph.nodes[ancestor].chain, int32(ancestor))
		}
	}
	for _, process := range c.limitedProcesses {
		visit(process, c.graph.Order.GetIndexedClock(record.event)[process])
	}
}

// visitBound considers the change of one side of the bounds of chain since which isDecisive holds.
func (s *causeSearch) visitBound(chain int32, side int, isDecisive func(chainBounds) bool) {
	if !isDecisive(s.class.bounds[chain]) {
		return
	}
	index := s.latestMarks[chain][side] - 1
	for count := 0; count < causeSearchLimit && isDecisive(s.class.trail[index].previous); count++ {
		index = s.links[index].previousMark - 1
	}
	if s.links[index].causeMark < s.earliest.causeMark {
		s.earliest = s.links[index]
	}
}
