package sumformat

import (
	"math/big"
	"math/bits"
	"strings"

	"go.starlark.net/starlark"
)

const (
	// widthLimit bounds the bits of an integer, and lengthLimit the symbols of a text.
	widthLimit, lengthLimit = 400, 4096
	// digitWidth is the number of bits that a digit of a numeral takes in its word.
	digitWidth        = 4
	hexadecimalDigits = "0123456789abcdef"
)

// term is a function of a word: an integer, a text, a sequence, or a starlark.Value for a constant.
type term any

// bit is the bit of a word at index, or 0 if index is negative. isNegated inverts it.
type bit struct {
	index     int
	isNegated bool
}

var zeroBit, oneBit = bit{index: -1}, bit{index: -1, isNegated: true}

// integer is in two's complement, from the least significant bit on. Its last bit is the sign, which repeats.
type integer []bit

// symbol is the byte of table at the unsigned number that bits form. The bytes of table are distinct.
type symbol struct {
	table string
	bits  []bit
}

// text is bytes or a string.
type text struct {
	isBytes bool
	symbols []symbol
}

// sequence is a tuple or a list among the operands.
type sequence struct {
	isTuple  bool
	elements []term
}

// word is the bits that terms refer to: the checksum if parent is nil, and otherwise a function of operand.
// A numeral has one case for each sign and number of digits, and any other word has one case.
type word struct {
	parent  *word
	operand integer
	// If base is not 0, the word is the digits of operand. Otherwise it is operand plus addend.
	base   int64
	addend *big.Int
	// numerals has one element per case, if base is not 0.
	numerals []numeral
}

// assignment gives values to the bits in mask. The other bits of values are 0.
type assignment struct{ values, mask *big.Int }

func newAssignment() assignment { return assignment{new(big.Int), new(big.Int)} }

// assignBits records that operand has the low bits of number. It does not look for contradictions.
func (a assignment) assignBits(operand []bit, number *big.Int) {
	for position, current := range operand {
		if current.index >= 0 {
			value := number.Bit(position)
			if current.isNegated {
				value ^= 1
			}
			a.values.SetBit(a.values, current.index, value)
			a.mask.SetBit(a.mask, current.index, 1)
		}
	}
}

// invertBits returns the bits of the checksum that follow from known bits of w in one of its cases. isLossless means
// that the former also determine the latter.
func (w *word) invertBits(known assignment, caseIndex int) (result assignment, isLossless bool) {
	if w.parent == nil {
		return known, true
	}
	knownCount := 0
	for known.mask.Bit(knownCount) == 1 {
		knownCount++
	}
	result, number := newAssignment(), new(big.Int)
	if w.base == 0 {
		result.assignBits(w.operand[:min(knownCount, len(w.operand))], number.Sub(known.values, w.addend))
	} else if current := w.numerals[caseIndex]; knownCount >= digitWidth*current.variableCount {
		number.SetString("0"+current.leading, int(w.base))
		for position := digitWidth * (current.variableCount - 1); position >= 0; position -= digitWidth {
			var digit uint
			for offset := range digitWidth {
				digit |= known.values.Bit(position+offset) << offset
			}
			number.Add(number.Mul(number, big.NewInt(w.base)), big.NewInt(int64(digit)))
		}
		if current.isNegative {
			number.Neg(number)
		}
		result.assignBits(w.operand, number)
	}
	isLossless = true
	for _, current := range w.operand {
		isLossless = isLossless && (current.index < 0 || result.mask.Bit(current.index) == 1)
	}
	result, isParentLossless := w.parent.invertBits(result, 0)
	return result, isLossless && isParentLossless
}

// matchTerm returns the bits that t needs to be stored. If isMatch is false, it cannot be.
func matchTerm(t term, stored starlark.Value) (known assignment, isMatch bool) {
	if getTypeName(t) != stored.Type() || getLength(t) != starlark.Len(stored) {
		return known, false
	}
	known = newAssignment()
	switch t := t.(type) {
	case integer:
		known.assignBits(t, stored.(starlark.Int).BigInt())
	case text:
		content, number := getContent(stored), new(big.Int)
		for position, current := range t.symbols {
			index := strings.IndexByte(current.table, content[position])
			if index < 0 {
				return known, false
			}
			known.assignBits(current.bits, number.SetInt64(int64(index)))
		}
	}
	return known, true
}

// listBits returns an assignment to all bits that t refers to.
func listBits(t term) assignment {
	known := newAssignment()
	switch t := t.(type) {
	case integer:
		known.assignBits(t, new(big.Int))
	case text:
		for _, current := range t.symbols {
			known.assignBits(current.bits, new(big.Int))
		}
	}
	return known
}

func countBits(mask *big.Int) (count int) {
	for _, part := range mask.Bits() {
		count += bits.OnesCount(uint(part))
	}
	return count
}

func getContent(constant starlark.Value) string {
	if content, isBytes := constant.(starlark.Bytes); isBytes {
		return string(content)
	}
	return string(constant.(starlark.String))
}

func getTypeName(t term) string {
	switch t := t.(type) {
	case integer:
		return "int"
	case text:
		if t.isBytes {
			return "bytes"
		}
		return "string"
	case starlark.Value:
		return t.Type()
	}
	return ""
}

// getLength returns -1 for a term without a length.
func getLength(t term) int {
	switch t := t.(type) {
	case text:
		return len(t.symbols)
	case starlark.Value:
		return starlark.Len(t)
	}
	return -1
}

func newVariableBits(count int) integer {
	result := make(integer, count)
	for index := range result {
		result[index].index = index
	}
	return result
}

// newDigits returns the text of the first count digits of a word, the most significant one first.
func newDigits(count int, table string) (result text) {
	variables := newVariableBits(digitWidth * count)
	for index := count - 1; index >= 0; index-- {
		result.symbols = append(result.symbols, symbol{table, variables[digitWidth*index:][:digitWidth]})
	}
	return result
}

func (n integer) getBit(position int) bit { return n[min(position, len(n)-1)] }

// trimSign returns n without repetitions of its sign.
func (n integer) trimSign() integer {
	for len(n) > 1 && n[len(n)-1] == n[len(n)-2] {
		n = n[:len(n)-1]
	}
	return n
}

// getMagnitude returns the bits of n without its sign. isValid is false if n may be negative.
func (n integer) getMagnitude() (magnitude []bit, isValid bool) {
	return n[:len(n)-1], n[len(n)-1] == zeroBit
}

// convertToInteger returns nil if t has another type, or is too wide.
func convertToInteger(t term) (result integer) {
	constant, isConstant := t.(starlark.Int)
	if !isConstant {
		result, _ = t.(integer)
		return result
	}
	number := constant.BigInt()
	if number.BitLen() > widthLimit {
		return nil
	}
	for position := range number.BitLen() + 1 {
		result = append(result, bit{-1, number.Bit(position) == 1})
	}
	return result.trimSign()
}

func convertToText(t term) (result text, isText bool) {
	switch t := t.(type) {
	case text:
		return t, true
	case starlark.String, starlark.Bytes:
		content := getContent(t.(starlark.Value))
		if len(content) > lengthLimit {
			return result, false
		}
		for index := range len(content) {
			result.symbols = append(result.symbols, symbol{table: content[index : index+1]})
		}
		_, result.isBytes = t.(starlark.Bytes)
		return result, true
	}
	return result, false
}
