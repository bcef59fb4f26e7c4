package lazy

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/fsview"
)

// mergeMovedNames returns entries of which as many are present as of the given ones, in each state of the flow. The listed
// names of one file share one condition where possible. That a rename preserves a count is otherwise a
// pigeonhole problem for the solver.
func (e *evaluator) mergeMovedNames(entries []guarded) []guarded {
	if len(entries) <= e.eagerLimit/2 || len(e.listedDirectories) == 0 {
		return entries
	}
	merged, indexes := make([]guarded, 0, len(entries)), map[any]int{}
	for _, entry := range entries {
		keys, index := e.listFileKeys(entry), len(merged)
		for _, key := range keys {
			if earlier, exists := indexes[key]; exists && e.mergeConditions(&merged[earlier].condition, &entry.condition) {
				index = earlier
				break
			}
		}
		merged = append(merged, entry)
		for _, key := range keys {
			indexes[key] = index
		}
	}
	return merged
}

// mergeConditions makes second constant without changing how many of both hold in the flow, and reports whether that is possible.
func (e *evaluator) mergeConditions(first, second *condition) bool {
	switch both := e.And(*first, *second); {
	case e.simplifyCondition(both) == never:
		*first, *second = e.simplifyCondition(e.Unite(*first, *second)), never
	case e.simplifyCondition(e.Or(*first, *second)) == always:
		*first, *second = both, always
	default:
		return false
	}
	return true
}

// listFileKeys returns the only inode and the name of entry if it is from a listing and its presence varies, and otherwise nil.
func (e *evaluator) listFileKeys(entry guarded) []any {
	if isPresent := e.applyFacts(entry.condition); !e.isListed(entry) || isPresent == always || isPresent == never {
		return nil
	}
	name, _, _ := asString(entry.value)
	query := e.call.View.QueryName(e.listedDirectories[listedName{entry.condition, name}], name)
	cases, _ := e.ListCases(query.Key, query.Function) // The keys only propose which entries to compare.
	keys := []any{name}
	for _, current := range cases {
		if node := fsview.DecodeNode(current.Value); node != (fsview.Node{}) && len(cases) <= 2 {
			keys = slices.Insert(keys, 0, any(node))
		}
	}
	return keys
}

// listedName is an entry of a listing.
type listedName struct {
	isPresent condition
	name      string
}

// addCounts returns left+right if both count entries and mergeMovedNames merges some of one with the other's. Otherwise it returns nil.
func (e *evaluator) addCounts(left, right number) value {
	if !left.isEntryCount() || !right.isEntryCount() {
		return nil
	}
	entries := slices.Concat(left.source.entries, right.source.entries)
	countVarying := func(conditions ...[]condition) int {
		return len(slices.DeleteFunc(slices.Concat(conditions...), func(c condition) bool { return c == always || c == never }))
	}
	merged := listConditions(e.mergeMovedNames(entries))
	if countVarying(merged) >= countVarying(left.source.counted.conditions, right.source.counted.conditions) {
		return nil
	}
	return e.countEntries(entries).addConstant(left.offset + right.offset).toValue()
}

// subtractCounts is addCounts for left-right. left may also be a constant.
func (e *evaluator) subtractCounts(left, right number) value {
	if !right.isEntryCount() || !left.isConstant() && !left.isEntryCount() {
		return nil
	}
	absent := slices.Clone(right.source.entries)
	for index := range absent {
		absent[index].condition = absent[index].condition.Not()
	}
	negated := e.countEntries(absent).addConstant(-int64(len(absent)) - right.offset)
	if left.isConstant() {
		return negated.addConstant(left.minimum).toValue()
	}
	return e.addCounts(left, negated)
}

// combineCounts applies operator by addCounts or subtractCounts. It returns nil if they do not apply.
func (e *evaluator) combineCounts(operator syntax.Token, left, right number) value {
	switch {
	case operator == syntax.PLUS:
		return e.addCounts(left, right)
	case operator == syntax.MINUS:
		return e.subtractCounts(left, right)
	case isComparison(operator) && !left.isConstant():
		if difference := e.subtractCounts(left, right); difference != nil {
			return e.applyBinary(operator, difference, starlark.MakeInt(0))
		}
	}
	return nil
}

// isListed reports whether entry is from a listing, or the complement of one that is.
func (e *evaluator) isListed(entry guarded) bool {
	name, _, isString := asString(entry.value)
	_, exists := e.listedDirectories[listedName{entry.condition, name}]
	return isString && exists
}

// isEntryCount reports whether n is a result of countEntries plus n.offset, without clamping.
func (n number) isEntryCount() bool {
	return n.source != nil && n.source.entries != nil && n.isUnclamped()
}

// isUnclamped reports whether n, which is not constant, has each value of its source plus n.offset.
func (n number) isUnclamped() bool {
	return n.minimum == n.source.values[0]+n.offset && n.maximum == n.source.values[len(n.source.values)-1]+n.offset
}
