package pattern_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
)

func TestClonesAndHashesDependOnlyOnBytes(t *testing.T) {
	const length = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	// The streams cross the end of the counters and the end of a bucket.
	for _, counter := range []uint64{math.MaxUint64 - 5000, 1<<40 - 5000, 77777} {
		unshared := make([]byte, length)
		pattern.Fill(unshared, counter)
		unsharedHash := pattern.HashBytes(unshared[3:])
		stream := pattern.GetStream(counter, length)
		if !bytes.Equal(stream, unshared) || pattern.HashBytes(stream[3:]) != unsharedHash {
			t.Fatalf("counter %d: the stream or its hash differs from that of Fill", counter)
		}
		if inner := pattern.GetStream(counter+6000, 2000); &inner[0] != &stream[6000*pattern.WordSize] {
			t.Errorf("counter %d: a part of a stream is generated again", counter)
		}
		for range 300 {
			start := random.IntN(length)
			end := start + 1 + random.IntN(length-start)
			data := bytes.Clone(stream[start:end])
			clone, hash := pattern.CloneBytes(data), pattern.HashBytes(data)
			if !bytes.Equal(clone, data) || len(data) >= 1024 && &clone[0] != &stream[start] || hash != pattern.HashBytes(stream[start:end]) {
				t.Fatalf("counter %d: the clone from %d to %d is not shared, or has other bytes or another hash", counter, start, end)
			}
			if hash == pattern.HashBytes(data[1:]) || hash == pattern.HashBytes(data[:len(data)-1]) {
				t.Fatalf("counter %d: the bytes from %d to %d have the hash of a shorter slice", counter, start, end)
			}
			data[random.IntN(len(data))] ^= 1
			if clone = pattern.CloneBytes(data); !bytes.Equal(clone, data) || &clone[0] == &data[0] || pattern.HashBytes(data) == hash {
				t.Fatalf("counter %d: a changed byte between %d and %d is lost", counter, start, end)
			}
		}
	}
}
