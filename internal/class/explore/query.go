package explore

import (
	"cmp"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// repeatInterval is the distance between the indexes of a query whose first run is executed twice.
const repeatInterval = 64

// queryResult is one result of a query function. Equal errors are the same value.
type queryResult[T comparable] struct {
	value T
	err   error
}

type textVariable = branch.Variable[queryResult[string]]

// unpackResult returns the result as the function did, or continues its panic.
func (o queryResult[T]) unpackResult() (T, error) {
	if aborted, isAborted := o.err.(abort); isAborted { //nolint:errorlint // Only a direct abort continues.
		panic(aborted)
	}
	return o.value, o.err
}

// thresholds answers IsAtLeast for all thresholds of one function.
type thresholds struct {
	failure *branch.Variable[queryResult[bool]]
	// values is descending, and atLeast[i] is the guard of values[:i].
	values  []int64
	atLeast []guard.Guard
}

// callInline calls a query function as part of its caller, whose paths it multiplies.
func callInline[T any](x *explorer, kind taskrules.FunctionKind, function func(task.Context) (T, error)) (T, error) {
	defer x.rules.LeaveFunction(x.rules.EnterFunction(kind))
	return function(x)
}

// mustInline reports whether a query has to run as part of its caller, because its result cannot be cached.
func (x *explorer) mustInline(key string) bool {
	return key == "" || x.mode == imageMode && x.engine.HasWrites()
}

// exploreQuery adds all results of function to cases, and returns cases.
func exploreQuery[T comparable](
	x *explorer, cases *branch.Cases[queryResult[T]], checksRepeat bool, function func(task.Context) (T, error),
) *branch.Cases[queryResult[T]] {
	var value T
	initial := scope{source: x.scope.source, kind: taskrules.CachedQuery, siblingCount: querySiblingCount, checksRepeat: checksRepeat}
	initial.onSuccess = func(runIndex int) { cases.AddAt(runIndex, queryResult[T]{value: value}, x.engine.GetPathGuard()) }
	x.exploreFunction(initial, func() (err error) {
		value, err = function(x)
		return err
	}, func(runIndex int, path branch.Path, err error) {
		cases.AddAt(runIndex, queryResult[T]{err: x.internError(err)}, x.table.And(path...))
	})
	return cases
}

func (x *explorer) Evaluate(key string, function func(task.Context) (string, error)) (string, error) {
	if x.mustInline(key) {
		return callInline(x, taskrules.GetQueryKind(key), function)
	}
	return x.readText(x.getText(key, function))
}

// getText returns all results of the query of Evaluate, without a decision.
func (x *explorer) getText(key string, function func(task.Context) (string, error)) *textVariable {
	return getQueryResult(x, queryKey{textQuery, key}, func() *textVariable { return x.exploreText(true, function) })
}

// exploreText returns the results of function.
func (x *explorer) exploreText(checksRepeat bool, function func(task.Context) (string, error)) *textVariable {
	cases := x.queries.idleCases // A query that function evaluates must not use the same storage.
	x.queries.idleCases = branch.Cases[queryResult[string]]{}
	cases.Clear()
	variable := exploreQuery(x, &cases, checksRepeat, function).Build(x.table).MakeOpaque()
	x.queries.idleCases = cases
	return variable
}

// readText branches on the result of a query, and charges its pages.
func (x *explorer) readText(variable *textVariable) (string, error) {
	result := variable.Read(x.engine)
	pageCount := int64(len(result.value) / pageSize)
	x.scope.work, x.cost = x.scope.work+pageCount, x.cost+pageCount
	return result.unpackResult()
}

func (x *explorer) IsAtLeast(key string, function func(task.Context) (int64, error), threshold int64) (bool, error) {
	if x.mustInline(key) {
		value, err := callInline(x, taskrules.GetQueryKind(key), function)
		return err == nil && value >= threshold, err
	}
	result := x.getThresholds(key, function)
	if _, err := result.failure.Read(x.engine).unpackResult(); err != nil {
		return false, err
	}
	count := sort.Search(len(result.values), func(index int) bool { return result.values[index] < threshold })
	return count == len(result.values) || x.engine.BranchOnCondition(result.atLeast[count]), nil
}

// getThresholds returns all results of the query of IsAtLeast, without a decision.
func (x *explorer) getThresholds(key string, function func(task.Context) (int64, error)) *thresholds {
	return getQueryResult(x, queryKey{thresholdQuery, key}, func() *thresholds {
		return x.indexThresholds(exploreQuery(x, new(branch.Cases[queryResult[int64]]), true, function).Merge(x.table))
	})
}

func (x *explorer) indexThresholds(results []queryResult[int64], guards []guard.Guard) *thresholds {
	var failures branch.Cases[queryResult[bool]]
	var order []int
	for index, o := range results {
		if o.err == nil {
			order = append(order, index)
		} else {
			failures.Add(queryResult[bool]{err: o.err}, guards[index])
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(results[b].value, results[a].value) })
	result := &thresholds{atLeast: []guard.Guard{guard.False}}
	for position, index := range order {
		result.values = append(result.values, results[index].value)
		result.atLeast = append(result.atLeast, x.table.Union(result.atLeast[position], guards[index]))
	}
	failures.Add(queryResult[bool]{}, result.atLeast[len(order)])
	result.failure = failures.Build(x.table).MakeOpaque()
	return result
}

func (x *explorer) HoldsForAll(key string, count int, predicate func(task.Context, int) (bool, error)) (bool, error) {
	if !x.mustInline(key) {
		return getQueryResult(x, queryKey{predicateQuery, key}, func() *branch.Variable[queryResult[bool]] {
			return x.explorePredicate(count, predicate)
		}).Read(x.engine).unpackResult()
	}
	defer x.rules.LeaveFunction(x.rules.EnterFunction(taskrules.GetQueryKind(key)))
	holdsForAll := true
	for index := range count {
		holds, err := predicate(x, index)
		if err != nil {
			return false, err
		}
		holdsForAll = holdsForAll && holds
	}
	return holdsForAll, nil
}

// explorePredicate explores each index separately, and conjoins the paths on which predicate holds.
func (x *explorer) explorePredicate(count int, predicate func(task.Context, int) (bool, error)) *branch.Variable[queryResult[bool]] {
	var (
		cases          branch.Cases[queryResult[bool]]
		conjuncts      []guard.Guard
		truePaths      []guard.Guard
		errorPaths     []guard.Guard
		index          int
		holds, canFail bool
		noError        = guard.True
	)
	initial := scope{source: x.scope.source, kind: taskrules.CachedQuery, siblingCount: maximumSiblingCount, onSuccess: func(int) {
		if canFail = canFail || !holds; holds {
			truePaths = append(truePaths, x.engine.GetPathGuard())
		}
	}}
	function := func() (err error) {
		holds, err = predicate(x, index)
		return err
	}
	onError := func(_ int, path branch.Path, err error) {
		condition := x.table.And(path...)
		cases.Add(queryResult[bool]{err: x.internError(err)}, x.table.And(noError, condition))
		errorPaths, canFail = append(errorPaths, condition), true
	}
	for index = range count {
		truePaths, errorPaths, canFail = truePaths[:0], errorPaths[:0], false
		initial.checksRepeat = index%repeatInterval == 0
		x.exploreFunction(initial, function, onError)
		if canFail {
			conjuncts = append(conjuncts, x.table.UnionAll(truePaths))
		}
		if len(errorPaths) > 0 {
			noError = x.table.And(noError, x.table.UnionAll(errorPaths).Not())
		}
	}
	all := x.table.And(conjuncts...)
	cases.Add(queryResult[bool]{value: true}, all)
	cases.Add(queryResult[bool]{value: false}, x.table.And(noError, all.Not()))
	return cases.Build(x.table).MakeOpaque()
}
