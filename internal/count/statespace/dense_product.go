package statespace

import (
	"math/big"
	"math/bits"
)

// weight is an integer in the form that a product multiplies by fastest.
type weight struct {
	value *big.Int
	// Unless large is set, value is odd << shift.
	odd   uint64
	shift uint
	large bool
}

func newWeight(value *big.Int) weight {
	shift := value.TrailingZeroBits()
	switch {
	case value.IsUint64():
		return weight{value: value, odd: value.Uint64() >> shift, shift: shift}
	case value.Sign() > 0 && uint(value.BitLen())-shift <= 64:
		return weight{value: value, odd: new(big.Int).Rsh(value, shift).Uint64(), shift: shift}
	}
	return weight{value: value, large: true}
}

func (w *weight) isZero() bool { return w.odd == 0 && !w.large }

func (w *weight) isOne() bool { return w.odd == 1 && w.shift == 0 }

// product accumulates factors and reuses its memory. Its value is large * small << shift.
type product struct {
	large, spare, operand big.Int
	hasLarge              bool
	small                 uint64
	shift                 uint
}

func (p *product) clearFactors() { p.hasLarge, p.small, p.shift = false, 1, 0 }

func (p *product) multiplyLarge(factor *big.Int) {
	if !p.hasLarge {
		p.hasLarge = true
		p.large.Set(factor)
		return
	}
	p.spare.Mul(&p.large, factor)
	p.large, p.spare = p.spare, p.large
}

func (p *product) multiplySmall(factor uint64) {
	if factor != 0 {
		shift := uint(bits.TrailingZeros64(factor))
		factor, p.shift = factor>>shift, p.shift+shift
	}
	high, low := bits.Mul64(p.small, factor)
	if high != 0 {
		p.multiplyLarge(p.operand.SetUint64(p.small))
		low = factor
	}
	p.small = low
}

func (p *product) multiplyBy(factor *big.Int) {
	if factor.IsUint64() {
		p.multiplySmall(factor.Uint64())
	} else {
		p.multiplyLarge(factor)
	}
}

func (p *product) multiplyWeight(factor *weight) {
	if factor.large {
		p.multiplyLarge(factor.value)
		return
	}
	p.shift += factor.shift
	p.multiplySmall(factor.odd)
}

// getValue returns the product in memory that the next call of any method overwrites.
func (p *product) getValue() *big.Int {
	if p.small != 1 || !p.hasLarge {
		p.multiplyLarge(p.operand.SetUint64(p.small))
	}
	if p.shift != 0 {
		p.large.Lsh(&p.large, p.shift)
	}
	p.small, p.shift = 1, 0
	return &p.large
}
