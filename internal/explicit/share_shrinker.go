package explicit

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
)

// maxHintCount bounds the images that a unit fetches before it shrinks.
const maxHintCount = 1024

// hintListKey stands for an image key under which the shared table lists the images that shrinkers last needed.
var hintListKey = digest.HashBytes([]byte("hint list"))

// hints serve the shrinker, which needs one image at a time, so that no other work overlaps its look-ups. The
// shrinkers of a job converge on the same images, so two requests for those of earlier units replace dozens.
type hints struct {
	// outcomes is nil until the list has been fetched.
	outcomes map[digest.Hash]*outcome
	// fetchedKeys is the list that earlier units left, and usedKeys holds this unit's images.
	fetchedKeys, usedKeys []digest.Hash
}

// lookUpSingleImage sets the outcome of record and returns true if that is known or quick to fetch.
func (e *Evaluator) lookUpSingleImage(ctx context.Context, record *imageRecord) bool {
	startTime := time.Now()
	if e.hints.outcomes == nil {
		e.fetchHints(ctx)
	}
	e.hints.usedKeys = append(e.hints.usedKeys, record.key)
	e.waitTime, startTime = e.waitTime+time.Since(startTime), time.Now()
	if record.outcome = e.hints.outcomes[record.key]; record.outcome != nil {
		record.probe = nil
		e.hitCount++
	} else if e.canWait(1) {
		e.startExchange(ctx, []*imageRecord{record}, nil)()
		e.waitTime += time.Since(startTime)
	}
	return record.outcome != nil
}

func (e *Evaluator) fetchHints(ctx context.Context) {
	h := &e.hints
	h.outcomes = map[digest.Hash]*outcome{}
	list := e.table.Exchange(ctx, job.TableRequest{Keys: []digest.Hash{e.getTableKey(hintListKey)}})[0]
	var request job.TableRequest
	for ; len(list) >= len(digest.Hash{}); list = list[len(digest.Hash{}):] {
		h.fetchedKeys, request.Keys = append(h.fetchedKeys, digest.Hash(list)), append(request.Keys, e.getTableKey(digest.Hash(list)))
	}
	for index, value := range e.table.Exchange(ctx, request) {
		h.outcomes[h.fetchedKeys[index]] = e.outcomes.decodeOutcome(value)
	}
}

// storeHints replaces the list without waiting. Concurrent units may lose each other's additions.
func (e *Evaluator) storeHints(ctx context.Context) {
	if len(e.hints.usedKeys) == 0 {
		return
	}
	var list []byte
	isListed := map[digest.Hash]bool{}
	for _, key := range slices.Concat(e.hints.usedKeys, e.hints.fetchedKeys) {
		if !isListed[key] && len(isListed) < maxHintCount {
			isListed[key], list = true, append(list, key[:]...)
		}
	}
	e.table.Exchange(ctx, job.TableRequest{StoredKeys: []digest.Hash{e.getTableKey(hintListKey)}, StoredValues: [][]byte{list}})
}
