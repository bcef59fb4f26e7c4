package tracer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// outputProcess names the process of the trace whose marks are the command's standard output.
const outputProcess = "standard output"

// maxLabelLength bounds the part of a write to the standard output that reports show.
const maxLabelLength = 80

// terminalEnvironment keeps programs from adding colours to their output, or starting a pager.
var terminalEnvironment = []string{"TERM=dumb", "NO_COLOR=1", "PAGER=cat", "GIT_PAGER=cat"}

// openTerminal returns the two ends of a pseudo-terminal that passes bytes unchanged. It is the
// command's standard output: on a pipe, the C library would hold back each printed line until the exit.
func openTerminal() (controller, terminal *os.File, err error) {
	descriptor, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	controller = os.NewFile(uintptr(descriptor), "/dev/ptmx")
	number, err := unix.IoctlGetUint32(descriptor, unix.TIOCGPTN)
	if err = errors.Join(err, unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0)); err == nil {
		terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	}
	if err != nil {
		return nil, nil, errors.Join(err, controller.Close())
	}
	if _, err := term.MakeRaw(int(terminal.Fd())); err != nil {
		return nil, nil, errors.Join(err, controller.Close(), terminal.Close())
	}
	return controller, terminal, nil
}

// formatLabel returns the label of a mark that prints data.
func formatLabel(data []byte) string {
	return strings.ToValidUTF8(strings.TrimSpace(string(data[:min(len(data), maxLabelLength)])), "?")
}

// outputLine is a line of a stream, and the index of the record that has its last byte.
type outputLine struct {
	text        []byte
	recordIndex int
}

// getKey returns the text without the carriage returns that a pseudo-terminal may insert.
func (l outputLine) getKey() string { return strings.ReplaceAll(string(l.text), "\r", "") }

// listLines returns the lines in the records of one kind. Each Record.File is a stream.
func listLines(records []capture.Record, kind capture.RecordKind) (lines []*outputLine) {
	lastLines := map[capture.FileKey]*outputLine{}
	for index, record := range records {
		if record.Kind != kind {
			continue
		}
		for text := range bytes.Lines(record.Event.Data) {
			line := lastLines[record.File]
			if line == nil || bytes.HasSuffix(line.text, []byte("\n")) {
				line = &outputLine{}
				lines, lastLines[record.File] = append(lines, line), line
			}
			line.text, line.recordIndex = append(line.text, text...), index
		}
	}
	return lines
}

// attributeRankOutput moves each line that an MPI launcher has printed, possibly after a tag, to the write of its rank.
// It returns what each RankOutputRecord and LauncherOutputRecord then prints, by its index.
func attributeRankOutput(records []capture.Record) map[int][]byte {
	const maxTagLength = 256
	// A launcher forwards only the lines of its descendants.
	type lineKey struct{ ancestor, text string }
	sources, outputs := map[lineKey][]int{}, map[int][]byte{}
	for _, line := range listLines(records, capture.RankOutputRecord) {
		text := line.getKey()
		for ancestor := records[line.recordIndex].Task; ancestor != ""; ancestor = capture.GetParentTask(ancestor) {
			sources[lineKey{ancestor, text}] = append(sources[lineKey{ancestor, text}], line.recordIndex)
		}
	}
	for _, line := range listLines(records, capture.LauncherOutputRecord) {
		text := line.getKey()
		for start := range min(len(text), maxTagLength) {
			key := lineKey{records[line.recordIndex].Process, text[start:]}
			if indexes := sources[key]; len(indexes) > 0 && (start == 0 || key.text != "\n") {
				line.recordIndex, sources[key] = indexes[0], indexes[1:]
				break
			}
		}
		outputs[line.recordIndex] = append(outputs[line.recordIndex], line.text...)
	}
	return outputs
}

func countMarks(log *capture.Log) (count int) {
	for _, step := range log.Steps {
		if step.Op == trace.Mark {
			count++
		}
	}
	return count
}

// mergeMarks moves the data of consecutive marks of one task to the last of them. The line buffering of a rerun would
// otherwise add a crash state for each line.
func mergeMarks(records []capture.Record) {
	isMark := func(record *capture.Record) bool {
		return record.Kind == capture.EventRecord && record.Event.Op == trace.Mark
	}
	var data []byte
	for index := range records {
		record := &records[index]
		if !isMark(record) {
			continue
		}
		data, record.Event.Data = append(data, record.Event.Data...), nil
		if index+1 == len(records) || !isMark(&records[index+1]) || records[index+1].Task != record.Task {
			record.Event.Data, data = data, nil
		}
	}
}
