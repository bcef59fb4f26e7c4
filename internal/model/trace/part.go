package trace

import (
	"bytes"
	"errors"
	"slices"
)

// A part holds some executions that were recorded from a source trace, without the data that they share with it. Its literal
// section continues that of the source, after one unused byte that keeps a segment from spanning both.

// EncodePart returns the part for executions. sourceLiterals is the result of ReadLiterals for the source.
func EncodePart(executions []*Trace, sourceLiterals []byte) ([]byte, error) {
	c := container{header: getHeader(executions[0])}
	splitter := newPayloadSplitter(c.header)
	splitter.literals.addPiece(sourceLiterals)
	firstPiece := len(splitter.literals.pieces)
	splitter.literals.addPiece([]byte{0})
	for _, t := range executions {
		added, err := encodeExecution(t, splitter)
		if err != nil {
			return nil, err
		}
		c.executions = append(c.executions, added)
	}
	c.literals.section = compressPieces(splitter.literals.pieces[firstPiece:], splitter.literals.length-len(sourceLiterals))
	pieces, err := c.encodeFile(nil)
	return slices.Concat(pieces...), err
}

// DecodePart is the inverse of EncodePart. The payloads share the memory of sourceLiterals.
func DecodePart(content, sourceLiterals []byte) ([]*Trace, error) {
	c, err := openContainer(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	if !c.header.hasSharedLiterals() {
		return nil, errors.New("a part of a trace has an earlier format version")
	}
	return c.decodeExecutions(sourceLiterals)
}

// ReadLiterals returns the literal section of the first execution of the binary trace at path. It may map the file.
func ReadLiterals(path string) ([]byte, error) {
	return readContainer(path, func(c *container) ([]byte, error) { return c.readLiterals(MaxPayloadBytes) })
}
