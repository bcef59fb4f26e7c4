package sumformat

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/checksum"
)

func TestPaddedAndSignedNumeralsAreInverted(t *testing.T) {
	type step struct {
		operator syntax.Token
		constant int64
	}
	for _, test := range []struct {
		steps        []step
		template     string
		droppedCount int
		isInjective  bool
	}{
		{[]step{{syntax.PLUS, 1 << 32}}, "%x", 1, true},
		{[]step{{syntax.PIPE, 0xab << 32}}, "%X", 2, true},
		{[]step{{syntax.PLUS, 10_000_000_000}}, "%d", 1, true},
		{[]step{{syntax.PIPE, 1 << 33}}, "%o", 1, true},
		{[]step{{syntax.CIRCUMFLEX, 1 << 31}, {syntax.MINUS, 1 << 31}}, "%d", 0, true},
		{[]step{{syntax.MINUS, 1 << 40}}, "%x", 0, true},
		{[]step{{syntax.PLUS, 1 << 32}}, "%x", 2, false},
		{[]step{{syntax.PLUS, 1 << 32}}, "%d", 1, false},
		{[]step{{syntax.MINUS, 1 << 31}}, "%d", 1, false},
	} {
		var cache Cache
		format := cache.GetPlainFormat(checksum.CRC32)
		getOperand := func() starlark.Value { return reference{nil, format} }
		applyBinary := func(operator syntax.Token, left, right starlark.Value) {
			format = cache.DeriveFormat(operator.String(), starlark.Tuple{left, right}, func(operands []starlark.Value) (starlark.Value, error) {
				return starlark.Binary(operator, operands[0], operands[1])
			})
		}
		for _, current := range test.steps {
			applyBinary(current.operator, getOperand(), starlark.MakeInt64(current.constant))
		}
		applyBinary(syntax.PERCENT, starlark.String(test.template), getOperand())
		format = cache.DeriveFormat("slice", starlark.Tuple{getOperand(), starlark.None}, func(operands []starlark.Value) (starlark.Value, error) {
			return operands[0].(starlark.Sliceable).Slice(test.droppedCount, starlark.Len(operands[0]), 1), nil
		})
		if format.IsInjective != test.isInjective {
			t.Errorf("%+v: IsInjective is %t", test, format.IsInjective)
		}
		random := rand.New(rand.NewPCG(1, 1))
		for index := 0; index < 300 && format.IsInjective; index++ {
			sum := checksum.NewCRCSum(random.Uint32()>>random.IntN(33) ^ []uint32{0, 1 << 31, 1<<32 - 1}[index%3])
			stored := format.EncodeSum(sum)
			if sums, _ := format.DecodeValue(stored); !slices.Equal(sums, []checksum.Sum{sum}) ||
				starlark.Len(stored) < format.MinimumLength || starlark.Len(stored) > format.MaximumLength {
				t.Fatalf("%+v: %v is decoded to %x, expected %x, or its length is out of bounds", test, stored, sums, sum)
			}
		}
	}
}
