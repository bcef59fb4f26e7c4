package explicit

import (
	"bytes"
	"context"
	"crypto/subtle"
	"math/rand/v2"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// claimValue is in the shared table while some unit judges the image. It is not a valid outcome.
var claimValue = []byte{0xff}

const (
	// claimCount is the number of requests in which a unit claims its images. More would load the shards, and
	// fewer would make units wait for each other's last images; see journal/shared-table.md.
	claimCount = 5
	// A unit judges the images that others have claimed once they are at most 1/duplicateDivisor of its own.
	duplicateDivisor = 64
	// shuffledRunLength is the number of similar images that stay together, so that each rebuilds few inodes.
	shuffledRunLength = 16
	// A unit without any hit may wait for the table for 1/waitDivisor of the time of its replays.
	waitDivisor = 16
	// pollInterval separates two look-ups of images that other units have claimed.
	pollInterval = 10 * time.Millisecond
)

// sharing is an evaluator's use of the shared table. It decides who replays an image, and so affects no result.
type sharing struct {
	// table is nil if outcomes are not shared. keyPrefix makes its keys specific to the job.
	table     job.Table
	keyPrefix digest.Hash
	// unstored holds the images that were judged since the last request.
	unstored []*imageRecord
	hints    hints
	hitCount int64
	// hasCoverage is whether some replay has added coverage. A hit would omit that, so no further outcome is stored.
	hasCoverage bool
	// judgeTime is the time of all replays, and waitTime that of the optional waits for the table.
	judgeTime, waitTime time.Duration
}

// judgeNewImages finds the outcome of every image that has none. isExclusive means that only the
// shrinkers of other units can have them.
func (e *Evaluator) judgeNewImages(ctx context.Context, isExclusive bool) (err error) {
	var pending []*imageRecord
	for index := e.judgedCount; index < len(e.images); index++ {
		pending = append(pending, &e.images[index])
	}
	isBulk := len(pending) > 1
	switch {
	case e.table == nil || len(pending) == 0:
	case isBulk:
		pending, err = e.judgeUnclaimedImages(ctx, pending, isExclusive)
	case e.lookUpSingleImage(ctx, pending[0]):
		pending = nil
	}
	if err == nil {
		err = e.judgeImages(ctx, pending)
	}
	if err != nil {
		return err
	}
	if isBulk {
		e.storeOutcomes(ctx)
	}
	e.judgedCount = len(e.images)
	return nil
}

// storeOutcomes shares e.unstored without waiting.
func (e *Evaluator) storeOutcomes(ctx context.Context) {
	if len(e.unstored) > 0 {
		e.table.Exchange(ctx, e.takeRequest(nil, nil))
	}
}

// divideImages returns at most batchCount batches of decreasing size, in random order. A unit then claims most of
// its images early, and needs few from the units that start later. The order affects no result.
func divideImages(records []*imageRecord, batchCount int) (batches [][]*imageRecord) {
	// Concurrent units list their common images in the same order, and would all need the same last ones.
	runs := slices.Collect(slices.Chunk(records, shuffledRunLength))
	rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	for rest := slices.Concat(runs...); len(rest) > 0; batchCount-- {
		size := (2*len(rest) + batchCount) / (batchCount + 1) // The sizes are in the ratio n : n-1 : ... : 1.
		batches, rest = append(batches, rest[:size]), rest[size:]
	}
	return batches
}

// judgeUnclaimedImages claims and judges images batch by batch. One request per batch, which overlaps
// its replays, stores the previous batch and claims the next. It returns the images that other units
// have claimed and that are not worth waiting for: a claim is only a hint, and its unit may have died.
func (e *Evaluator) judgeUnclaimedImages(ctx context.Context, queue []*imageRecord, isExclusive bool) ([]*imageRecord, error) {
	var batches [][]*imageRecord
	var claimed, deferred []*imageRecord
	if isExclusive { // Hits are rare, so one request suffices, and the first images need not wait for it.
		claimed = queue[:min(e.limits.unclaimedCount, len(queue))]
		batches = divideImages(queue[len(claimed):], 1)
	} else {
		batches = divideImages(queue, claimCount)
	}
	for pollCount := 0; ctx.Err() == nil; {
		startTime, isIdle := time.Now(), len(batches) == 0 && len(claimed) == 0
		if isIdle {
			if len(deferred) <= len(queue)/duplicateDivisor || pollCount == e.limits.pollCount || pollCount > 0 && !e.canWait(len(deferred)) {
				return deferred, nil
			}
			if pollCount++; pollCount > 1 {
				time.Sleep(pollInterval)
			}
		}
		var requested []*imageRecord
		if len(batches) > 0 {
			requested, batches = batches[0], batches[1:]
		} else {
			requested, deferred = deferred, nil
		}
		waitForReply := e.startExchange(ctx, requested, claimValue)
		_, err := e.judge.JudgeImages(ctx, nil) // The start of the judge overlaps the first request.
		if err == nil {
			err = e.judgeImages(ctx, claimed)
		}
		var claimedElsewhere []*imageRecord
		if claimed, claimedElsewhere = waitForReply(); err != nil {
			return nil, err
		}
		if deferred = append(deferred, claimedElsewhere...); isIdle {
			e.waitTime += time.Since(startTime)
		}
	}
	return nil, ctx.Err()
}

// canWait reports whether the optional waits have taken less than half of the time that the table has
// saved, plus that of the imageCount replays that waiting may save.
func (e *Evaluator) canWait(imageCount int) bool {
	imageTime := (e.judgeTime + e.limits.imageTime) / time.Duration(e.replayCount+1)
	return e.waitTime < e.judgeTime/waitDivisor+time.Duration(e.hitCount/2+int64(imageCount))*imageTime
}

// takeRequest returns a request that stores e.unstored, and looks up requested.
func (e *Evaluator) takeRequest(requested []*imageRecord, defaultValue []byte) job.TableRequest {
	request := job.TableRequest{StoredKeys: e.getTableKeys(e.unstored), Keys: e.getTableKeys(requested), DefaultValue: defaultValue}
	for _, record := range e.unstored {
		request.StoredValues = append(request.StoredValues, record.outcome.encoding)
	}
	e.unstored = e.unstored[:0]
	return request
}

func (e *Evaluator) getTableKey(imageKey digest.Hash) (key digest.Hash) {
	subtle.XORBytes(key[:], e.keyPrefix[:], imageKey[:]) // Both are cryptographic hashes, of inputs that differ.
	return key
}

func (e *Evaluator) getTableKeys(records []*imageRecord) []digest.Hash {
	keys := make([]digest.Hash, len(records))
	for index, record := range records {
		keys[index] = e.getTableKey(record.key)
	}
	return keys
}

// startExchange sends the result of takeRequest in the background. The function that it returns waits for
// the reply, sets the outcomes in it, and returns the images that were missing and those that others have claimed.
func (e *Evaluator) startExchange(ctx context.Context, requested []*imageRecord, defaultValue []byte) func() (claimed, claimedElsewhere []*imageRecord) {
	request, reply := e.takeRequest(requested, defaultValue), make(chan [][]byte, 1)
	go func() { reply <- e.table.Exchange(ctx, request) }()
	return func() (claimed, claimedElsewhere []*imageRecord) {
		for index, value := range <-reply {
			record := requested[index]
			switch record.outcome = e.outcomes.decodeOutcome(value); {
			case record.outcome != nil:
				record.probe = nil
				e.hitCount++
			case bytes.Equal(value, claimValue):
				claimedElsewhere = append(claimedElsewhere, record)
			default:
				claimed = append(claimed, record)
			}
		}
		return claimed, claimedElsewhere
	}
}

func (e *Evaluator) judgeImages(ctx context.Context, records []*imageRecord) error {
	for batch := range slices.Chunk(records, e.limits.batchSize) {
		if err := e.judgeBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evaluator) judgeBatch(ctx context.Context, batch []*imageRecord) error {
	probes := make([]persistence.Set, len(batch))
	for index, record := range batch {
		probes[index] = record.probe
	}
	startTime := time.Now()
	outcomes, err := e.judge.JudgeImages(ctx, probes)
	if err != nil {
		return err
	}
	e.judgeTime, e.replayCount = e.judgeTime+time.Since(startTime), e.replayCount+int64(len(batch))
	for index, record := range batch {
		if record.outcome, record.probe = e.outcomes.internOutcome(outcomes[index]), nil; record.outcome == nil {
			return &protocol.TargetError{Message: "the target returned an outcome that does not match the trace"}
		}
	}
	if e.table == nil || e.hasCoverage {
		return nil
	}
	if source, isSource := e.judge.(coverageSource); isSource {
		coverage, err := source.listCoverage()
		if e.hasCoverage = len(coverage) > 0; e.hasCoverage || err != nil {
			return err
		}
	}
	e.unstored = append(e.unstored, batch...)
	return nil
}
