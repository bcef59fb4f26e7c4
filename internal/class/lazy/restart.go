package lazy

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// restartStepsPerCall is what the stock interpreter charges in restart for a call of a method of io.
const restartStepsPerCall = 100

// RestartOptions is what the evaluator cannot know about the function restart.
type RestartOptions struct {
	// ValidateCreate returns the error of the stock io.create for these arguments alone. That for a layout is syscall.EINVAL.
	ValidateCreate func(positional starlark.Tuple, keywords []starlark.Tuple) error
	// SaveCheckpoint, unless nil, is io.checkpoint on simulate. It returns errors.ErrUnsupported if only real servers can decide.
	SaveCheckpoint func(simulate fsview.Simulator, positional starlark.Tuple, keywords []starlark.Tuple) error
	// Crash, unless nil, interrupts restart, which then runs again.
	Crash changelog.Crash
	// ListingLoop, unless nil, is a loop over names that runs only for those which BeginEntry accepts. That gets one of
	// GroupCount equal shares of the steps.
	ListingLoop *syntax.ForStmt
	BeginEntry  func(name string) bool
	GroupCount  int
}

// restartState is what an evaluator of restart has besides the Overlay.
type restartState struct {
	RestartOptions
	// isRemoved holds, by the handle of a file, the condition that it has lost its name.
	isRemoved map[string]condition
	// log is nil unless Crash is still to come.
	log        *changeLog
	hasCrashed bool
	// hasResumedLoop means that mergeSuffixes has returned a list.
	hasResumedLoop bool
	// errnos holds the errors that io.attempt has handled, by their text.
	errnos map[starlark.String]error
	// attemptFrame is that of the innermost running io.attempt, or nil.
	attemptFrame *frame
}

// restartModule is the argument io of restart. It shares the methods that read with ioModule.
var restartModule *starlarkstruct.Module

// writeMethod is a method of restartModule that ioModule lacks.
type writeMethod struct {
	// The first stockCount parameters receive stock values.
	parameters []string
	stockCount int
	call       func(e *evaluator, arguments []value) value
}

var writeMethods map[string]writeMethod

func initializeRestartModule() {
	writeMethods = map[string]writeMethod{
		"mkdir": {[]string{"path"}, 1, (*evaluator).callMkdir}, "rmdir": {[]string{"path"}, 1, (*evaluator).callRmdir},
		"unlink": {[]string{"path"}, 1, (*evaluator).callUnlink}, "fsync_dir": {[]string{"path"}, 1, (*evaluator).callFsyncDirectory},
		"rename": {[]string{"old", "new"}, 2, (*evaluator).callRename}, "open": {[]string{"path"}, 1, (*evaluator).callOpen},
		"create": {[]string{"path", "stripe_count?", "stripe_size?"}, 1, (*evaluator).callCreate},
		"fsync":  {[]string{"handle"}, 1, (*evaluator).callFsync}, "close": {[]string{"handle"}, 1, (*evaluator).callClose},
		"write":    {[]string{"handle", "offset", "data"}, 1, (*evaluator).callWrite},
		"read":     {[]string{"handle", "offset", "length"}, 3, (*evaluator).callRead},
		"truncate": {[]string{"handle", "size"}, 1, (*evaluator).callTruncate},
		"syncfs":   {nil, 0, (*evaluator).callSyncfs},
		"for_each": {[]string{"items", "function"}, 0, (*evaluator).callForEachInOrder},
		"for_each_name": {[]string{"path", "function"}, 1, func(e *evaluator, arguments []value) value {
			names, _ := checker{e}.ListDirectory(e.requirePath(arguments[0])) // It raises its errors.
			return e.callForEachInOrder([]value{names, arguments[1]})
		}},
	}
	members := maps.Clone(ioModule.Members)
	delete(members, "expect")
	delete(members, "reached")
	// callBuiltin intercepts these. Only stock code, such as sorted with a key, can reach the function.
	abandon := func(thread *starlark.Thread, _ *starlark.Builtin, _ starlark.Tuple, _ []starlark.Tuple) (value, error) {
		return thread.Local(evaluatorLocalName).(*evaluator).abandonFlow(), nil
	}
	for _, name := range append(slices.Collect(maps.Keys(writeMethods)), "attempt", "checkpoint") {
		members[name] = starlark.NewBuiltin(name, abandon)
	}
	restartModule = &starlarkstruct.Module{Name: "io", Members: members}
}

// EvaluateRestart is EvaluateCall for a function that may write. It calls the function once per element of argumentLists.
func (p *Program) EvaluateRestart(
	symbolic task.Symbolic, call Call, argumentLists []starlark.Tuple, options RestartOptions,
) (Result, *Overlay) {
	e := p.runPasses(symbolic, call, func(e *evaluator) value {
		e.call.Overlay = &Overlay{
			IsBypassed: never, entries: map[string]map[string]value{}, versions: map[string][]fileVersion{},
			contents: map[string]*text{}, isNewDirectory: map[string]bool{}, sourceFiles: e.files, increments: e.increments,
		}
		e.restart = &restartState{RestartOptions: options, isRemoved: map[string]condition{}, errnos: map[starlark.String]error{}}
		indexes := make(starlark.Tuple, len(argumentLists))
		for index := range indexes {
			indexes[index] = starlark.MakeInt(index)
		}
		restartRank := func(item value, _ *junction) value {
			index, _ := asInteger(item)
			if call.Filter != nil {
				if !call.Filter.BeginRestart(int(index)) {
					return starlark.None
				}
				// The call does not depend on the others, and may take an equal share of their steps.
				e.stepCount = stepLimit - stepLimit/max(len(argumentLists), options.GroupCount)
			}
			return e.recordVerdict(call.Function, e.callValue(call.Function, append([]value{restartModule}, argumentLists[index]...), nil))
		}
		if options.Crash != nil {
			e.restart.log = &changeLog{edits: map[fsview.Node][]loggedEdit{}}
			if visible := options.Crash.GetVisibleFiles(); visible != nil {
				e.call.View = fsview.View{Context: call.View.Context, FileSystem: visible, Scope: visibleScope}
			}
			requireFlow(e.iterateValue(indexes, restartRank))
			e.selectView(call.View)
			e.crashRestart()
			e.stepCount = 0
		}
		return e.iterateValue(indexes, restartRank)
	})
	for _, path := range e.result.Abandoned {
		e.call.Overlay.IsBypassed = e.Or(e.call.Overlay.IsBypassed, e.And(path...))
	}
	e.call.Overlay.HasCrashed = e.restart.hasCrashed
	return e.result, e.call.Overlay
}

// callRestartMethod calls a member of restartModule. The stock interpreter decides wherever an argument is invalid.
func (e *evaluator) callRestartMethod(builtin *starlark.Builtin, positional []value, keywords []starlark.Tuple) value {
	name := builtin.Name()
	if ioModule.Members[name] == value(builtin) {
		e.chargeSteps(restartStepsPerCall - stepsPerCall)
		if _, isChecksum := findAlgorithm(name); isChecksum || e.restart.attemptFrame == nil || len(positional) == 0 {
			return e.callIOMethod(builtin, positional, keywords)
		}
		// An error cannot leave the enumeration of a path for io.attempt, so the call follows that.
		return e.forkOnArgument(positional[0], func(path value) value {
			return e.callIOMethod(builtin, replaceOperand(positional, 0, path), keywords)
		})
	}
	e.chargeSteps(restartStepsPerCall)
	method, isSupported := writeMethods[name]
	switch {
	case e.selectSample != nil || e.enumerationLimit > 0: // These may take back their flows, but not their writes.
		isSupported = false
	case name == "attempt" && len(positional) > 0:
		return e.callAttempt(positional[0], positional[1:], keywords)
	case name == "checkpoint":
		return e.callCheckpoint(positional, keywords)
	case name == "create" && len(positional)+len(keywords) > 1:
		hasInvalidLayout := e.applyStock(flattenArguments(positional, keywords), func(operands []value) (value, error) {
			err := e.restart.ValidateCreate(operands[:len(positional)], listKeywords(operands[len(positional):]))
			e.abandonWhere(newCondition(err != nil && (!errors.Is(err, syscall.EINVAL) || e.restart.attemptFrame == nil)))
			return starlark.Bool(err != nil), nil
		})
		method.call = func(e *evaluator, arguments []value) value {
			return e.forkOnStock(hasInvalidLayout, func(isInvalid value) value {
				if isInvalid == starlark.True {
					return e.raiseError(syscall.EINVAL)
				}
				return e.callCreate(arguments)
			})
		}
	}
	arguments := make([]value, len(method.parameters))
	var pairs []any
	for index, parameter := range method.parameters {
		pairs = append(pairs, parameter, &arguments[index])
	}
	if !isSupported || starlark.UnpackArgs(name, positional, keywords, pairs...) != nil {
		return e.abandonFlow()
	}
	var forkFrom func(index int, arguments []value) value
	forkFrom = func(index int, arguments []value) value {
		if index == method.stockCount {
			e.logCall(name, arguments[:index])
			return method.call(e, arguments)
		}
		return e.forkOnArgument(arguments[index], func(stock value) value { return forkFrom(index+1, replaceOperand(arguments, index, stock)) })
	}
	e.callIndex++
	if name == "write" {
		e.logCall(name, arguments[:1])
		arguments[1] = e.mergeEqualOffsets(arguments[1])
		if result := e.callAppend(arguments); result != nil {
			return result
		}
		e.logPosition(arguments[1])
	}
	return forkFrom(0, arguments)
}

// forkOnArgument calls body for each stock value of argument.
func (e *evaluator) forkOnArgument(argument value, body func(stock value) value) value {
	return e.forkOnValue(argument, func(selected value) value {
		if n, isNumber := selected.(*number); isNumber {
			return e.forkOnNumber(*n, func(constant int64) value { return body(starlark.MakeInt64(constant)) })
		}
		return e.forkOnStock(selected, body)
	})
}

// callForEachInOrder is io.for_each in restart, where each call sees the writes of the earlier ones.
func (e *evaluator) callForEachInOrder(arguments []value) value {
	return e.forkOnValue(arguments[1], func(function value) value {
		e.abandonWhere(newCondition(e.getSample(function).Type() != "function"))
		return requireFlow(e.iterateValue(arguments[0], func(item value, _ *junction) value {
			e.callValue(function, []value{restartModule, item}, nil)
			return starlark.None
		}))
	})
}

// callAttempt implements io.attempt.
func (e *evaluator) callAttempt(function value, positional []value, keywords []starlark.Tuple) value {
	return e.attemptFlow(func() value {
		e.callValue(function, positional, keywords)
		return starlark.None
	})
}

// attemptFlow returns the text of the error with which raiseError has ended body, or else the result of body.
func (e *evaluator) attemptFlow(body func() value) value {
	caller, outer, position := e.frame, e.restart.attemptFrame, e.position
	defer func() { e.restart.attemptFrame = outer }()
	attempt := &frame{depth: caller.depth, caller: caller, callPosition: position}
	e.frame, e.restart.attemptFrame = attempt, attempt
	result := e.joinFlows(&attempt.returnTarget, body)
	e.frame, e.position = caller, position
	return requireFlow(result)
}

// raiseError ends the flow with an error of the file system, which io.attempt can handle. It does not return.
func (e *evaluator) raiseError(err error) value {
	var handled error
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		handled = errno
	} else if refusal, isRefusal := errors.AsType[libraryError](err); isRefusal {
		handled = refusal
	}
	switch {
	case e.restart == nil || e.restart.attemptFrame == nil || handled == nil:
		return e.failFlow(err.Error())
	case e.selectSample != nil || e.enumerationLimit > 0:
		return e.abandonFlow()
	}
	e.frame = e.restart.attemptFrame
	e.restart.errnos[starlark.String(handled.Error())] = handled
	e.jumpTo(&e.frame.returnTarget, starlark.String(handled.Error()))
	panic(endOfFlow{})
}
