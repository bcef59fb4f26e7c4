package check

import (
	"unsafe"

	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// writtenPrefixLength is the number of leading bytes by which writtenData finds a write.
	writtenPrefixLength = 256
	// writtenCandidateLimit bounds the writes with one prefix.
	writtenCandidateLimit = 4
)

// writtenData maps the first bytes of each write to the memory of the trace from there on. A check usually computes again what run
// has written, and need not keep a second copy.
type writtenData map[string][]string

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func indexWrittenData(t *trace.Trace) writtenData {
	written := writtenData{}
	for index := range t.Calls {
		data := t.Calls[index].Data
		if len(data) < writtenPrefixLength {
			continue
		}
		offset := uintptr(unsafe.Pointer(&data[0])) - uintptr(unsafe.Pointer(unsafe.SliceData(t.Literals)))
		if offset < uintptr(len(t.Literals)) {
			data = t.Literals[offset:]
		}
		if prefix := viewString(data[:writtenPrefixLength]); len(written[prefix]) < writtenCandidateLimit {
			written[prefix] = append(written[prefix], viewString(data))
		}
	}
	return written
}

// shareMemory returns a string equal to data, which has at least writtenPrefixLength bytes.
func (w writtenData) shareMemory(data string) string {
	for _, candidate := range w[data[:writtenPrefixLength]] {
		if len(candidate) >= len(data) && candidate[:len(data)] == data {
			return candidate[:len(data)]
		}
	}
	return data
}
