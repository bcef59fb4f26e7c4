package strace

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strings"
)

// A filter prints at most one line for each that it reads, whatever the other lines are. It could have read each line alone, so
// the result belongs to the write of its source, as with a forwarder. System calls cannot tell it from a program that counts lines.

// filterPattern matches the command line of a filter, with a newline after each argument.
var filterPattern = func() *regexp.Regexp {
	sedCommands := []string{"p", "d"}
	for _, delimiter := range strings.Split("/|#,:@!~%_+=", "") {
		sedCommands = append(sedCommands, strings.ReplaceAll(`s[~]((\\[^n]|[^~\\\n])*[~]){2}[gpiI]*`, "~", delimiter))
	}
	sedScript := `(--expression=)?( *(/[^/\n]*/ *!? *)?(` + strings.Join(sedCommands, "|") + `) *;?)+`
	return regexp.MustCompile(`^(cat\n|(cut|tee|ts)\n(.*\n)*|tr\n((\w[-\w]*|\[:(lower|upper):\])\n)*|` +
		`[ef]?grep\n((-[EFGPaehisvwx]*|--(line-buffered|invert-match|ignore-case|fixed-strings|.*regexp.*)?|--color.*|[^-].*)\n)*|` +
		`sed\n((-[Eenru]*|--(unbuffered|quiet|silent|regexp-extended)?|` + sedScript + `)\n)*)$`)
}()

// isFilterCommand takes an execve of program whose argument vectorIndex is the command line.
func (c *call) isFilterCommand(program string, vectorIndex int) bool {
	lines := []string{program}
	for index, text := range strings.Split(c.getArgument(vectorIndex), `"`) {
		if argument := make([]byte, len(text)/escapeLength); index > 1 && index%2 == 1 && decodeEscapes(argument, text) {
			lines = append(lines, string(argument))
		}
	}
	return filterPattern.MatchString(strings.Join(lines, "\n") + "\n")
}

// filterRun holds the calls of a process since it began to read stream. It has waited for nothing else.
type filterRun struct {
	stream     *stream
	startClock clock
	writes     []streamWrite
	// readEnds holds the offset in the stream after each read.
	readEnds []int64
	prints   []filterPrint
}

// filterPrint is a write to the standard output that follows the read readIndex.
type filterPrint struct {
	call      *call
	readIndex int
}

// filterLine is a line that ends in the read readIndex, or after it. source is set for an input line.
type filterLine struct {
	text      []byte
	readIndex int
	source    streamWrite
	// index is the position of the line among those of its write.
	index int
}

// observeFilterRead adds the read of length bytes that observeRead has stored in r.
func (o *outputTracker) observeFilterRead(r *relayState, length int64) {
	if r.filter == nil || r.filter.stream != r.stream {
		r.filter = &filterRun{stream: r.stream, startClock: r.readClock}
	}
	f := r.filter
	for _, write := range r.writes {
		if write.call != nil {
			f.writes = append(f.writes, write)
		}
	}
	if length == 0 {
		o.filters = slices.Compact(append(o.filters, f))
	} else if last := len(f.readEnds) - 1; last >= 0 {
		f.readEnds = append(f.readEnds, f.readEnds[last]+length)
	} else {
		f.readEnds = []int64{length}
	}
}

// appendLines adds the lines of data, the first of which may continue the last of lines. describeLine gets the end of each in data.
func appendLines(lines []filterLine, data []byte, describeLine func(end int) filterLine) []filterLine {
	end := 0
	for index, text := range slices.Collect(bytes.Lines(data)) {
		end += len(text)
		line := describeLine(end)
		line.index = index
		if last := len(lines) - 1; last >= 0 && !bytes.HasSuffix(lines[last].text, []byte("\n")) {
			line.text, lines = lines[last].text, lines[:last]
		}
		line.text = append(line.text, text...)
		lines = append(lines, line)
	}
	return lines
}

// listInputLines returns nil unless f has read whole writes to a standard output.
func (f *filterRun) listInputLines() (lines []filterLine) {
	var offset int64
	for _, write := range f.writes {
		if !write.call.isOutput {
			return nil
		}
		lines = appendLines(lines, write.call.getWrittenBytes(), func(end int) filterLine {
			readIndex, _ := slices.BinarySearch(f.readEnds, offset+int64(end))
			return filterLine{readIndex: readIndex, source: write}
		})
		offset += write.call.getResult()
	}
	if len(lines) == 0 || offset != f.readEnds[len(f.readEnds)-1] {
		return nil
	}
	return lines
}

// selectInputLines returns the inputs that equal a printed line, or else those that a printed line ends with.
func selectInputLines(inputs, printed []filterLine) []filterLine {
	const maxPrefixLength = 256
	isPrinted := map[string]bool{}
	for _, line := range inputs {
		isPrinted[string(line.text)] = false
	}
	for _, line := range printed {
		for start := range min(max(len(line.text)-1, 1), maxPrefixLength) {
			if _, isInput := isPrinted[string(line.text[start:])]; isInput {
				isPrinted[string(line.text[start:])] = true
				break
			}
		}
	}
	return slices.DeleteFunc(inputs, func(line filterLine) bool { return !isPrinted[string(line.text)] })
}

// listFilterSources returns the input of each printed line of f. One that stays with the filter has no source.
func (o *outputTracker) listFilterSources(f *filterRun) []filterLine {
	var printed []filterLine
	for _, write := range f.prints {
		printed = appendLines(printed, write.call.getWrittenBytes(), func(int) filterLine { return filterLine{readIndex: write.readIndex} })
	}
	inputs := f.listInputLines()
	for index, line := range inputs {
		if !line.source.call.thread.process.isLauncher {
			continue
		}
		if source, length := o.findSource(removeCarriageReturns(line.text)); source != nil {
			writer := source.removeFragments(length)
			inputs[index].source, inputs[index].index = streamWrite{call: writer, clock: writer.sentClock}, math.MaxInt // Its last line.
		}
	}
	// Another program may have rewritten a line into the text of one that it has dropped.
	if len(inputs) > len(printed) && strings.HasSuffix(f.prints[0].call.thread.process.program, "grep") {
		inputs = selectInputLines(inputs, printed)
	}
	if !slices.EqualFunc(inputs, printed, func(a, b filterLine) bool { return a.readIndex <= b.readIndex }) {
		return nil
	}
	for index, line := range inputs {
		if slices.Clone(line.source.clock).mergeClock(f.startClock) {
			inputs[index].source.call = nil
		}
	}
	return inputs
}

// attributeFilteredOutput moves the output of filters to their sources, from the end of each pipeline to its start.
func (o *outputTracker) attributeFilteredOutput(outputTarget string) {
	isDirect := func(c *call) bool { return !c.isForwarding && c.getDescriptor(0).target == outputTarget }
	lineIndexes := map[*call][]int{}
	for _, f := range slices.Backward(o.filters) {
		if !slices.ContainsFunc(f.prints, func(write filterPrint) bool { return isDirect(write.call) || o.outputs[write.call] != nil }) {
			continue
		}
		// A later process divides blocks that split a line in another way, so moving some of them would reorder the output.
		if slices.ContainsFunc(f.prints, func(write filterPrint) bool {
			data := write.call.getWrittenBytes()
			return !isDirect(write.call) && bytes.Contains(data, []byte("\n")) && !bytes.HasSuffix(data, []byte("\n"))
		}) {
			continue
		}
		sources := o.listFilterSources(f)
		if sources == nil {
			continue
		}
		for _, write := range f.prints {
			c, data := write.call, write.call.getWrittenBytes()
			if isDirect(c) {
				c.isForwarding, o.outputs[c] = true, data
			}
			o.moveOutput(c, sources[:len(slices.Collect(bytes.Lines(data)))], lineIndexes)
			sources = sources[bytes.Count(data, []byte("\n")):]
		}
	}
}

// moveOutput gives the output of c to the sources of its lines. lineIndexes holds the lines of each call that later filters have kept.
func (o *outputTracker) moveOutput(c *call, sources []filterLine, lineIndexes map[*call][]int) {
	lines := slices.Collect(bytes.Lines(o.outputs[c]))
	if len(lines) != len(sources) {
		var kept []filterLine
		for _, index := range lineIndexes[c] {
			kept = append(kept, sources[min(index, len(sources)-1)])
		}
		sources = kept
	}
	if len(lines) != len(sources) || slices.ContainsFunc(sources, func(line filterLine) bool { return line.source.call == nil }) {
		return
	}
	delete(o.outputs, c)
	for index, line := range sources {
		source := line.source.call
		o.outputs[source], lineIndexes[source] = append(o.outputs[source], lines[index]...), append(lineIndexes[source], line.index)
	}
}
