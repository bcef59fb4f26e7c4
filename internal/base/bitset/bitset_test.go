package bitset

import (
	"slices"
	"testing"
)

func TestBinaryOperationsIgnoreTheWordsBeyondTheShorterOperand(t *testing.T) {
	for name, c := range map[string]struct {
		apply    func(s, other Set[int])
		expected uint64
	}{"AddAll": {Set[int].AddAll, 7}, "Intersect": {Set[int].Intersect, 1}, "Subtract": {Set[int].Subtract, 2}} {
		long, short := Set[int]{3, 9}, Set[int]{3}
		c.apply(long, Set[int]{5})
		c.apply(short, Set[int]{5, 9})
		if !slices.Equal(long, Set[int]{c.expected, 9}) || !slices.Equal(short, Set[int]{c.expected}) {
			t.Errorf("%s gives %v and %v, expected the first word %d", name, long, short, c.expected)
		}
	}
}
