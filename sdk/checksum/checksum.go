// Package checksum decides which mixtures of old and new sectors have a given checksum, without
// enumerating them.
//
// A crash leaves each piece of some data in one of a few variants; one choice per piece is a mixture.
// Beyond 32 such pieces, some mixture matches any CRC-32 by chance. Such collisions are assumed away: a
// mixture matches only if it is a preimage, which is a content that the checksum was computed from, or
// if it differs from a preimage by a structural collision. That is a set of changes whose effects on a
// CRC cancel where chance would hardly make them, as for records that end with their own CRC. It also
// matches if it has the checksum and is a path of the registerGraph, which has the collisions between different lengths.
//
// The assumption holds only for a stored value with a known preimage, and for an artifact of the crash, which was
// never computed from any content. For any other, the caller must decide exactly or give no verdict. A solution that may be
// a chance collision decides nothing.
package checksum

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"unsafe"

	"lakemoor.example/crashcut/sdk/task"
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
	return crcLength
}

func (a Algorithm) newHash() hash.Hash {
	if a == SHA256 {
		return sha256.New()
	}
	return crc32.New(a.getRing().table)
}

// ComputeSum returns the checksum of the concatenation of pieces.
func (a Algorithm) ComputeSum(pieces ...string) Sum {
	state := a.newHash()
	for _, piece := range pieces {
		state.Write(viewBytes(piece))
	}
	return Sum(state.Sum(nil))
}

// GetCoverage returns the coverage of a verdict that rests on the assumption. source is the line of the comparison.
func (a Algorithm) GetCoverage(source string) task.Coverage {
	return task.Coverage{Kind: "checksum_assumption", Text: a.String() + " is assumed not to collide by chance", Item: source}
}

// viewBytes converts without copying. The caller must not modify the result.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
