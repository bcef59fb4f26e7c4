// Package checksum names the checksum functions that the class engine can reason about.
package checksum

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"unsafe"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Algorithm is a checksum function.
type Algorithm uint8

// The algorithms.
const (
	CRC32 Algorithm = iota
	CRC32C
	SHA256
	// AlgorithmCount is the number of algorithms.
	AlgorithmCount
)

// String returns the name of the algorithm's method in a script.
func (a Algorithm) String() string { return [...]string{"crc32", "crc32c", "sha256"}[a] }

// Sum is a checksum as big-endian bytes.
type Sum string

// NewCRCSum returns the Sum of a 32-bit checksum.
func NewCRCSum(value uint32) Sum { return Sum(binary.BigEndian.AppendUint32(nil, value)) }

// GetCRC is the inverse of NewCRCSum. Of a longer checksum, it returns the first four bytes.
func (s Sum) GetCRC() uint32 { return binary.BigEndian.Uint32([]byte(s)) }

// GetSumLength returns the length of a Sum of the algorithm.
func (a Algorithm) GetSumLength() int {
	if a == SHA256 {
		return sha256.Size
	}
	return crc32.Size
}

// NewHash returns the initial state of the algorithm.
func (a Algorithm) NewHash() hash.Hash {
	if a == SHA256 {
		return sha256.New()
	}
	return crc32.New(crc32.MakeTable([...]uint32{CRC32: crc32.IEEE, CRC32C: crc32.Castagnoli}[a]))
}

// ComputeSum returns the checksum of the concatenation of pieces.
func (a Algorithm) ComputeSum(pieces ...string) Sum {
	state := a.NewHash()
	for _, piece := range pieces {
		state.Write(unsafe.Slice(unsafe.StringData(piece), len(piece)))
	}
	return Sum(state.Sum(nil))
}

// GetCoverage returns the coverage of a verdict that rests on the assumption. source is the line of the comparison.
func (a Algorithm) GetCoverage(source string) task.Coverage {
	return task.Coverage{Kind: "checksum_assumption", Text: a.String() + " is assumed not to collide by chance", Item: source}
}

// DescribeSum returns the entry of a trace for sum, which was computed from length bytes.
func (a Algorithm) DescribeSum(sum Sum, length int) trace.Checksum {
	return trace.Checksum{Algorithm: uint8(a), Prefix: sum.GetCRC(), Length: length}
}
