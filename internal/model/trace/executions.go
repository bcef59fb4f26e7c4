package trace

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Encode validates t and returns its binary form. Equal recordings give equal bytes.
func Encode(t *Trace) ([]byte, error) { return EncodeExecutions([]*Trace{t}) }

// EncodeExecutions is Encode for the executions of one workload.
func EncodeExecutions(executions []*Trace) ([]byte, error) {
	pieces, err := encodePieces(executions)
	return slices.Concat(pieces...), err
}

// encodePieces is EncodeExecutions without the concatenation, which would copy the literal section.
func encodePieces(executions []*Trace) ([][]byte, error) {
	c := container{header: getHeader(executions[0])}
	splitter := newPayloadSplitter(c.header)
	for _, t := range executions {
		added, err := encodeExecution(t, splitter)
		if err != nil {
			return nil, err
		}
		if !c.header.hasSharedLiterals() {
			literals, _ := splitter.literals.encodeSection()
			added.literals, splitter = literals.section, newPayloadSplitter(c.header)
		}
		c.executions = append(c.executions, added)
	}
	var mappedPieces [][]byte
	c.literals, mappedPieces = splitter.literals.encodeSection()
	return c.encodeFile(mappedPieces)
}

// encodeExecution validates t, and returns its records. splitter collects its literal bytes.
func encodeExecution(t *Trace, splitter *payloadSplitter) (storedExecution, error) {
	if err := Validate(t); err != nil {
		return storedExecution{}, err
	}
	records := writer{data: make([]byte, 0, 2*eventSize*len(t.Events))}
	if err := encodeRecords(&records, t, splitter); err != nil {
		return storedExecution{}, err
	}
	if len(records.data) > MaxRecordBytes {
		return storedExecution{}, fmt.Errorf("%d bytes of records exceed the limit of %d", len(records.data), MaxRecordBytes)
	}
	return storedExecution{eventCount: len(t.Events), callCount: len(t.Calls), records: compressSection(records.data)}, nil
}

// Decode returns the validated trace that Encode stored in content. It does not retain content.
// Payloads may share memory, so the caller must not modify them.
func Decode(content []byte) (*Trace, error) { return decodeTrace(content, true, MaxPayloadBytes) }

// decodeTrace allocates at most payloadLimit bytes for payloads, and no more than that for records.
func decodeTrace(content []byte, needsData bool, payloadLimit int) (*Trace, error) {
	c, err := openContent(content)
	if err != nil {
		return nil, err
	}
	return c.decodeFirstExecution(&payloadDecoder{needsData: needsData, remainingBytes: payloadLimit})
}

func openContent(content []byte) (*container, error) {
	c, err := openContainer(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	return c, c.verifyMappedSection()
}

func (c *container) decodeFirstExecution(payloads *payloadDecoder) (*Trace, error) {
	data, err := c.executions[0].records.decompressFrame(min(payloads.remainingBytes, MaxRecordBytes))
	if err == nil && payloads.needsData && payloads.literals == nil {
		payloads.literals, err = c.readLiterals(payloads.remainingBytes)
		payloads.remainingBytes -= len(payloads.literals)
	}
	if err != nil {
		return nil, err
	}
	records, header := &reader{data: data}, c.header
	t := &Trace{Target: header.Target, IsHistory: header.IsHistory, IsVersion1: header.IsVersion1, IsVersion2: header.IsVersion2}
	t.System.DiskFormat, t.System.ProgramPath = header.DiskFormat, header.ProgramPath
	decodeRecords(records, payloads, t)
	if header.ExecutionCount = 1; len(records.data) > 0 || getHeader(t) != header {
		records.setError(errors.New("the records do not match the header"))
	}
	if err := records.getError(); err != nil {
		return nil, err
	}
	if err := Validate(t); err != nil {
		return nil, err
	}
	return t, nil
}

// decodeExecutions returns all executions of c with their data. sourceLiterals is nil unless c is a part.
func (c *container) decodeExecutions(sourceLiterals []byte) (executions []*Trace, err error) {
	var literals []byte
	for index := range c.executions {
		selected := *c
		if err := selected.selectExecution(index); err != nil {
			return nil, err
		}
		payloads := &payloadDecoder{needsData: true, remainingBytes: MaxPayloadBytes, literals: literals, sourceLiterals: sourceLiterals}
		t, err := selected.decodeFirstExecution(payloads)
		if err != nil {
			return nil, err
		}
		if c.header.hasSharedLiterals() {
			literals = payloads.literals
		}
		executions = append(executions, t)
	}
	return executions, nil
}

// selectExecution removes the other executions from c.
func (c *container) selectExecution(index int) error {
	if index < 0 || index >= len(c.executions) {
		return fmt.Errorf("execution %d does not exist: the trace has %d", index, len(c.executions))
	}
	c.executions = c.executions[index : index+1]
	c.header.EventCount, c.header.CallCount, c.header.ExecutionCount = c.executions[0].eventCount, c.executions[0].callCount, 1
	return nil
}

// ExtractExecution returns the binary trace that holds only one execution of content.
func ExtractExecution(content []byte, index int) ([]byte, error) {
	return editContainer(content, func(c *container) error { return c.selectExecution(index) })
}

// ReplaceTarget returns a binary trace that differs from content only in its Target. It does not decode
// the events, so the caller must know that the two builds record the same trace.
func ReplaceTarget(content []byte, target string) ([]byte, error) {
	return editContainer(content, func(c *container) error {
		c.header.Target = target
		return nil
	})
}

func editContainer(content []byte, edit func(*container) error) ([]byte, error) {
	c, err := openContent(content)
	if err != nil {
		return nil, err
	}
	mappedBytes, err := io.ReadAll(c.openMappedSection())
	if err := errors.Join(err, edit(c)); err != nil {
		return nil, err
	}
	pieces, err := c.encodeFile([][]byte{mappedBytes})
	return slices.Concat(pieces...), err
}
