package explore

import (
	"math"

	"lakemoor.example/crashcut/internal/class/guard"
)

// listKillTimes returns the ascending times at which f, initially false, changes its value. Time t is a
// process kill after the first t events of the trace. cache holds earlier results.
func listKillTimes(table *guard.Table, f guard.Guard, cache map[guard.Guard][]int32) []int32 {
	times, isCached := cache[f]
	if isCached {
		return times
	}
	node, _, isLiteral := table.GetLiteral(f)
	operands, isNegated := table.GetOperands(f)
	switch {
	case isNegated:
		if times = listKillTimes(table, f.Not(), cache); len(times) > 0 && times[0] == 0 {
			return times[1:]
		}
		return append([]int32{0}, times...)
	case isLiteral:
		return []int32{table.GetGraph().GetEvent(node) + 1}
	}
	times = []int32{0}
	for _, operand := range operands {
		times = intersectTimes(times, listKillTimes(table, operand, cache))
	}
	cache[f] = times
	return times
}

// intersectTimes returns the times at which the conjunction of two conditions changes, given theirs.
func intersectTimes(first, second []int32) (times []int32) {
	for i, j := 0, 0; i < len(first) || j < len(second); {
		time := int32(math.MaxInt32)
		if i < len(first) {
			time = first[i]
		}
		if j < len(second) && second[j] <= time {
			time = second[j]
			j++
		}
		if i < len(first) && first[i] == time {
			i++
		}
		if i&j&1 != len(times)&1 {
			times = append(times, time)
		}
	}
	return times
}
