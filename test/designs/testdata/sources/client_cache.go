package stripefs

import (
	"errors"
	"syscall"
)

// cacheCapacity limits the bytes that a client holds back.
const cacheCapacity = 1 << 20

// writeCache holds one range of one file that the client has not sent. It is flushed before every request and
// barrier, so no other rank can learn that a write has returned, and sync the file, while its data is here.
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
	if len(data) == 0 || len(data) >= cacheCapacity || checkRange(offset, len(data)) != nil {
		return c.writeThrough(file, data, offset)
	}
	if !c.cache.canMerge(file, offset) || len(c.cache.data)+len(data) > cacheCapacity {
		// The request flushes the cache, and rejects a removed file.
		if _, err := c.GetSize(file); err != nil {
			return err
		}
		c.cache = writeCache{file: file, offset: offset}
	}
	overlapLength := copy(c.cache.data[offset-c.cache.offset:], data)
	c.cache.data = append(c.cache.data, data[overlapLength:]...)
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
	if err := sender.writeThrough(cache.file, cache.data, cache.offset); !errors.Is(err, syscall.ESTALE) {
		return err
	}
	return nil
}
