package lazy

import (
	"cmp"
	"slices"

	"go.starlark.net/starlark"
)

// minimumExitCount is the number of exits from which a decisionList is built.
const minimumExitCount = 4

// decisionList partitions the states by the first of its tests that they fail, which is their exit. A scan of n records has n+1 exits.
//
// The condition of exit k has the k earlier tests, so a union over all exits has size n². A function of the exit is built from the tests
// instead, and has size n.
type decisionList struct {
	// prefixes[k] is the stack of the first k tests.
	prefixes []*stack
	// ranges describes the conditions that testExits has returned.
	ranges map[condition]exitRange
	// hulls has, for a result of uniteExits, the exits at which it may hold.
	hulls map[condition]exitRange
}

// exitRange is the exits from start to end.
type exitRange struct{ start, end int }

// exitCase is the states with one of some exits in which condition holds.
type exitCase struct {
	exitRange
	guarded
}

func newDecisionList(tests []condition) *decisionList {
	d := &decisionList{prefixes: make([]*stack, len(tests)+1), ranges: map[condition]exitRange{}, hulls: map[condition]exitRange{}}
	for index, test := range tests {
		d.prefixes[index+1] = d.prefixes[index].addCondition(test)
	}
	return d
}

// testPassed returns the condition that a state which has no earlier exit has none of exits either.
func (e *evaluator) testPassed(d *decisionList, exits exitRange) condition {
	if exits.end == len(d.prefixes) {
		return never
	}
	return d.prefixes[exits.end].conjoinFrom(e, exits.start)
}

// testExits returns the condition that a state has one of exits.
func (e *evaluator) testExits(d *decisionList, exits exitRange) condition {
	result := e.And(e.testPassed(d, exitRange{0, exits.start}), e.testPassed(d, exits).Not())
	if result == always || result == never {
		return result
	}
	d.ranges[result], e.decisionLists[result] = exits, d
	if exits.start == 0 {
		d.ranges[result.Not()], e.decisionLists[result.Not()] = exitRange{exits.end, len(d.prefixes)}, d
	} else if exits.end == len(d.prefixes) {
		d.ranges[result.Not()], e.decisionLists[result.Not()] = exitRange{0, exits.start}, d
	}
	return result
}

// partitionByTests returns the condition of each exit of a new decisionList.
func (e *evaluator) partitionByTests(tests []condition) []condition {
	d, partition := newDecisionList(tests), make([]condition, len(tests)+1)
	e.work += int64(conditionWork * len(tests))
	for exit := range partition {
		partition[exit] = e.testExits(d, exitRange{exit, exit + 1})
	}
	return partition
}

// getIncrement returns a condition that equals later in the states of earlier, apart from those that have failed.
func (e *evaluator) getIncrement(earlier, later condition) condition {
	if first, second := e.selectorStacks[earlier], e.selectorStacks[later]; first != nil && second != nil {
		return second.conjoinFrom(e, findCommonPrefix(first, second).getDepth())
	}
	return later
}

// findExitCases returns nil unless the conditions of cases are disjoint ranges of one decisionList. It sorts them.
func (e *evaluator) findExitCases(cases []guarded) (*decisionList, []exitCase) {
	d := cmp.Or(e.decisionLists[cases[len(cases)/2].condition], e.decisionLists[cases[0].condition])
	if d == nil {
		return nil, nil
	}
	located := make([]exitCase, 0, len(cases))
	for _, current := range cases {
		if exits, isRange := d.ranges[current.condition]; isRange {
			located = append(located, exitCase{exits, guarded{always, current.value}})
		} else if current.condition != never {
			return nil, nil
		}
	}
	slices.SortFunc(located, func(a, b exitCase) int { return cmp.Compare(a.start, b.start) })
	for index := 1; index < len(located); index++ {
		if located[index].start < located[index-1].end {
			return nil, nil
		}
	}
	return d, located
}

// flattenExitCases replaces each choice in located that selects by the exits of d by its cases within the range that it has.
func (e *evaluator) flattenExitCases(d *decisionList, located []exitCase) (flat []exitCase) {
	for _, outer := range located {
		count := len(flat)
		if innerList, innerCases := e.findExitCases(listForkCases(outer.value)); innerList == d {
			for _, inner := range innerCases {
				if inner.start, inner.end = max(inner.start, outer.start), min(inner.end, outer.end); inner.start < inner.end {
					flat = append(flat, inner)
				}
			}
		}
		if len(flat) == count {
			flat = append(flat, outer)
		}
	}
	return flat
}

// mergeExitCases is mergeCases for a result of findExitCases.
func (e *evaluator) mergeExitCases(d *decisionList, located []exitCase) value {
	var groups [][]exitCase
	located = e.flattenExitCases(d, located)
	indexes, end := map[any]int{}, 0
	for position, outer := range located {
		exits := outer.exitRange
		// No state that observes the value has an exit between two cases, so a plain value takes those too.
		if _, isChoice := outer.value.(*choice); !isChoice && position+1 < len(located) {
			exits = exitRange{end, located[position+1].start}
		} else if !isChoice {
			exits = exitRange{end, len(d.prefixes)}
		}
		end = exits.end
		for _, inner := range listCases(outer.value) {
			e.chargeWork(conditionWork)
			identity := getIdentity(inner.value)
			index, isKnown := indexes[identity]
			if !isKnown {
				indexes[identity], groups = len(groups), append(groups, []exitCase{{exits, inner}})
			} else if last := &groups[index][len(groups[index])-1]; last.end == exits.start && last.condition == inner.condition {
				last.end = exits.end
			} else {
				groups[index] = append(groups[index], exitCase{exits, inner})
			}
		}
	}
	if len(groups) == 1 {
		return groups[0][0].value
	}
	if len(groups) == 2 {
		if groups[1][0].value == starlark.True {
			slices.Reverse(groups)
		}
		isFirst := e.uniteExits(d, groups[0])
		return &choice{cases: []guarded{{isFirst, groups[0][0].value}, {isFirst.Not(), groups[1][0].value}}}
	}
	merged := &choice{cases: make([]guarded, len(groups))}
	for index, group := range groups {
		merged.cases[index] = guarded{e.uniteExits(d, group), group[0].value}
	}
	if slices.ContainsFunc(located, func(outer exitCase) bool { return len(listCases(outer.value)) > 1 }) {
		for _, outer := range located {
			merged.nestedCases = append(merged.nestedCases, guarded{e.testExits(d, outer.exitRange), outer.value})
		}
	}
	return merged
}

// selectsByExit reports whether v is a choice with several ranges of a decisionList, as far as one case tells.
func (e *evaluator) selectsByExit(v value) bool {
	cases := listForkCases(v)
	return len(cases) > 2 && e.decisionLists[cases[len(cases)/2].condition] != nil
}

// uniteExits returns the union of cases, which are ascending.
func (e *evaluator) uniteExits(d *decisionList, cases []exitCase) condition {
	hull := exitRange{cases[0].start, cases[len(cases)-1].end}
	if len(cases) == 1 {
		return e.restrictCondition(e.testExits(d, hull), cases[0].condition)
	}
	// union is that of the later cases, given that no exit before start is taken. It implies upperBound.
	union, upperBound, start := never, never, hull.end
	for _, current := range slices.Backward(cases) {
		union = e.And(e.testPassed(d, exitRange{current.end, start}), union)
		hasPassed := e.testPassed(d, current.exitRange)
		// Where the conditions get stronger, as successive marks do, the first failed test need not be told from a later one.
		if e.And(upperBound, current.condition) != upperBound {
			union = e.And(hasPassed, union)
		}
		union = e.Or(e.And(hasPassed.Not(), current.condition), union)
		upperBound, start = e.Or(upperBound, current.condition), current.start
	}
	union = e.And(e.testPassed(d, exitRange{0, start}), union)
	d.hulls[union] = hull
	return union
}

// restrictCondition returns the conjunction of context and test.
func (e *evaluator) restrictCondition(context, test condition) condition {
	if d := e.decisionLists[context]; d != nil {
		if hull, isKnown := d.hulls[test]; isKnown && d.ranges[context].start <= hull.start && hull.end <= d.ranges[context].end {
			return test
		}
	}
	return e.And(context, test)
}
