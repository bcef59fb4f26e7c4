package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

// An encoded delta is the number of its ranges as a uint32, the ranges, and the bytes of the literal ranges.
// All numbers are little-endian.
type contentRange struct {
	// Offset is a position in the base, or literalOffset.
	Offset, Length int64
}

const (
	literalOffset = -1
	// maximumRangeCount bounds the receiver's memory.
	maximumRangeCount = 1 << 20
)

// ErrInvalid means that a delta is malformed or has more than maximumRangeCount ranges.
var ErrInvalid = errors.New("invalid delta")

// EncodeDelta returns the delta that turns the content with baseChunks into content, whose chunks are given, and the
// number of bytes of content that it includes.
func EncodeDelta(baseChunks, chunks []Chunk, content io.ReaderAt) (encoded io.Reader, literalByteCount int64) {
	baseOffsets := make(map[Chunk]int64, len(baseChunks))
	var baseOffset, offset int64
	for _, chunk := range baseChunks {
		baseOffsets[chunk] = baseOffset
		baseOffset += int64(chunk.Length)
	}
	var ranges []contentRange
	for _, chunk := range chunks {
		next := contentRange{literalOffset, int64(chunk.Length)}
		if baseOffset, exists := baseOffsets[chunk]; exists {
			next.Offset = baseOffset
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].isContinuedBy(next) {
			ranges[last].Length += next.Length
		} else {
			ranges = append(ranges, next)
		}
	}
	// A slice of fixed-size structs always has an encoding.
	table, _ := binary.Append(binary.LittleEndian.AppendUint32(nil, uint32(len(ranges))), binary.LittleEndian, ranges)
	parts := []io.Reader{bytes.NewReader(table)}
	for _, current := range ranges {
		if current.Offset == literalOffset {
			parts, literalByteCount = append(parts, io.NewSectionReader(content, offset, current.Length)), literalByteCount+current.Length
		}
		offset += current.Length
	}
	return io.MultiReader(parts...), literalByteCount
}

func (r contentRange) isContinuedBy(next contentRange) bool {
	if r.Offset == literalOffset {
		return next.Offset == literalOffset
	}
	return next.Offset == r.Offset+r.Length
}

// ApplyDelta returns the content that encoded describes. A range outside base, or a truncated literal, shortens it.
func ApplyDelta(base io.ReaderAt, encoded io.Reader) (io.Reader, error) {
	var rangeCount uint32
	if err := binary.Read(encoded, binary.LittleEndian, &rangeCount); err != nil || rangeCount > maximumRangeCount {
		return nil, errors.Join(ErrInvalid, err)
	}
	ranges := make([]contentRange, rangeCount)
	if err := binary.Read(encoded, binary.LittleEndian, ranges); err != nil {
		return nil, errors.Join(ErrInvalid, err)
	}
	parts := make([]io.Reader, len(ranges))
	for index, current := range ranges {
		switch {
		case current.Length < 0 || current.Offset < literalOffset:
			return nil, ErrInvalid
		case current.Offset == literalOffset:
			parts[index] = io.LimitReader(encoded, current.Length)
		default:
			parts[index] = io.NewSectionReader(base, current.Offset, current.Length)
		}
	}
	return io.MultiReader(parts...), nil
}
