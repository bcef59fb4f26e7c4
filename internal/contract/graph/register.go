package graph

import (
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// register is a value that the last persisted one of several changes determines. It is initially 0.
type register struct {
	changes []*change
	values  []uint64

	// The other fields are computed on first use. suffixes[i] is the condition that one of changes[i:] has persisted.
	suffixes     []guard.Guard
	sortedValues []uint64
	thresholds   map[uint64]guard.Guard
}

func branchOn(context task.Context, condition guard.Guard) bool {
	return condition == guard.True ||
		condition != guard.False && context.(explore.GuardedContext).BranchOnCondition(task.Condition(condition))
}

func (c *change) getGuard(table *guard.Table) guard.Guard {
	if c.call.isSetup() {
		return guard.True
	}
	return table.NewLiteral(c.node)
}

func (r *register) getFinalValue() uint64 {
	if len(r.values) == 0 {
		return 0
	}
	return r.values[len(r.values)-1]
}

func (r *register) getSuffixes(table *guard.Table) []guard.Guard {
	if r.suffixes == nil {
		r.suffixes = buildSuffixes(table, r.changes, (*change).getGuard)
	}
	return r.suffixes
}

// buildSuffixes returns, for each index up to len(elements), the disjunction of the guards from there on.
func buildSuffixes[T any](table *guard.Table, elements []T, getGuard func(T, *guard.Table) guard.Guard) []guard.Guard {
	suffixes := slices.Repeat([]guard.Guard{guard.False}, len(elements)+1)
	var earliest []guard.Guard
	for index, element := range slices.Backward(elements) {
		added := getGuard(element, table)
		if addedNode, _, isLiteral := table.GetLiteral(added); isLiteral {
			earliest = slices.DeleteFunc(earliest, func(later guard.Guard) bool {
				node, _, isLiteral := table.GetLiteral(later)
				if !isLiteral {
					return table.And(table.BuildWindow(later), added.Not()) == guard.False
				}
				return table.GetGraph().Precedes(addedNode, node)
			})
		} else if added == guard.True {
			earliest = earliest[:0]
		}
		earliest = append(earliest, added)
		suffixes[index] = table.Or(earliest...)
	}
	return suffixes
}

// countHeld returns the number of leading suffixes that hold.
func countHeld(context task.Context, suffixes []guard.Guard) int {
	return sort.Search(len(suffixes)-1, func(index int) bool { return !branchOn(context, suffixes[index]) })
}

func (r *register) readValue(context task.Context, table *guard.Table) uint64 {
	if count := countHeld(context, r.getSuffixes(table)); count > 0 {
		return r.values[count-1]
	}
	return 0
}

// getThreshold returns the condition that the value is at least minimum, which is not 0.
func (r *register) getThreshold(table *guard.Table, minimum uint64) guard.Guard {
	if r.thresholds == nil {
		r.sortedValues, r.thresholds = slices.Sorted(slices.Values(r.values)), map[uint64]guard.Guard{}
	}
	position, _ := slices.BinarySearch(r.sortedValues, minimum)
	if position == len(r.sortedValues) {
		return guard.False
	}
	minimum = r.sortedValues[position]
	if _, isKnown := r.thresholds[minimum]; !isKnown {
		var intervals []guard.Guard
		suffixes, start := r.getSuffixes(table), 0
		for end := range suffixes {
			if end == len(r.values) || r.values[end] < minimum {
				if start < end {
					intervals = append(intervals, table.And(suffixes[start], suffixes[end].Not()))
				}
				start = end + 1
			}
		}
		r.thresholds[minimum] = table.Or(intervals...)
	}
	return r.thresholds[minimum]
}
