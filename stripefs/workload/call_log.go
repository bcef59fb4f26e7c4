package workload

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
)

// callLog holds the calls that one function has made on the file system in the first execution. A script is a
// deterministic function of their results, so a further execution repeats them without the interpreter while those are equal.
type callLog []loggedCall

type logKey struct {
	function *starlark.Function
	rank     int
}

type loggedCall struct {
	name       string
	positional starlark.Tuple
	keywords   []starlark.Tuple
	site       trace.Site
	// result is a handle, or else the hash of the value and the error.
	result any
}

type callResult struct {
	value starlark.Value
	err   error
}

func (r callResult) summarizeResult() any {
	if r.err != nil {
		return xxh3.HashString128("error " + r.err.Error()) // It is what io.attempt can return.
	}
	switch value := r.value.(type) {
	case handle:
		return value
	case starlark.Bytes:
		return xxh3.HashString128(string(value))
	case starlark.NoneType:
		return nil
	}
	return xxh3.HashString128(fmt.Sprint(r.value))
}

var pathReadNames = []string{"exists", "size", "list_dir", "read_file"}

// getLoggedNames returns the methods of io that use the rank. The others are pure functions.
var getLoggedNames = sync.OnceValue(func() []string {
	return slices.AppendSeq(slices.Clone(pathReadNames), maps.Keys(getSessionFunctions(nil)))
})

// interceptMethods makes each logged method call intercept, which runs the original with its parameter run.
func interceptMethods(methods starlark.StringDict, intercept func(call loggedCall, run func() callResult) callResult) {
	for _, name := range getLoggedNames() {
		original := methods[name]
		methods[name] = starlark.NewBuiltin(name,
			func(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
				call := loggedCall{name: name, positional: positional, keywords: keywords}
				result := intercept(call, func() callResult { return call.runMethod(thread, original) })
				return result.value, result.err
			})
	}
}

func (c loggedCall) runMethod(thread *starlark.Thread, method starlark.Value) (result callResult) {
	result.value, result.err = method.(*starlark.Builtin).CallInternal(thread, c.positional, c.keywords)
	return result
}

// replaceHandles returns a copy of c, which shares no slice with it, in which each key of replacements has become its value.
func (c loggedCall) replaceHandles(replacements map[handle]handle) loggedCall {
	replaceValues := func(values starlark.Tuple) starlark.Tuple {
		values = slices.Clone(values)
		for index, value := range values {
			if old, isHandle := value.(handle); isHandle && replacements != nil {
				values[index] = replacements[old]
			}
		}
		return values
	}
	c.positional, c.keywords = replaceValues(c.positional), slices.Clone(c.keywords)
	for index := range c.keywords {
		c.keywords[index] = replaceValues(c.keywords[index])
	}
	return c
}

// startLogging makes methods append their calls on thread to l.
func (l *callLog) startLogging(thread *starlark.Thread, methods starlark.StringDict) {
	current := new(currentSite)
	thread.SetLocal(currentSiteKey, current)
	interceptMethods(methods, func(call loggedCall, run func() callResult) callResult {
		result := run()
		call.site, call.result = current.site, result.summarizeResult()
		*l = append(*l, call.replaceHandles(nil))
		return result
	})
}

// repeatCalls makes the calls of l, and reports whether all had their logged results. If not, the caller must
// interpret the function, whose first calls of methods then only return the results so far.
func (l callLog) repeatCalls(thread *starlark.Thread, methods starlark.StringDict) bool {
	current := &currentSite{isFixed: true}
	thread.SetLocal(currentSiteKey, current)
	handles, results := map[handle]handle{}, make([]callResult, 0, len(l))
	for _, call := range l {
		current.site = call.site
		result := call.replaceHandles(handles).runMethod(thread, methods[call.name])
		results = append(results, result)
		actual := result.summarizeResult()
		opened, isHandle := actual.(handle)
		if expected, wasHandle := call.result.(handle); isHandle && wasHandle {
			handles[expected] = opened
		} else if actual != call.result {
			current.isFixed = false
			interceptMethods(methods, func(_ loggedCall, run func() callResult) callResult {
				if len(results) == 0 {
					return run()
				}
				result, results = results[0], results[1:]
				return result
			})
			return false
		}
	}
	return true
}
