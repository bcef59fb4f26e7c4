package strace

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unique"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/heap"
)

const (
	// escapeLength is the length of \xHH, the text of one byte.
	escapeLength = 4
	// minimumBufferLength is the number of bytes from which the parser decodes the buffer of a write at once.
	minimumBufferLength = 256
	// bufferPrefix and an index of call.buffers replace the text of such a buffer.
	bufferPrefix = "#"
)

// readLog is parseLog for a file, which is four times as large as the command's data. It keeps little of it in memory.
func readLog(logPath string) ([]*call, error) {
	file, err := os.Open(logPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	log, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(log) }() // It fails only for another slice.
	const releaseLength = 16 << 20
	releasedLength := 0
	return parseLog(log, func(parsedLength int) {
		for ; releasedLength+releaseLength <= parsedLength; releasedLength += releaseLength {
			_ = unix.Madvise(log[releasedLength:][:releaseLength], unix.MADV_DONTNEED) // A failure only costs memory.
		}
	})
}

// parseLog returns the calls that a handler needs from a log that strace wrote with -f -xx -yy, in the order of their return.
func parseLog(log []byte, reportProgress func(parsedLength int)) (calls []*call, err error) {
	unfinished, buffers := map[int]unfinishedCall{}, new([][]byte)
	var last *call
	lineNumber, parsedLength := 0, 0
	for text := range bytes.Lines(log) {
		lineNumber, parsedLength = lineNumber+1, parsedLength+len(text)
		line, isComplete := strings.CutSuffix(extractBuffers(text, buffers), "\n")
		reportProgress(parsedLength)
		if !isComplete {
			return nil, fmt.Errorf("line %d of strace's log is incomplete", lineNumber)
		}
		if frameText, isFrame := strings.CutPrefix(line, framePrefix); isFrame {
			if last != nil {
				last.stack = append(last.stack, unique.Make(frameText).Value())
			}
			continue
		}
		if last, err = parseLine(line, lineNumber, unfinished); err != nil {
			return nil, fmt.Errorf("line %d of strace's log, %.120q: %w", lineNumber, line, err)
		}
		if last != nil {
			last.buffers, calls = buffers, append(calls, last)
		}
	}
	return discardStaleResults(calls), nil
}

// discardStaleResults handles the last call of each thread. If the thread was killed there, strace may have printed the
// number of another thread's call as the result, and cannot name a descriptor.
func discardStaleResults(calls []*call) []*call {
	lastCalls, isDiscarded := map[int]*call{}, map[*call]bool{}
	for _, c := range calls {
		last := lastCalls[c.pid]
		if lastCalls[c.pid] = c; c.name != exitCall || last == nil || last.errno != "" || last.result == unknownResult {
			continue
		}
		if strings.HasPrefix(last.name, "open") || last.name == "creat" {
			isDiscarded[last] = !strings.Contains(last.result, "<")
		} else if strings.Contains(last.name, "write") {
			length := int64(len(last.getBytes(1)))
			if last.isLastShortWrite = last.getResult() < length; last.getResult() > length {
				last.result = unknownResult
			}
		}
	}
	return slices.DeleteFunc(calls, func(c *call) bool { return isDiscarded[c] })
}

// extractBuffers returns line without its long buffers. It appends those of a write to buffers.
func extractBuffers(line []byte, buffers *[][]byte) string {
	start, _, _ := bytes.Cut(line[:min(len(line), minimumBufferLength*escapeLength)], []byte(`"`))
	if len(line) < minimumBufferLength*escapeLength || bytes.Contains(start, []byte(controllerDevice)) {
		return string(line)
	}
	name, _, _ := strings.Cut(strings.TrimLeft(string(start), "0123456789 <."), "(")
	name, _, isResumed := strings.Cut(name, " ")
	isWrite := strings.Contains(name, "write")
	// The rest of a read does not show whether its descriptor is a controller.
	const maxTerminalReadLength = 64 << 10
	if !isWrite && (!handlers[name].ignoresData || isResumed && len(line) < maxTerminalReadLength*escapeLength) {
		return string(line)
	}
	parts := bytes.Split(line, []byte(`"`))
	for index := 1; index < len(parts)-1; index += 2 {
		escapes := parts[index]
		if len(escapes) < minimumBufferLength*escapeLength {
			continue
		}
		if !isWrite {
			parts[index] = nil
		} else if data := heap.AllocateUninitialized(len(escapes) / escapeLength); decodeEscapes(data, escapes) {
			parts[index], *buffers = []byte(bufferPrefix+strconv.Itoa(len(*buffers))), append(*buffers, data)
		}
	}
	return string(bytes.Join(parts, []byte(`"`)))
}

// digitValues holds the value of each hexadecimal digit, and -1 for any other byte.
var digitValues = func() (values [256]int8) {
	for character := range values {
		values[character] = int8(strings.IndexByte("0123456789abcdef", byte(character)))
	}
	return values
}()

// decodeEscapes fills data from as many \xHH escapes, and reports whether they are valid.
func decodeEscapes[T string | []byte](data []byte, escapes T) bool {
	if len(escapes) != len(data)*escapeLength {
		return false
	}
	for index := range data {
		escape := escapes[index*escapeLength:][:escapeLength]
		high, low := digitValues[escape[2]], digitValues[escape[3]]
		if escape[1] != 'x' || high|low < 0 {
			return false
		}
		data[index] = byte(high)<<4 | byte(low)
	}
	return true
}
