package delta

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// streamReader decompresses a stream as it is read, because a few bytes can expand to any size. After an error,
// it returns zeros.
type streamReader struct {
	decoder *zstd.Decoder
	reader  *bufio.Reader
	err     error
}

func (s *streamReader) readLength() int {
	length, err := binary.ReadUvarint(s.reader)
	if s.err = cmp.Or(s.err, err); length > MaximumPatchedBytes {
		s.err = ErrInvalid
	}
	if s.err != nil {
		return 0
	}
	return int(length)
}

func (s *streamReader) readSigned() int32 {
	value, err := binary.ReadVarint(s.reader)
	s.err = cmp.Or(s.err, err)
	return int32(value)
}

func (s *streamReader) isAtEnd() bool {
	_, err := s.reader.Peek(1)
	return errors.Is(err, io.EOF)
}

// patchReader has the streams of a patch.
type patchReader struct {
	commands, literals, moves, gaps, slots, differences streamReader
}

func (p *patchReader) listStreams() []*streamReader {
	return []*streamReader{&p.commands, &p.literals, &p.moves, &p.gaps, &p.slots, &p.differences}
}

var patchReaders = sync.Pool{New: func() any {
	p := &patchReader{}
	for _, current := range p.listStreams() {
		// The options are constant and valid.
		current.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(4*streamWindowBytes))
		current.reader = bufio.NewReader(current.decoder)
	}
	return p
}}

func (p *patchReader) openStreams(encoded []byte) error {
	for _, current := range p.listStreams() {
		length, byteCount := binary.Uvarint(encoded)
		if byteCount <= 0 || length > uint64(len(encoded)-byteCount) {
			return ErrInvalid
		}
		current.err = current.decoder.Reset(bytes.NewReader(encoded[byteCount:][:length]))
		current.reader.Reset(current.decoder)
		encoded = encoded[byteCount:][length:]
	}
	return nil
}

func (p *patchReader) applyCorrections(prediction []byte, differences *[256]uint32) {
	for offset := 0; offset < len(prediction); offset += wordBytes {
		if offset += p.gaps.readLength(); offset >= len(prediction) {
			return
		}
		slot, err := p.slots.reader.ReadByte()
		if err != nil {
			return
		}
		difference := differences[slot]
		if slot == 0 {
			difference = uint32(p.differences.readSigned())
			differences[getDifferenceSlot(difference)] = difference
		}
		var word [wordBytes]byte
		binary.LittleEndian.PutUint32(word[:], readPaddedWord(prediction[offset:])+difference)
		copy(prediction[offset:], word[:])
	}
}

// ApplyPatch writes the content that the result of AppendPatch describes. The caller must verify that content.
func (b *Base) ApplyPatch(content io.Writer, encoded []byte) error {
	p := patchReaders.Get().(*patchReader)
	defer patchReaders.Put(p)
	if err := p.openStreams(encoded); err != nil {
		return err
	}
	moves := make([]uint32, b.countRegions())
	for region := range moves {
		moves[region] = moves[max(region-1, 0)] + uint32(p.moves.readSigned())
	}
	var m match
	var differences [256]uint32
	var prediction []byte
	output := bufio.NewWriterSize(content, maximumMatchBytes)
	for !p.commands.isAtEnd() {
		literalLength, matchLength := p.commands.readLength(), p.commands.readLength()
		m.start = m.end + literalLength
		m.end = m.start + matchLength
		m.shift += int(p.commands.readSigned())
		// Only the last step may be empty, so the content bounds the time.
		if p.commands.err != nil || matchLength > maximumMatchBytes || literalLength+matchLength == 0 && !p.commands.isAtEnd() ||
			m.end > MaximumPatchedBytes || m.start+m.shift < 0 || m.end+m.shift > len(b.content) {
			return errors.Join(ErrInvalid, p.commands.err)
		}
		if _, err := io.CopyN(output, p.literals.reader, int64(literalLength)); err != nil {
			return errors.Join(ErrInvalid, err)
		}
		prediction = b.appendPrediction(prediction[:0], m, moves)
		p.applyCorrections(prediction, &differences)
		if _, err := output.Write(prediction); err != nil {
			return err
		}
	}
	return output.Flush()
}
