package recorder

import "fmt"

// maximumHoleBytes limits the unwritten bytes below the last written byte of each file, over all files.
// The persistence models and the oracle take about 2 core-seconds per GiB of them.
const maximumHoleBytes = 8 << 30

// checkHoleLimit returns an error that names the write with which t exceeds maximumHoleBytes.
func checkHoleLimit(t *Trace) error {
	remainingBytes := int64(maximumHoleBytes)
	var writes []*Call
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Name == "write" && len(call.Data) > 0 {
			writes, remainingBytes = append(writes, call), remainingBytes+int64(len(call.Data))
		}
	}
	writtenEnds := map[uint64]int64{}
	for _, call := range writes {
		growth := max(0, call.Offset+int64(len(call.Data))-writtenEnds[call.FileID])
		writtenEnds[call.FileID] += growth
		remainingBytes -= growth
		if remainingBytes < 0 {
			site := t.Sites[call.Site]
			return fmt.Errorf("%s:%d: the write to %s at offset %d exceeds the limit of %d GiB of holes in one recording; use smaller offsets",
				site.File, site.Line, call.Path, call.Offset, maximumHoleBytes>>30)
		}
	}
	return nil
}
