package blobstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

const encodedSuffix = ".zst"

// CacheConfig configures the blob cache of one worker.
type CacheConfig struct {
	// Directory is emptied when the cache is created.
	Directory string
	// MaximumBytes bounds the files of the cache, except while the blobs in use alone exceed it.
	MaximumBytes int64
	Credential   *credentials.Credential
	// GetCoordinators and GetLeader are those of Client.
	GetCoordinators func() []string
	GetLeader       func() string
	// PeerAddress is where other workers reach this cache's handler.
	PeerAddress string
	// Incarnation is the worker's api.WorkerState.Incarnation.
	Incarnation uint64
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Cache keeps the most recently used blobs as local files, and serves them to other workers.
type Cache struct {
	config     CacheConfig
	client     *Client
	peerClient *http.Client
	metrics    cacheMetrics

	mutex         sync.Mutex
	entries       map[digest.Hash]*cacheEntry
	byteCount     int64
	downloadCount uint64
}

type cacheEntry struct {
	// loaded is closed when the files exist or err is set. A failed entry leaves Cache.entries.
	loaded chan struct{}
	err    error
	// encoded has the blob as it was received, unless it is smaller than minimumSharedBytes.
	encoded *relay
	// info describes the content file as it was written. It is nil until then.
	info fs.FileInfo
	// checksum is that of the verified content.
	checksum  xxh3.Uint128
	byteCount int64
	userCount int
	usedAt    time.Time
}

// NewCache creates an empty cache.
func NewCache(config CacheConfig) (*Cache, error) {
	if err := errors.Join(os.RemoveAll(config.Directory), os.MkdirAll(config.Directory, 0o700)); err != nil {
		return nil, err
	}
	client := NewClient(config.Credential)
	client.GetCoordinators, client.GetLeader = config.GetCoordinators, config.GetLeader
	return &Cache{config: config, client: client, peerClient: config.Credential.NewHTTPClient(credentials.Worker),
		metrics: newCacheMetrics(config.Registerer), entries: map[digest.Hash]*cacheEntry{}}, nil
}

// KeepConnected refreshes the list of storage nodes before it expires, until ctx ends. That also keeps the
// connections to the coordinators in use, so that no transfer waits for a listing, a handshake or a route.
func (c *Cache) KeepConnected(ctx context.Context) {
	var knownBases []digest.Hash
	for {
		delay := keepAliveInterval
		if _, err := c.client.refreshNodes(ctx); err != nil { // A transfer that needs the list reports the failure.
			delay = time.Second
		} else if bases := c.client.listClusterBases(); !slices.Equal(bases, knownBases) {
			knownBases = bases
			c.loadPreferredBase(ctx)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// Close closes the idle connections.
func (c *Cache) Close() {
	c.client.Close()
	c.peerClient.CloseIdleConnections()
}

func (c *Cache) getPath(hash digest.Hash) string {
	return filepath.Join(c.config.Directory, hash.String())
}

// Acquire returns a verified, read-only, executable file that holds the blob until release is called.
func (c *Cache) Acquire(ctx context.Context, hash digest.Hash) (path string, release func(), err error) {
	// Other callers and other workers may wait for the download, so it outlives ctx.
	return c.acquireFile(ctx, hash, func(entry *cacheEntry) error { return c.downloadBlob(context.WithoutCancel(ctx), hash, entry) })
}

// PrefetchBlob downloads a blob unless it is cached. A later Acquire verifies it, or reports the failure.
func (c *Cache) PrefetchBlob(ctx context.Context, hash digest.Hash) {
	entry, err := c.acquireEntry(ctx, hash, func(entry *cacheEntry) error { return c.downloadBlob(context.WithoutCancel(ctx), hash, entry) })
	if err == nil {
		c.releaseEntry(entry)
	}
}

// AcquireContent is Acquire for a blob whose content the caller has.
func (c *Cache) AcquireContent(ctx context.Context, hash digest.Hash, data []byte) (path string, release func(), err error) {
	return c.acquireFile(ctx, hash, func(entry *cacheEntry) error {
		entry.checksum = xxh3.Hash128(data)
		return c.writeContent(hash, func(content *os.File) error {
			_, err := content.Write(data)
			return err
		})
	})
}

func (c *Cache) writeContent(hash digest.Hash, write func(*os.File) error) error {
	if err := os.MkdirAll(c.config.Directory, 0o700); err != nil { // Another program may have removed it.
		return err
	}
	err := durable.WriteExecutable(c.getPath(hash), write)
	if isDiskFull(err) { // The next attempt then has space.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.shrinkLocked(0)
	}
	return err
}

func (c *Cache) acquireFile(ctx context.Context, hash digest.Hash, load func(*cacheEntry) error) (path string, release func(), err error) {
	for {
		entry, err := c.acquireEntry(ctx, hash, load)
		if err != nil {
			return "", nil, err
		}
		if c.verifyEntry(hash, entry) {
			return c.getPath(hash), func() { c.releaseEntry(entry) }, nil
		}
		c.releaseEntry(entry)
	}
}

// Put stores data durably on the storage nodes, and keeps it for the units that follow.
func (c *Cache) Put(ctx context.Context, data []byte) (digest.Hash, error) {
	hash, err := c.client.UploadBytes(ctx, data)
	if err != nil {
		return digest.Hash{}, err
	}
	if _, release, err := c.AcquireContent(ctx, hash, data); err == nil { // The blob is durable even if it could not be cached.
		release()
	}
	return hash, nil
}

// ListBlobs returns the blobs that are cached or being downloaded.
func (c *Cache) ListBlobs() map[digest.Hash]bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hashes := make(map[digest.Hash]bool, len(c.entries))
	for hash := range c.entries {
		hashes[hash] = true
	}
	return hashes
}

// ListLargeBlobs returns the cached bytes of each blob that is slow to download and was used in the last minute.
func (c *Cache) ListLargeBlobs() map[digest.Hash]int64 {
	const minimumLargeBytes = 24 << 20 // A build of stripefs is smaller.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sizes := map[digest.Hash]int64{}
	for hash, entry := range c.entries {
		if entry.byteCount >= minimumLargeBytes && time.Since(entry.usedAt) < time.Minute {
			sizes[hash] = entry.byteCount
		}
	}
	return sizes
}

// acquireEntry waits for the entry of hash, which it creates with load if there is none.
func (c *Cache) acquireEntry(ctx context.Context, hash digest.Hash, load func(*cacheEntry) error) (*cacheEntry, error) {
	c.mutex.Lock()
	entry := c.entries[hash]
	if entry == nil {
		c.downloadCount++
		id := sourceID{c.config.Incarnation, c.downloadCount, c.config.PeerAddress}
		entry = &cacheEntry{loaded: make(chan struct{}), encoded: newRelay(id, c.getPath(hash)+encodedSuffix)}
		c.entries[hash] = entry
		go func() { c.finishLoading(hash, entry, load(entry)) }()
	}
	entry.userCount++
	c.mutex.Unlock()
	var err error
	select {
	case <-entry.loaded:
		err = entry.err
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		c.releaseEntry(entry)
		return nil, err
	}
	return entry, nil
}

func (c *Cache) finishLoading(hash digest.Hash, entry *cacheEntry, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer close(entry.loaded)
	if err == nil {
		entry.info, err = os.Stat(c.getPath(hash))
	}
	if entry.err = err; err != nil {
		c.removeLocked(hash)
		return
	}
	entry.byteCount, entry.usedAt = entry.info.Size()+entry.encoded.getOwnBytes(), time.Now()
	c.byteCount += entry.byteCount
	c.evictLocked()
}

// verifyEntry reports whether the entry's file is intact, and removes the entry if not. It always reads the file, because
// a faulty disk changes neither its size nor its time. Against such damage a checksum suffices, at a third of the cost of the hash.
func (c *Cache) verifyEntry(hash digest.Hash, entry *cacheEntry) bool {
	isIntact := false
	if file, size, err := openWithSize(c.getPath(hash)); err == nil {
		defer file.Close()
		viewContent(io.NewSectionReader(file, 0, size), func(content []byte) { isIntact = xxh3.Hash128(content) == entry.checksum })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isIntact && c.entries[hash] == entry {
		c.removeLocked(hash)
	}
	return isIntact
}

func (c *Cache) releaseEntry(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.userCount--
	entry.usedAt = time.Now()
	c.evictLocked()
}

// evictLocked removes the least recently used blobs until a tenth of the cache is free.
func (c *Cache) evictLocked() {
	if c.byteCount > c.config.MaximumBytes {
		c.shrinkLocked(c.config.MaximumBytes / 10 * 9)
	}
}

// shrinkLocked removes unused blobs until at most remainingBytes are left.
func (c *Cache) shrinkLocked(remainingBytes int64) {
	var unused []digest.Hash
	for hash, entry := range c.entries {
		if entry.userCount == 0 && entry.info != nil {
			unused = append(unused, hash)
		}
	}
	slices.SortFunc(unused, func(a, b digest.Hash) int { return c.entries[a].usedAt.Compare(c.entries[b].usedAt) })
	for _, hash := range unused {
		if c.byteCount <= remainingBytes {
			return
		}
		c.removeLocked(hash)
	}
}

func (c *Cache) removeLocked(hash digest.Hash) {
	c.byteCount -= c.entries[hash].byteCount
	delete(c.entries, hash)
	// Either file may be absent, and one that remains is replaced by the next download.
	_, _ = os.Remove(c.getPath(hash)), os.Remove(c.getPath(hash)+encodedSuffix)
}
