package check

import (
	"maps"
	"sync"
	"unsafe"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/pattern"
)

// blobStore memoizes pure functions of data, so that a check that runs once per branch neither
// generates nor hashes the same data again. Nothing in it depends on a crash state.
type blobStore struct {
	mutex  sync.Mutex
	byHash map[string]*fsview.Blob
	// byAddress finds a blob by the memory of its own data, which it keeps alive.
	byAddress map[stringAddress]*fsview.Blob
	patterns  pattern.Cache
}

type stringAddress struct {
	start  *byte
	length int
}

// newBlobStore returns a store that shares the memory of the patterns that the trace already holds.
func newBlobStore(patterns pattern.Cache) *blobStore {
	s := &blobStore{byHash: map[string]*fsview.Blob{}, byAddress: map[stringAddress]*fsview.Blob{}, patterns: pattern.Cache{}}
	maps.Copy(s.patterns, patterns)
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
	s.byHash[added.Hash], s.byAddress[address] = added, added
	return added
}

// getPattern returns pattern.Generate(label, length). Results for one label share their immutable memory.
func (s *blobStore) getPattern(label string, length int) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data := s.patterns.Generate(label, length)
	return unsafe.String(unsafe.SliceData(data), len(data))
}
