package trace

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/heap"
)

// A literal section of minimumMappedLength or more is stored uncompressed, so that readers can map it, unless
// sampleCount samples of sampleLength bytes shrink by minimumCompressionRatio.
const (
	minimumMappedLength       = 1 << 20
	sampleCount, sampleLength = 16, 16 << 10
	minimumCompressionRatio   = 3
)

// literalSection holds the bytes of payloads that are not patterns.
type literalSection struct {
	section
	// checksum is empty, or else the XXH3-128 of bytes that are uncompressed at the end of the file.
	checksum []byte
}

func (s *literalSection) isMapped() bool { return len(s.checksum) > 0 }

func codeLiteralSection(c coder, s *literalSection) {
	codeSection(c, &s.section)
	c.codeBytes(&s.checksum)
}

// encodeSection returns the section, and the pieces that follow the container if it is mapped.
func (s *literalStore) encodeSection() (literalSection, [][]byte) {
	if s.isSequential || s.length < minimumMappedLength || s.isCompressible() {
		return literalSection{section: compressPieces(s.pieces, s.length)}, nil
	}
	hasher := xxh3.New()
	for _, piece := range s.pieces {
		_, _ = hasher.Write(piece) // A hash returns no error.
	}
	checksum := hasher.Sum128().Bytes()
	return literalSection{section{length: s.length}, checksum[:]}, s.pieces
}

func (s *literalStore) isCompressible() bool {
	var samples []byte
	for index := range sampleCount {
		for offset, end := s.length/sampleCount*index, len(samples)+sampleLength; len(samples) < end; {
			_, piece := s.splitPiece(offset)
			piece = piece[:min(len(piece), end-len(samples))]
			samples, offset = append(samples, piece...), offset+len(piece)
		}
	}
	return len(compressSection(samples).frame)*minimumCompressionRatio <= len(samples)
}

// getMappedOffset returns the offset of a mapped section that follows a container of containerSize bytes.
func getMappedOffset(containerSize int64) int64 {
	return (containerSize + heap.MappingAlignment - 1) &^ (heap.MappingAlignment - 1)
}

// openMappedSection returns the uncompressed bytes at the end of the file, if there are any.
func (c *container) openMappedSection() *io.SectionReader {
	if !c.literals.isMapped() {
		return io.NewSectionReader(c.file, 0, 0)
	}
	return io.NewSectionReader(c.file, c.mappedOffset, int64(c.literals.length))
}

var errDataChecksum = errors.New("the trace is corrupt: the checksum of its data does not match")

// verifyMappedSection reads all bytes that the checksum of the container leaves out.
func (c *container) verifyMappedSection() error {
	if !c.literals.isMapped() {
		return nil
	}
	hasher := xxh3.New()
	if _, err := io.CopyBuffer(hasher, c.openMappedSection(), make([]byte, 256<<10)); err != nil {
		return err
	}
	if checksum := hasher.Sum128().Bytes(); !bytes.Equal(checksum[:], c.literals.checksum) {
		return errDataChecksum
	}
	return nil
}

// decompressedSections is indexed by the hash of a frame.
var decompressedSections heap.WeakCache[xxh3.Uint128]

// readLiterals returns the literal section of the first execution, which may have at most limit bytes.
func (c *container) readLiterals(limit int) (data []byte, err error) {
	stored := c.literals.section
	if !c.header.hasSharedLiterals() {
		stored = c.executions[0].literals
	}
	if err := stored.checkLength(limit); err != nil {
		return nil, err
	}
	if !c.literals.isMapped() {
		data = decompressedSections.GetBytes(xxh3.Hash128(stored.frame), stored.length, func() (data []byte) {
			data, err = stored.decompressFrame(limit)
			return data
		})
		return data, err
	}
	if file, isFile := c.file.(*os.File); isFile {
		return heap.MapFile(file, c.mappedOffset, stored.length)
	}
	return io.ReadAll(c.openMappedSection())
}
