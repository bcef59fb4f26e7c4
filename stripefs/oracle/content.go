package oracle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"

	"lakemoor.example/crashcut/sdk/task"
)

const pageSize = 4096

var zeroPage [pageSize]byte

// content holds the writes and truncates of one file.
type content struct {
	// updates is in the order in which the calls began, initialUpdate first.
	updates []*update
	// rankCount is the number of ranks with a traced update.
	rankCount int
	// writtenEnd is the first multiple of the sector size after every written byte.
	writtenEnd int64
	// segments partition the bytes below writtenEnd.
	segments []segment
	// largestSize is explained by the updates that make the file at least as long as the recovered size.
	largestSize register
	// racingSegments is the result of findRacingSegments.
	racingSegments []*segment
	// samplesHoles limits the sectors of a hole that are judged to those near its ends. Only a second trace sets it.
	samplesHoles bool
}

// segment is a maximal range of bytes that each update covers completely or not at all.
type segment struct {
	start, end int64
	register
	// failures memoizes describeStaleBytes. Its elements must not be modified.
	failures []atomic.Pointer[task.Failure]
}

func (h *history) indexContent(c *content) {
	ranks := map[int32]bool{}
	for _, current := range c.updates {
		if current.data != nil {
			c.writtenEnd = max(c.writtenEnd, roundUp(current.extent, h.sectorSize))
		}
		if !current.isInitial() {
			ranks[current.call.Rank] = true
		}
	}
	c.rankCount = len(ranks)
	c.largestSize = h.newRegister(c.updates, h.newSupersederFinder(c, func(later *update) bool { return later.data == nil }))

	boundaries := []int64{0, c.writtenEnd}
	for _, current := range c.updates {
		start, end := c.getRange(current)
		boundaries = append(boundaries, start, end)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	coveringUpdates := make([][]*update, len(boundaries)-1)
	for _, current := range c.updates {
		start, end := c.getRange(current)
		for index, _ := slices.BinarySearch(boundaries, start); boundaries[index] < end; index++ {
			coveringUpdates[index] = append(coveringUpdates[index], current)
		}
	}
	for segmentIndex, updates := range coveringUpdates {
		findSuperseders := func(index int) condition {
			return h.findDataSuperseders(c, updates[index], updates[index+1:])
		}
		c.segments = append(c.segments, segment{
			boundaries[segmentIndex], boundaries[segmentIndex+1], h.newRegister(updates, findSuperseders), make([]atomic.Pointer[task.Failure], len(updates)),
		})
	}
	c.racingSegments = h.findRacingSegments(c)
}

func roundUp(value, multiple int64) int64 { return (value + multiple - 1) / multiple * multiple }

// getRange returns the bytes below writtenEnd that u sets. A truncate sets all bytes after its size.
func (c *content) getRange(u *update) (start, end int64) {
	if u.data == nil {
		return min(u.extent, c.writtenEnd), c.writtenEnd
	}
	return u.call.Offset, u.extent
}

// getBytes returns the values that u gives to length bytes from offset. For a truncate, length is at most a page.
func (u *update) getBytes(offset int64, length int) []byte {
	if u.data == nil {
		return zeroPage[:length]
	}
	return u.data[offset-u.call.Offset:][:length]
}

// newSupersederFinder returns the findSuperseders of a register of all updates of c, of which only the relevant ones supersede.
func (h *history) newSupersederFinder(c *content, isRelevant func(*update) bool) func(index int) condition {
	listRelevant := sync.OnceValue(func() []*update {
		return slices.DeleteFunc(slices.Clone(c.updates[1:]), func(u *update) bool { return !isRelevant(u) })
	})
	return func(index int) condition {
		earlier, relevant := c.updates[index], listRelevant()
		first := sort.Search(len(relevant), func(i int) bool { return relevant[i].callIndex > earlier.callIndex })
		return h.findDataSuperseders(c, earlier, relevant[first:])
	}
}

// findDataSuperseders returns the condition that one of laterUpdates follows earlier and is durable. Each rank's
// first such update is durable whenever a later one is.
func (h *history) findDataSuperseders(c *content, earlier *update, laterUpdates []*update) condition {
	var conditions []condition
	if absence := h.findAbsence(c, earlier); absence.isPossible() {
		conditions = append(conditions, absence)
	}
	isRankDone := map[int32]bool{}
	for _, later := range laterUpdates {
		if isRankDone[later.call.Rank] || h.isSkippedBySyncs(later) || !h.precedesUpdate(earlier, later) {
			continue
		}
		conditions = append(conditions, later.durability)
		isRankDone[later.call.Rank] = true
		if later.isInitial() || len(isRankDone) == c.rankCount {
			break
		}
	}
	return h.uniteConditions(conditions...)
}

// findSegment returns the index of the segment that contains offset, which is below writtenEnd.
func (c *content) findSegment(offset int64) int {
	return sort.Search(len(c.segments), func(index int) bool { return c.segments[index].end > offset })
}

// checkSector judges the bytes that file holds in one sector below its writtenEnd.
func (j judge) checkSector(file *object, offset int64, recovered []byte) error {
	segments := file.content.segments
	end := offset + int64(len(recovered))
	isTailTested := false
	for index := file.content.findSegment(offset); index < len(segments) && segments[index].start < end; index++ {
		current := &segments[index]
		start := max(offset, current.start)
		if !isTailTested && current.end < end && bytes.Equal(recovered[start-offset:], zeroPage[:end-start]) {
			isTailTested = true
			if isLegal, err := j.isZeroedByOneTruncate(&file.content, current, start, end); isLegal || err != nil {
				return err
			}
		}
		if err := j.checkBytes(file, current, start, recovered[start-offset:min(end, current.end)-offset]); err != nil {
			if failure, isFailure := errors.AsType[*task.Failure](err); isFailure && task.IsConcrete(j.context) {
				located := *failure
				located.Recovered += fmt.Sprintf(", in the sector at offset %d", offset)
				return &located
			}
			return err
		}
	}
	return nil
}

// isZeroedByOneTruncate reports whether a truncate is live for all bytes from start, in first, to
// end. In a file that is rewritten with many lengths, that saves one query per length. With few
// truncates it returns false at once, because those queries are cheap.
func (j judge) isZeroedByOneTruncate(c *content, first *segment, start, end int64) (bool, error) {
	isTruncate := func(u *update) bool { return u.data == nil && u.extent <= start }
	var storage [8]int
	if len(first.appendCandidates(storage[:0], isTruncate)) <= sequentialCandidateCount {
		return false, nil
	}
	tail := register{
		id:      first.id + "+" + strconv.FormatInt(start, 10),
		updates: c.updates,
		findSuperseders: j.newSupersederFinder(c, func(later *update) bool {
			return later.data != nil && later.call.Offset < end && later.extent > start
		}),
	}
	return j.isExplained(&tail, tail.appendCandidates(nil, isTruncate))
}

// checkBytes judges bytes of one segment. The contract holds per byte, but one update usually
// explains them all.
func (j judge) checkBytes(file *object, s *segment, offset int64, recovered []byte) error {
	var storage [8]int
	// The first match is usually live, and comparing with each later update would miss the processor's cache.
	if first := j.matches.appendMatches(storage[:0], s, offset, recovered, 1); len(first) > 0 {
		if isLive, err := j.isLive(&s.register, first[0]); isLive || err != nil {
			return err
		}
	}
	matches := j.matches.appendMatches(storage[:0], s, offset, recovered, len(s.updates))
	if isLegal, err := j.isExplained(&s.register, matches); isLegal || err != nil {
		return err
	}
	// Few of many updates are live together, so the first bytes usually decide.
	for block := range j.matches.iterateDistinctBytes(s, offset, recovered, byteBlockLength) {
		if err := j.checkSingleBytes(file, s, offset, recovered, block, matches); err != nil {
			return err
		}
	}
	return nil
}

// byteBlockLength is the number of single bytes that are compared with all updates before a query.
const byteBlockLength = 8

// checkSingleBytes judges the bytes of recovered at positions. The dead updates in matches explain all of them.
func (j judge) checkSingleBytes(
	file *object, s *segment, offset int64, recovered []byte, positions, matches []int,
) error {
	// A byte that no further update explains decides the verdict without another query.
	var candidateSets [][]int
	for _, index := range positions {
		candidates := s.appendCandidates(nil, func(u *update) bool { return u.getBytes(offset+int64(index), 1)[0] == recovered[index] })
		if len(candidates) == len(matches) {
			return j.describeBytes(file, s, candidates)
		}
		if !slices.ContainsFunc(candidateSets, func(other []int) bool { return slices.Equal(other, candidates) }) {
			candidateSets = append(candidateSets, candidates)
		}
	}
	slices.SortStableFunc(candidateSets, func(a, b []int) int { return len(a) - len(b) })
	for _, candidates := range candidateSets {
		isLegal, err := j.isExplained(&s.register, candidates)
		if err != nil {
			return err
		}
		if !isLegal {
			return j.describeBytes(file, s, candidates)
		}
	}
	return nil
}

// describeBytes returns the failure for bytes that only the dead candidates wrote.
func (j judge) describeBytes(file *object, s *segment, candidates []int) error {
	if len(candidates) == 0 {
		return newForeignDataFailure(file)
	}
	memoized := &s.failures[candidates[0]]
	if memoized.Load() == nil {
		memoized.Store(j.describeStaleBytes(file, s, s.updates[candidates[0]]))
	}
	return memoized.Load()
}

func (j judge) describeStaleBytes(file *object, s *segment, stale *update) *task.Failure {
	recovered := "zeros"
	if stale.data != nil {
		recovered = j.describeUpdate(stale)
	}
	for _, later := range s.updates {
		if j.precedesUpdate(stale, later) && (later.data != nil || stale.data != nil) {
			return newFailure(damageDataLost, file.path, j.describeUpdate(later)+" or later data", recovered)
		}
	}
	return newFailure(damageForeignData, file.path, "data of calls that had started", recovered)
}

func newForeignDataFailure(file *object) error {
	return newFailure(damageForeignData, file.path, "zeros or data written to this file", "bytes that no call wrote at that offset")
}

// checkSize judges the recovered size of file against the largest and the smallest size that the
// file has had since its last durable one.
func (j judge) checkSize(file *object, size int64) error {
	c := &file.content
	candidates := c.largestSize.appendCandidates(nil, func(u *update) bool { return u.extent >= size })
	if exact := slices.IndexFunc(candidates, func(index int) bool { return c.updates[index].extent == size }); exact > 0 {
		likeliest := candidates[exact]
		copy(candidates[1:], candidates[:exact])
		candidates[0] = likeliest
	}
	isLegal, err := j.isExplained(&c.largestSize, candidates)
	if err != nil {
		return err
	}
	if !isLegal {
		return newFailure(damageSizeTooLarge, file.path, "at most the largest size since the last durable one", describeSize(size))
	}

	smallestSize, candidates := j.newSmallestSize(c, size)
	if isLegal, err := j.isExplained(smallestSize, candidates); isLegal || err != nil {
		return err
	}
	return newFailure(damageDataLost, file.path, "a size that covers all durable data", describeSize(size))
}

// newSmallestSize returns the register in which larger sizes supersede, and the updates that made the file at most size long.
func (h *history) newSmallestSize(c *content, size int64) (r *register, candidates []int) {
	r = &register{
		id:              c.largestSize.id + "/" + strconv.FormatInt(size, 10),
		updates:         c.updates,
		findSuperseders: h.newSupersederFinder(c, func(later *update) bool { return later.extent > size }),
	}
	return r, r.appendCandidates(nil, func(u *update) bool { return u.data == nil && u.extent <= size })
}

func describeSize(size int64) string { return "a size of " + strconv.FormatInt(size, 10) + " bytes" }
