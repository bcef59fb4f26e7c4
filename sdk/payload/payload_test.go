package payload_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/payload"
)

// generatePayload returns a random payload, and its bytes from an independent computation.
func generatePayload(random *rand.Rand, depth int) (payload.Payload, []byte) {
	data := make([]byte, random.IntN([]int{3, 40, 20000}[random.IntN(3)]))
	var p payload.Payload
	switch kind := random.IntN(4 + 3*min(depth, 1)); kind {
	case 0:
		for index := range data {
			data[index] = byte(random.Uint32())
		}
		p = payload.FromString(string(data))
	case 1:
		p = payload.FromZeros(len(data))
	case 2, 3:
		counter := uint64(random.IntN(2000) - 1000) // The stream is cyclic.
		pattern.Fill(data, counter)
		if p = payload.FromPattern(counter, len(data)); kind == 3 {
			p = payload.FromBytes(slices.Clone(data))
		}
	default:
		parts := make([]payload.Payload, random.IntN(5))
		data = nil
		for index := range parts {
			part, partData := generatePayload(random, depth-1)
			parts[index] = part
			data = append(data, partData...)
		}
		p = payload.Concatenate(parts...)
	}
	if random.IntN(2) == 0 {
		return p, data
	}
	start := random.IntN(len(data) + 1)
	end := start + random.IntN(len(data)-start+1)
	return p.Slice(start, end), data[start:end]
}

// redividePayload returns the bytes of p in other ranges, of which some are copies.
func redividePayload(random *rand.Rand, p payload.Payload) payload.Payload {
	var parts []payload.Payload
	for start := 0; start < p.GetLength(); {
		end := min(p.GetLength(), start+1+random.IntN(9000))
		part := p.Slice(start, end)
		if random.IntN(2) == 0 {
			part = payload.FromBytes(slices.Clone(part.GetBytes()))
		}
		parts = append(parts, part)
		start = end
	}
	return payload.Concatenate(parts...)
}

func TestPayloadsAgreeWithPlainBytes(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		p, expected := generatePayload(random, 3)
		if p.GetLength() != len(expected) || !bytes.Equal(p.GetBytes(), expected) || !p.EqualsBytes(expected) {
			t.Fatalf("seed %d: the payload of %d bytes differs from the expected %d bytes", seed, p.GetLength(), len(expected))
		}
		for _, same := range []payload.Payload{redividePayload(random, p), payload.FromBytes(expected)} {
			if !p.Equal(same) || !same.Equal(p) || p.ComputeDigest() != same.ComputeDigest() {
				t.Fatalf("seed %d: another division of the same bytes is unequal, or has another digest", seed)
			}
		}
		other, otherData := generatePayload(random, 0)
		length := min(len(expected), len(otherData))
		first, second := p.Slice(0, length), other.Slice(0, length)
		isEqual := bytes.Equal(expected[:length], otherData[:length])
		if first.Equal(second) != isEqual || (first.ComputeDigest() == second.ComputeDigest()) != isEqual {
			t.Fatalf("seed %d: the comparison or the digests disagree with bytes.Equal, which returns %t", seed, isEqual)
		}
	}
}

func TestEachChangedByteIsDetected(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 1))
		p, data := generatePayload(random, 2)
		if len(data) == 0 {
			continue
		}
		index := random.IntN(len(data))
		changed := payload.Concatenate(p.Slice(0, index), payload.FromBytes([]byte{data[index] ^ 1}), p.Slice(index+1, len(data)))
		for _, different := range []payload.Payload{changed, p.Slice(0, index)} {
			if p.Equal(different) || different.EqualsBytes(data) || p.ComputeDigest() == different.ComputeDigest() {
				t.Fatalf("seed %d: a difference at index %d of %d bytes is not detected", seed, index, len(data))
			}
		}
	}
}

func TestReadAtFollowsTheContractOfReaderAt(t *testing.T) {
	for seed := range uint64(20) {
		p, expected := generatePayload(rand.New(rand.NewPCG(seed, 2)), 2)
		if err := iotest.TestReader(io.NewSectionReader(p, 0, int64(len(expected))), expected); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if length, err := p.ReadAt(make([]byte, 1), int64(len(expected))+1); length != 0 || err != io.EOF { //nolint:errorlint // io.ReaderAt returns io.EOF itself.
			t.Fatalf("seed %d: a read beyond the end returns %d and %v, expected 0 and io.EOF", seed, length, err)
		}
	}
}

func TestLongRangesAreNotRead(t *testing.T) {
	const length = 1 << 50
	stream := payload.FromPattern(7, length)
	first := payload.Concatenate(stream.Slice(3, length), payload.FromZeros(length))
	second := payload.Concatenate(stream.Slice(3, 80), payload.FromPattern(17, length-80), payload.FromZeros(5), payload.FromZeros(length-5))
	if !first.Equal(second) || first.ComputeDigest() != second.ComputeDigest() {
		t.Error("two divisions of the same ranges are unequal, or have different digests")
	}
	ranges := slices.Collect(payload.Concatenate(stream.Slice(3, 80), stream.Slice(80, 99)).IterateRanges())
	if len(ranges) != 1 || ranges[0].Counter != 7 || ranges[0].Skip != 3 || ranges[0].Length != 96 {
		t.Errorf("adjacent slices give the ranges %+v, expected one", ranges)
	}
}

func TestBlobIsNotHashedAgain(t *testing.T) {
	declared := payload.Digest{1}
	if actual := payload.FromBlob([]byte("content"), declared).ComputeDigest(); actual != declared {
		t.Errorf("the digest is %x, expected the declared %x", actual, declared)
	}
}

func TestOverlayAgreesWithCopies(t *testing.T) {
	const size = 60000
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 3))
		file := make([]byte, size)
		extents := make([]payload.Extent, random.IntN(8))
		for index := range extents {
			p, data := generatePayload(random, 1)
			extents[index] = payload.Extent{Offset: random.IntN(size), Payload: p}
			copy(file[extents[index].Offset:], data)
		}
		start := random.IntN(size)
		end := start + random.IntN(size-start+1)
		if !payload.Overlay(start, end, extents).EqualsBytes(file[start:end]) {
			t.Fatalf("seed %d: the bytes from %d to %d differ from those of the copies", seed, start, end)
		}
	}
}

func TestReusedBufferHasZeros(t *testing.T) {
	for _, length := range []int{0, 5000, 4100, 6000, 5500} {
		buffer := payload.AcquireBuffer(length)
		if !payload.FromZeros(length).EqualsBytes(buffer.Bytes) {
			t.Fatalf("the buffer does not have %d zeros", length)
		}
		payload.FromPattern(1, length).CopyTo(buffer.Bytes)
		buffer.Release()
	}
}

func TestAllocationsOfAnArenaAreDisjoint(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for _, arena := range []*payload.Arena{nil, new(payload.Arena), new(payload.Arena)} {
		allocations := make([][]byte, 200) // They exceed the limit of an arena.
		for index := range allocations {
			allocations[index] = arena.Allocate(random.IntN(1 << (13 + index%10)))
			payload.FromPattern(uint64(index), cap(allocations[index])).CopyTo(allocations[index][:cap(allocations[index])])
		}
		for index, data := range allocations {
			if !payload.FromPattern(uint64(index), len(data)).EqualsBytes(data) {
				t.Fatalf("another allocation has overwritten number %d", index)
			}
		}
		if arena != nil {
			arena.Release()
		}
	}
}
