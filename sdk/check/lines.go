package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// indexPrintedLines returns the marks of a traced program: each line of its output, and "LINE#N" for the Nth
// occurrence of a line. A line is reached with its last visible character.
func indexPrintedLines(recorded *trace.Trace) map[string]mark {
	type partialLine struct {
		text  string
		event int32
	}
	marks, counts, partialLines := map[string]mark{}, map[string]int{}, map[int32]partialLine{}
	endLine := func(process int32) {
		line := partialLines[process]
		delete(partialLines, process)
		label := strings.TrimSpace(line.text)
		if counts[label]++; label == "" {
			return
		}
		for _, name := range []string{label, fmt.Sprint(label, "#", counts[label])} {
			events := marks[name].events
			if !slices.ContainsFunc(events, func(earlier int32) bool { return recorded.Events[earlier].Process == process }) {
				marks[name] = mark{events: append(events, line.event)}
			}
		}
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
			if partialLines[event.Process] = line; strings.HasSuffix(piece, "\n") {
				endLine(event.Process)
			}
		}
	}
	for _, process := range slices.Sorted(maps.Keys(partialLines)) {
		endLine(process)
	}
	return marks
}
