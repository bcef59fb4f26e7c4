package check

import (
	"strconv"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// eagerLimit is a variable so that a test can lower it.
var eagerLimit = lazy.DefaultEagerLimit

// evaluateLazily evaluates the invocation with the given task key for all states at once. It spawns the
// stock interpreter for the states that the evaluator abandons.
func (c *Check) evaluateLazily(view fsview.View, key string, call invocation, arguments starlark.Tuple) {
	view.ProbesReads = true
	view.Context.(task.SymbolicContext).RunSymbolically(func(symbolic task.Symbolic) {
		host, outcome := lazyHost{c, view.Context, call.depth}, getRestartOutcome(view.Context)
		result := c.program.EvaluateCall(symbolic, lazy.Call{
			Function: call.function, Arguments: arguments, View: view, Host: host, Overlay: outcome.overlay, Filter: outcome.group.getFilter(),
			ObserveLoop: c.newLoopObserver(symbolic, call), IsSequential: call.isSequential,
		})
		c.recordUnmarkedQueries(view.Context, symbolic, result)
		if !outcome.group.admitResult(key, result) {
			return
		}
		for _, failure := range result.Failures {
			err := &task.Failure{
				Damage: DamageCheckFailed, File: failure.File, Message: script.FormatSource(failure.Position) + ": " + failure.Message,
			}
			symbolic.ReturnError(failure.Path, err)
		}
		for _, spawn := range result.Spawns {
			symbolic.Spawn(spawn.Path, phaseName, spawn.Key)
		}
		fallbackKey := interpretedPrefix + key
		// Another callback or iteration may compute the preimage of a single unknown checksum. Many such values are data instead.
		if result.UnknownSumCount == 1 && len(arguments) > 0 {
			fallbackKey = sequentialKey
		}
		for _, path := range result.Abandoned {
			symbolic.Spawn(path, phaseName, fallbackKey)
		}
		for _, coverage := range result.Coverage {
			view.Context.AddCoverage(coverage)
		}
		for _, verdict := range result.IgnoredVerdicts {
			if !call.isSequential {
				symbolic.Spawn(verdict.Path, phaseName, sequentialKey)
			} else if symbolic.IsFeasible(verdict.Path) {
				c.usage.recordScriptError(describeIgnoredResult(verdict.Name, verdict.Position, verdict.Description))
				break
			}
		}
	})
}

// recordUnmarkedQueries records result.UnmarkedQueries. A label that would end the job in an error counts only if some
// state asks for it. No other label needs that search, which can be long.
func (c *Check) recordUnmarkedQueries(context task.Context, symbolic task.Symbolic, result lazy.Result) {
	isRecorded, isFeasible := map[string]bool{}, map[task.Condition]bool{}
	for _, query := range result.UnmarkedQueries {
		if isRecorded[query.Label] {
			continue
		}
		if c.usage.mayBeError(query.Label, result.HasMarkedQuery) {
			if _, isKnown := isFeasible[query.Condition]; !isKnown {
				isFeasible[query.Condition] = symbolic.IsFeasible([]task.Condition{query.Condition})
			}
			if !isFeasible[query.Condition] {
				continue
			}
		}
		isRecorded[query.Label] = true
		c.findMark(context, query.Label, script.FormatSource(query.Position))
	}
}

// lazyHost implements lazy.Host for one invocation.
type lazyHost struct {
	*Check
	context task.Context
	depth   int
}

func (h lazyHost) GetBlob(data string) *fsview.Blob { return h.blobs.getBlob(data) }

func (h lazyHost) IsTopLevel(function *starlark.Function) bool {
	return h.functionNames[function] != ""
}

func (h lazyHost) MayMutateItem(function *starlark.Function) bool { return h.mayMutateItem(function) }

func (h lazyHost) GetPattern(label string, length int) starlark.Bytes {
	return starlark.Bytes(h.blobs.getPattern(label, length))
}

func (h lazyHost) IsMarked(label string) bool {
	_, isMarked := h.marks[label]
	return isMarked
}

func (h lazyHost) QueryMark(label, source string) fsview.Query {
	found := h.findMark(h.context, label, source)
	return fsview.Query{Key: "check.reached/" + label, Function: func(context task.Context) (string, error) {
		return strconv.FormatBool(found.isReached(context)), nil
	}}
}

func (h lazyHost) GetExpectationKey(source, path string, offset int64, expected string) string {
	return h.addExpectation(expectation{source, path, offset, h.blobs.getBlob(expected)})
}

func (h lazyHost) GetCallbackKey(function *starlark.Function, item starlark.Value, source string) (string, error) {
	if err := validateDepth(h.depth, source); err != nil {
		return "", err
	}
	return h.addInvocation(invocation{function: function, item: item, depth: h.depth + 1})
}
