package trace

import (
	"encoding/binary"
	"fmt"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/sdk/pattern"
)

// payloadDecoder rebuilds payloads. One that has a single segment shares the memory of its source.
type payloadDecoder struct {
	// Unless needsData, every payload is a slice of zeros.
	needsData bool
	// remainingBytes is what the decoder may still allocate.
	remainingBytes int
	literals       []byte
	// sourceLiterals precedes literals in a part.
	sourceLiterals []byte
	// literalEnd is the end of the last literal segment.
	literalEnd int
	extents    []extent
	payloads   [][]byte
	// patterns holds the extents that a payload is a slice of. The others are never generated as a whole.
	patterns pattern.Cache
}

// assembledPayloads holds the payloads that have several segments, by hashSegments. The traces of different developers
// share it, so the hash must resist collisions.
var assembledPayloads heap.WeakCache[digest.Hash]

func (d *payloadDecoder) decodePayloads(r *reader, t *Trace) {
	codeExtents(r, &d.extents)
	for index := 0; d.needsData && index < len(d.extents); index++ {
		d.reserveBytes(r, d.extents[index].length)
	}
	d.patterns = pattern.Cache{}
	var segments []segment
	for payload := range getPayloads(t) {
		codeSegments(r, &segments, &d.literalEnd)
		length := 0
		for _, element := range segments {
			length += d.checkSegment(r, element)
		}
		if d.needsData && len(segments) > 1 {
			d.reserveBytes(r, length)
		}
		switch {
		case r.err != nil:
			return
		case length == 0:
		case !d.needsData:
			*payload = heap.GetZeros(r.checkLength("payload size", int64(length), d.remainingBytes))
		case len(segments) == 1:
			*payload = d.getSegment(segments[0])
		default:
			*payload = assembledPayloads.GetBytes(d.hashSegments(segments), length, func() []byte { return d.assembleSegments(segments, length) })
		}
		d.payloads = append(d.payloads, *payload)
	}
}

func (d *payloadDecoder) reserveBytes(r *reader, length int) {
	d.remainingBytes -= r.checkLength("payload size", int64(length), d.remainingBytes)
}

// checkSegment fails unless element lies within its source, and returns its length.
func (d *payloadDecoder) checkSegment(r *reader, element segment) int {
	length, sourceLength := r.checkLength("segment length", int64(element.length), MaxPayloadBytes), -1
	switch {
	case !d.needsData:
		return length
	case element.source == literalSource:
		var source []byte
		source, element.offset = d.locateLiteral(element.offset)
		sourceLength = len(source)
	case element.source == extentSource && uint(element.index) < uint(len(d.extents)):
		sourceLength = d.extents[element.index].length
	case element.source == payloadSource && uint(element.index) < uint(len(d.payloads)):
		sourceLength = len(d.payloads[element.index])
	}
	if element.offset < 0 || element.offset > sourceLength-length {
		r.setError(fmt.Errorf("a segment of %d bytes at offset %d exceeds its source of %d bytes", length, element.offset, sourceLength))
	}
	return length
}

// locateLiteral returns the section that has the literal byte at offset, and its offset there.
func (d *payloadDecoder) locateLiteral(offset int) ([]byte, int) {
	if offset < len(d.sourceLiterals) {
		return d.sourceLiterals, offset
	}
	return d.literals, offset - len(d.sourceLiterals)
}

// getSegment returns the bytes of a checked segment.
func (d *payloadDecoder) getSegment(element segment) []byte {
	var source []byte
	switch element.source {
	case literalSource:
		source, element.offset = d.locateLiteral(element.offset)
	case payloadSource:
		source = d.payloads[element.index]
	case extentSource:
		whole := d.extents[element.index]
		if source = d.patterns[whole.counter]; len(source) < whole.length {
			source = pattern.GetStream(whole.counter, whole.length)
			d.patterns[whole.counter] = source
		}
	}
	return source[element.offset:][:element.length:element.length]
}

// hashSegments returns a key that determines the bytes of checked segments, in any trace.
func (d *payloadDecoder) hashSegments(segments []segment) digest.Hash {
	var description []byte
	for _, element := range segments {
		description = binary.LittleEndian.AppendUint64(append(description, byte(element.source)), uint64(element.length))
		if element.source == extentSource {
			description = binary.LittleEndian.AppendUint64(description, d.extents[element.index].counter)
			description = binary.LittleEndian.AppendUint64(description, uint64(element.offset))
		} else {
			content := digest.HashBytes(d.getSegment(element))
			description = append(description, content[:]...)
		}
	}
	return digest.HashBytes(description)
}

// assembleSegments returns the concatenation of checked segments, which has length bytes.
func (d *payloadDecoder) assembleSegments(segments []segment, length int) []byte {
	payload := heap.AllocateUninitialized(length)
	heap.AdviseHugePages(payload)
	rest := payload
	for _, element := range segments {
		part := rest[:element.length]
		rest = rest[element.length:]
		if element.source != extentSource {
			copy(part, d.getSegment(element))
			continue
		}
		counter := d.extents[element.index].counter + uint64(element.offset/pattern.WordSize)
		pattern.FillUnaligned(part, counter, element.offset%pattern.WordSize)
	}
	return payload
}
