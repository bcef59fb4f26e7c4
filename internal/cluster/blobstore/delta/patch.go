package delta

import (
	"encoding/binary"

	"github.com/klauspost/compress/zstd"
)

const (
	// MaximumPatchedBytes limits the size of a Base and of the content of a patch.
	MaximumPatchedBytes = 128 << 20
	// maximumMatchBytes keeps a match in the processor's cache while it is corrected, hashed and written.
	maximumMatchBytes = 128 << 10
	streamWindowBytes = 256 << 10
)

// patch is encoded as its streams, each compressed by itself and preceded by its length. Numbers are varints.
type patch struct {
	// commands has three numbers for each step: the length of a literal, the length of the match after it, and
	// the change of the shift.
	commands, literals stream
	// moves has the change of the move from each region to the next.
	moves stream
	// gaps has the number of correct bytes before each corrected word of a match, and before its end. slots has a byte
	// for each such word: the getDifferenceSlot of its difference, or 0 if the difference is the next of differences.
	gaps, slots, differences stream
}

func (p *patch) listStreams() []*stream {
	return []*stream{&p.commands, &p.literals, &p.moves, &p.gaps, &p.slots, &p.differences}
}

// stream is the uncompressed content of one part of a patch.
type stream struct{ data []byte }

func (s *stream) writeLength(length int) { s.data = binary.AppendUvarint(s.data, uint64(length)) }

func (s *stream) writeSigned(value int32) { s.data = binary.AppendVarint(s.data, int64(value)) }

// The options are constant and valid.
var streamEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(streamWindowBytes), zstd.WithEncoderCRC(false),
	zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true))

// AppendPatch appends the patch that turns the base into content, which has at most MaximumPatchedBytes.
func (b *Base) AppendPatch(encoded, content []byte) []byte {
	var p patch
	for _, current := range p.listStreams() {
		current.data = make([]byte, 0, len(content)/32) // Capacity that stays unused is never touched.
	}
	matches := findMatches(b.content, content)
	moves := b.estimateMoves(content, matches)
	var previousMove uint32
	for _, move := range moves {
		p.moves.writeSigned(int32(move - previousMove))
		previousMove = move
	}
	var previous match
	var prediction []byte
	var differences [256]uint32
	addStep := func(m match) {
		p.commands.writeLength(m.start - previous.end)
		p.commands.writeLength(m.end - m.start)
		p.commands.writeSigned(int32(m.shift - previous.shift))
		p.literals.data, previous = append(p.literals.data, content[previous.end:m.start]...), m
		prediction = b.appendPrediction(prediction[:0], m, moves)
		p.writeCorrections(prediction, content[m.start:m.end], &differences)
	}
	for _, m := range matches {
		for ; m.start < m.end; m.start += maximumMatchBytes {
			addStep(match{m.start, min(m.end, m.start+maximumMatchBytes), m.shift})
		}
	}
	addStep(match{len(content), len(content), -len(content)})
	for _, current := range p.listStreams() {
		compressed := streamEncoder.EncodeAll(current.data, nil)
		encoded = append(binary.AppendUvarint(encoded, uint64(len(compressed))), compressed...)
	}
	return encoded
}

// readPaddedWord returns the first word of data, with zeros in place of the bytes past its end.
func readPaddedWord(data []byte) uint32 {
	if len(data) >= wordBytes {
		return readWord(data, 0)
	}
	var word [wordBytes]byte
	copy(word[:], data)
	return readWord(word[:], 0)
}

func (p *patch) writeCorrections(prediction, actual []byte, differences *[256]uint32) {
	for offset := 0; offset < len(actual); offset += wordBytes {
		gap := countEqualBytes(prediction[offset:], actual[offset:])
		p.gaps.writeLength(gap)
		if offset += gap; offset == len(actual) {
			return
		}
		difference := readPaddedWord(actual[offset:]) - readPaddedWord(prediction[offset:])
		slot := getDifferenceSlot(difference)
		if differences[slot] != difference {
			differences[slot], slot = difference, 0
			p.differences.writeSigned(int32(difference))
		}
		p.slots.data = append(p.slots.data, slot)
	}
}
