package trace

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/sdk/pattern"
)

// MaxEncodedBytes limits the size of a .trace or .jsonl file.
const MaxEncodedBytes = 1 << 32

// GetExecutionPath returns a path under which the functions of this package read only one execution of a trace file.
func GetExecutionPath(path string, index int) string { return path + "#" + strconv.Itoa(index) }

// SplitPath returns the file that path names, and the suffix of GetExecutionPath if it has one.
func SplitPath(path string) (filePath, suffix string) {
	filePath, hasSeparator := strings.CutSuffix(strings.TrimRight(path, "0123456789"), "#")
	if !hasSeparator || strings.HasSuffix(path, "#") {
		return path, ""
	}
	return filePath, path[len(filePath):]
}

// ReadFile returns the validated first execution in a file: JSON Lines if the name ends in .jsonl, and
// otherwise the binary format. Payloads may share memory or map the file, so the caller must not modify them.
// Only ReadHeader verifies the bytes that are mapped.
func ReadFile(path string) (*Trace, error) { return ReadExecutionWithData(path, 0) }

// ReadFileWithPatterns is like ReadFile, and also returns the pattern bytes that the payloads are slices of.
// It sets Trace.Literals.
func ReadFileWithPatterns(path string) (*Trace, pattern.Cache, error) {
	payloads := &payloadDecoder{needsData: true}
	t, err := readExecution(path, 0, payloads)
	if err == nil {
		t.Literals = payloads.literals
	}
	return t, payloads.patterns, err
}

// ReadFileWithoutData is like ReadFile, but the data of writes and calls may have the right length
// and the wrong content. That suffices to count states, and needs no memory for payloads.
func ReadFileWithoutData(path string) (*Trace, error) { return ReadExecution(path, 0) }

// ReadExecution is ReadFileWithoutData for any execution.
func ReadExecution(path string, index int) (*Trace, error) {
	return readExecution(path, index, &payloadDecoder{})
}

// ReadExecutionWithData is ReadFile for any execution.
func ReadExecutionWithData(path string, index int) (*Trace, error) {
	return readExecution(path, index, &payloadDecoder{needsData: true})
}

// ReadExecutions is ReadFile for all executions of a binary trace, which share the memory of their payloads.
func ReadExecutions(path string) ([]*Trace, error) {
	return ReadExecutionRange(path, 0, MaxStoredExecutionCount)
}

// ReadExecutionRange is ReadExecutions for those from first up to end.
func ReadExecutionRange(path string, first, end int) ([]*Trace, error) {
	return readContainer(path, func(c *container) ([]*Trace, error) {
		if first < 0 || first >= min(end, len(c.executions)) {
			return nil, fmt.Errorf("the trace has %d executions, and none from %d up to %d", len(c.executions), first, end)
		}
		c.executions = c.executions[first:min(end, len(c.executions))]
		return c.decodeExecutions(nil)
	})
}

func readExecution(path string, index int, payloads *payloadDecoder) (*Trace, error) {
	if isJSONLines(path) {
		content, err := readContent(path)
		if err != nil {
			return nil, err
		}
		return ParseJSONLines(path, bytes.NewReader(content))
	}
	payloads.remainingBytes = MaxPayloadBytes
	return readContainer(path, func(c *container) (*Trace, error) {
		if err := c.selectExecution(index); err != nil {
			return nil, err
		}
		return c.decodeFirstExecution(payloads)
	})
}

// ReadHeader returns the header of a trace file without decoding the events. It verifies all checksums of the binary
// format, unless path is the result of GetExecutionPath.
func ReadHeader(path string) (Header, error) {
	if isJSONLines(path) {
		t, err := ReadFile(path)
		if err != nil {
			return Header{}, err
		}
		return getHeader(t), nil
	}
	return readContainer(path, func(c *container) (Header, error) {
		if _, suffix := SplitPath(path); suffix != "" {
			return c.header, nil
		}
		return c.header, c.verifyMappedSection()
	})
}

// ReadExecutionFile is ExtractExecution for the binary trace at path.
func ReadExecutionFile(path string, index int) ([]byte, error) {
	content, err := readContent(path)
	if err != nil {
		return nil, err
	}
	return ExtractExecution(content, index)
}

// readContainer calls read on the open file at path.
func readContainer[T any](path string, read func(*container) (T, error)) (result T, err error) {
	filePath, suffix := SplitPath(path)
	file, err := os.Open(filePath)
	if err != nil {
		return result, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return result, err
	}
	c, err := openContainer(file, info.Size())
	if err == nil && suffix != "" {
		index, _ := strconv.Atoi(suffix[1:]) // An overflow gives an index that does not exist.
		err = c.selectExecution(index)
	}
	if err == nil {
		result, err = read(c)
	}
	if err != nil {
		return *new(T), fmt.Errorf("%s: %w", filePath, err)
	}
	return result, nil
}

func isJSONLines(path string) bool { return strings.EqualFold(filepath.Ext(path), ".jsonl") }

func readContent(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	if info.Size() <= MaxEncodedBytes {
		content.Grow(int(info.Size()) + bytes.MinRead)
		if _, err := content.ReadFrom(io.LimitReader(file, MaxEncodedBytes+1)); err != nil {
			return nil, err
		}
	}
	if err := checkFileSize(max(info.Size(), int64(content.Len()))); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content.Bytes(), nil
}

// WriteFile stores the executions of one workload in the binary format.
// A reader sees the previous file or the whole new one. It does not sync: a trace can be recorded again, and the checksum detects a torn one.
func WriteFile(path string, executions ...*Trace) error {
	pieces, err := encodePieces(executions)
	if err == nil {
		err = durable.ReplaceFile(path, func(file *os.File) error {
			output := bufio.NewWriterSize(file, 64<<10)
			for _, piece := range pieces {
				_, _ = output.Write(piece) // Flush returns the first error.
			}
			return errors.Join(output.Flush(), file.Chmod(0o644), file.Close())
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
