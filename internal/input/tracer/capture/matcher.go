package capture

import (
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/model/trace"
)

// stepKey is a part of a Step. An empty task or path matches any value.
type stepKey struct {
	op                   trace.Op
	readName, task, path string
}

// listKeys returns the keys of s, the most specific first. A thread pool changes the task of a call between runs, and
// a random name its path.
func (s Step) listKeys() []stepKey {
	return []stepKey{{s.Op, s.ReadName, s.Task, s.Path}, {s.Op, s.ReadName, "", s.Path}, {s.Op, s.ReadName, s.Task, ""}, {s.Op, s.ReadName, "", ""}}
}

// matcher pairs each call of a rerun with at most one step of the baseline.
type matcher struct {
	baseline  []Step
	isMatched []bool
	// queues and taskQueues hold ascending indexes of baseline. They may still hold matched ones.
	queues     map[stepKey][]int
	taskQueues map[string][]int
	// hasPath holds the paths of baseline.
	hasPath map[string]bool
	// baselinePaths maps each random path that the rerun has changed to that of the matching step.
	baselinePaths map[string]string
	// isReserved holds the indexes of the reads that match only a call of their own task.
	isReserved map[int]bool
	// ignoresReaders matches the reads of a path in their order, whichever tasks make them.
	ignoresReaders bool
	// outputEnds holds, for each step, the number of bytes that its task has then printed.
	outputEnds []int64
	// previousEndTimes holds, for each step, the EndTime of the previous one of its task, or 0.
	previousEndTimes []time.Duration
}

func newMatcher(baseline []Step, plan Plan) *matcher {
	m := &matcher{
		baseline: baseline, isMatched: make([]bool, len(baseline)),
		queues: map[stepKey][]int{}, taskQueues: map[string][]int{}, hasPath: map[string]bool{},
		baselinePaths: map[string]string{}, isReserved: map[int]bool{}, ignoresReaders: plan.IsBrief,
	}
	for _, index := range plan.StepIndexes {
		m.isReserved[index] = baseline[index].IsRead() && !plan.IsUnowned[index] && !plan.IsBrief
	}
	outputLengths, endTimes := map[string]int64{}, map[string]time.Duration{}
	for index, step := range baseline {
		m.previousEndTimes = append(m.previousEndTimes, endTimes[step.Task])
		outputLengths[step.Task] += step.OutputLength
		m.outputEnds = append(m.outputEnds, outputLengths[step.Task])
		if step.Op != StartOp {
			endTimes[step.Task] = step.EndTime
			m.taskQueues[step.Task], m.hasPath[step.Path] = append(m.taskQueues[step.Task], index), true
		}
		for _, key := range step.listKeys() {
			m.queues[key] = append(m.queues[key], index)
		}
	}
	return m
}

func (m *matcher) trimQueue(queue []int) []int {
	for len(queue) > 0 && m.isMatched[queue[0]] {
		queue = queue[1:]
	}
	return queue
}

// matchStep returns the index of the baseline step that step repeats, or trace.None. A path that the baseline has too
// is not random, so it matches no other, and neither does the process of a start.
func (m *matcher) matchStep(step Step) int {
	if baselinePath, isRandom := m.baselinePaths[step.Path]; isRandom && step.ReadName != "" {
		step.Path = baselinePath
	}
	for _, key := range step.listKeys() {
		if key.path == "" && (m.hasPath[step.Path] || step.Op == StartOp) || key.task != "" && step.ReadName != "" && m.ignoresReaders {
			continue
		}
		m.queues[key] = m.trimQueue(m.queues[key])
		for _, index := range m.queues[key] {
			if matched := m.baseline[index]; !m.isMatched[index] && (!m.isReserved[index] || matched.Task == step.Task) {
				if m.isMatched[index] = true; matched.Path != step.Path {
					m.baselinePaths[step.Path] = matched.Path
				}
				if matched.NewPath != step.NewPath && step.NewPath != "" {
					m.baselinePaths[step.NewPath] = matched.NewPath
				}
				return index
			}
		}
	}
	return trace.None
}

// matchOutput matches the marks within the first outputLength bytes of task, and returns the index of its next mark, or
// trace.None. The number of marks depends on buffers and timing, so they are matched by their position in the output.
func (m *matcher) matchOutput(task string, outputLength int64) int {
	key := stepKey{op: trace.Mark, task: task}
	for ; len(m.queues[key]) > 0; m.queues[key] = m.queues[key][1:] {
		index := m.queues[key][0]
		if m.outputEnds[index] > outputLength {
			return index
		}
		m.isMatched[index] = true
	}
	return trace.None
}

// taskGaps holds the times in the baseline until the unmatched steps of one task that follow a held call.
type taskGaps struct {
	// next and adjacent start at the held call. They end at the first of those steps, and at the last one before the next
	// change of the held task.
	next, adjacent time.Duration
	// own ends with next, but starts at the previous step of the task, so it does not depend on how late the held call was.
	own time.Duration
}

// measureStartGap returns the time in the baseline from the start at heldIndex to the next unmatched step of a task that
// does not descend from the started one, or for a read of any other task, and whether there is such a step.
func (m *matcher) measureStartGap(heldIndex int) (time.Duration, bool) {
	held := m.baseline[heldIndex]
	for index := heldIndex + 1; index < len(m.baseline); index++ {
		step := m.baseline[index]
		isBlocked := step.Task == held.Task || held.ReadName == "" && step.DescendsFrom(held.Task)
		if !m.isMatched[index] && step.Op != StartOp && !isBlocked {
			return step.EndTime - held.StartTime, true
		}
	}
	return 0, false
}

// GetParentTask returns the Step.Task that has created task, or "" for the first one.
func GetParentTask(task string) string { return task[:max(strings.LastIndexByte(task, '.'), 0)] }

// DescendsFrom reports whether s belongs to task, or to one that task has created directly or indirectly.
func (s Step) DescendsFrom(task string) bool { return strings.HasPrefix(s.Task+".", task+".") }

// measureGaps returns an entry for each task with unmatched steps. The task of baseline[heldIndex] has one only if it may
// belong to a pool, which can give its next step to another task.
func (m *matcher) measureGaps(heldIndex int) map[string]taskGaps {
	held, ownNextIndex := m.baseline[heldIndex], len(m.baseline)
	gapsByTask := map[string]taskGaps{}
	isPending := func(index int) bool { return index > heldIndex && !m.isMatched[index] }
	ownQueue := m.taskQueues[held.Task]
	if position := slices.IndexFunc(ownQueue, isPending); position >= 0 && held.MayBelongToPool() {
		gapsByTask[held.Task] = taskGaps{adjacent: m.baseline[ownQueue[position]].EndTime - held.StartTime}
	}
	if held.Op == StartOp {
		if gap, hasGap := m.measureStartGap(heldIndex); hasGap {
			gapsByTask[held.Task] = taskGaps{adjacent: max(gap, gapsByTask[held.Task].adjacent)}
		}
		return gapsByTask
	}
	for _, index := range m.taskQueues[held.Task] {
		if index > heldIndex && m.baseline[index].Op != trace.Mark {
			ownNextIndex = index
			break
		}
	}
	for task, queue := range m.taskQueues {
		queue = m.trimQueue(queue)
		m.taskQueues[task] = queue
		if task == held.Task || len(queue) == 0 {
			continue
		}
		var gaps taskGaps
		for _, index := range queue {
			if m.isMatched[index] || index < heldIndex {
				continue
			}
			gap := m.baseline[index].EndTime - held.StartTime
			if gaps.next == 0 {
				gaps.next, gaps.own = gap, m.baseline[index].EndTime-m.previousEndTimes[queue[0]]
			}
			if index > ownNextIndex {
				break
			}
			gaps.adjacent = gap
		}
		gapsByTask[task] = gaps
	}
	return gapsByTask
}
