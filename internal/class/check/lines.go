package check

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// indexPrintedLines returns the marks of a traced program: each line of its output, and "LINE#N" for any N
// occurrences of a line. A line is reached with its last visible character. One that several processes print in a fixed
// order is a mark besides the part of each.
func indexPrintedLines(recorded trace.Indexed) map[string]mark {
	type partialLine struct {
		text  string
		event int32
	}
	occurrences, partialLines := map[string][][]int32{}, map[int32]partialLine{}
	addLine := func(line partialLine) {
		label, process := strings.TrimSpace(line.text), recorded.Events[line.event].Process
		if label == "" {
			return
		}
		groups := occurrences[label]
		index := slices.IndexFunc(groups, func(events []int32) bool { return recorded.Events[events[0]].Process == process })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index], occurrences[label] = append(groups[index], line.event), groups
	}
	// pieces are the parts of the current line of the whole output.
	var pieces []partialLine
	// hasSharedPrefix is whether such a line has ended with the start of a process's partial line.
	hasSharedPrefix, isSharedLabel := map[int32]bool{}, map[string]bool{}
	endSharedLine := func() {
		var line partialLine
		isShared, isOrdered := false, true
		for _, piece := range pieces {
			if strings.TrimSpace(piece.text) != "" {
				if strings.TrimSpace(line.text) != "" {
					isShared = isShared || recorded.Events[line.event].Process != recorded.Events[piece.event].Process
					isOrdered = isOrdered && recorded.Order.HappensBefore(line.event, piece.event)
				}
				line.event = piece.event
			}
			line.text += piece.text
		}
		if isOrdered && strings.TrimSpace(line.text) != "" && (isShared || hasSharedPrefix[recorded.Events[line.event].Process]) {
			addLine(line)
			isSharedLabel[strings.TrimSpace(line.text)] = true
			for _, piece := range pieces {
				process := recorded.Events[piece.event].Process
				hasSharedPrefix[process] = strings.TrimSpace(partialLines[process].text) != ""
			}
		}
		pieces = pieces[:0]
	}
	for index := range recorded.Events {
		event := &recorded.Events[index]
		if event.Op != trace.Mark {
			continue
		}
		output := string(event.Data)
		if output == "" {
			output = event.Name + "\n"
		}
		for piece := range strings.Lines(output) {
			line := partialLines[event.Process]
			if line.text += piece; strings.TrimSpace(piece) != "" {
				line.event = int32(index)
			}
			partialLines[event.Process], pieces = line, append(pieces, partialLine{piece, int32(index)})
			if strings.HasSuffix(piece, "\n") {
				if !hasSharedPrefix[event.Process] || !isSharedLabel[strings.TrimSpace(line.text)] {
					addLine(line)
				}
				delete(partialLines, event.Process)
				endSharedLine()
				delete(hasSharedPrefix, event.Process)
			}
		}
	}
	for _, process := range slices.Sorted(maps.Keys(partialLines)) {
		addLine(partialLines[process])
	}
	endSharedLine()
	marks := map[string]mark{}
	for label, events := range occurrences {
		addLineMarks(marks, label, events)
	}
	return marks
}

// addLineMarks adds the marks of one line. occurrences holds its events, grouped by process. A printed line
// that ends in "#N" itself has precedence.
func addLineMarks(marks map[string]mark, label string, occurrences [][]int32) {
	var first mark
	count := 0
	for _, events := range occurrences {
		first.events, count = append(first.events, events[0]), count+len(events)
	}
	marks[label] = first
	for number := 1; number <= count; number++ {
		name := fmt.Sprint(label, "#", number)
		switch _, isPrinted := marks[name]; {
		case isPrinted:
		case number == 1:
			marks[name] = first
		case len(occurrences) == 1:
			marks[name] = mark{events: occurrences[0][number-1 : number]}
		default:
			marks[name] = mark{threshold: number, occurrences: occurrences}
		}
	}
}

// hasExecutedCount reports whether at least threshold events of occurrences, which are grouped by process, have run.
func hasExecutedCount(context task.Context, occurrences [][]int32, threshold int) bool {
	laterCount := 0
	for _, events := range occurrences {
		laterCount += len(events)
	}
	for _, events := range occurrences {
		laterCount -= len(events)
		requiredCount := max(threshold-laterCount, 0)
		if requiredCount > 0 && !context.HasExecutedAny(events[requiredCount-1]) {
			return false
		}
		optional := events[requiredCount:min(threshold, len(events))]
		threshold -= requiredCount + sort.Search(len(optional), func(index int) bool { return !context.HasExecutedAny(optional[index]) })
	}
	return true
}
