package blobstore

import (
	"io"

	"github.com/klauspost/compress"
)

// Content that does not compress, such as most traces, is sent as a zstd frame of raw blocks. That needs neither
// an encoder nor a buffer.
const (
	// rawFrameHeader has the magic number, no flags, and a window of rawBlockBytes.
	rawFrameHeader   = "\x28\xb5\x2f\xfd\x00\x38"
	rawBlockBytes    = 128 << 10
	blockHeaderBytes = 3
)

// isIncompressible reports whether samples of content have nearly 8 bits of entropy per byte.
func isIncompressible(content *io.SectionReader) bool {
	const sampleBytes, maximumSampleCount = 4096, 16
	sample, sampleCount, bitCount := make([]byte, sampleBytes), min(content.Size()/sampleBytes, maximumSampleCount), 0
	for index := range sampleCount {
		if _, err := content.ReadAt(sample, (index+1)*content.Size()/sampleCount-sampleBytes); err != nil {
			return false
		}
		bitCount += compress.ShannonEntropyBits(sample)
	}
	return int64(bitCount) > sampleCount*sampleBytes*8*31/32
}

// rawFrame is an io.ReaderAt for the frame of content.
type rawFrame struct{ content *io.SectionReader }

// newRawFrame requires content that is not empty.
func newRawFrame(content *io.SectionReader) *io.SectionReader {
	blockCount := (content.Size() + rawBlockBytes - 1) / rawBlockBytes
	return io.NewSectionReader(rawFrame{content}, 0, int64(len(rawFrameHeader))+blockCount*blockHeaderBytes+content.Size())
}

func (f rawFrame) ReadAt(buffer []byte, offset int64) (total int, err error) {
	for count := 0; total < len(buffer) && err == nil; total += count {
		count, err = f.readPart(buffer[total:], offset+int64(total))
	}
	return total, err
}

// readPart reads up to the end of one header or block.
func (f rawFrame) readPart(buffer []byte, offset int64) (int, error) {
	if offset < int64(len(rawFrameHeader)) {
		return copy(buffer, rawFrameHeader[offset:]), nil
	}
	offset -= int64(len(rawFrameHeader))
	start, position := offset/(blockHeaderBytes+rawBlockBytes)*rawBlockBytes, offset%(blockHeaderBytes+rawBlockBytes)
	length := min(rawBlockBytes, f.content.Size()-start)
	if position >= blockHeaderBytes {
		position -= blockHeaderBytes
		return f.content.ReadAt(buffer[:min(int64(len(buffer)), length-position)], start+position)
	}
	return copy(buffer, encodeBlockHeader(int(length), start+length == f.content.Size())[position:]), nil
}

func encodeBlockHeader(length int, isLast bool) []byte {
	header := length << 3
	if isLast {
		header |= 1
	}
	return []byte{byte(header), byte(header >> 8), byte(header >> 16)}
}

// rawFrameWriter writes a frame whose length is not known in advance.
type rawFrameWriter struct {
	destination io.Writer
	// block is nil until the first write.
	block []byte
}

// Write makes one block of data, which has at most rawBlockBytes.
func (w *rawFrameWriter) Write(data []byte) (int, error) {
	prefix := w.block[:0]
	if prefix == nil {
		prefix = []byte(rawFrameHeader)
	}
	w.block = append(append(prefix, encodeBlockHeader(len(data), false)...), data...)
	if _, err := w.destination.Write(w.block); err != nil {
		return 0, err
	}
	return len(data), nil
}

// endFrame ends the frame, if it has begun.
func (w *rawFrameWriter) endFrame() {
	if w.block != nil {
		_, _ = w.destination.Write(encodeBlockHeader(0, true)) // The receiver detects a truncated frame.
	}
}
