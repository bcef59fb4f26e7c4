package delta

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Most differences between two builds are relative addresses in instructions. A patch predicts them from how far
// the linker has moved their destinations. A wrong prediction costs only a correction.
const (
	// regionBits is the logarithm of the size of a region, whose addresses are predicted to move together.
	regionBits = 9
	// An address follows the opcode of a call, or a ModR/M byte that selects addressing relative to the instruction pointer.
	callOpcode, relativeModeMask, relativeMode = 0xe8, 0xc7, 0x05
)

// Base is content against which patches are made and applied. It is safe for concurrent use.
type Base struct {
	content []byte
	// sites has the ascending offsets of the words that seem to be relative addresses. They do not overlap.
	sites []int32
}

// NewBase scans content, which has at most MaximumPatchedBytes and must not change.
func NewBase(content []byte) *Base {
	b := &Base{content: content}
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil || file.Machine != elf.EM_X86_64 {
		return b
	}
	text := file.Section(".text")
	if text == nil || max(text.Offset, text.Size) > uint64(len(content)) {
		return b
	}
	b.sites = make([]int32, 0, text.Size/24)
	for offset, end := int(text.Offset)+1, min(int(text.Offset+text.Size), len(content))-3*wordBytes; offset < end; offset++ {
		codes := readLong(content, offset-1)
		found := findByte(codes, callOpcode) | findByte(codes&(relativeModeMask*everyByte), relativeMode)
		if found == 0 {
			offset += 7
			continue
		}
		offset += bits.TrailingZeros64(found) / 8
		distance := int(int32(readWord(content, offset)))
		if max(distance, -distance) >= 256 && offset+distance >= 0 && offset+distance < b.countRegions()<<regionBits {
			b.sites = append(b.sites, int32(offset))
			offset += wordBytes
		}
	}
	return b
}

const everyByte = 0x0101010101010101

// findByte returns a mask whose lowest set bit lies in the first byte of long that equals value, or 0 if none does.
func findByte(long, value uint64) uint64 {
	long ^= value * everyByte
	return (long - everyByte) &^ long & (0x80 * everyByte)
}

// GetContent returns the argument of NewBase.
func (b *Base) GetContent() []byte { return b.content }

// countRegions allows for zero-initialized data past the end of the file.
func (b *Base) countRegions() int { return len(b.content) >> regionBits * 4 }

func (b *Base) getRegion(site int) int {
	return (site + int(int32(readWord(b.content, site)))) >> regionBits
}

// listSites returns the sites whose words lie within the base's range of m.
func (b *Base) listSites(m match) []int32 {
	first, _ := slices.BinarySearch(b.sites, int32(m.start+m.shift))
	count, _ := slices.BinarySearch(b.sites[first:], int32(m.end+m.shift-wordBytes+1))
	return b.sites[first : first+count]
}

// estimateMoves returns how far each region has moved in content, by a majority vote of the sites that refer to it.
func (b *Base) estimateMoves(content []byte, matches []match) []uint32 {
	moves, margins := make([]uint32, b.countRegions()), make([]int32, b.countRegions())
	for _, m := range matches {
		for _, site := range b.listSites(m) {
			region, move := b.getRegion(int(site)), readWord(content, int(site)-m.shift)-readWord(b.content, int(site))-uint32(m.shift)
			if margins[region] == 0 || moves[region] == move {
				moves[region] = move
				margins[region]++
			} else {
				margins[region]--
			}
		}
	}
	for region := 1; region < len(moves); region++ {
		if margins[region] == 0 {
			moves[region] = moves[region-1]
		}
	}
	return moves
}

// appendPrediction appends the base's range of m with its addresses moved.
func (b *Base) appendPrediction(output []byte, m match, moves []uint32) []byte {
	origin := len(output) - m.start - m.shift
	output = append(output, b.content[m.start+m.shift:m.end+m.shift]...)
	for _, site := range b.listSites(m) {
		binary.LittleEndian.PutUint32(output[origin+int(site):], readWord(b.content, int(site))+moves[b.getRegion(int(site))]+uint32(m.shift))
	}
	return output
}
