package wire

import (
	"slices"
	"testing"
)

func TestDecodeAllSharesOnlyTheResultOfEqualMessages(t *testing.T) {
	messages := [][]byte{{1}, {2}}
	decodeIntegers := func(expected ...int) []int {
		t.Helper()
		values, err := DecodeAll[int](messages)
		if err != nil || !slices.Equal(values, expected) {
			t.Fatalf("DecodeAll returned %v and %v, expected %v", values, err, expected)
		}
		return values
	}
	if first, second := decodeIntegers(1, 2), decodeIntegers(1, 2); &first[0] != &second[0] {
		t.Error("equal messages were decoded twice")
	}
	messages[1][0] = 3
	decodeIntegers(1, 3)
	if _, err := DecodeAll[string](messages); err == nil {
		t.Error("integers were decoded as strings")
	}
}
