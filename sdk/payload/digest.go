package payload

import (
	"encoding/binary"

	"github.com/zeebo/blake3"

	"lakemoor.example/crashcut/sdk/pattern"
)

// Digest is a collision-resistant hash of the bytes of a payload. It does not depend on how they are divided into ranges.
//
// It hashes a canonical description. Each whole block of blockLength bytes is described by its position in the pattern stream
// if it equals a slice of that, as zeros if it is, and otherwise by its bytes. Consecutive blocks that continue one position
// share a description, so a long range of the stream or of zeros is never read.
type Digest [32]byte

// ComputeDigest returns the Digest of p. That of a whole result of a constructor or of Concatenate is computed only once.
func (p Payload) ComputeDigest() Digest {
	if p.length == 0 || p.length < p.source.length {
		return p.hashBlocks()
	}
	if known := p.source.digest.Load(); known != nil {
		return *known
	}
	result := p.hashBlocks()
	p.source.digest.Store(&result)
	return result
}

func (p Payload) hashBlocks() Digest {
	hasher := blake3.New()
	writeRange := func(r Range) {
		header := []byte{byte(r.Kind), byte(r.Skip)}
		header = binary.LittleEndian.AppendUint64(header, r.Counter)
		header = binary.LittleEndian.AppendUint64(header, uint64(r.Length))
		_, _ = hasher.Write(header) // A hash returns no error.
		_, _ = hasher.Write(r.Data)
	}
	var buffer []byte
	var pending Range
	for p.length > 0 {
		next := p.describeBlocks(&buffer)
		p = p.Slice(next.Length, p.length)
		if pending.isContinuedBy(next) {
			pending.Length += next.Length
			continue
		}
		writeRange(pending)
		if pending = next; next.Kind == Memory { // Its data may be in buffer.
			writeRange(next)
			pending = Range{}
		}
	}
	writeRange(pending)
	return Digest(hasher.Sum(nil))
}

// isContinuedBy reports whether next follows r in the stream or in zeros. r.Length must be a multiple of pattern.WordSize.
func (r Range) isContinuedBy(next Range) bool {
	if r.Kind != next.Kind || r.Kind == Memory {
		return false
	}
	return r.Kind == Zeros || r.Skip == next.Skip && r.Counter+uint64(r.Length/pattern.WordSize) == next.Counter
}

// describeBlocks returns the canonical description of one or more blocks at the start of p, which is not empty.
// Its data may be in *buffer, which it allocates if necessary.
func (p Payload) describeBlocks(buffer *[]byte) Range {
	first := p.getFirstPart().getRange()
	if first.Kind != Memory && first.Length >= blockLength {
		first.Length -= first.Length % blockLength
		return first
	}
	length := min(blockLength, p.length)
	if cap(*buffer) < length && (first.Kind != Memory || first.Length < length) {
		*buffer = make([]byte, length)
	}
	block := p.Slice(0, length).ViewBytes(*buffer)
	if length == blockLength {
		if [blockLength]byte(block) == [blockLength]byte{} {
			return Range{Kind: Zeros, Length: length}
		}
		if run, isFound := pattern.FindPrefixRun(block); isFound && run.Length == length {
			return Range{Kind: Pattern, Length: length, Counter: run.Counter, Skip: run.Skip}
		}
	}
	return Range{Kind: Memory, Length: length, Data: block}
}
