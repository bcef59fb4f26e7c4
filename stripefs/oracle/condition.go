package oracle

import "slices"

// condition is a monotone predicate over crashes: the disjunction of its fields.
type condition struct {
	isAlwaysMet bool
	// events is met if the cut contains one of them. None happens before another.
	events []int32
	// pairs is met if the cut contains an event of both lists of one pair.
	pairs [][2][]int32
}

// isPossible reports whether some crash can meet c.
func (c *condition) isPossible() bool {
	return c.isAlwaysMet || len(c.events)+len(c.pairs) > 0
}

// uniteConditions returns the disjunction of conditions, without the terms that imply another term.
func (h *history) uniteConditions(conditions ...condition) condition {
	if len(conditions) == 1 {
		return conditions[0]
	}
	var union condition
	for _, term := range conditions {
		if term.isAlwaysMet {
			return term
		}
		union.events = append(union.events, term.events...)
	}
	union.events = h.order.KeepEarliest(union.events)
	for _, term := range conditions {
		for _, pair := range term.pairs {
			if !h.impliesEvents(pair[0], union.events) && !h.impliesEvents(pair[1], union.events) {
				union.pairs = append(union.pairs, pair)
			}
		}
	}
	return union
}

// intersectEvents returns the condition that the cut contains an event of first and an event of second.
func (h *history) intersectEvents(first, second []int32) condition {
	switch {
	case h.impliesEvents(first, second):
		return condition{events: first}
	case h.impliesEvents(second, first):
		return condition{events: second}
	}
	return condition{pairs: [][2][]int32{{first, second}}}
}

// impliesEvents reports whether every cut with an event of premise has an event of conclusion.
func (h *history) impliesEvents(premise, conclusion []int32) bool {
	for _, event := range premise {
		if !h.followsAny(event, conclusion) {
			return false
		}
	}
	return true
}

func (h *history) followsAny(event int32, others []int32) bool {
	return slices.ContainsFunc(others, func(other int32) bool { return h.order.HappensBefore(other, event) })
}
