// Package sharedtable is the cache through which workers share expensive results. Any entry may be
// lost at any time, and a look-up that fails is a miss.
package sharedtable

import (
	"bytes"
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
)

const (
	stripeCount = 16
	// entryOverheadBytes estimates the memory of an entry apart from its value.
	entryOverheadBytes = 96
)

// Memory is a job.Table of bounded size in this process. Callers must not modify returned values.
type Memory struct {
	generationBytes int64
	stripes         [stripeCount]stripe
}

// stripe approximates LRU with two generations: when the recent one is full, the old one is dropped.
type stripe struct {
	mutex       sync.Mutex
	recent, old generation
	// insertedCount counts the stores of an absent key, and evictedCount the entries that were dropped.
	insertedCount, evictedCount int64
}

// generation interns its values, because many images have the same outcome. Its maps hold no pointers, so
// that the garbage collector skips them.
type generation struct {
	// indexes and indexesByHash map a key and the hash of a value to an index in values.
	indexes       map[digest.Hash]int32
	indexesByHash map[uint64]int32
	values        [][]byte
	byteCount     int64
}

func (g *generation) getValue(key digest.Hash) []byte {
	if index, exists := g.indexes[key]; exists {
		return g.values[index]
	}
	return nil
}

// NewMemory returns an empty table that uses about maximumBytes at most.
func NewMemory(maximumBytes int64) *Memory {
	return &Memory{generationBytes: maximumBytes / stripeCount / 2}
}

func (m *Memory) lockStripe(key digest.Hash) *stripe {
	stripe := &m.stripes[key[len(key)-1]%stripeCount]
	stripe.mutex.Lock()
	return stripe
}

// Exchange implements job.Table. It copies the values, and ignores empty ones.
func (m *Memory) Exchange(_ context.Context, request job.TableRequest) [][]byte {
	for index, key := range request.StoredKeys {
		stripe := m.lockStripe(key)
		stripe.insertEntry(key, request.StoredValues[index], m.generationBytes)
		stripe.mutex.Unlock()
	}
	values := make([][]byte, len(request.Keys))
	for index, key := range request.Keys {
		stripe := m.lockStripe(key)
		if values[index] = stripe.recent.getValue(key); values[index] == nil {
			if values[index] = stripe.old.getValue(key); values[index] != nil {
				stripe.insertEntry(key, values[index], m.generationBytes)
			} else {
				stripe.insertEntry(key, request.DefaultValue, m.generationBytes)
			}
		}
		stripe.mutex.Unlock()
	}
	return values
}

// insertEntry does not retain value, and ignores one that is empty or too large.
func (s *stripe) insertEntry(key digest.Hash, value []byte, generationBytes int64) {
	requiredBytes := int64(len(value)) + 2*entryOverheadBytes
	if len(value) == 0 || requiredBytes > generationBytes {
		return
	}
	recent := &s.recent
	if recent.indexes == nil || recent.byteCount+requiredBytes > generationBytes {
		s.evictedCount += int64(len(s.old.indexes))
		s.old, s.recent = s.recent, generation{indexes: map[digest.Hash]int32{}, indexesByHash: map[uint64]int32{}}
	}
	valueHash := xxh3.Hash(value)
	index, exists := recent.indexesByHash[valueHash]
	if !exists || !bytes.Equal(recent.values[index], value) {
		index = int32(len(recent.values))
		recent.indexesByHash[valueHash], recent.values = index, append(recent.values, bytes.Clone(value))
		recent.byteCount += int64(len(value)) + entryOverheadBytes
	}
	recentCount, oldCount := len(recent.indexes), len(s.old.indexes)
	recent.indexes[key] = index
	if len(recent.indexes) > recentCount {
		recent.byteCount += entryOverheadBytes
		if delete(s.old.indexes, key); len(s.old.indexes) == oldCount {
			s.insertedCount++
		}
	}
}

// getCounts returns the number of keys that were stored while absent, and the number evicted.
func (m *Memory) getCounts() (insertedCount, evictedCount int64) {
	for index := range m.stripes {
		stripe := &m.stripes[index]
		stripe.mutex.Lock()
		insertedCount, evictedCount = insertedCount+stripe.insertedCount, evictedCount+stripe.evictedCount
		stripe.mutex.Unlock()
	}
	return insertedCount, evictedCount
}
