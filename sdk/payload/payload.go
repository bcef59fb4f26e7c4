// Package payload defines an immutable byte sequence that is passed by reference. It is a list of ranges in the stream of
// io.pattern, in zeros and in memory, which may be a mapped blob. Slicing and concatenation copy no bytes, and a range of the
// stream or of zeros takes no memory until it is read.
package payload

import (
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"

	"lakemoor.example/crashcut/sdk/pattern"
)

// Payload is an immutable byte sequence. The zero value is empty. It is safe for concurrent use.
type Payload struct {
	_ [0]func() // The operator == would compare representations, not bytes.
	// source is nil exactly if length is 0.
	source         *source
	offset, length int
}

// Kind is the origin of the bytes of a Range.
type Kind uint8

// The kinds of ranges.
const (
	Memory Kind = iota
	Pattern
	Zeros
	// concatenation is the kind of a source, but never of a Range.
	concatenation
)

// source is what a Payload is a slice of.
type source struct {
	kind   Kind
	length int
	// data is the content of Memory, and counter the first word of a Pattern.
	data    []byte
	counter uint64
	// parts are those of a concatenation, and are no concatenations themselves. ends[i] is the total length of parts[:i+1].
	parts []Payload
	ends  []int
	// digest is nil, or that of the whole source.
	digest atomic.Pointer[Digest]
}

func newPayload(s *source) Payload {
	if s.length < 0 {
		panic(fmt.Sprintf("payload: the length is %d, expected at least 0", s.length))
	}
	if s.length == 0 {
		return Payload{}
	}
	return Payload{source: s, length: s.length}
}

// FromBytes returns a payload that aliases data, which must never change again.
func FromBytes(data []byte) Payload {
	return newPayload(&source{kind: Memory, length: len(data), data: data})
}

// FromString returns a payload that aliases text.
func FromString(text string) Payload {
	return FromBytes(unsafe.Slice(unsafe.StringData(text), len(text)))
}

// FromBlob is FromBytes for data whose ComputeDigest is known, such as a mapped file of a content-addressed store.
// Hashing the result reads none of data.
func FromBlob(data []byte, digest Digest) Payload {
	blob := &source{kind: Memory, length: len(data), data: data}
	blob.digest.Store(&digest)
	return newPayload(blob)
}

// FromPattern returns length bytes of the stream of package pattern, starting at the word of counter.
func FromPattern(counter uint64, length int) Payload {
	return newPayload(&source{kind: Pattern, length: length, counter: counter})
}

// FromZeros returns length zero bytes.
func FromZeros(length int) Payload { return newPayload(&source{kind: Zeros, length: length}) }

// GetLength returns the number of bytes.
func (p Payload) GetLength() int { return p.length }

// Slice returns the bytes from start up to end, in constant time. It panics unless 0 <= start <= end <= p.GetLength().
func (p Payload) Slice(start, end int) Payload {
	if start < 0 || start > end || end > p.length {
		panic(fmt.Sprintf("payload: the range from %d to %d exceeds the length %d", start, end, p.length))
	}
	if start == end {
		return Payload{}
	}
	return Payload{source: p.source, offset: p.offset + start, length: end - start}
}

// Concatenate returns the bytes of all payloads in order. Adjacent slices of one source become one range.
func Concatenate(payloads ...Payload) Payload {
	var parts []Payload
	for _, p := range payloads {
		for part := range p.iterateParts() {
			last := len(parts) - 1
			if last >= 0 && parts[last].source == part.source && parts[last].offset+parts[last].length == part.offset {
				parts[last].length += part.length
			} else {
				parts = append(parts, part)
			}
		}
	}
	if len(parts) == 1 {
		return parts[0]
	}
	result := &source{kind: concatenation, parts: parts, ends: make([]int, len(parts))}
	for index, part := range parts {
		result.length += part.length
		result.ends[index] = result.length
	}
	return newPayload(result)
}

// getFirstPart returns the longest prefix of p whose source is no concatenation. p must not be empty.
func (p Payload) getFirstPart() Payload {
	if p.source.kind != concatenation {
		return p
	}
	index, _ := slices.BinarySearch(p.source.ends, p.offset+1)
	part, remainingLength := p.source.parts[index], p.source.ends[index]-p.offset
	start := part.length - remainingLength
	return part.Slice(start, start+min(remainingLength, p.length))
}

// iterateParts yields the nonempty slices of p whose sources are no concatenations.
func (p Payload) iterateParts() iter.Seq[Payload] {
	return func(yield func(Payload) bool) {
		for rest := p; rest.length > 0; {
			part := rest.getFirstPart()
			if !yield(part) {
				return
			}
			rest = rest.Slice(part.length, rest.length)
		}
	}
}

// Range is a nonempty part of a payload that has one origin.
type Range struct {
	Kind   Kind
	Length int
	// Data is the content of a Memory range. It must not be modified.
	Data []byte
	// A Pattern range starts Skip bytes, fewer than pattern.WordSize, into the word of Counter.
	Counter uint64
	Skip    int
}

// getRange describes a result of getFirstPart.
func (p Payload) getRange() Range {
	result := Range{Kind: p.source.kind, Length: p.length}
	switch result.Kind {
	case Memory:
		result.Data = p.source.data[p.offset:][:p.length:p.length]
	case Pattern:
		result.Counter = p.source.counter + uint64(p.offset/pattern.WordSize)
		result.Skip = p.offset % pattern.WordSize
	default:
	}
	return result
}

// IterateRanges yields the ranges of p in order.
func (p Payload) IterateRanges() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for part := range p.iterateParts() {
			if !yield(part.getRange()) {
				return
			}
		}
	}
}
