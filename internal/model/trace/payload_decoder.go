package trace

import (
	"fmt"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/sdk/pattern"
)

// payloadDecoder rebuilds payloads. One that has a single segment shares the memory of its source.
type payloadDecoder struct {
	// Unless needsData, every payload is a slice of zeros.
	needsData bool
	zeros     []byte
	// remainingBytes is what the decoder may still allocate.
	remainingBytes    int
	literals          []byte
	extents, payloads [][]byte
	patterns          pattern.Cache
}

func (d *payloadDecoder) decodePayloads(r *reader, t *Trace) {
	var extents []extent
	codeExtents(r, &extents)
	if d.needsData {
		d.patterns = d.generateExtents(r, extents)
	}
	for payload := range getPayloads(t) {
		var segments []segment
		codeSegments(r, &segments)
		length := 0
		for _, element := range segments {
			length += r.checkLength("segment length", int64(element.length), MaxPayloadBytes)
		}
		switch {
		case r.err != nil:
			return
		case length == 0:
		case !d.needsData:
			*payload = d.getZeros(r, length)
		case len(segments) == 1:
			*payload = d.getSegment(r, segments[0])
		default:
			*payload = d.allocateBytes(r, length)[:0]
			for _, element := range segments {
				*payload = append(*payload, d.getSegment(r, element)...)
			}
		}
		d.payloads = append(d.payloads, *payload)
	}
}

// generateExtents checks the total size of extents before it allocates any.
func (d *payloadDecoder) generateExtents(r *reader, extents []extent) (cache pattern.Cache) {
	total := 0
	for _, element := range extents {
		total += r.checkLength("extent length", int64(element.length), MaxPayloadBytes)
	}
	buffer := d.allocateBytes(r, total)
	if r.err != nil || len(extents) == 0 {
		return nil
	}
	cache = pattern.Cache{}
	for _, element := range extents {
		data := buffer[:element.length:element.length]
		pattern.Fill(data, element.counter)
		d.extents, cache[element.counter], buffer = append(d.extents, data), data, buffer[element.length:]
	}
	return cache
}

// allocateBytes returns length zero bytes.
func (d *payloadDecoder) allocateBytes(r *reader, length int) []byte {
	length = r.checkLength("payload size", int64(length), d.remainingBytes)
	d.remainingBytes -= length
	return heap.AllocateOnHugePages(length)
}

func (d *payloadDecoder) getZeros(r *reader, length int) []byte {
	if length = r.checkLength("payload size", int64(length), d.remainingBytes); length > len(d.zeros) {
		d.zeros = make([]byte, max(length, min(2*len(d.zeros), d.remainingBytes)))
	}
	return d.zeros[:length:length]
}

// getSegment returns the bytes of a segment whose length is not negative.
func (d *payloadDecoder) getSegment(r *reader, element segment) []byte {
	var source []byte
	switch {
	case r.err != nil:
		return nil
	case element.source == literalSource:
		source, d.literals = d.literals, d.literals[min(element.length, len(d.literals)):]
	case element.source == extentSource && uint(element.index) < uint(len(d.extents)):
		source = d.extents[element.index]
	case element.source == payloadSource && uint(element.index) < uint(len(d.payloads)):
		source = d.payloads[element.index]
	}
	if element.offset < 0 || element.offset > len(source)-element.length {
		r.setError(fmt.Errorf("a segment of %d bytes at offset %d exceeds its source of %d bytes", element.length, element.offset, len(source)))
		return nil
	}
	end := element.offset + element.length
	return source[element.offset:end:end]
}
