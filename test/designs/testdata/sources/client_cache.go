package stripefs

import (
	"errors"
	"syscall"
)

// cacheCapacity limits the bytes that a client holds back.
const cacheCapacity = 1 << 20

// writeCache holds one range of one file that the client has not sent. It is flushed before every request and
// barrier, under a lock. A truncate, sync or flush that happens after the return of a write therefore follows its data.
type writeCache struct {
	file   Entry
	offset int64
	data   []byte
}

// canMerge reports whether a write at offset of file starts inside or directly after the cached range.
func (w *writeCache) canMerge(file Entry, offset int64) bool {
	return file == w.file && offset >= w.offset && offset <= w.offset+int64(len(w.data))
}

// Write copies data into the cache.
func (c *Client) Write(file Entry, data []byte, offset int64) error {
	if len(data) == 0 || checkRange(offset, len(data)) != nil {
		return c.writeThrough(file, data, offset)
	}
	if !c.cache.canMerge(file, offset) {
		// The request flushes the cache, and rejects a removed file.
		if _, err := c.GetSize(file); err != nil {
			return err
		}
		c.cache = writeCache{file: file, offset: offset}
	}
	overlapLength := copy(c.cache.data[offset-c.cache.offset:], data)
	c.cache.data = append(c.cache.data, data[overlapLength:]...)
	if len(c.cache.data) > cacheCapacity {
		return c.flushCache()
	}
	return nil
}

// flushCache sends the cached range. It is no error if the file has been removed since the write.
func (c *Client) flushCache() error {
	cache := c.cache
	if len(cache.data) == 0 {
		return nil
	}
	c.cache = writeCache{}
	// The copy preserves c.single, which holds the request of the caller.
	sender := *c
	out, err := sender.callMetadata(request{Operation: opEnqueueFlush, ID: cache.file.ID})
	if err != nil {
		return err
	}
	lock := request{Operation: opLockFlush, ID: cache.file.ID, Generation: out.Generation}
	send := func(Entry) error { return sender.writeThrough(cache.file, cache.data, cache.offset) }
	if err := sender.retryWhileLocked(func() error { return sender.withLock(lock, opUnlockFlush, send) }); !errors.Is(err, syscall.ESTALE) {
		return err
	}
	return nil
}

// Sync waits for the flushes of other clients, and makes the file durable.
func (c *Client) Sync(file Entry) error {
	return c.retryWhileLocked(func() error { return c.syncUnlessLocked(file) })
}

// flushQueue is a ticket lock. With a plain lock, a sync could overtake a flush that is waiting for it.
type flushQueue struct{ enqueuedCount, finishedCount uint64 }

// handleRequest adds the flushQueue of the file in.ID to handleUnlockedRequest. Generation holds the ticket.
func (s *metadataServer) handleRequest(in *request, out *response) error {
	queue := getOrCreate(&s.flushQueues, in.ID)
	switch op := in.Operation; {
	case op == opEnqueueFlush:
		out.Generation = queue.enqueuedCount
		queue.enqueuedCount++
	case op == opUnlockFlush:
		queue.finishedCount++
	case op == opLockFlush && queue.finishedCount < in.Generation,
		(op == opBeginTruncate || op == opSyncInode) && queue.finishedCount < queue.enqueuedCount:
		return syscall.EAGAIN
	case op != opLockFlush:
		return s.handleUnlockedRequest(in, out)
	}
	return nil
}
