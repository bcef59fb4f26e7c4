package pattern

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
)

func TestPagedStreamEqualsFillAfterEvictions(t *testing.T) {
	const counter, length = 1<<64 - 1000, 3*frameCount*blockSize + 5
	stream := getPagedStream(counter, length, true)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2 * frameCount {
				offset := random.IntN(length/WordSize) * WordSize
				expected := make([]byte, min(random.IntN(blockSize), length-offset))
				if Fill(expected, counter+uint64(offset/WordSize)); !bytes.HasPrefix(stream[offset:], expected) {
					t.Errorf("the %d bytes at offset %d differ from the stream", len(expected), offset)
					return
				}
			}
		})
	}
	group.Wait()
	if prefix := getPagedStream(counter, 10, false); &prefix[0] != &stream[0] {
		t.Error("a prefix of a paged stream has another address")
	}
}

func TestOtherFaultStillPanics(t *testing.T) {
	getPagedStream(1, blockSize, true)
	defer func() {
		if _, isRuntimeError := recover().(runtime.Error); !isRuntimeError {
			t.Error("the dereference of nil did not raise a runtime.Error")
		}
	}()
	var pointer *pagerState
	t.Log(pointer.nextFrame)
}

func BenchmarkPagedStream(b *testing.B) {
	stream, buffer := getPagedStream(2, 1<<30, true), make([]byte, blockSize)
	b.SetBytes(blockSize)
	for offset := 0; b.Loop(); offset = (offset + blockSize) % len(stream) {
		copy(buffer, stream[offset:])
	}
}
