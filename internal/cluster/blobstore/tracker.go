package blobstore

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

const (
	// minimumSharedBytes is the encoded size below which a redirection costs more than the blob.
	minimumSharedBytes = 128 << 10
	// fanOut is the number of workers that each worker serves one blob to.
	fanOut = 2
	// sourceLifetime is how long a worker is assumed to be alive and to keep a blob.
	sourceLifetime = 5 * time.Minute
)

// tracker arranges the workers that request a blob in a tree, in the order of their requests, so that
// a storage node sends the blob once however many workers need it. Its state is only a hint.
type tracker struct {
	mutex sync.Mutex
	// sources lists, oldest first, the workers that have served fewer than fanOut others.
	sources map[digest.Hash][]source
}

type source struct {
	address     string
	servedCount int
	requestedAt time.Time
}

// assignSources registers requester as a source of the blob, and returns up to two earlier requesters
// to fetch it from: its parent in the tree and an alternative. A parent always requested the blob before its
// child, so no two workers wait for each other.
func (t *tracker) assignSources(hash digest.Hash, requester string) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sources := slices.DeleteFunc(t.sources[hash], func(s source) bool {
		return s.address == requester || s.servedCount >= fanOut || time.Since(s.requestedAt) > sourceLifetime
	})
	var addresses []string
	if len(sources) > 0 {
		sources[0].servedCount++
		addresses = append(addresses, sources[0].address)
	}
	if len(sources) > 1 {
		addresses = append(addresses, sources[1+rand.IntN(len(sources)/2)].address)
	}
	t.sources[hash] = append(sources, source{address: requester, requestedAt: time.Now()})
	return addresses
}

func (t *tracker) removeExpiredSources() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hash, sources := range t.sources {
		if time.Since(sources[len(sources)-1].requestedAt) > sourceLifetime {
			delete(t.sources, hash)
		}
	}
}
