package check

import (
	"maps"
	"sync"
	"unsafe"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// minimumSharedLength is the length from which a blob shares the memory of equal writes.
	minimumSharedLength = 4 << 10
	// retainedPatternLimit bounds the bytes of the patterns that the trace lacks. A check only derives other data from those.
	retainedPatternLimit = 16 << 20
)

// blobStore memoizes pure functions of data, so that a check that runs once per branch neither
// generates nor hashes the same data again. Nothing in it depends on a crash state.
type blobStore struct {
	mutex  sync.Mutex
	byHash map[string]*fsview.Blob
	// byAddress finds a blob by the memory of its own data, which it keeps alive.
	byAddress map[stringAddress]*fsview.Blob
	patterns  pattern.Cache
	// retainedLength is the number of bytes that getPattern has added to patterns.
	retainedLength int
	getWrittenData func() writtenData
}

type stringAddress struct {
	start  *byte
	length int
}

// newBlobStore returns a store that shares the memory of the data that the trace already holds.
func newBlobStore(recorded trace.Indexed) *blobStore {
	s := &blobStore{byHash: map[string]*fsview.Blob{}, byAddress: map[stringAddress]*fsview.Blob{}, patterns: pattern.Cache{}}
	maps.Copy(s.patterns, recorded.Patterns)
	s.getWrittenData = sync.OnceValue(func() writtenData { return indexWrittenData(recorded.Trace) })
	return s
}

// getBlob returns the same blob for equal data.
func (s *blobStore) getBlob(data string) *fsview.Blob {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	address := stringAddress{unsafe.StringData(data), len(data)}
	if known := s.byAddress[address]; known != nil {
		return known
	}
	added := fsview.NewBlob(data)
	if known := s.byHash[added.Hash]; known != nil {
		return known
	}
	if len(data) >= minimumSharedLength {
		added.Data = s.getWrittenData().shareMemory(data)
		address.start = unsafe.StringData(added.Data)
	}
	s.byHash[added.Hash], s.byAddress[address] = added, added
	return added
}

// getPattern returns pattern.Generate(label, length). Results for one label share their immutable memory.
func (s *blobStore) getPattern(label string, length int) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retainedLength >= retainedPatternLimit {
		return viewString(s.patterns.FindPattern(label, length))
	}
	count := len(s.patterns)
	data := s.patterns.Generate(label, length)
	s.retainedLength += (len(s.patterns) - count) * length
	return viewString(data)
}
