package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

// Version is the version of the binary format, which docs/architecture.md describes.
const Version = 3

// The limits of the binary format, after decompression.
const (
	// MaxPayloadBytes limits the memory that the data of writes and calls occupies.
	MaxPayloadBytes = 1 << 32
	// MaxRecordBytes limits everything else.
	MaxRecordBytes = 1 << 30
)

const (
	magic = "CRASHCUT"
	// The preamble is the magic, the version as a uint32 and the file size as a uint64.
	sizeOffset     = len(magic) + 4
	preambleLength = sizeOffset + 8
	checksumLength = 16
	// maxCompressionRatio is that of a zstd run-length block: 128 KiB in 4 bytes.
	maxCompressionRatio = 1 << 15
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
	// IsVersion1 and IsVersion2 are those of Trace.
	IsVersion1, IsVersion2 bool
}

func getHeader(t *Trace) Header {
	return Header{
		Target: t.Target, HasChecker: len(t.Checker) > 0, EventCount: len(t.Events), CallCount: len(t.Calls),

		DiskFormat: t.System.DiskFormat, ProgramPath: t.System.ProgramPath, ExecutionCount: 1,
		IsVersion1: t.IsVersion1, IsVersion2: t.IsVersion2,
	}
}

var getCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderCRC(false))
})

var getDecompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
})

// Encode validates t and returns its binary form. Equal traces give equal bytes.
func Encode(t *Trace) ([]byte, error) { return encodeExecution(t, runCache{}) }

func encodeExecution(t *Trace, runs runCache) ([]byte, error) {
	if err := Validate(t); err != nil {
		return nil, err
	}
	var records writer
	literals, err := encodeRecords(&records, t, runs)
	if err != nil {
		return nil, err
	}
	if len(records.data) > MaxRecordBytes {
		return nil, fmt.Errorf("%d bytes of records exceed the limit of %d", len(records.data), MaxRecordBytes)
	}
	return encodeContainer(getHeader(t), records.data, literals)
}

func encodeContainer(header Header, records, literals []byte) ([]byte, error) {
	compressor, err := getCompressor()
	if err != nil {
		return nil, err
	}
	file := writer{data: make([]byte, preambleLength)}
	codeHeader(&file, &header)
	for _, section := range [][]byte{records, literals} {
		file.writeInteger(int64(len(section)))
		file.writeBytes(compressor.EncodeAll(section, nil))
	}
	return sealContainer(header, file.data)
}

// sealContainer fills in the preamble of data and appends the checksum.
func sealContainer(header Header, data []byte) ([]byte, error) {
	size := uint64(len(data) + checksumLength)
	if size > MaxEncodedBytes {
		return nil, fmt.Errorf("%d encoded bytes exceed the limit of %d", size, int64(MaxEncodedBytes))
	}
	copy(data, magic)
	version := uint32(Version)
	if header.IsVersion1 {
		version = 1
	} else if header.IsVersion2 {
		version = 2
	}
	binary.LittleEndian.PutUint32(data[len(magic):], version)
	binary.LittleEndian.PutUint64(data[sizeOffset:], size)
	checksum := xxh3.Hash128(data).Bytes()
	return append(data, checksum[:]...), nil
}

// openContainer verifies content, and returns its header and a reader of its sections.
func openContainer(content []byte) (header Header, sections *reader, err error) {
	if !bytes.HasPrefix([]byte(magic), content[:min(len(content), len(magic))]) {
		return header, nil, errors.New("not a trace file: the magic number is missing (the name of a JSON Lines trace must end in .jsonl)")
	}
	if len(content) < preambleLength+checksumLength {
		return header, nil, fmt.Errorf("the trace is truncated: it has only %d bytes", len(content))
	}
	version := binary.LittleEndian.Uint32(content[len(magic):])
	header.IsVersion1, header.IsVersion2 = version == 1, version == 2
	if version < 1 || version > Version {
		return header, nil, fmt.Errorf("the trace is corrupt or from a newer release: it has format version %d, and this build reads versions 1 to %d", version, Version)
	}
	if size := binary.LittleEndian.Uint64(content[sizeOffset:]); size != uint64(len(content)) {
		return header, nil, fmt.Errorf("the trace is truncated or corrupt: it has %d bytes, expected %d", len(content), size)
	}
	end := len(content) - checksumLength
	if xxh3.Hash128(content[:end]).Bytes() != [checksumLength]byte(content[end:]) {
		return header, nil, errors.New("the trace is corrupt: its checksum does not match")
	}
	sections = &reader{data: content[preambleLength:end]}
	header.ExecutionCount = 1
	if codeHeader(sections, &header); header.ExecutionCount < 1 || header.ExecutionCount > MaxExecutionCount {
		sections.setError(fmt.Errorf("%d executions, expected 1 to %d", header.ExecutionCount, MaxExecutionCount))
	}
	return header, sections, sections.getError()
}

// DecodeHeader verifies the checksum of a binary trace and returns its header.
func DecodeHeader(content []byte) (Header, error) {
	header, _, err := openContainer(content)
	return header, err
}

// Decode returns the validated trace that Encode stored in content. It does not retain content.
// Payloads may share memory, so the caller must not modify them.
func Decode(content []byte) (*Trace, error) { return decodeTrace(content, true, MaxPayloadBytes) }

// decodeTrace allocates at most payloadLimit bytes for payloads, and no more than that for records.
func decodeTrace(content []byte, needsData bool, payloadLimit int) (*Trace, error) {
	return decodeContainer(content, &payloadDecoder{needsData: needsData, remainingBytes: payloadLimit})
}

func decodeContainer(content []byte, payloads *payloadDecoder) (*Trace, error) {
	header, sections, err := openContainer(content)
	if err != nil {
		return nil, err
	}
	records := &reader{data: sections.readSection(min(payloads.remainingBytes, MaxRecordBytes))}
	if payloads.needsData {
		payloads.literals = sections.readSection(payloads.remainingBytes)
		payloads.remainingBytes -= len(payloads.literals)
	}
	if err := sections.getError(); err != nil {
		return nil, err
	}
	t := &Trace{Target: header.Target, IsVersion1: header.IsVersion1, IsVersion2: header.IsVersion2}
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

// readSection decompresses the next section, which may have at most limit bytes.
func (r *reader) readSection(limit int) []byte {
	length := r.readLength("section length", limit)
	compressed := r.readBytes()
	if length > len(compressed)*maxCompressionRatio {
		r.setError(fmt.Errorf("%d compressed bytes cannot hold a section of %d bytes", len(compressed), length))
	}
	if r.err != nil {
		return nil
	}
	decompressor, err := getDecompressor()
	if err != nil {
		r.setError(err)
		return nil
	}
	section, err := decompressor.DecodeAll(compressed, make([]byte, 0, length))
	if err != nil {
		r.setError(err)
	} else if len(section) != length {
		r.setError(fmt.Errorf("a section has %d bytes, expected %d", len(section), length))
	}
	return section
}
