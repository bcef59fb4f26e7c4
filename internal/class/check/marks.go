package check

import (
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// mark is the condition that io.mark has run with one label.
type mark struct {
	isInSetup bool
	// events holds the first such event of each process.
	events []int32
	// threshold, unless 0, replaces events: that many of occurrences, which are grouped by process, must have run.
	threshold   int
	occurrences [][]int32
}

func indexMarks(recorded *trace.Trace) map[string]mark {
	marks := map[string]mark{}
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; call.Name == "mark" && call.Begin == trace.None {
			marks[call.Path] = mark{isInSetup: true}
		}
	}
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Op == trace.Mark {
			known := marks[event.Name]
			if !slices.ContainsFunc(known.events, func(earlier int32) bool { return recorded.Events[earlier].Process == event.Process }) {
				known.events = append(known.events, int32(index))
				marks[event.Name] = known
			}
		}
	}
	return marks
}

// findMark returns the mark of label, which no crash reaches if the trace has none.
func (c *Check) findMark(context task.Context, label, source string) mark {
	found, isMarked := c.marks[label]
	c.usage.recordLabel(label, source, isMarked)
	if !isMarked && !c.isSetupOnly {
		context.AddCoverage(task.Coverage{
			Kind: "unmarked_labels", Text: "labels that check asked for and that some execution has never marked", Item: label,
		})
	}
	return found
}

func (m mark) isReached(context task.Context) bool {
	if m.threshold > 0 {
		return hasExecutedCount(context, m.occurrences, m.threshold)
	}
	return m.isInSetup || len(m.events) > 0 && context.HasExecutedAny(m.events...)
}
