// Package pattern generates the pseudo-random payloads of io.pattern.
//
// All patterns are slices of one cyclic stream of 2^64 little-endian words, in which word i is a
// bijective mix of i. A label selects the starting counter. Because the mix is invertible, any 16
// aligned bytes of a payload reveal their position in the stream, so a trace file stores a position
// and a length instead of incompressible bytes. The stream is part of the trace format.
package pattern

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// WordSize is the number of bytes that one counter value yields.
const WordSize = 8

// The odd multipliers of SplitMix64, and their inverses modulo 2^64.
const (
	multiplier0, inverse0 = 0x9e3779b97f4a7c15, 0xf1de83e19937733d
	multiplier1, inverse1 = 0xbf58476d1ce4e5b9, 0x96de1b173f119089
	multiplier2, inverse2 = 0x94d049bb133111eb, 0x319642b2d24d8ec3
)

// Generate returns length bytes that depend only on label. A shorter result is a prefix of a longer one.
func Generate(label string, length int) []byte {
	data := make([]byte, length)
	Fill(data, xxh3.HashString(label))
	return data
}

// Cache maps a counter to a slice of the stream that starts there. The slices are immutable.
type Cache map[uint64][]byte

// Generate is like the function Generate, but results for one label share their memory.
func (c Cache) Generate(label string, length int) []byte {
	counter := xxh3.HashString(label)
	if known := len(c[counter]); known < length {
		c[counter] = GetStream(counter, max(length, 2*known))
	}
	return c[counter][:length:length]
}

// FindPattern is like Generate, but adds nothing to c.
func (c Cache) FindPattern(label string, length int) []byte {
	counter := xxh3.HashString(label)
	if len(c[counter]) < length {
		return GetStream(counter, length)
	}
	return c[counter][:length:length]
}

// Fill overwrites data with the stream, starting at the word of counter.
func Fill(data []byte, counter uint64) {
	filledLength := fillVectors(data, counter)
	data, counter = data[filledLength:], counter+uint64(filledLength/WordSize)
	// Four independent words per iteration, with the first multiplication replaced by an addition.
	for product, step := counter*multiplier0, uint64(multiplier0); len(data) >= 4*WordSize; data = data[4*WordSize:] {
		binary.LittleEndian.PutUint64(data, mixProduct(product))
		binary.LittleEndian.PutUint64(data[WordSize:], mixProduct(product+step))
		binary.LittleEndian.PutUint64(data[2*WordSize:], mixProduct(product+2*step))
		binary.LittleEndian.PutUint64(data[3*WordSize:], mixProduct(product+3*step))
		product, counter = product+4*step, counter+4
	}
	for ; len(data) >= WordSize; data = data[WordSize:] {
		binary.LittleEndian.PutUint64(data, computeWord(counter))
		counter++
	}
	for index := range data {
		data[index] = computeByte(counter, index)
	}
}

// FillUnaligned is Fill, starting skip bytes, fewer than WordSize, into the word of counter.
func FillUnaligned(data []byte, counter uint64, skip int) {
	if skip > 0 {
		var firstWord [WordSize]byte
		binary.LittleEndian.PutUint64(firstWord[:], computeWord(counter))
		data = data[copy(data, firstWord[skip:]):]
		counter++
	}
	Fill(data, counter)
}

func computeWord(counter uint64) uint64 { return mixProduct(counter * multiplier0) }

func mixProduct(word uint64) uint64 {
	word = (word ^ word>>30) * multiplier1
	word = (word ^ word>>27) * multiplier2
	return word ^ word>>31
}

func computeByte(counter uint64, index int) byte { return byte(computeWord(counter) >> (8 * index)) }

func invertWord(word uint64) uint64 {
	word = (word ^ word>>31 ^ word>>62) * inverse2
	word = (word ^ word>>27 ^ word>>54) * inverse1
	return (word ^ word>>30 ^ word>>60) * inverse0
}

// Run is a part of a payload that equals a slice of the stream.
type Run struct {
	// Offset and Length locate the run in the payload.
	Offset, Length int
	// The run starts Skip bytes, fewer than WordSize, into the word of Counter.
	Counter uint64
	Skip    int
}

// probeStride is the distance between the offsets at which FindRun tries all alignments. After densePrefixLength bytes
// without a run, it is sparseProbeStride.
const probeStride, densePrefixLength, sparseProbeStride = 64, 2048, 1024

// FindRun returns a maximal run in data, at least two words long. It passes over no run of 96 bytes or more within the first
// 2,048 bytes, and over none of 1,056 bytes or more.
func FindRun(data []byte) (run Run, isFound bool) {
	for probe, stride := 0, probeStride; probe < len(data); probe += stride {
		if probe == densePrefixLength {
			stride = sparseProbeStride
		}
		for start := probe; start < probe+WordSize && start+2*WordSize <= len(data); start++ {
			counter := invertWord(binary.LittleEndian.Uint64(data[start:]))
			if binary.LittleEndian.Uint64(data[start+WordSize:]) == computeWord(counter+1) {
				return extendRun(data, start, counter), true
			}
		}
	}
	return Run{}, false
}

// FindPrefixRun returns the maximal run at the start of data, if that has at least three words.
func FindPrefixRun(data []byte) (run Run, isFound bool) {
	start, isFound := locateStart(data)
	if !isFound {
		return Run{}, false
	}
	return extendPrefixRun(data, start), true
}

// locateStart is FindPrefixRun for the first three words of data.
func locateStart(data []byte) (start Run, isFound bool) {
	start, isFound = FindRun(data[:min(len(data), 3*WordSize)])
	return start, isFound && start.Offset == 0
}

// extendPrefixRun returns the maximal run that begins with start, a result of locateStart.
func extendPrefixRun(data []byte, start Run) Run {
	return extendRun(data, (WordSize-start.Skip)%WordSize, start.Counter+uint64(min(start.Skip, 1)))
}

// extendRun returns the maximal run around the word of counter, which is at data[start:].
func extendRun(data []byte, start int, counter uint64) Run {
	end, next := start, counter
	const blockLength = 1024
	for end+blockLength <= len(data) {
		var block [blockLength]byte
		Fill(block[:], next)
		if !bytes.HasPrefix(data[end:], block[:]) {
			break
		}
		end += blockLength
		next += blockLength / WordSize
	}
	for end+WordSize <= len(data) && binary.LittleEndian.Uint64(data[end:]) == computeWord(next) {
		end += WordSize
		next++
	}
	for index := 0; end < len(data) && data[end] == computeByte(next, index); index++ {
		end++
	}
	run := Run{Offset: start, Counter: counter}
	for run.Offset > 0 {
		previous := Run{Offset: run.Offset - 1, Counter: run.Counter, Skip: run.Skip - 1}
		if run.Skip == 0 {
			previous.Counter, previous.Skip = run.Counter-1, WordSize-1
		}
		if data[previous.Offset] != computeByte(previous.Counter, previous.Skip) {
			break
		}
		run = previous
	}
	run.Length = end - run.Offset
	return run
}
