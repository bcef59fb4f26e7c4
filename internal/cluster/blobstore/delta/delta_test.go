package delta

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"lakemoor.example/crashcut/test/testutil"
)

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func TestDeltaRestoresEditedContent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for seed := range byte(100) {
		base := slices.Concat(generateContent(seed, random.IntN(1<<random.IntN(21))), make([]byte, random.IntN(2)*50_000))
		content, editCount := slices.Clone(base), random.IntN(5)
		for range editCount {
			start := random.IntN(len(content) + 1)
			content = slices.Replace(content, start, min(start+random.IntN(100), len(content)), generateContent(^seed, random.IntN(100))...)
		}
		baseChunks := testutil.RequireValue(ListChunks(bytes.NewReader(base)))(t)
		chunks := testutil.RequireValue(ListChunks(iotest.HalfReader(bytes.NewReader(content))))(t)
		encoded, literalByteCount := EncodeDelta(baseChunks, chunks, bytes.NewReader(content))
		restored := testutil.RequireValue(io.ReadAll(testutil.RequireValue(ApplyDelta(bytes.NewReader(base), encoded))(t)))(t)
		if !bytes.Equal(restored, content) || literalByteCount > int64(editCount)*3*maximumChunkBytes {
			t.Fatalf("seed %d: %d of %d bytes restored from %d literal bytes, after %d edits",
				seed, len(restored), len(content), literalByteCount, editCount)
		}
	}
}

func TestMalformedDeltaIsRejected(t *testing.T) {
	for _, encoded := range []string{"", "\xff\xff\xff\xff", "\x01\x00\x00\x00short", "\x01\x00\x00\x00" + strings.Repeat("\xfe", 16)} {
		if _, err := ApplyDelta(strings.NewReader("base"), strings.NewReader(encoded)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q: error is %v, expected %v", encoded, err, ErrInvalid)
		}
	}
}

func BenchmarkListChunks(b *testing.B) {
	content := generateContent(0, 32<<20)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		if _, err := ListChunks(bytes.NewReader(content)); err != nil {
			b.Fatal(err)
		}
	}
}
