package oracle

import (
	"encoding/hex"
	"maps"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/pattern"
)

// blob is expected data with its hash, which stands for the data in task and query keys.
type blob struct {
	data, hash string
}

func newBlob(data string) *blob { return &blob{data, hashString(data)} }

// hashLength is the length of the result of hashString.
const hashLength = 32

func hashString(data string) string {
	sum := xxh3.HashString128(data).Bytes()
	return hex.EncodeToString(sum[:])
}

// blobStore memoizes pure functions of data, so that a check that runs once per branch neither
// generates nor hashes the same data again. Nothing in it depends on a crash state.
type blobStore struct {
	mutex  sync.Mutex
	byHash map[string]*blob
	// byAddress finds a blob by the memory of its own data, which it keeps alive.
	byAddress map[stringAddress]*blob
	patterns  pattern.Cache
}

type stringAddress struct {
	start  *byte
	length int
}

// newBlobStore returns a store that shares the memory of the patterns that the trace already holds.
func newBlobStore(patterns pattern.Cache) *blobStore {
	s := &blobStore{byHash: map[string]*blob{}, byAddress: map[stringAddress]*blob{}, patterns: pattern.Cache{}}
	maps.Copy(s.patterns, patterns)
	return s
}

// addBlob returns the blob of data, which getBlob finds from then on.
func (s *blobStore) addBlob(data string) *blob {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	address := stringAddress{unsafe.StringData(data), len(data)}
	if known := s.byAddress[address]; known != nil {
		return known
	}
	added := newBlob(data)
	if known := s.byHash[added.hash]; known != nil {
		return known
	}
	s.byHash[added.hash], s.byAddress[address] = added, added
	return added
}

func (s *blobStore) getBlob(hash string) *blob {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byHash[hash]
}

// getPattern returns pattern.Generate(label, length). Results for one label share their memory.
func (s *blobStore) getPattern(label string, length int) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return viewString(s.patterns.Generate(label, length))
}
