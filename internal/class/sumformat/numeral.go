package sumformat

import (
	"math/big"
	"slices"
	"strings"
)

// numeral is one case of the digits of an integer: its sign, the leading digits that all its values share, and the number of the others.
type numeral struct {
	isNegative    bool
	leading       string
	variableCount int
}

// findBounds returns bounds of n, a term over w.
func findBounds(w *word, n integer) (minimum, maximum *big.Int) {
	minimum, maximum = new(big.Int), new(big.Int)
	for position, current := range n {
		weight := new(big.Int).Lsh(big.NewInt(1), uint(position))
		if position == len(n)-1 {
			weight.Neg(weight)
		}
		if current == oneBit || current.index >= 0 && weight.Sign() < 0 {
			minimum.Add(minimum, weight)
		}
		if current == oneBit || current.index >= 0 && weight.Sign() > 0 {
			maximum.Add(maximum, weight)
		}
	}
	if w.addend != nil && slices.Equal(n, newSumBits(w.operand, w.addend)) {
		minimum, maximum = findBounds(w.parent, w.operand)
		return minimum.Add(minimum, w.addend), maximum.Add(maximum, w.addend)
	}
	return minimum, maximum
}

// listNumerals returns the cases of the digits of n, a term over w.
func listNumerals(w *word, n integer, base int) (numerals []numeral) {
	minimum, maximum := findBounds(w, n)
	addRange := func(isNegative bool, low, high *big.Int) {
		first, last := low.Text(base), high.Text(base)
		sharedCount := 0
		for len(first) == len(last) && sharedCount < len(first)-1 && first[sharedCount] == last[sharedCount] {
			sharedCount++
		}
		for count := len(first); count <= len(last); count++ {
			numerals = append(numerals, numeral{isNegative, first[:sharedCount], count - sharedCount})
		}
	}
	if maximum.Sign() >= 0 {
		addRange(false, slices.MaxFunc([]*big.Int{minimum, new(big.Int)}, (*big.Int).Cmp), maximum)
	}
	if minimum.Sign() < 0 {
		addRange(true, slices.MaxFunc([]*big.Int{new(big.Int).Neg(maximum), big.NewInt(1)}, (*big.Int).Cmp), new(big.Int).Neg(minimum))
	}
	return numerals
}

// buildText returns the text of n with the digits of table.
func (n numeral) buildText(table string) (result text) {
	if n.isNegative {
		result.symbols = []symbol{{table: "-"}}
	}
	for _, digit := range n.leading {
		bits := make([]bit, digitWidth)
		for position := range bits {
			bits[position] = bit{-1, strings.IndexRune(hexadecimalDigits, digit)>>position&1 == 1}
		}
		result.symbols = append(result.symbols, symbol{table, bits})
	}
	result.symbols = append(result.symbols, newDigits(n.variableCount, table).symbols...)
	return result
}
