package finding

import (
	"maps"

	"lakemoor.example/crashcut/internal/model/trace"
)

// fileContent is a sparse file. It has no page that holds only zeros.
type fileContent struct {
	size  int64
	pages map[int64]*[trace.PageSize]byte
}

// buildFileContent returns the file with fileID after all calls of t.
func buildFileContent(t *trace.Trace, fileID uint64) fileContent {
	content := fileContent{pages: map[int64]*[trace.PageSize]byte{}}
	for index := range t.Calls {
		switch call := &t.Calls[index]; {
		case call.FileID != fileID:
		case call.Name == "write":
			content.writeData(call.Offset, call.Data)
		case call.Name == "truncate" || call.Name == "create":
			content.setSize(call.Offset)
		}
	}
	maps.DeleteFunc(content.pages, func(_ int64, page *[trace.PageSize]byte) bool { return *page == [trace.PageSize]byte{} })
	return content
}

func (c *fileContent) writeData(offset int64, data []byte) {
	for len(data) > 0 {
		index := offset / trace.PageSize
		if c.pages[index] == nil {
			c.pages[index] = new([trace.PageSize]byte)
		}
		count := copy(c.pages[index][offset%trace.PageSize:], data)
		offset, data = offset+int64(count), data[count:]
		c.size = max(c.size, offset)
	}
}

func (c *fileContent) setSize(size int64) {
	c.size = size
	maps.DeleteFunc(c.pages, func(index int64, _ *[trace.PageSize]byte) bool { return index > size/trace.PageSize })
	if page := c.pages[size/trace.PageSize]; page != nil {
		clear(page[size%trace.PageSize:])
	}
}

func (c fileContent) isEqual(other fileContent) bool {
	return c.size == other.size && maps.EqualFunc(c.pages, other.pages, func(a, b *[trace.PageSize]byte) bool { return *a == *b })
}
