package trace

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lakemoor.example/crashcut/internal/base/heap"
)

// maxCompressionRatio is that of a zstd run-length block: 128 KiB in 4 bytes.
const maxCompressionRatio = 1 << 15

// section is a zstd frame with the length of its content.
type section struct {
	length int
	frame  []byte
}

func codeSection(c coder, s *section) {
	codeIntegers(c, &s.length)
	c.codeBytes(&s.frame)
}

// Both constructors fail only on invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
		return decompressor
	})
)

func compressSection(data []byte) section {
	return section{len(data), getCompressor().EncodeAll(data, nil)}
}

// compressPieces is compressSection for the concatenation of pieces, which has length bytes.
func compressPieces(pieces [][]byte, length int) section {
	const windowSize = 4 << 20
	if length <= windowSize {
		return compressSection(slices.Concat(pieces...))
	}
	// The shared compressor would move its whole window for each block. Neither the options nor a Buffer cause an error.
	var frame bytes.Buffer
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	compressor.ResetContentSize(&frame, int64(length))
	for _, piece := range pieces {
		_, _ = compressor.Write(piece)
	}
	_ = compressor.Close()
	return section{length, frame.Bytes()}
}

func (s section) checkLength(limit int) error {
	var r reader
	r.checkLength("section length", int64(s.length), limit)
	return r.getError()
}

// decompressFrame returns the content of s, which may have at most limit bytes.
func (s section) decompressFrame(limit int) ([]byte, error) {
	if err := s.checkLength(min(limit, len(s.frame)*maxCompressionRatio)); err != nil {
		return nil, err
	}
	data, err := getDecompressor().DecodeAll(s.frame, heap.AllocateUninitialized(s.length)[:0])
	if err != nil {
		return nil, fmt.Errorf("the trace is malformed: %w", err)
	}
	if len(data) != s.length {
		return nil, fmt.Errorf("the trace is malformed: a section has %d bytes, expected %d", len(data), s.length)
	}
	return data, nil
}
