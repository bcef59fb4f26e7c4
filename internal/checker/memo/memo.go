// Package memo stores the results of a deterministic program by what it has read, in the table that workers share.
//
// An entry has the accesses of one run, the hash of each one's result, and the value that the run has produced. It is valid for every
// image in which all those accesses have those results, and a look-up returns a value only after that comparison.
//
// The entries form a trie with compressed paths. If an image differs from an entry at some access, the next candidate is stored under
// the hash of the accesses and results up to that one. A program whose next access depends only on the earlier results therefore finds
// any matching run, in one request per branch. The order of a threaded program's accesses is not causal, which can only cause a miss.
package memo

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
)

const (
	// maxEntryLength bounds an encoded entry, and maxCachedLength those that a Trie keeps in memory.
	maxEntryLength, maxCachedLength = 512 << 10, 32 << 20
	// minPollInterval is the first pause between two look-ups of a claimed key. Later ones take an eighth of the time so far.
	minPollInterval = 2 * time.Millisecond
)

// Run is what a program has read, and what it has produced from that.
type Run[Value any] struct {
	Accesses []image.Access
	Value    Value
}

// entry is the value of one key.
type entry[Value any] struct {
	Run Run[Value]
	// Hashes is the concatenation of an image.ObservationHash for each access.
	Hashes []byte
}

const hashLength = len(image.ObservationHash{})

// Trie is one process's view of the entries under one root. It is not safe for concurrent use.
type Trie[Value any] struct {
	table job.Table
	root  digest.Hash
	// cached holds decoded entries, whose encodings have cachedLength bytes.
	cached       map[digest.Hash]*entry[Value]
	cachedLength int
}

// NewTrie returns the trie of the runs that root identifies. root must cover all that they depend on, apart from their accesses.
func NewTrie[Value any](table job.Table, root digest.Hash) *Trie[Value] {
	return &Trie[Value]{table: table, root: root, cached: map[digest.Hash]*entry[Value]{}}
}

// Cursor is the position of one image in a Trie.
type Cursor[Value any] struct {
	trie         *Trie[Value]
	observations *image.Observations
	// key is the first one on the image's path that is not known to hold another run.
	key       digest.Hash
	isVisited map[digest.Hash]bool
}

// NewCursor returns a cursor at the root of t.
func (t *Trie[Value]) NewCursor(observations *image.Observations) *Cursor[Value] {
	return &Cursor[Value]{trie: t, observations: observations, key: t.root, isVisited: map[digest.Hash]bool{}}
}

// FindRun returns a run whose accesses have the same results in the image, or nil. The caller must not modify it.
func (c *Cursor[Value]) FindRun(ctx context.Context) *Run[Value] { return c.findRunOrStore(ctx, nil) }

// AwaitRun is FindRun, but after a miss it claims the run. If another process has claimed it, it first waits for that, until the
// call or the claim is older than timeout. The owner of an old claim may have been killed.
func (c *Cursor[Value]) AwaitRun(ctx context.Context, timeout time.Duration) *Run[Value] {
	start := time.Now()
	for {
		if match := c.FindRun(ctx); match != nil {
			return match
		}
		claimTime, isClaimed := c.claimKey(ctx)
		elapsed := time.Since(start)
		if !isClaimed || max(elapsed, time.Since(claimTime)) >= timeout || ctx.Err() != nil {
			return nil
		}
		time.Sleep(max(elapsed/8, minPollInterval))
	}
}

// claimKey claims c.key, unless it returns the time of an earlier claim. A wrong clock only causes a repeated run or a wait.
func (c *Cursor[Value]) claimKey(ctx context.Context) (claimTime time.Time, isClaimed bool) {
	request := job.TableRequest{
		Keys:         []digest.Hash{digest.HashBytes(slices.Concat([]byte("claim"), c.key[:]))},
		DefaultValue: codec.MustMarshal(time.Now().UnixNano()),
	}
	var nanoseconds int64
	err := codec.Unmarshal(c.trie.table.Exchange(ctx, request)[0], &nanoseconds)
	return time.Unix(0, nanoseconds), err == nil
}

// StoreRun adds a run on the image. It replaces no entry, and retains run.
func (c *Cursor[Value]) StoreRun(ctx context.Context, run Run[Value]) {
	added := &entry[Value]{Run: run}
	for _, access := range run.Accesses {
		hash := c.observations.HashAccess(access)
		added.Hashes = append(added.Hashes, hash[:]...)
	}
	encoded := codec.MustMarshal(added)
	if len(encoded) <= maxEntryLength && c.findRunOrStore(ctx, encoded) == nil {
		c.trie.cacheEntry(c.key, added, len(encoded))
	}
}

// findRunOrStore advances to an entry that matches the image, or else to a key without an entry, which receives defaultValue.
func (c *Cursor[Value]) findRunOrStore(ctx context.Context, defaultValue []byte) *Run[Value] {
	for {
		candidate := c.trie.loadEntry(ctx, c.key, defaultValue)
		if candidate == nil {
			return nil
		}
		prefix := c.findDifferingPrefix(candidate)
		if prefix == nil {
			return &candidate.Run
		}
		c.isVisited[c.key] = true
		c.key = digest.HashBytes(slices.Concat(c.trie.root[:], prefix))
		for c.isVisited[c.key] { // Accesses in no causal order can lead back to an earlier key.
			c.key = digest.HashBytes(c.key[:])
		}
	}
}

// findDifferingPrefix returns the image's hashes for the accesses of candidate up to the first with another result, or nil if none has one.
func (c *Cursor[Value]) findDifferingPrefix(candidate *entry[Value]) []byte {
	for index, access := range candidate.Run.Accesses {
		offset := index * hashLength
		if hash := c.observations.HashAccess(access); hash != image.ObservationHash(candidate.Hashes[offset:]) {
			return slices.Concat(candidate.Hashes[:offset], hash[:])
		}
	}
	return nil
}

// loadEntry returns nil if key has no valid entry. An absent key then receives defaultValue.
func (t *Trie[Value]) loadEntry(ctx context.Context, key digest.Hash, defaultValue []byte) *entry[Value] {
	if known := t.cached[key]; known != nil {
		return known
	}
	encoded := t.table.Exchange(ctx, job.TableRequest{Keys: []digest.Hash{key}, DefaultValue: defaultValue})[0]
	loaded := new(entry[Value])
	if codec.Unmarshal(encoded, loaded) != nil || len(loaded.Hashes) != hashLength*len(loaded.Run.Accesses) {
		return nil
	}
	t.cacheEntry(key, loaded, len(encoded))
	return loaded
}

func (t *Trie[Value]) cacheEntry(key digest.Hash, added *entry[Value], encodedLength int) {
	if t.cachedLength > maxCachedLength {
		clear(t.cached)
		t.cachedLength = 0
	}
	t.cached[key] = added
	t.cachedLength += encodedLength
}
