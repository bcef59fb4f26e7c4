package lazy

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
)

// A library such as that of io.checkpoint is Go code, which can neither fork nor merge. So it has one run per sequence of
// results, each of which is repeated from its start to learn its next call. The evaluator performs that call once for all
// runs that make it.

// library returns errors.ErrUnsupported if the stock interpreter has to decide.
type library func(fsview.Simulator) error

// libraryRun is the path through a library of the states in which condition holds.
type libraryRun struct {
	condition condition
	results   []fsview.SimulatedResult
	// next is the first call without a result. If there is none, err is the result of the library.
	next *fsview.SimulatedCall
	err  error
	// progress is the number of calls that have results, apart from those of cleanupCallNames.
	progress int
}

// cleanupCallNames are the calls whose number depends on what a crash has left.
var cleanupCallNames = []string{"list_dir", "rmdir", "unlink"}

// compareRuns orders runs so that equal calls tend to meet. The order affects no result.
func compareRuns(a, b libraryRun) int {
	return cmp.Or(
		cmp.Compare(slices.Index(cleanupCallNames, b.next.Name), slices.Index(cleanupCallNames, a.next.Name)),
		cmp.Compare(a.progress, b.progress), cmp.Compare(a.next.Path, b.next.Path),
	)
}

// callCheckpoint implements io.checkpoint.
func (e *evaluator) callCheckpoint(positional []value, keywords []starlark.Tuple) value {
	if e.restart.SaveCheckpoint == nil {
		return e.abandonFlow()
	}
	return e.forkOnStock(starlark.Tuple(flattenArguments(positional, keywords)), func(stock value) value {
		operands := stock.(starlark.Tuple)
		e.abandonWhere(newCondition(!isStock(operands)))
		return e.callLibrary(func(simulate fsview.Simulator) error {
			return e.restart.SaveCheckpoint(simulate, operands[:len(positional)], listKeywords(operands[len(positional):]))
		})
	})
}

// listKeywords returns the keyword arguments among the results of flattenArguments.
func listKeywords(pairs []value) (keywords []starlark.Tuple) {
	for _, pair := range pairs {
		keywords = append(keywords, pair.(starlark.Tuple))
	}
	return keywords
}

// replayLibrary returns the run of called that has results.
func (e *evaluator) replayLibrary(called library, isSelected condition, results []fsview.SimulatedResult) libraryRun {
	e.chargeWork(forkWork * (1 + len(results)))
	run := libraryRun{condition: isSelected, results: results}
	run.err = called(func(call fsview.SimulatedCall) (result fsview.SimulatedResult) {
		if len(results) == 0 {
			run.next = cmp.Or(run.next, &call)
			return fsview.SimulatedResult{Err: syscall.ECANCELED}
		}
		if !slices.Contains(cleanupCallNames, call.Name) {
			run.progress++
		}
		result, results = results[0], results[1:]
		return result
	})
	if errors.Is(run.err, errors.ErrUnsupported) {
		run.next = nil
	}
	return run
}

func (e *evaluator) callLibrary(called library) value {
	runs, handles := []libraryRun{e.replayLibrary(called, always, nil)}, map[int]value{}
	for {
		runs = slices.DeleteFunc(runs, func(run libraryRun) bool {
			if run.next == nil && run.err != nil {
				e.forkOnCondition(run.condition, func() value {
					e.abandonWhere(newCondition(errors.Is(run.err, errors.ErrUnsupported)))
					return e.raiseError(libraryError{run.err})
				}, returnNone)
			}
			return run.next == nil
		})
		if len(runs) == 0 {
			return starlark.None
		}
		var callers, others []libraryRun
		var conditions []condition
		next := *slices.MinFunc(runs, compareRuns).next
		for _, run := range runs {
			if *run.next == next {
				callers, conditions = append(callers, run), append(conditions, run.condition)
			} else {
				others = append(others, run)
			}
		}
		runs = others
		e.forkOnCondition(e.Unite(conditions...), func() value {
			outcomes := listCases(e.attemptCall(next, handles))
			for _, run := range callers {
				possible := []int32{0}
				if len(outcomes) > 1 {
					possible = e.FilterPossible(append(e.getSolverPath(), run.condition), listConditions(outcomes), 0)
				}
				for _, index := range possible {
					isSelected, result := run.condition, e.convertOutcome(outcomes[index].value)
					if len(possible) > 1 {
						isSelected = e.And(isSelected, outcomes[index].condition)
					}
					runs = append(runs, e.replayLibrary(called, isSelected, append(slices.Clip(run.results), result)))
				}
			}
			return starlark.None
		}, returnNone)
	}
}

// attemptCall performs call in the flow. Each case of its result is the text of an error, or a tuple with a stock result of performCall.
func (e *evaluator) attemptCall(call fsview.SimulatedCall, handles map[int]value) value {
	return e.attemptFlow(func() value {
		result := e.performCall(call, handles[call.Handle])
		if call.Name == "create" || call.Name == "open" {
			handles[call.Handle], result = e.selectValue(e.getSelector(), result, cmp.Or(handles[call.Handle], result)), starlark.None
		}
		return e.forkOnStock(result, func(stock value) value { return starlark.Tuple{stock} })
	})
}

// convertOutcome converts a case of the result of attemptCall.
func (e *evaluator) convertOutcome(outcome value) (result fsview.SimulatedResult) {
	if message, hasFailed := outcome.(starlark.String); hasFailed {
		return fsview.SimulatedResult{Err: e.restart.errnos[message]}
	}
	switch stock := outcome.(starlark.Tuple)[0].(type) {
	case starlark.Int:
		result.Size, _ = stock.Int64() // The caller knows which of the two it has asked for.
		result.Kind = disk.Kind(result.Size)
	case starlark.Bytes:
		result.Data = string(stock)
	case starlark.String:
		result.Names = strings.Split(string(stock), "/")[1:]
	}
	return result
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
		return e.forkOnNodeOrAbsence(call.Path, func(node fsview.Node) value { return starlark.MakeInt(int(node.Kind)) })
	case "rename":
		arguments = []value{path, starlark.String(call.NewPath)}
	case "read_file":
		arguments = []value{path, offset, starlark.MakeInt64(call.Length)}
	case "close", "fsync":
		arguments = []value{handle}
	case "read":
		arguments = []value{handle, offset, starlark.MakeInt64(call.Length)}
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
