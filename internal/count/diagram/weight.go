package diagram

import (
	"math/big"
	"math/bits"
)

// Weight is an integer of any size in one Table. Equal integers are equal Weights. An integer of up to smallBitCount bits
// is its own Weight; the magnitude of any other is firstLarge plus an index in Table.largeValues.
type Weight int64

const (
	smallBitCount        = 61
	firstLarge    Weight = 1 << smallBitCount
)

func (w Weight) getMagnitude() Weight { return max(w, -w) }

func (w Weight) isSmall() bool { return w.getMagnitude() < firstLarge }

// NewWeight returns the Weight of value.
func (t *Table) NewWeight(value *big.Int) Weight {
	if value.BitLen() <= smallBitCount {
		return Weight(value.Int64())
	}
	wordCount := int64(len(value.Bits()))
	t.Work += largeWeightWork + wordCount*(largeWordWork+wordCount/4)
	key := string(value.Bytes())
	magnitude, exists := t.largeWeights[key]
	if !exists {
		magnitude = firstLarge + Weight(len(t.largeValues))
		t.largeWeights[key], t.largeValues = magnitude, append(t.largeValues, new(big.Int).Abs(value))
	}
	return magnitude * Weight(value.Sign())
}

// GetInteger sets result to the value of w, and returns it.
func (t *Table) GetInteger(result *big.Int, w Weight) *big.Int {
	switch {
	case w.isSmall():
		return result.SetInt64(int64(w))
	case w < 0:
		return result.Neg(t.largeValues[-w-firstLarge])
	}
	return result.Set(t.largeValues[w-firstLarge])
}

func (t *Table) computeLarge(operation func(result, a, b *big.Int) *big.Int, a, b Weight) Weight {
	t.Work += largeWeightWork
	return t.NewWeight(operation(&t.scratch[0], t.GetInteger(&t.scratch[1], a), t.GetInteger(&t.scratch[2], b)))
}

func (t *Table) multiplyWeights(a, b Weight) Weight {
	high, low := bits.Mul64(uint64(a.getMagnitude()), uint64(b.getMagnitude()))
	if high == 0 && low < uint64(firstLarge) || a.getMagnitude() == 1 || b.getMagnitude() == 1 {
		return a * b
	}
	return t.computeLarge((*big.Int).Mul, a, b)
}

func (t *Table) addWeights(a, b Weight) Weight {
	if a.isSmall() && b.isSmall() && (a + b).isSmall() {
		return a + b
	}
	return t.computeLarge((*big.Int).Add, a, b)
}

// divideWeights requires that b divides a.
func (t *Table) divideWeights(a, b Weight) Weight {
	if a == 0 || b == 1 {
		return a
	}
	if a.isSmall() || b == -1 || a.getMagnitude() == b.getMagnitude() {
		return a / b
	}
	return t.computeLarge((*big.Int).Quo, a, b)
}

// findCommonDivisor returns the greatest common divisor of a and b.
func (t *Table) findCommonDivisor(a, b Weight) Weight {
	a, b = max(a.getMagnitude(), b.getMagnitude()), min(a.getMagnitude(), b.getMagnitude())
	switch {
	case b == 0:
		return a
	case b == 1 || a == b:
		return b
	case !a.isSmall():
		return t.computeLarge(func(result, x, y *big.Int) *big.Int {
			t.Work += int64(len(y.Bits()) * (divisorWordWork + 4*len(x.Bits())))
			return result.GCD(nil, nil, x, y)
		}, a, b)
	}
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
