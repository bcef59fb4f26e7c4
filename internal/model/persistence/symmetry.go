package persistence

// IsOrderIsomorphism reports whether the map from each old[i] to renamed[i] preserves the order among those nodes, and
// between them and fixed. The nodes of all three lists belong to one process. If the result is true, the map also
// preserves the order with every node of another process.
func (g *Graph) IsOrderIsomorphism(old, renamed, fixed []Node) bool {
	haveSameOrder := func(a, b, otherA, otherB Node) bool {
		return g.Precedes(a, b) == g.Precedes(otherA, otherB) && g.Precedes(b, a) == g.Precedes(otherB, otherA)
	}
	for index, node := range old {
		// A path to another process leads through the forcing event, and one from there through the clock.
		before, after := &g.nodes[node], &g.nodes[renamed[index]]
		if before.forcingEvent != after.forcingEvent || &g.Order.GetIndexedClock(before.event)[0] != &g.Order.GetIndexedClock(after.event)[0] {
			return false
		}
		for earlier := range index {
			if !haveSameOrder(old[earlier], node, renamed[earlier], renamed[index]) {
				return false
			}
		}
		for _, other := range fixed {
			if !haveSameOrder(other, node, other, renamed[index]) {
				return false
			}
		}
	}
	return true
}
