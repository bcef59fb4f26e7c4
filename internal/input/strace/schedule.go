package strace

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

const (
	// maxScheduleCount limits the executions of a traced program.
	maxScheduleCount = 32
	// maxUnorderedOutputCount is the largest number of possible outputs for which the marks of different ranks stay
	// unordered. A check needs one run per output.
	maxUnorderedOutputCount = 256
)

// scheduler finds the orders of a history's calls that the program's own waits and the conflicts allow.
type scheduler struct {
	calls []sdktrace.HistoryCall
	// queues holds the calls of each rank, and ancestorCounts, per call and rank, how many of them must precede the call.
	queues         [][]int
	ancestorCounts []clock
	// positions holds the position of each call in each schedule so far.
	positions [][]int
}

// listSchedules returns the observed history, and other possible orders of its calls: of any two calls that the
// program does not order, each runs first in some schedule. A missing barrier then shows even if the traced run was lucky.
func (b *historyBuilder) listSchedules() (schedules []*sdktrace.History) {
	s := newScheduler(&b.History, b.addPlacementConflicts(findConflicts(b.Calls, b.entryChanges, b.placements)))
	addSchedule := func(order []int, description string) {
		positions := make([]int, len(order))
		for position, index := range order {
			positions[index] = position
		}
		if !slices.ContainsFunc(s.positions, func(other []int) bool { return slices.Equal(other, positions) }) {
			schedule := b.permuteCalls(order, positions)
			schedule.Description = description
			orderMarks(schedule)
			s.positions, schedules = append(s.positions, positions), append(schedules, schedule)
		}
	}
	addSchedule(listIndexes(len(b.Calls)), "")
	ranks := listIndexes(b.RankCount)
	for _, preference := range []string{"lower", "higher"} {
		addSchedule(s.orderCalls(ranks), preference+" ranks run ahead until they wait for another")
		slices.Reverse(ranks)
	}
	untriedCount := 0
	for rank := range b.RankCount {
		switch {
		case s.hasRunAhead(rank):
		case len(schedules) == maxScheduleCount:
			untriedCount++
		default:
			order := s.orderCalls(slices.Concat(ranks[rank:], ranks[:rank]))
			addSchedule(order, fmt.Sprintf("rank %d runs ahead until it waits for another", rank))
		}
	}
	if untriedCount > 0 {
		text := fmt.Sprintf("ranks that do not run ahead of every other within the limit of %d schedules", maxScheduleCount)
		schedules[0].Coverage = []sdktrace.ScheduleCoverage{{Kind: "untried_leading_ranks", Text: text, Count: untriedCount}}
	}
	return schedules
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func newScheduler(history *sdktrace.History, conflicts [][]int) *scheduler {
	s := &scheduler{calls: history.Calls, queues: make([][]int, history.RankCount), ancestorCounts: make([]clock, len(history.Calls))}
	for index, call := range history.Calls {
		counts, queue := make(clock, history.RankCount), s.queues[call.Rank]
		for _, parent := range slices.Concat(queue[max(len(queue)-1, 0):], call.Predecessors, conflicts[index]) {
			if rank := history.Calls[parent].Rank; counts[rank] <= s.ancestorCounts[parent][rank] {
				counts.mergeClock(s.ancestorCounts[parent])
				counts[rank]++
			}
		}
		s.ancestorCounts[index], s.queues[call.Rank] = counts, append(queue, index)
	}
	return s
}

// orderCalls runs each of ranks to its end in turn. The later ones advance only as far as its next call requires.
func (s *scheduler) orderCalls(ranks []int) (order []int) {
	doneCounts := make([]int, len(s.queues))
	var advanceRank func(rank, count int)
	advanceRank = func(rank, count int) {
		for doneCounts[rank] < count {
			index := s.queues[rank][doneCounts[rank]]
			for _, other := range ranks {
				advanceRank(other, s.ancestorCounts[index][other])
			}
			order = append(order, index)
			doneCounts[rank]++
		}
	}
	for _, rank := range ranks {
		advanceRank(rank, len(s.queues[rank]))
	}
	return order
}

// hasRunAhead reports whether each call of rank precedes, in some schedule so far, each call that it need not follow.
func (s *scheduler) hasRunAhead(rank int) bool {
	hasEffect := func(index int) bool { return s.calls[index].Name != "open" && s.calls[index].Name != "close" }
	for _, index := range s.queues[rank] {
		for other, queue := range s.queues {
			queue = queue[s.ancestorCounts[index][other]:]
			first := slices.IndexFunc(queue, hasEffect)
			runsFirst := func(positions []int) bool { return positions[index] <= positions[queue[first]] }
			if first >= 0 && hasEffect(index) && !slices.ContainsFunc(s.positions, runsFirst) {
				return false
			}
		}
	}
	return true
}

// permuteCalls returns the history with its calls in order, whose inverse is positions. Each call gets the paths that
// its operands have at that point.
func (b *historyBuilder) permuteCalls(order, positions []int) *sdktrace.History {
	result, entries := &sdktrace.History{Setup: b.Setup, RankCount: b.RankCount}, maps.Clone(b.initialEntries)
	var getPath func(entry fileName) string
	getPath = func(entry fileName) string {
		if entry.name == "" {
			return b.root
		}
		return path.Join(getPath(entries[entry.directory]), entry.name)
	}
	for _, index := range order {
		call, change := b.Calls[index], b.entryChanges[index]
		call.Predecessors = slices.Clone(call.Predecessors)
		for position, predecessor := range call.Predecessors {
			call.Predecessors[position] = positions[predecessor]
		}
		inode := trace.Inode(call.FileID)
		switch _, exists := entries[inode]; {
		case call.Name == "mark":
		case exists && call.Name == "create":
			call.Name = "open"
		case !exists && call.Name == "open":
			call.Name, entries[inode] = "create", change.entry
		case !exists:
			entries[inode] = change.entry
		}
		if call.Name != "mark" {
			call.Path = getPath(entries[inode])
		}
		if change.newEntry.name != "" {
			call.NewPath, entries[inode] = getPath(change.newEntry), change.newEntry
		}
		result.Calls = append(result.Calls, call)
	}
	result.Calls = b.placeCalls(result.Calls, order)
	return result
}

// orderMarks makes each mark of history wait for the previous one, as on a terminal, if there would otherwise be more
// than maxUnorderedOutputCount outputs.
func orderMarks(history *sdktrace.History) {
	var marks []int
	markCounts := make([]int, history.RankCount)
	for index, call := range history.Calls {
		if call.Name == "mark" {
			marks = append(marks, index)
			markCounts[call.Rank]++
		}
	}
	outputCount := 1
	for _, count := range markCounts {
		outputCount = min(outputCount*(count+1), maxUnorderedOutputCount+1)
	}
	for position := 1; position < len(marks) && outputCount > maxUnorderedOutputCount; position++ {
		previous, mark := marks[position-1], &history.Calls[marks[position]]
		if history.Calls[previous].Rank != mark.Rank && !slices.Contains(mark.Predecessors, previous) {
			mark.Predecessors = append(mark.Predecessors, previous)
		}
	}
}
