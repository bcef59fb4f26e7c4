package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// Version is the latest version of the binary format, which docs/architecture.md describes. Only a history has it. Its layout is
// that of recordingVersion, whose readers would take it for a recording without disk calls.
const Version = 4

const recordingVersion = 3

// MaxRecordBytes limits everything but the payloads, after decompression.
const MaxRecordBytes = 1 << 30

const (
	magic = "CRASHCUT"
	// The preamble is the magic, the version as a uint32 and the size of the container as a uint64.
	sizeOffset     = len(magic) + 4
	preambleLength = sizeOffset + 8
	checksumLength = 16
)

// Header is the part of a trace file that can be read without decompression.
type Header struct {
	// Target is Trace.Target.
	Target string
	// DiskFormat and ProgramPath are those of Trace.System.
	DiskFormat, ProgramPath string
	HasChecker              bool
	// EventCount and CallCount are the lengths of Trace.Events and Trace.Calls in the first execution.
	EventCount, CallCount int
	ExecutionCount        int
	// IsHistory, IsVersion1 and IsVersion2 are those of Trace.
	IsHistory, IsVersion1, IsVersion2 bool
}

func getHeader(t *Trace) Header {
	return Header{
		Target: t.Target, HasChecker: len(t.Checker) > 0, EventCount: len(t.Events), CallCount: len(t.Calls),

		DiskFormat: t.System.DiskFormat, ProgramPath: t.System.ProgramPath, ExecutionCount: 1,
		IsHistory: t.IsHistory, IsVersion1: t.IsVersion1, IsVersion2: t.IsVersion2,
	}
}

// hasSharedLiterals reports whether all executions have one literal section.
func (h Header) hasSharedLiterals() bool { return !h.IsVersion1 && !h.IsVersion2 }

// container is a trace file up to its checksum. Only a mapped literal section follows it.
type container struct {
	header     Header
	literals   literalSection
	executions []storedExecution
	// file and mappedOffset locate a mapped section after openContainer.
	file         io.ReaderAt
	mappedOffset int64
}

type storedExecution struct {
	eventCount, callCount int
	// literals is empty if the header hasSharedLiterals.
	records, literals section
}

// codeSections codes all that is between the header and the checksum.
func codeSections(c coder, stored *container) {
	for index := range stored.executions {
		execution := &stored.executions[index]
		if index > 0 {
			codeIntegers(c, &execution.eventCount, &execution.callCount)
		}
		codeSection(c, &execution.records)
		if !stored.header.hasSharedLiterals() {
			codeSection(c, &execution.literals)
		}
	}
	if stored.header.hasSharedLiterals() {
		codeLiteralSection(c, &stored.literals)
	}
}

func checkFileSize(size int64) error {
	if size > MaxEncodedBytes {
		return fmt.Errorf("the file exceeds the limit of %d bytes", int64(MaxEncodedBytes))
	}
	return nil
}

// encodeFile returns the pieces of the file. mappedPieces are those of a mapped literal section.
func (c *container) encodeFile(mappedPieces [][]byte) ([][]byte, error) {
	file, version := writer{data: make([]byte, preambleLength)}, uint32(recordingVersion)
	switch {
	case c.header.IsVersion1:
		version = 1
	case c.header.IsVersion2:
		version = 2
	case c.header.IsHistory:
		version = Version
	}
	c.header.ExecutionCount = len(c.executions)
	codeHeader(&file, &c.header)
	codeSections(&file, c)
	size := int64(len(file.data) + checksumLength)
	copy(file.data, magic)
	binary.LittleEndian.PutUint32(file.data[len(magic):], version)
	binary.LittleEndian.PutUint64(file.data[sizeOffset:], uint64(size))
	checksum := xxh3.Hash128(file.data).Bytes()
	pieces := [][]byte{file.data, checksum[:]}
	if c.literals.isMapped() {
		pieces = append(append(pieces, make([]byte, getMappedOffset(size)-size)), mappedPieces...)
		size = getMappedOffset(size) + int64(c.literals.length)
	}
	return pieces, checkFileSize(size)
}

func describeWrongSize(size, expectedSize int64) error {
	return fmt.Errorf("the trace is truncated or corrupt: it has %d bytes, expected %d", size, expectedSize)
}

// readContainerBytes returns the version of a file of fileSize bytes, and its container without the checksum, which it verifies.
func readContainerBytes(file io.ReaderAt, fileSize int64) (version uint32, content []byte, err error) {
	preamble := make([]byte, min(fileSize, int64(preambleLength)))
	if _, err := file.ReadAt(preamble, 0); err != nil && fileSize > 0 {
		return 0, nil, err
	}
	if !bytes.HasPrefix([]byte(magic), preamble[:min(len(preamble), len(magic))]) {
		return 0, nil, errors.New("not a trace file: the magic number is missing (the name of a JSON Lines trace must end in .jsonl)")
	}
	const minimumSize = int64(preambleLength + checksumLength)
	if fileSize < minimumSize {
		return 0, nil, fmt.Errorf("the trace is truncated: it has only %d bytes", fileSize)
	}
	version = binary.LittleEndian.Uint32(preamble[len(magic):])
	if version < 1 || version > Version {
		const format = "the trace is corrupt or from a newer release: it has format version %d, and this build reads versions 1 to %d"
		return 0, nil, fmt.Errorf(format, version, Version)
	}
	size := int64(binary.LittleEndian.Uint64(preamble[sizeOffset:]))
	if size < minimumSize || size > fileSize {
		return 0, nil, describeWrongSize(fileSize, size)
	}
	content = make([]byte, size)
	if _, err := file.ReadAt(content, 0); err != nil {
		return 0, nil, err
	}
	end := size - checksumLength
	if xxh3.Hash128(content[:end]).Bytes() != [checksumLength]byte(content[end:]) {
		return 0, nil, errors.New("the trace is corrupt: its checksum does not match")
	}
	return version, content[:end], nil
}

// openContainer reads and verifies the container of a file of fileSize bytes.
func openContainer(file io.ReaderAt, fileSize int64) (*container, error) {
	if err := checkFileSize(fileSize); err != nil {
		return nil, err
	}
	version, content, err := readContainerBytes(file, fileSize)
	if err != nil {
		return nil, err
	}
	size, r := int64(len(content)+checksumLength), &reader{data: content[preambleLength:]}
	c := &container{file: file, mappedOffset: getMappedOffset(size)}
	c.header = Header{IsHistory: version == Version, IsVersion1: version == 1, IsVersion2: version == 2, ExecutionCount: 1}
	codeHeader(r, &c.header)
	if count := c.header.ExecutionCount; count < 1 || count > MaxStoredExecutionCount {
		r.setError(fmt.Errorf("%d executions, expected 1 to %d", count, MaxStoredExecutionCount))
		return nil, r.getError()
	}
	c.executions = make([]storedExecution, c.header.ExecutionCount)
	c.executions[0] = storedExecution{eventCount: c.header.EventCount, callCount: c.header.CallCount}
	codeSections(r, c)
	if c.literals.isMapped() {
		size = c.mappedOffset + int64(r.checkLength("section length", int64(c.literals.length), MaxPayloadBytes))
	}
	if r.err == nil && size != fileSize {
		return nil, describeWrongSize(fileSize, size)
	}
	return c, r.getError()
}
