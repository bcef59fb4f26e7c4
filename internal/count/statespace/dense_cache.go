package statespace

import (
	"math/big"
	"math/bits"
)

// hashKey identifies a set by the sum of the pseudo-random keys of its elements. With 128 bits, the
// probability of any collision among 10^9 keys is below 10^-20.
type hashKey struct{ low, high uint64 }

func mixBits(x uint64) uint64 {
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

func (k hashKey) addKey(other hashKey) hashKey {
	return hashKey{k.low + other.low, k.high + other.high}
}
func (k hashKey) subtractKey(other hashKey) hashKey {
	return hashKey{k.low - other.low, k.high - other.high}
}

// deriveKey returns a key that is unrelated to k and to the keys derived with any other salt.
func (k hashKey) deriveKey(salt uint64) hashKey {
	low := mixBits(k.low + (salt+1)*0x9e3779b97f4a7c15)
	high := mixBits(k.high + bits.RotateLeft64(low, 29) + 0x2545f4914f6cdd1d)
	return hashKey{mixBits(low + high), high}
}

// maxCacheBytes bounds the memory of one cache. A full cache is emptied.
const maxCacheBytes = 512 << 20

type cacheEntry struct {
	key            hashKey
	offset         uint32 // 0 in an unused entry.
	length         int32  // Negative if the count is, as a sum over a factor graph can be.
	cost, hitCount uint32
}

// The cost of an entry is the work that it took, in units of costUnit.
const (
	costUnit = 1 << 12
	maxCost  = 1 << 31
)

// countCache maps the keys of subproblems to their counts. It uses open addressing and holds no
// pointers, so that the garbage collector does not scan it.
type countCache struct {
	entries    []cacheEntry
	entryCount int
	words      []big.Word
	view       big.Int
}

func (c *countCache) clearCounts() {
	c.entries, c.entryCount, c.words = make([]cacheEntry, 256), 0, make([]big.Word, 1, 1024)
}

func (c *countCache) findEntry(key hashKey) *cacheEntry {
	mask := uint64(len(c.entries) - 1)
	for index := key.low & mask; ; index = (index + 1) & mask {
		if entry := &c.entries[index]; entry.offset == 0 || entry.key == key {
			return entry
		}
	}
}

// getCount returns a read-only count that is valid until the next call, or nil.
func (c *countCache) getCount(key hashKey) *big.Int {
	entry := c.findEntry(key)
	if entry.offset == 0 {
		return nil
	}
	entry.hitCount++
	return c.getValue(entry)
}

func (c *countCache) getValue(entry *cacheEntry) *big.Int {
	if entry.length < 0 {
		return c.view.Neg(c.view.SetBits(c.words[entry.offset:][:-entry.length]))
	}
	return c.view.SetBits(c.words[entry.offset:][:entry.length])
}

func (c *countCache) putCount(key hashKey, count *big.Int, cost uint32) {
	if 8*len(c.words)+32*len(c.entries) > maxCacheBytes/2 {
		c.clearCounts() // Growth holds the old and the new arrays at once.
	}
	if c.entryCount++; 2*c.entryCount > len(c.entries) {
		previous := c.entries
		c.entries = make([]cacheEntry, 2*len(previous))
		for _, entry := range previous {
			if entry.offset != 0 {
				*c.findEntry(entry.key) = entry
			}
		}
	}
	*c.findEntry(key) = cacheEntry{key, uint32(len(c.words)), int32(count.Sign() * len(count.Bits())), cost, 0}
	c.words = append(c.words, count.Bits()...)
}
