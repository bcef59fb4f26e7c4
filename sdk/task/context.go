package task

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/sdk/disk"
)

// This file implements Context on concrete disks.

type scratchKey struct{ table, key string }

type queryKind uint8

const (
	evaluateQuery queryKind = iota
	thresholdQuery
	predicateQuery
)

type queryKey struct {
	kind queryKind
	key  string
}

type queryResult struct {
	text   string
	number int64
	holds  bool
	err    error
}

type elementResult struct {
	text    string
	isKnown bool
}

// IsConcrete reports whether context is that of RunProgram, where reads cost no branches. A task may
// use it to add detail to Failure.Recovered, and for nothing else.
func IsConcrete(context Context) bool {
	_, isConcrete := context.(*runner)
	return isConcrete
}

func (r *runner) GetDisk(server int) disk.Disk {
	if r.phase.ZeroesCutPages {
		return zeroingDisk{&r.disks[server]}
	}
	return &r.disks[server]
}

func (r *runner) Spawn(phase, key string) { r.addTask(r.rules.CheckSpawn(phase), key) }

func (r *runner) SpawnForEachName(phase, keyPrefix string, server int, directory string) error {
	phaseIndex := r.rules.CheckSpawn(phase)
	names, err := r.disks[server].List(directory)
	for _, name := range names {
		r.addTask(phaseIndex, keyPrefix+name)
	}
	return err
}

// observeCall precedes each disk call.
func (r *runner) observeCall(call disk.Call) {
	if call.IsWrite {
		r.rules.CheckDiskWrite()
		r.clearQueryResults()
	}
	if r.diskCallCount++; r.diskCallCount > MaximumDiskCalls {
		panic(&LimitError{Reason: taskrules.DiskCallLimitReason, Source: cmp.Or(r.source, "phase "+r.phase.Name)})
	}
}

func (r *runner) clearQueryResults() {
	clear(r.results)
	r.elements = taskrules.ElementCache[elementResult]{}
}

func (r *runner) Insert(table, key string) {
	r.rules.CheckScratchWrite()
	r.clearQueryResults()
	if r.sets == nil {
		r.sets = map[scratchKey]struct{}{}
	}
	r.sets[scratchKey{table, key}] = struct{}{}
}

func (r *runner) Contains(table, key string) bool {
	_, isPresent := r.sets[scratchKey{table, key}]
	return isPresent
}

func (r *runner) RaiseMaximum(table, key string, value int64) {
	r.rules.CheckScratchWrite()
	r.clearQueryResults()
	if r.maxima == nil {
		r.maxima = map[scratchKey]int64{}
	}
	r.maxima[scratchKey{table, key}] = max(value, r.GetMaximum(table, key))
}

func (r *runner) GetMaximum(table, key string) int64 { return r.maxima[scratchKey{table, key}] }

func (r *runner) HasExecutedAny(events ...int32) bool {
	r.rules.CheckCutQuery()
	return slices.ContainsFunc(events, r.hasExecuted)
}

// AddCoverage does nothing: the verdict of one whole image rests on no bound or assumption.
func (r *runner) AddCoverage(Coverage) {}

func (r *runner) SetSource(source string) { r.source = source }

// runQuery calls function in read-only mode, unless its result is cached. An empty key is not cached.
func (r *runner) runQuery(key queryKey, function func() queryResult) queryResult {
	if result, isCached := r.results[key]; isCached {
		return result
	}
	defer r.rules.LeaveFunction(r.rules.EnterFunction(taskrules.GetQueryKind(key.key)))
	result := function()
	if key.key != "" {
		if r.results == nil {
			r.results = map[queryKey]queryResult{}
		}
		r.results[key] = result
	}
	return result
}

func (r *runner) Evaluate(key string, function func(Context) (string, error)) (string, error) {
	result := r.runQuery(queryKey{evaluateQuery, key}, func() queryResult {
		text, err := function(r)
		return queryResult{text: text, err: err}
	})
	return result.text, result.err
}

func (r *runner) IsAtLeast(key string, function func(Context) (int64, error), threshold int64) (bool, error) {
	result := r.runQuery(queryKey{thresholdQuery, key}, func() queryResult {
		number, err := function(r)
		return queryResult{number: number, err: err}
	})
	return result.err == nil && result.number >= threshold, result.err
}

func (r *runner) HoldsForAll(key string, count int, predicate func(Context, int) (bool, error)) (bool, error) {
	result := r.runQuery(queryKey{predicateQuery, key}, func() queryResult {
		holdsForAll := true
		for index := range count {
			holds, err := predicate(r, index)
			if err != nil {
				return queryResult{err: err}
			}
			holdsForAll = holdsForAll && holds
		}
		return queryResult{holds: holdsForAll}
	})
	return result.holds, result.err
}

func (r *runner) EvaluateElement(element Element) (string, error) {
	if known := r.elements.GetSlot(element.Key, element.Index); known.isKnown {
		return known.text, nil
	}
	defer r.rules.LeaveFunction(r.rules.EnterFunction(taskrules.CachedQuery))
	text, err := element.Read(r, element.Index)
	*r.elements.GetSlot(element.Key, element.Index) = elementResult{text, err == nil}
	return text, err
}

func (r *runner) AreAllEqual(key string, count int, getPair func(int) (Element, string)) (bool, error) {
	return r.HoldsForAll(key, count, func(_ Context, index int) (bool, error) {
		element, expected := getPair(index)
		text, err := r.EvaluateElement(element)
		return text == expected, err
	})
}

func (r *runner) ForEach(count int, check func(Context, int) error) {
	r.rules.CheckForEach()
	defer r.rules.LeaveFunction(r.rules.EnterFunction(taskrules.Query))
	for index := range count {
		r.runTask(taskState{source: r.source}, func() error { return check(r, index) })
	}
}
