package strace

import (
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// blockShift is the binary logarithm of the blocks by which writes are indexed.
const blockShift = 16

// listSchedules returns history and, where they differ from it, the two orders of its calls in which the lowest and
// the highest rank run as far ahead as the program's own waits allow. A missing barrier then shows even if the
// traced run was lucky.
func listSchedules(history *trace.History) []*trace.History {
	schedules := []*trace.History{history}
	conflicts := findConflicts(history.Calls)
	var previousOrder []int
	for _, preference := range []string{"lower", "higher"} {
		order := orderCalls(history, conflicts, preference == "higher")
		if !slices.IsSorted(order) && !slices.Equal(order, previousOrder) {
			schedules = append(schedules, permuteCalls(history, order))
			schedules[len(schedules)-1].Description = preference + " ranks run ahead until they wait for another"
		}
		previousOrder = order
	}
	return schedules
}

// findConflicts returns, for each call, earlier ones that it must follow so that every call has its observed result.
func findConflicts(calls []trace.HistoryCall) [][]int {
	conflicts := make([][]int, len(calls))
	// A history holds the last exclusive call on some object, and the shared calls since.
	type objectHistory struct{ exclusive, shared []int }
	const namespaceID, outputID = -1, -2
	objects, blocks := map[int]objectHistory{}, map[[2]int64][]int{}
	for index, call := range calls {
		useObject := func(id int, isExclusive bool) {
			object := objects[id]
			if conflicts[index] = append(conflicts[index], object.exclusive...); isExclusive {
				conflicts[index], objects[id] = append(conflicts[index], object.shared...), objectHistory{exclusive: []int{index}}
			} else {
				objects[id] = objectHistory{object.exclusive, append(object.shared, index)}
			}
		}
		switch call.Name {
		case "mark":
			useObject(outputID, true)
		case "open", "fsync_dir":
			useObject(namespaceID, false)
		case "write", "fsync", "close", "truncate":
			useObject(call.FileID, call.Name == "truncate")
		default:
			if useObject(namespaceID, true); call.RemovedID != 0 {
				useObject(call.RemovedID, true)
			}
		}
		end := call.Offset + int64(len(call.Data))
		for block := call.Offset >> blockShift; call.Name == "write" && block<<blockShift < end; block++ {
			key := [2]int64{int64(call.FileID), block}
			blocks[key] = append(slices.DeleteFunc(blocks[key], func(other int) bool {
				otherStart, otherEnd := calls[other].Offset, calls[other].Offset+int64(len(calls[other].Data))
				if otherStart < end && call.Offset < otherEnd {
					conflicts[index] = append(conflicts[index], other)
				}
				return call.Offset <= otherStart && otherEnd <= end
			}), index)
		}
	}
	return conflicts
}

// orderCalls always continues the most preferred rank whose next call waits for nothing.
func orderCalls(history *trace.History, conflicts [][]int, prefersHighRanks bool) (order []int) {
	queues, isDone := make([][]int, history.RankCount), make([]bool, len(history.Calls))
	for index, call := range history.Calls {
		queues[call.Rank] = append(queues[call.Rank], index)
	}
	if prefersHighRanks {
		slices.Reverse(queues)
	}
	isPending := func(index int) bool { return !isDone[index] }
	for range history.Calls {
		position := slices.IndexFunc(queues, func(queue []int) bool {
			return len(queue) > 0 && !slices.ContainsFunc(history.Calls[queue[0]].Predecessors, isPending) &&
				!slices.ContainsFunc(conflicts[queue[0]], isPending)
		})
		next := queues[position][0]
		order, queues[position], isDone[next] = append(order, next), queues[position][1:], true
	}
	return order
}

func permuteCalls(history *trace.History, order []int) *trace.History {
	result, newIndexes := &trace.History{Setup: history.Setup, RankCount: history.RankCount}, make([]int, len(order))
	for newIndex, index := range order {
		call := history.Calls[index]
		call.Predecessors = slices.Clone(call.Predecessors)
		for position, predecessor := range call.Predecessors {
			call.Predecessors[position] = newIndexes[predecessor]
		}
		newIndexes[index], result.Calls = newIndex, append(result.Calls, call)
	}
	return result
}
