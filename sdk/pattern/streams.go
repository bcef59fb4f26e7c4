package pattern

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"unsafe"
	"weak"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/heap"
)

const (
	// minimumStreamLength is the length below which generating bytes costs less than indexing them.
	minimumStreamLength = 16 << 10
	// minimumSharedLength is the length below which copying or hashing bytes costs less than locating them.
	minimumSharedLength = 1 << 10
	// bucketShift selects the number of consecutive counters that share a bucket of a streamIndex.
	bucketShift = 20
)

// stream is an immutable slice of the stream that starts at the word of counter. It does not keep its memory alive.
type stream struct {
	counter   uint64
	length    int
	firstByte weak.Pointer[byte]
}

// streamIndex finds the results of GetStream that are still in memory. Each is in the bucket of each of its counters.
type streamIndex struct {
	mutex   sync.Mutex
	buckets map[uint64][]stream
}

var streams = streamIndex{buckets: map[uint64][]stream{}}

// updateBuckets replaces each bucket of s by the result of update, and deletes the empty ones.
func (x *streamIndex) updateBuckets(s stream, update func([]stream) []stream) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	first := s.counter >> bucketShift << bucketShift
	for distance := uint64(0); distance <= s.counter-first+uint64(s.length/WordSize); distance += 1 << bucketShift {
		key := (first + distance) >> bucketShift
		x.buckets[key] = update(x.buckets[key])
		if len(x.buckets[key]) == 0 {
			delete(x.buckets, key)
		}
	}
}

func (x *streamIndex) addStream(counter uint64, data []byte) {
	added := stream{counter, len(data), weak.Make(&data[0])}
	x.updateBuckets(added, func(bucket []stream) []stream { return append(bucket, added) })
	runtime.AddCleanup(&data[0], x.removeStream, added)
}

func (x *streamIndex) removeStream(removed stream) {
	x.updateBuckets(removed, func(bucket []stream) []stream {
		return slices.DeleteFunc(bucket, func(s stream) bool { return s == removed })
	})
}

// findBytes returns the length bytes that start skip bytes into the word of counter, or nil if no stream has them all.
func (x *streamIndex) findBytes(counter uint64, skip, length int) []byte {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, s := range x.buckets[counter>>bucketShift] {
		wordCount := counter - s.counter
		if wordCount > uint64(s.length/WordSize) {
			continue
		}
		start := int(wordCount)*WordSize + skip
		if start+length > s.length {
			continue
		}
		if firstByte := s.firstByte.Value(); firstByte != nil {
			return unsafe.Slice(firstByte, s.length)[start:][:length:length]
		}
	}
	return nil
}

// GetStream returns length immutable bytes of the stream, starting at the word of counter. It does not generate
// those that are still in memory.
func GetStream(counter uint64, length int) []byte {
	if length >= minimumSharedLength {
		if known := streams.findBytes(counter, 0, length); known != nil {
			return known
		}
	}
	data := heap.AllocateUninitialized(length)
	heap.AdviseHugePages(data)
	Fill(data, counter)
	if length >= minimumStreamLength {
		streams.addStream(counter, data)
	}
	return data
}

// findShared returns a slice of a result of GetStream that equals data, or nil. It reads only the start of data if that is such a slice.
func findShared(data []byte, start Run) []byte {
	if known := streams.findBytes(start.Counter, start.Skip, len(data)); bytes.Equal(known, data) {
		return known
	}
	return nil
}

// CloneBytes returns an immutable slice that equals data. It copies data only if no result of GetStream that is still in memory
// has those bytes.
func CloneBytes(data []byte) []byte {
	if len(data) >= minimumSharedLength {
		if start, isFound := locateStart(data); isFound {
			if known := findShared(data, start); known != nil {
				return known
			}
		}
	}
	return bytes.Clone(data)
}

// HashBytes returns a hash that depends only on the bytes of data. It hashes a slice of the stream by its position, and so
// takes constant time for a slice of a result of GetStream.
func HashBytes(data []byte) xxh3.Uint128 {
	if len(data) < minimumSharedLength {
		return xxh3.Hash128(data)
	}
	start, isFound := locateStart(data)
	if !isFound || findShared(data, start) == nil && extendPrefixRun(data, start).Length < len(data) {
		return xxh3.Hash128(data)
	}
	var position [2 * WordSize]byte
	binary.LittleEndian.PutUint64(position[:], start.Counter)
	binary.LittleEndian.PutUint64(position[WordSize:], uint64(len(data)*WordSize+start.Skip))
	return xxh3.Hash128Seed(position[:], 1)
}

// HashString is HashBytes for a string.
func HashString(text string) xxh3.Uint128 {
	return HashBytes(unsafe.Slice(unsafe.StringData(text), len(text)))
}
