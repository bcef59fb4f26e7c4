package collision

import (
	"hash/crc32"
	"math/bits"
	"sync"

	"lakemoor.example/crashcut/sdk/checksum"
)

// ring is the polynomials over GF(2) modulo the generator of a CRC. Bit 31 is the coefficient of x^0.
type ring struct {
	generator uint32
	table     *crc32.Table
	// tableIndexes maps the highest byte of an element of table, which is unique, to its index.
	tableIndexes [256]byte
	// byteShift is x^8, which appends a zero byte, and byteUnshift is its inverse.
	byteShift, byteUnshift uint32
	// residue is the CRC of any data that is followed by its own CRC, in little-endian order.
	residue checksum.Sum
}

const polynomialOne = 1 << 31

var ringGetters = [...]func() *ring{
	checksum.CRC32:  sync.OnceValue(func() *ring { return newRing(crc32.IEEE) }),
	checksum.CRC32C: sync.OnceValue(func() *ring { return newRing(crc32.Castagnoli) }),
}

func getRing(a checksum.Algorithm) *ring { return ringGetters[a]() }

func newRing(generator uint32) *ring {
	r := &ring{generator: generator, table: crc32.MakeTable(generator), byteShift: polynomialOne >> 8}
	r.byteUnshift = r.raisePolynomial(generator<<1|1, 8) // The inverse of x is (generator - 1) / x.
	r.residue = checksum.NewCRCSum(crc32.Checksum(make([]byte, crcLength), r.table))
	for index, element := range r.table {
		r.tableIndexes[element>>24] = byte(index)
	}
	return r
}

// removeByte returns the register that becomes register when last is appended.
func (r *ring) removeByte(register uint32, last byte) uint32 {
	index := r.tableIndexes[register>>24]
	return (register^r.table[index])<<8 | uint32(index^last)
}

func (r *ring) multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ r.generator&-(b&1)
	}
	return product
}

func (r *ring) raisePolynomial(base uint32, exponent int) uint32 {
	power := uint32(polynomialOne)
	for ; exponent > 0; exponent >>= 1 {
		if exponent&1 != 0 {
			power = r.multiplyPolynomials(power, base)
		}
		base = r.multiplyPolynomials(base, base)
	}
	return power
}

// computeRemainder returns the CRC of data without its initial and final inversion, which is linear in data.
func (r *ring) computeRemainder(data string) uint32 {
	return ^crc32.Update(^uint32(0), r.table, viewBytes(data))
}

// basis spans a subspace of GF(2)^32. Element i is 0 or has bit i as its highest.
type basis [32]uint32

// reduceVector returns 0 if and only if vector is in the span.
func (b *basis) reduceVector(vector uint32) uint32 {
	for vector != 0 && b[bits.Len32(vector)-1] != 0 {
		vector ^= b[bits.Len32(vector)-1]
	}
	return vector
}

func (b *basis) addVectors(vectors []uint32) {
	for _, vector := range vectors {
		if reduced := b.reduceVector(vector); reduced != 0 {
			b[bits.Len32(reduced)-1] = reduced
		}
	}
}

func (b *basis) getRank() (rank int) {
	for _, vector := range b {
		if vector != 0 {
			rank++
		}
	}
	return rank
}

// The limits of one call of solveParity.
const (
	solutionLimit   = 256
	solverStepLimit = 1 << 18
)

// solveParity returns every choice of one vector per element of options whose exclusive or is target.
// isComplete is false if there are too many.
func solveParity(options [][]uint32, target uint32) (solutions [][]int, isComplete bool) {
	// The sums of options[i:] lie in offsets[i] + spans[i].
	spans, offsets := make([]basis, len(options)+1), make([]uint32, len(options)+1)
	for index := len(options) - 1; index >= 0; index-- {
		spans[index], offsets[index] = spans[index+1], offsets[index+1]^options[index][0]
		for _, vector := range options[index] {
			spans[index].addVectors([]uint32{vector ^ options[index][0]})
		}
	}
	choices, stepCount := make([]int, len(options)), 0
	var extendChoices func(index int, remainder uint32) bool
	extendChoices = func(index int, remainder uint32) bool {
		stepCount++
		if spans[index].reduceVector(remainder^offsets[index]) != 0 {
			return true
		}
		if index == len(options) {
			solutions = append(solutions, append([]int{}, choices...))
			return len(solutions) <= solutionLimit
		}
		for choice, vector := range options[index] {
			choices[index] = choice
			if stepCount > solverStepLimit || !extendChoices(index+1, remainder^vector) {
				return false
			}
		}
		return true
	}
	isComplete = extendChoices(0, target)
	return solutions, isComplete
}
