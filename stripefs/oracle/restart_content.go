package oracle

import (
	"bytes"
	"slices"
	"sync"

	"lakemoor.example/crashcut/sdk/payload"
	"lakemoor.example/crashcut/stripefs"
)

// fileContent is the bytes that a file of a restarted cluster must have: zeros, overwritten by each of extents in order.
type fileContent struct {
	size int
	// extents end at or before size. Their data is immutable.
	extents []contentExtent
}

type contentExtent struct {
	offset int
	data   []byte
}

func (c *fileContent) writeRange(offset int, data []byte) {
	c.extents, c.size = append(c.extents, contentExtent{offset, data}), max(c.size, offset+len(data))
}

func (c *fileContent) setSize(size int) {
	for index, extent := range c.extents {
		c.extents[index].data = extent.data[:min(len(extent.data), max(0, size-extent.offset))]
	}
	c.size = size
}

// getRange returns up to length bytes from offset, which is at most the size.
func (c *fileContent) getRange(offset, length int) payload.Payload {
	end := offset + min(length, c.size-offset)
	var extents []payload.Extent
	for _, extent := range c.extents {
		if extent.offset < end && offset < extent.offset+len(extent.data) {
			extents = append(extents, payload.Extent{Offset: extent.offset, Payload: payload.FromBytes(extent.data)})
		}
	}
	return payload.Overlay(offset, end, extents)
}

// readRange is getRange, and returns immutable bytes.
func (c *fileContent) readRange(offset, length int) []byte {
	return c.getRange(offset, length).GetBytes()
}

func (c *fileContent) readAll() []byte { return c.readRange(0, c.size) }

// contentCache holds the latest results of readPages. The scenarios of one crash, and often those of the next, read equal
// files. It is safe for concurrent use.
type contentCache struct {
	mutex sync.Mutex
	files []cachedContent
}

type cachedContent struct {
	id   stripefs.ID
	data []byte
}

// readPages reads a file in the single pages that the contract has evaluated. The result is immutable, and has zeros from an error on.
func (c *contentCache) readPages(client *stripefs.Client, file stripefs.Entry, size int) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content := []byte{}
	if index := slices.IndexFunc(c.files, func(cached cachedContent) bool { return cached.id == file.ID }); index >= 0 {
		content = c.files[index].data
		c.files = slices.Delete(c.files, index, index+1)
	}
	page, isShared := make([]byte, pageSize), true
	for offset := 0; offset < size; offset += pageSize {
		page = page[:min(pageSize, size-offset)]
		if err := client.ReadSparse(file, page, int64(offset)); err != nil {
			return slices.Concat(content[:offset], make([]byte, size-offset)), err
		}
		if isShared && !bytes.HasPrefix(content[offset:], page) {
			content, isShared = append(make([]byte, 0, size), content[:offset]...), false
		}
		if !isShared {
			content = append(content, page...)
		}
	}
	c.files = append(slices.Delete(c.files, 0, max(0, len(c.files)+1-recentObjectCount)), cachedContent{file.ID, content})
	return content[:size:size], nil
}

// readPageRange reads the bytes from start to end, with one call per page.
func readPageRange(client *stripefs.Client, file stripefs.Entry, start, end int64) (data []byte, err error) {
	data = make([]byte, end-start)
	for offset := start; offset < end && err == nil; offset = roundUp(offset+1, pageSize) {
		err = client.ReadSparse(file, data[offset-start:min(end, roundUp(offset+1, pageSize))-start], offset)
	}
	return data, err
}
