package payload

import "bytes"

// blockLength is the number of bytes that a comparison or a hash generates at a time. It is part of the definition of Digest.
const blockLength = 4096

// Equal reports whether p and other have the same bytes. It reads no range that both have at the same offset.
func (p Payload) Equal(other Payload) bool {
	if p.length != other.length {
		return false
	}
	for p.length > 0 {
		first, second := p.getFirstPart(), other.getFirstPart()
		length := min(first.length, second.length)
		if !areEqualParts(first.Slice(0, length), second.Slice(0, length)) {
			return false
		}
		p = p.Slice(length, p.length)
		other = other.Slice(length, other.length)
	}
	return true
}

// areEqualParts compares two results of getFirstPart that have the same length.
func areEqualParts(first, second Payload) bool {
	a, b := first.getRange(), second.getRange()
	switch {
	case a.Kind == Memory:
		return second.EqualsBytes(a.Data)
	case b.Kind == Memory:
		return first.EqualsBytes(b.Data)
	case a.Kind == b.Kind && a.Counter == b.Counter && a.Skip == b.Skip:
		return true
	}
	var buffer [blockLength]byte
	for start := 0; start < first.length; start += blockLength {
		length := first.Slice(start, first.length).CopyTo(buffer[:])
		if !second.Slice(start, start+length).EqualsBytes(buffer[:length]) {
			return false
		}
	}
	return true
}

// EqualsBytes reports whether data has the bytes of p. It reads no range of p that aliases the same range of data.
func (p Payload) EqualsBytes(data []byte) bool {
	if p.length != len(data) {
		return false
	}
	for part := range p.iterateParts() {
		if !part.matchPart(data[:part.length]) {
			return false
		}
		data = data[part.length:]
	}
	return true
}

// matchPart is EqualsBytes for a result of getFirstPart that has the length of data.
func (p Payload) matchPart(data []byte) bool {
	if p.source.kind == Memory {
		return bytes.Equal(p.getRange().Data, data) // It returns at once for equal addresses.
	}
	var buffer [blockLength]byte
	for start := 0; start < p.length; start += blockLength {
		length := p.Slice(start, p.length).CopyTo(buffer[:])
		if !bytes.HasPrefix(data[start:], buffer[:length]) {
			return false
		}
	}
	return true
}
