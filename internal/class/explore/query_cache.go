package explore

import (
	"errors"
	"reflect"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

type queryKind uint8

const (
	textQuery queryKind = iota
	thresholdQuery
	predicateQuery
	comparisonQuery
	checksumQuery
	// taskQuery is a whole task, which only a prober memoizes.
	taskQuery
)

type queryKey struct {
	kind queryKind
	key  string
}

// cachedResult is the result of a query for all pairs. It is valid until something in reads is written.
type cachedResult struct {
	value any
	reads *branch.ReadSet
}

// resultCache holds the results of queries for one state of the disks and the scratch tables. Its zero value is empty.
type resultCache struct {
	indexes  map[queryKey]int
	results  []cachedResult
	elements taskrules.ElementCache[cachedResult]
}

// getSlot returns the result for key, initially zero. The pointer is valid until the next call.
func (c *resultCache) getSlot(key queryKey) *cachedResult {
	index, exists := c.indexes[key]
	if !exists {
		if c.indexes == nil {
			c.indexes = map[queryKey]int{}
		}
		index, c.results = len(c.results), append(c.results, cachedResult{})
		c.indexes[key] = index
	}
	return &c.results[index]
}

// reusedMapLength is the largest length of a map whose storage is kept. Clearing takes time linear in the storage.
const reusedMapLength = 256

func (c *resultCache) clearResults() {
	if len(c.indexes) > reusedMapLength {
		c.indexes = nil
	}
	clear(c.indexes)
	c.results, c.elements = c.results[:0], taskrules.ElementCache[cachedResult]{}
}

type queryCache struct {
	// shared holds the results that depend only on committed writes.
	shared resultCache
	// private[i] holds the results that depend on the first i+1 writes of the task's current run, which
	// has made writeCount. A later run keeps them for as long as it replays the same path.
	private    []resultCache
	writeCount int

	templates sectorTemplates
	errors    map[errorKey]error
	// idleCases is the storage of the last exploration of a text.
	idleCases branch.Cases[queryResult[string]]
}

// beginWrite precedes each change to a disk or a scratch table.
func (x *explorer) beginWrite() {
	c := &x.queries
	if x.mode == imageMode {
		c.shared.clearResults() // A concrete disk does not track reads.
		return
	}
	if !x.engine.RepeatsPreviousRun() || c.writeCount == len(c.private) {
		c.private = append(c.private[:c.writeCount], resultCache{})
	}
	c.writeCount++
}

type errorKey struct {
	phaseIndex int
	errorType  reflect.Type
	message    string
	// The other fields are those of a task.Failure, whose Error is only its message.
	layer        task.Layer
	damage, file string
	site         trace.Site
}

// internError returns the first error of the phase that was equal to err in type, message and the fields that decide its finding.
func (x *explorer) internError(err error) error {
	c := &x.queries
	key := errorKey{phaseIndex: x.rules.PhaseIndex, errorType: reflect.TypeOf(err), message: err.Error()}
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
		key.layer, key.damage, key.file, key.site = failure.Layer, failure.Damage, failure.File, failure.Site
	}
	if c.errors == nil {
		c.errors = map[errorKey]error{}
	}
	if _, found := c.errors[key]; !found {
		c.errors[key] = err
	}
	return c.errors[key]
}

func (x *explorer) recordKey(key string) { x.engine.RecordCall(xxh3.HashString(key)) }

// getQueryResult is getCachedResult for a query with a key.
func getQueryResult[R any](x *explorer, key queryKey, compute func() *R) *R {
	x.recordKey(key.key)
	x.cost++
	return getCachedResult(x, func(results *resultCache) *cachedResult { return results.getSlot(key) }, compute)
}

// getCachedResult returns the result in the slot that getSlot selects, or computes it without the caller's
// assumptions. compute sees the writes of the current run, and its result is shared if it reads none of them.
func getCachedResult[R any](x *explorer, getSlot func(*resultCache) *cachedResult, compute func() *R) *R {
	c := &x.queries
	var result cachedResult
	if c.writeCount > 0 {
		result = *getSlot(&c.private[c.writeCount-1])
	}
	if result.value == nil {
		result = *getSlot(&c.shared)
		isShared := result.value != nil && !x.engine.IsStale(result.reads)
		if !isShared || x.engine.HasWrittenAny(result.reads) {
			earlierRunCount := x.result.RunCount
			result = x.computeResult(func() any { return compute() })
			if isShared || x.engine.HasWrittenAny(result.reads) {
				*getSlot(&c.private[c.writeCount-1]) = result
				x.scope.work += x.result.RunCount - earlierRunCount // Each path of the caller repeats these runs.
			} else {
				*getSlot(&c.shared) = result
			}
		}
	}
	x.engine.RecordReadSet(result.reads)
	return result.value.(*R)
}

func (x *explorer) computeResult(compute func() any) (result cachedResult) {
	run := func() {
		x.engine.RunWithOnlyAssumption(x.queryCondition, func() { result.value = compute() })
	}
	if x.mode == imageMode {
		run()
	} else {
		otherWork := x.getWork() - x.queryWork
		result.reads = x.engine.CollectReads(run)
		x.queryWork = x.getWork() - otherWork
	}
	return result
}
