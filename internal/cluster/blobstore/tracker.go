package blobstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

const (
	// minimumSharedBytes is the encoded size below which a redirection and a new connection cost more than the blob.
	minimumSharedBytes = 768 << 10
	// fanOut is the number of workers that each worker serves one blob to.
	fanOut = 2
	// sourceLifetime is how long a live worker is assumed to keep a blob.
	sourceLifetime = 5 * time.Minute
	sourceIDFormat = "%d/%d/%s"
)

// sourceID identifies one download by one worker process.
type sourceID struct {
	incarnation, downloadNumber uint64
	address                     string
}

func (id sourceID) String() string {
	return fmt.Sprintf(sourceIDFormat, id.incarnation, id.downloadNumber, id.address)
}

func parseSourceID(text string) (id sourceID, err error) {
	_, err = fmt.Sscanf(text, sourceIDFormat, &id.incarnation, &id.downloadNumber, &id.address)
	return id, err
}

// tracker arranges the downloads of a blob in a tree, in the order of their requests, so that
// a storage node sends the blob once however many workers need it. Its state is only a hint.
type tracker struct {
	mutex sync.Mutex
	// sources lists, oldest first, the downloads that have served fewer than fanOut others.
	sources map[digest.Hash][]source
}

type source struct {
	sourceID
	servedCount int
	requestedAt time.Time
}

// assignSources registers requester as a source of the blob, and returns the text forms of up to two earlier
// downloads to fetch it from: its parent in the tree and an alternative. A parent always precedes its
// child, so no two downloads wait for each other.
func (t *tracker) assignSources(hash digest.Hash, requester sourceID) (assigned []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sources := slices.DeleteFunc(t.sources[hash], func(s source) bool { return s.address == requester.address || s.servedCount >= fanOut })
	if len(sources) > 0 {
		sources[0].servedCount++
		assigned = append(assigned, sources[0].String())
	}
	if len(sources) > 1 {
		assigned = append(assigned, sources[1+rand.IntN(len(sources)/2)].String())
	}
	t.sources[hash] = append(sources, source{sourceID: requester, requestedAt: time.Now()})
	return assigned
}

func (t *tracker) removeSources(isRemoved func(source) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hash, sources := range t.sources {
		if t.sources[hash] = slices.DeleteFunc(sources, isRemoved); len(t.sources[hash]) == 0 {
			delete(t.sources, hash)
		}
	}
}

func (t *tracker) removeExpiredSources() {
	t.removeSources(func(s source) bool { return time.Since(s.requestedAt) > sourceLifetime })
}

// RetainSources stops directing downloads to the worker processes that liveIncarnations omits.
func (s *Service) RetainSources(liveIncarnations []uint64) {
	isLive := make(map[uint64]bool, len(liveIncarnations))
	for _, incarnation := range liveIncarnations {
		isLive[incarnation] = true
	}
	s.tracker.removeSources(func(candidate source) bool { return !isLive[candidate.incarnation] })
}
