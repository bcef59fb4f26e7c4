package trace

import (
	"fmt"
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
