package checksum

import (
	"bytes"
	"math/bits"
	"slices"
)

// recurrenceDistance is the number of bytes before a literal in which another occurrence identifies it as repeated payload.
const recurrenceDistance = 512

// LiteralWords is the set of 32-bit values in the source of a program.
type LiteralWords map[uint32]bool

// AddBytes adds every four consecutive bytes of content.
func (w LiteralWords) AddBytes(content string) {
	for ; len(content) >= crcLength; content = content[1:] {
		w[Sum(content).GetCRC()] = true
	}
}

// hasBytes reports whether w has every four consecutive bytes of content, in either byte order.
func (w LiteralWords) hasBytes(content string) bool {
	for ; len(content) >= crcLength; content = content[1:] {
		if word := Sum(content).GetCRC(); !w[word] && !w[bits.ReverseBytes32(word)] {
			return false
		}
	}
	return true
}

// SetLiteralWords sets the literals of the program that wrote the data. The caller must not modify words afterwards.
func (r *Registry) SetLiteralWords(words LiteralWords) { r.computed.words = words }

// hasLiteralField reports whether sum or its field is a literal that starts intact in a checksummed content, at a position from
// first to last, and does not occur in the recurrenceDistance bytes before first.
func (x *payloadIndex) hasLiteralField(sum Sum, encode Encoder, first, last int) bool {
	field := encode(sum)
	if len(field) < crcLength || isRepetition(field) || !x.computed.words.hasBytes(string(sum)) && !x.computed.words.hasBytes(field) {
		return false
	}
	return slices.ContainsFunc(x.contents, func(content checksummedContent) bool {
		var window []byte
		start := max(0, first-recurrenceDistance)
		for position := start; position < min(last+len(field), content.length); position++ {
			window = append(window, x.getByte(content, encode, position))
		}
		index := bytes.Index(window, []byte(field))
		return index >= 0 && start+index >= first
	})
}
