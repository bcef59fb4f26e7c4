package recorder

import (
	"bytes"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// cleanPage is a page that a failed sync has marked as clean. Reads return cached, although the disk and the trace have stored.
type cleanPage struct {
	path           string
	offset         int64
	cached, stored []byte
}

// readCleanPages replaces the bytes of data, which were read from path at offset, with those of the page cache.
func (d *tracedDisk) readCleanPages(path string, data []byte, offset int64) {
	for _, page := range d.cleanPages {
		start, end := max(offset, page.offset), min(offset+int64(len(data)), page.offset+int64(len(page.cached)))
		if page.path == path && start < end && d.isStored(page) {
			copy(data[start-offset:end-offset], page.cached[start-page.offset:])
		}
	}
}

// isStored is false once another link of the file has changed page.
func (d *tracedDisk) isStored(page cleanPage) bool {
	current := make([]byte, len(page.stored))
	length, _ := d.Disk.ReadAt(page.path, current, page.offset)
	return bytes.Equal(current[:length], page.stored)
}

// releaseCleanPages precedes the call of event. A page that it changes becomes dirty as a whole, which the trace has as a
// write. One whose file it renames, removes or cuts before the page is evicted.
func (d *tracedDisk) releaseCleanPages(event *diskEvent) {
	d.cleanPages = slices.DeleteFunc(d.cleanPages, func(page cleanPage) bool {
		hasBytesFromOffset := event.Path == page.path && event.Offset < page.offset+trace.PageSize
		switch event.Op { //nolint:exhaustive // The other calls change no page.
		case trace.Rename, trace.Unlink:
			return strings.HasPrefix(page.path+"/", event.Path+"/") || page.path == event.NewPath
		case trace.Write, trace.Truncate:
			isDirty := hasBytesFromOffset && event.Offset+int64(len(event.Data)) > page.offset
			if isDirty && d.isStored(page) && d.Disk.WriteAt(page.path, page.cached, page.offset) == nil {
				d.logEvent(diskEvent{Op: trace.Write, Path: page.path, Offset: page.offset, Data: page.cached, Site: findDiskCaller()})
			}
			return isDirty || hasBytesFromOffset && event.Op == trace.Truncate
		}
		return false
	})
}
