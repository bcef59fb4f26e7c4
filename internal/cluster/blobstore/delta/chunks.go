// Package delta describes one byte string by its differences from a similar one, its base. A delta needs only
// the hashes of the base's content-defined chunks. A patch needs its content, and also suits executables.
package delta

import (
	"bufio"
	"errors"
	"io"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A boundary follows a byte at which the top boundaryBits of the gear hash of the preceding 64 bytes are zero.
// An insertion therefore moves only the boundaries near it. The mean chunk has 1.5 KiB; see journal/delta-uploads.md.
const (
	minimumChunkBytes = 512
	maximumChunkBytes = 16 << 10
	boundaryBits      = 10
	readBufferBytes   = 1 << 20
)

// Chunk is a range of content. A collision of Hash gives a wrong result, so the receiver must verify the whole content.
type Chunk struct {
	Hash   uint64
	Length uint16
}

var gearTable = func() (table [256]uint64) {
	for value := range table {
		table[value] = xxh3.Hash([]byte{byte(value)})
	}
	return table
}()

// findBoundary returns the length of the first chunk of data, which has maximumChunkBytes or ends the content.
func findBoundary(data []byte) int {
	data = data[:min(len(data), maximumChunkBytes)]
	var hash uint64
	for index := minimumChunkBytes; index < len(data); index++ {
		if hash = hash<<1 + gearTable[data[index]]; hash>>(64-boundaryBits) == 0 {
			return index + 1
		}
	}
	return len(data)
}

// ListChunks returns the chunks that partition content, in order.
func ListChunks(content io.Reader) (chunks []Chunk, err error) {
	reader := bufio.NewReaderSize(content, readBufferBytes)
	for {
		data, err := reader.Peek(maximumChunkBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if len(data) == 0 {
			return chunks, nil
		}
		length := findBoundary(data)
		chunks = append(chunks, Chunk{xxh3.Hash(data[:length]), uint16(length)})
		_, _ = reader.Discard(length) // The bytes are buffered.
	}
}

// SelectFeatures returns a MinHash sketch of chunks. Two contents share each feature with a probability equal
// to the Jaccard similarity of their chunks.
func SelectFeatures(chunks []Chunk) (features [3]uint64) {
	for index := range features {
		features[index] = math.MaxUint64
		for _, chunk := range chunks {
			features[index] = min(features[index], bits.RotateLeft64(chunk.Hash, 21*index))
		}
	}
	return features
}
