package stripefs

import (
	"bytes"
	"unsafe"
)

// sharedData lets the trace of a Session retain the bytes of a string without copying them.
type sharedData struct{ immutable []byte }

// ShareString returns the bytes of text, as the data of the next call. The caller must not change them.
func (s *sharedData) ShareString(text string) []byte {
	if text == "" {
		return []byte{}
	}
	s.immutable = unsafe.Slice(unsafe.StringData(text), len(text))
	return s.immutable
}

// CloneData returns an immutable slice that equals data, for the details of TraceCall.
func (s *sharedData) CloneData(data []byte) []byte {
	// A slice of s.immutable has the same end of its capacity.
	if len(data) > 0 && len(s.immutable) > 0 && &data[:cap(data)][cap(data)-1] == &s.immutable[len(s.immutable)-1] {
		return data
	}
	return bytes.Clone(data)
}
