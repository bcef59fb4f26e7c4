package strace

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// A filter prints at most one line for each that it reads, whatever the other lines are. It could have read each line alone, so
// the result belongs to the write of its source, as with a forwarder. System calls cannot tell it from a program that counts lines.

// selectorPattern matches the command line of a filter that keeps the text of its lines, and filterPattern that of any filter.
// A newline follows each argument. With one set, tr cannot add a line.
var selectorPattern, filterPattern = func() (*regexp.Regexp, *regexp.Regexp) {
	formatSedPattern := func(commands []string) string {
		script := `(--expression=)?( *(/[^/\n]*/ *!? *)?(` + strings.Join(commands, "|") + `) *;?)+`
		return `sed\n((-[Eenru]*|--(unbuffered|quiet|silent|regexp-extended)?|` + script + `)\n)*`
	}
	sedCommands := []string{"p", "d"}
	selectors := formatSedPattern(sedCommands) +
		`|[ef]?grep\n((-[EFGPaehisvwx]*|--(line-buffered|invert-match|ignore-case|fixed-strings|.*regexp.*)?|--color.*|[^-].*)\n)*`
	for _, delimiter := range strings.Split("/|#,:@!~%_+=", "") {
		sedCommands = append(sedCommands, strings.ReplaceAll(`s[~]((\\[^n]|[^~\\\n])*[~]){2}[gpiI]*`, "~", delimiter))
	}
	const rewriters = `cat\n|(cut|tee|ts)\n(.*\n)*|tr\n(-c?[ds]\n.*\n|((\w[-\w]*|\[:(lower|upper):\])\n)*)|`
	return regexp.MustCompile(`^(` + selectors + `)$`), regexp.MustCompile(`^(` + selectors + `|` + rewriters + formatSedPattern(sedCommands) + `)$`)
}()

// formatCommandLine returns the input of filterPattern for an execve of program whose argument vectorIndex is the command line.
func (c *call) formatCommandLine(program string, vectorIndex int) string {
	lines := []string{program}
	for index, text := range strings.Split(c.getArgument(vectorIndex), `"`) {
		if argument := make([]byte, len(text)/escapeLength); index > 1 && index%2 == 1 && decodeEscapes(argument, text) {
			lines = append(lines, string(argument))
		}
	}
	return strings.Join(lines, "\n") + "\n"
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
	getText := func(line filterLine) string { return strings.TrimSuffix(string(line.text), "\n") } // grep adds a missing newline.
	isPrinted := map[string]bool{}
	for _, line := range inputs {
		isPrinted[getText(line)] = false
	}
	for _, line := range printed {
		text := getText(line)
		for start := range min(max(len(text), 1), maxPrefixLength) {
			if _, isInput := isPrinted[text[start:]]; isInput {
				isPrinted[text[start:]] = true
				break
			}
		}
	}
	return slices.DeleteFunc(inputs, func(line filterLine) bool { return !isPrinted[getText(line)] })
}

// listFilterSources returns the inputs of the first printed lines of f. The other lines stay with the filter.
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
			origin := source.removeFragments(length)
			inputs[index].source, inputs[index].index = streamWrite{call: origin.call, clock: origin.call.sentClock}, origin.lineIndex
		}
	}
	// Another program may have rewritten a line into the text of one that it has dropped.
	if len(inputs) > len(printed) && f.prints[0].call.thread.process.isSelector {
		inputs = selectInputLines(inputs, printed)
	}
	if !slices.EqualFunc(inputs, printed, func(a, b filterLine) bool { return a.readIndex <= b.readIndex }) {
		return nil
	}
	for index, line := range inputs {
		if slices.Clone(line.source.clock).mergeClock(f.startClock) {
			return inputs[:index]
		}
	}
	return inputs
}

// addLineSources adds the source of each line of each print of f to sources. The parts of a divided line have the same source.
func (o *outputTracker) addLineSources(f *filterRun, sources map[writtenLine]writtenLine) {
	inputs := o.listFilterSources(f)
	for _, write := range f.prints {
		for lineIndex, text := range slices.Collect(bytes.Lines(write.call.getWrittenBytes())) {
			if len(inputs) == 0 {
				return
			}
			sources[writtenLine{write.call, lineIndex}] = writtenLine{inputs[0].source.call, inputs[0].index}
			if bytes.HasSuffix(text, []byte("\n")) {
				inputs = inputs[1:]
			}
		}
	}
}

// attributeFilteredOutput follows each printed line through the filters to its first source, and fills o.outputs.
func (o *outputTracker) attributeFilteredOutput(outputTarget string) {
	runs := map[*call]*filterRun{}
	for _, f := range o.filters {
		for _, write := range f.prints {
			c := write.call
			if runs[c] = f; !c.isForwarding && c.getDescriptor(0).target == outputTarget {
				c.isForwarding = true
				for lineIndex, text := range slices.Collect(bytes.Lines(c.getWrittenBytes())) {
					o.printedLines = append(o.printedLines, fragment{writtenLine: writtenLine{c, lineIndex}, text: text})
				}
			}
		}
	}
	sources, isMatched := map[writtenLine]writtenLine{}, map[*filterRun]bool{}
	for _, line := range o.printedLines {
		var writer *call
		for origin := line.writtenLine; origin.call != nil; origin = sources[origin] {
			writer = origin.call
			if f := runs[writer]; f != nil && !isMatched[f] {
				isMatched[f] = true
				o.addLineSources(f, sources)
			}
		}
		o.outputs[writer] = append(o.outputs[writer], line.text...)
	}
}
