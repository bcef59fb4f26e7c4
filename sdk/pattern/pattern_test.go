package pattern

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShorterPatternIsPrefix(t *testing.T) {
	full := Generate("label", 100)
	for length := range len(full) {
		if !bytes.Equal(Generate("label", length), full[:length]) {
			t.Errorf("the pattern of length %d is not a prefix", length)
		}
	}
	if bytes.Equal(Generate("label2", 100), full) {
		t.Error("two labels gave the same pattern")
	}
}

// The expected values are the first outputs of SplitMix64 with the seed 0.
func TestStreamIsSplitMix64(t *testing.T) {
	for index, expected := range []uint64{0xe220a8397b1dcdaf, 0x6e789e6aa1b965f4} {
		counter := uint64(index + 1)
		if word := computeWord(counter); word != expected || invertWord(word) != counter {
			t.Errorf("word %d is %#x with the inverse %d, expected %#x", counter, word, invertWord(word), expected)
		}
	}
}

func TestFindRunRecognizesUnalignedSlices(t *testing.T) {
	random, stream := rand.New(rand.NewPCG(1, 1)), Generate("stream", 1000)
	for range 5000 {
		start, length, offset := 1+random.IntN(100), 96+random.IntN(300), random.IntN(200)
		// The bytes around the slice differ from the stream, so the slice is the maximal run.
		data := slices.Concat(bytes.Repeat([]byte{^stream[start-1]}, offset), stream[start:start+length], bytes.Repeat([]byte{^stream[start+length]}, random.IntN(20)))
		run, isFound := FindRun(data)
		if !isFound || run.Offset != offset || run.Length != length {
			t.Fatalf("run is %+v, expected offset %d and length %d", run, offset, length)
		}
		regenerated := make([]byte, run.Skip+run.Length)
		Fill(regenerated, run.Counter)
		if !bytes.Equal(regenerated[run.Skip:], stream[start:start+length]) {
			t.Fatalf("run %+v does not regenerate the slice", run)
		}
	}
	if run, isFound := FindRun(make([]byte, 1000)); isFound {
		t.Errorf("found %+v in zeros", run)
	}
}
