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
	return condition == guard.True || condition != guard.False && context.(explore.GuardedContext).BranchOnCondition(task.Condition(condition))
}

func (c *change) getGuard(table *guard.Table) guard.Guard {
	if c.call.isSetup() {
		return guard.True
	}
	return table.NewLiteral(c.node)
}

func (r *register) getSuffixes(table *guard.Table) []guard.Guard {
	if r.suffixes == nil {
		r.suffixes = slices.Repeat([]guard.Guard{guard.False}, len(r.changes)+1)
		var earliest []guard.Guard
		for index, c := range slices.Backward(r.changes) {
			earliest = append(slices.DeleteFunc(earliest, func(later guard.Guard) bool {
				node, _, isLiteral := table.GetLiteral(later)
				return c.call.isSetup() || isLiteral && table.GetGraph().Precedes(c.node, node)
			}), c.getGuard(table))
			r.suffixes[index] = table.Or(earliest...)
		}
	}
	return r.suffixes
}

// findLastPersisted returns an index of r.changes, or -1.
func (r *register) findLastPersisted(context task.Context, table *guard.Table) int {
	suffixes := r.getSuffixes(table)
	return sort.Search(len(r.changes), func(index int) bool { return !branchOn(context, suffixes[index]) }) - 1
}

func (r *register) readValue(context task.Context, table *guard.Table) uint64 {
	if index := r.findLastPersisted(context, table); index >= 0 {
		return r.values[index]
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
