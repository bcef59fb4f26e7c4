package lazy

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
)

// A library such as that of io.checkpoint is Go code, which cannot fork. It runs from its start again for each result that
// it has not seen yet. The evaluator performs only the one call that follows the known results.

// libraryRun is one path through a library.
type libraryRun struct {
	// run returns errors.ErrUnsupported if the stock interpreter has to decide.
	run     func(fsview.Simulator) error
	results []fsview.SimulatedResult
	handles map[int]value
}

// callCheckpoint implements io.checkpoint.
func (e *evaluator) callCheckpoint(positional []value, keywords []starlark.Tuple) value {
	if e.restart.SaveCheckpoint == nil {
		return e.abandonFlow()
	}
	return e.forkOnStock(starlark.Tuple(flattenArguments(positional, keywords)), func(stock value) value {
		operands := stock.(starlark.Tuple)
		e.abandonWhere(newCondition(!isStock(operands)))
		return e.continueLibrary(libraryRun{handles: map[int]value{}, run: func(simulate fsview.Simulator) error {
			return e.restart.SaveCheckpoint(simulate, operands[:len(positional)], listKeywords(operands[len(positional):]))
		}})
	})
}

// listKeywords returns the keyword arguments among the results of flattenArguments.
func listKeywords(pairs []value) (keywords []starlark.Tuple) {
	for _, pair := range pairs {
		keywords = append(keywords, pair.(starlark.Tuple))
	}
	return keywords
}

// findNextCall returns the first call of r that has no result, or else the result of the library.
func (r libraryRun) findNextCall() (next *fsview.SimulatedCall, err error) {
	remaining := r.results
	err = r.run(func(call fsview.SimulatedCall) (result fsview.SimulatedResult) {
		if len(remaining) > 0 {
			result, remaining = remaining[0], remaining[1:]
			return result
		}
		if next == nil {
			next = &call
		}
		return fsview.SimulatedResult{Err: syscall.ECANCELED}
	})
	return next, err
}

func (e *evaluator) continueLibrary(r libraryRun) value {
	e.chargeWork(forkWork * (1 + len(r.results)))
	next, err := r.findNextCall()
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		return e.abandonFlow()
	case next == nil && err != nil:
		return e.raiseError(libraryError{err})
	case next == nil:
		return starlark.None
	}
	var returned value
	failure := e.attemptFlow(func() { returned = e.performCall(*next, r.handles[next.Handle]) })
	continueWith := func(result fsview.SimulatedResult, handles map[int]value) value {
		return e.continueLibrary(libraryRun{r.run, append(slices.Clip(r.results), result), handles})
	}
	return e.forkOnValue(failure, func(failure value) value {
		if message, hasFailed := failure.(starlark.String); hasFailed {
			return continueWith(fsview.SimulatedResult{Err: e.restart.errnos[message]}, r.handles)
		}
		if next.Name == "create" || next.Name == "open" {
			handles := maps.Clone(r.handles)
			handles[next.Handle] = returned
			return continueWith(fsview.SimulatedResult{}, handles)
		}
		return e.forkOnStock(returned, func(stock value) value {
			var result fsview.SimulatedResult
			switch stock := stock.(type) {
			case starlark.Int:
				kind, _ := asInteger(stock)
				result.Kind = disk.Kind(kind)
			case starlark.Bytes:
				result.Data = string(stock)
			case starlark.String:
				result.Names = strings.Split(string(stock), "/")[1:]
			}
			return continueWith(result, r.handles)
		})
	})
}

// libraryError is an error that io.attempt handles even if it has no errno.
type libraryError struct{ error }

func (e libraryError) Unwrap() error { return e.error }

// performCall returns the result of the method of io. That of lookup is a disk.Kind, and that of list_dir has a slash before each name.
func (e *evaluator) performCall(call fsview.SimulatedCall, handle value) value {
	path, offset := starlark.String(call.Path), starlark.MakeInt64(call.Offset)
	arguments := []value{path}
	switch call.Name {
	case "lookup":
		return e.forkOnLink(e.requirePath(path), func(last link, _ error) value { return starlark.MakeInt(int(last.node.Kind)) })
	case "rename":
		arguments = []value{path, starlark.String(call.NewPath)}
	case "read_file":
		arguments = []value{path, offset, starlark.MakeInt64(call.Length)}
	case "close", "fsync":
		arguments = []value{handle}
	case "truncate":
		arguments = []value{handle, offset}
	case "write":
		arguments = []value{handle, offset, starlark.Bytes(call.Data)}
	}
	result := e.callValue(restartModule.Members[call.Name], arguments, nil)
	if call.Name != "list_dir" {
		return result
	}
	return e.applyStock([]value{result}, func(operands []value) (value, error) {
		var joined starlark.String
		for name := range starlark.Elements(operands[0].(starlark.Iterable)) {
			joined += "/" + name.(starlark.String)
		}
		return joined, nil
	})
}
