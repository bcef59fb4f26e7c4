package persistence

// Value is what a Class implies about a node.
type Value uint8

// The values.
const (
	Undecided Value = iota
	In
	Out
)

// Class is the family of down-closed sets that contain some nodes and exclude others. It is never
// empty. It stores bounds per chain (see nodeRecord), so no operation depends on the node count.
// A Class is not safe for concurrent use.
type Class struct {
	graph        *Graph
	processCount int32
	// indexedCount is trace.Order.GetIndexedCount. A bound of another process also sets those that it implies for these.
	indexedCount int32
	// bounds is indexed by chain. It holds events for the chain of a process, and otherwise nodes.
	bounds []chainBounds
	// clock is that of the latest included event, and holds further lower bounds of the processes.
	// A later event usually implies it, so it rarely has to be merged into bounds. That event's node
	// is the lower bound of the extra chain latestChain, which puts it on the trail.
	clock       []int32
	latestChain int32
	// limitedProcesses lists the indexed processes that have an upper bound, in the order of the trail.
	limitedProcesses []int32
	trail            []trailEntry
}

// chainBounds says that a chain is in up to low, and out from high on.
type chainBounds struct{ low, high int32 }

type trailEntry struct {
	chain    int32
	previous chainBounds
}

// NewClass returns the class of all down-closed sets. It takes time linear in the number of chains,
// so reuse a class with Undo.
func (g *Graph) NewClass() *Class {
	class := &Class{
		graph: g, processCount: int32(len(g.Trace.Processes)), indexedCount: int32(g.Order.GetIndexedCount()),
		bounds: make([]chainBounds, g.chainCount+1), latestChain: int32(g.chainCount),
	}
	for chain := range class.bounds {
		class.bounds[chain] = chainBounds{none, never}
	}
	return class
}

// GetValue returns In if every set of the class contains node, and Out if none does.
func (c *Class) GetValue(node Node) Value {
	record := &c.graph.nodes[node]
	switch {
	case c.isIn(node, record):
		return In
	case c.isOut(node, record):
		return Out
	}
	return Undecided
}

// Contains reports whether every set of the class contains node.
func (c *Class) Contains(node Node) bool { return c.isIn(node, &c.graph.nodes[node]) }

// Excludes reports whether no set of the class contains node.
func (c *Class) Excludes(node Node) bool { return c.isOut(node, &c.graph.nodes[node]) }

// hasIndexedEvent reports whether the class contains event, which is never or one of the indexed process.
func (c *Class) hasIndexedEvent(process, event int32) bool {
	return event <= c.bounds[process].low || c.clock != nil && event <= c.clock[process]
}

// hasUnindexedEvent is hasIndexedEvent for another process, which has no persist nodes.
func (c *Class) hasUnindexedEvent(process, event int32) bool {
	for indexed, successor := range c.graph.Order.GetFirstSuccessors(event) {
		if c.hasIndexedEvent(int32(indexed), successor) {
			return true
		}
	}
	return event <= c.bounds[process].low
}

func (c *Class) isIn(node Node, record *nodeRecord) bool {
	if record.process >= c.indexedCount {
		return c.hasUnindexedEvent(record.process, record.event)
	}
	return c.hasIndexedEvent(record.process, record.forcingEvent) || record.chain >= c.processCount &&
		(int32(node) <= c.bounds[record.chain].low || int32(record.mainAbove) <= c.bounds[c.processCount+record.process].low)
}

func (c *Class) isOut(node Node, record *nodeRecord) bool {
	if record.event >= c.bounds[record.process].high {
		return true
	}
	if record.chain >= c.processCount {
		if int32(node) >= c.bounds[record.chain].high || int32(record.mainBelow) >= c.bounds[c.processCount+record.process].high {
			return true
		}
		for _, ancestor := range c.graph.getSideClock(record) {
			if int32(ancestor) >= c.bounds[c.graph.nodes[ancestor].chain].high {
				return true
			}
		}
	}
	if len(c.limitedProcesses) > 0 {
		clock := c.graph.Order.GetIndexedClock(record.event)
		for _, process := range c.limitedProcesses {
			if clock[process] >= c.bounds[process].high {
				return true
			}
		}
	}
	return false
}

// Include restricts the class to the sets that contain node. If there is none, it returns false
// and changes nothing.
func (c *Class) Include(node Node) bool {
	if value := c.GetValue(node); value != Undecided {
		return value == In
	}
	record := &c.graph.nodes[node]
	if record.chain < c.processCount || !c.hasIndexedEvent(record.process, record.event) {
		c.includeEvent(node, record)
	}
	if record.chain >= c.processCount {
		c.raiseLow(record.chain, int32(node))
		c.raiseLow(c.processCount+record.process, int32(record.mainBelow))
		for _, ancestor := range c.graph.getSideClock(record) {
			c.raiseLow(c.graph.nodes[ancestor].chain, int32(ancestor))
		}
	}
	return true
}

// Exclude restricts the class to the sets that do not contain node. If there is none, it returns
// false and changes nothing.
func (c *Class) Exclude(node Node) bool {
	if value := c.GetValue(node); value != Undecided {
		return value == Out
	}
	record := &c.graph.nodes[node]
	if c.limitProcess(record.process, record.forcingEvent); record.process >= c.indexedCount {
		for indexed, successor := range c.graph.Order.GetFirstSuccessors(record.event) {
			c.limitProcess(int32(indexed), successor)
		}
	}
	if record.chain >= c.processCount {
		c.lowerHigh(record.chain, int32(node))
		c.lowerHigh(c.processCount+record.process, int32(record.mainAbove))
	}
	return true
}

// limitProcess excludes event, which is never or one of process.
func (c *Class) limitProcess(process, event int32) {
	if event != never && process < c.indexedCount && c.bounds[process].high == never {
		c.limitedProcesses = append(c.limitedProcesses, process)
	}
	c.lowerHigh(process, event)
}

func (c *Class) includeEvent(node Node, record *nodeRecord) {
	clock, latest := c.graph.Order.GetIndexedClock(record.event), &c.bounds[c.latestChain]
	if c.clock != nil && !c.graph.Order.HappensBefore(c.graph.nodes[latest.low].event, record.event) {
		for process, event := range c.clock {
			c.raiseLow(int32(process), event)
		}
	}
	c.raiseLow(record.process, record.event)
	c.trail = append(c.trail, trailEntry{c.latestChain, *latest})
	latest.low, c.clock = int32(node), clock
}

func (c *Class) raiseLow(chain, low int32) {
	if bounds := &c.bounds[chain]; low > bounds.low {
		c.trail = append(c.trail, trailEntry{chain, *bounds})
		bounds.low = low
	}
}

func (c *Class) lowerHigh(chain, high int32) {
	if bounds := &c.bounds[chain]; high < bounds.high {
		c.trail = append(c.trail, trailEntry{chain, *bounds})
		bounds.high = high
	}
}

// GetMark returns the argument of Undo that restores the current class. A new class has the mark 0.
func (c *Class) GetMark() int { return len(c.trail) }

// Undo reverts every Include and Exclude since GetMark returned mark.
func (c *Class) Undo(mark int) {
	latest := c.bounds[c.latestChain].low
	for index := len(c.trail) - 1; index >= mark; index-- {
		entry := c.trail[index]
		if entry.chain < c.indexedCount && entry.previous.high == never && c.bounds[entry.chain].high != never {
			c.limitedProcesses = c.limitedProcesses[:len(c.limitedProcesses)-1]
		}
		c.bounds[entry.chain] = entry.previous
	}
	c.trail = c.trail[:mark]
	if restored := c.bounds[c.latestChain].low; restored == none {
		c.clock = nil
	} else if restored != latest {
		c.clock = c.graph.Order.GetIndexedClock(c.graph.nodes[restored].event)
	}
}
