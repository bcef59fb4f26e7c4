package trace

import (
	"fmt"
	"slices"
)

// In a trace file, each further execution follows the sections of the first as its two counts and its two
// sections. The rest of the header applies to all.

// EncodeExecutions is Encode for the executions of one workload.
func EncodeExecutions(executions []*Trace) ([]byte, error) {
	if len(executions) == 1 {
		return Encode(executions[0])
	}
	file, runs := writer{data: make([]byte, preambleLength)}, runCache{}
	for index, execution := range executions {
		content, err := encodeExecution(execution, runs)
		if err != nil {
			return nil, err
		}
		header, sections, err := openContainer(content)
		if err != nil {
			return nil, err
		}
		if header.ExecutionCount = len(executions); index == 0 {
			codeHeader(&file, &header)
		} else {
			codeIntegers(&file, &header.EventCount, &header.CallCount)
		}
		file.data = append(file.data, sections.data...)
	}
	return sealContainer(Header{}, file.data)
}

// ExtractExecution returns the binary trace that holds only one execution of content.
func ExtractExecution(content []byte, index int) ([]byte, error) {
	header, rest, err := openContainer(content)
	switch {
	case err != nil:
		return nil, err
	case index < 0 || index >= header.ExecutionCount:
		return nil, fmt.Errorf("execution %d does not exist: the trace has %d", index, header.ExecutionCount)
	case header.ExecutionCount == 1:
		return content, nil
	}
	sections := rest.skipSections()
	for range index {
		codeIntegers(rest, &header.EventCount, &header.CallCount)
		sections = rest.skipSections()
	}
	if err := rest.getError(); err != nil {
		return nil, err
	}
	file := writer{data: make([]byte, preambleLength)}
	header.ExecutionCount = 1
	codeHeader(&file, &header)
	return sealContainer(header, slices.Concat(file.data, sections))
}

// skipSections returns the encoded records and literals of one execution.
func (r *reader) skipSections() []byte {
	start := r.data
	for range 2 {
		r.readInteger()
		r.readBytes()
	}
	return start[:len(start)-len(r.data)]
}

// ReadExecutionFile is ExtractExecution for the binary trace at path.
func ReadExecutionFile(path string, index int) ([]byte, error) {
	content, err := readContent(path)
	if err != nil {
		return nil, err
	}
	return ExtractExecution(content, index)
}

// ReadExecution is ReadFileWithoutData for any execution.
func ReadExecution(path string, index int) (*Trace, error) { return readExecution(path, index, false) }

// ReadExecutionWithData is ReadFile for any execution.
func ReadExecutionWithData(path string, index int) (*Trace, error) {
	return readExecution(path, index, true)
}

func readExecution(path string, index int, needsData bool) (*Trace, error) {
	if isJSONLines(path) {
		return ReadFile(path)
	}
	content, err := ReadExecutionFile(path, index)
	if err != nil {
		return nil, err
	}
	return decodeTrace(content, needsData, MaxPayloadBytes)
}
