package check

import (
	"errors"
	"fmt"
	"sync"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// The logical limits of a check.
const (
	// stepLimit bounds the interpreter steps of one run of one function.
	stepLimit = 20_000_000
	// stepsPerCall is what a call of an io method adds to the steps.
	stepsPerCall = 50
	// depthLimit bounds the nesting of for_each and for_each_name.
	depthLimit = 256
	// interpreterFrameLimit is the depth at which Starlark ends a recursion with an error.
	interpreterFrameLimit = 100_000
)

// run is one run of one function in the stock interpreter. It implements script.Checker.
type run struct {
	*Check
	view   fsview.View
	thread *starlark.Thread
	depth  int
	// isSequential is that of the invocation.
	isSequential bool
	// isReference marks a run of task.Phase.RunReference, and cost is its result.
	isReference bool
	cost        int64
	// accumulatedLength sums the arguments of chargeAccumulation that it has charged.
	accumulatedLength int64
	// lastPath is the path of the latest read, which is the file that a failure names.
	lastPath string
}

// interpreter is a Starlark thread with the run that uses it. A new thread costs as much as a short function.
type interpreter struct {
	thread starlark.Thread
	run    *run
	// cancellation is nil, or the argument of cancelRun.
	cancellation error
}

// cancelRun ends the run with err before its next step.
func (i *interpreter) cancelRun(err error) {
	i.cancellation = err
	i.thread.Cancel(err.Error())
}

const interpreterLocalName = "check.interpreter"

// interpreterPool holds interpreters that are not cancelled and have an empty call stack.
var interpreterPool = sync.Pool{New: func() any {
	i := new(interpreter)
	i.thread.Print = func(*starlark.Thread, string) {}
	i.thread.SetLocal(interpreterLocalName, i)
	i.thread.SetMaxExecutionSteps(stepLimit)
	i.thread.OnMaxSteps = func(*starlark.Thread) { i.cancelRun(i.run.newStepLimit()) }
	return i
}}

// ioModule is the argument io. Its methods act on the run of the calling thread.
var ioModule = script.NewCheckModule(func(thread *starlark.Thread) script.Checker {
	thread.Steps += stepsPerCall
	return thread.Local(interpreterLocalName).(*interpreter).run
})

// callFunction calls function(io, arguments...), and converts its error to a failure or a limit.
func (r *run) callFunction(function *starlark.Function, arguments starlark.Tuple) error {
	i := interpreterPool.Get().(*interpreter)
	i.run, i.thread.Steps, r.thread = r, 0, &i.thread
	module := ioModule
	if r.isReference {
		module = referenceModule
	}
	result, err := starlark.Call(r.thread, function, append(starlark.Tuple{module}, arguments...), nil)
	r.cost += int64(i.thread.Steps / stepsPerCost)
	if i.cancellation != nil {
		return i.cancellation
	}
	i.run, r.thread = nil, nil
	interpreterPool.Put(i)
	if err == nil {
		misuse := describeIgnoredResult(function.Name(), function.Position(), r.program.DescribeVerdict(function, result, false))
		switch {
		case misuse == nil:
		case !r.isSequential:
			r.view.Context.Spawn(phaseName, sequentialKey)
		case r.program.FailsOnVerdict:
			failure := &task.Failure{Damage: DamageCheckFailed, File: r.lastPath, Message: misuse.Error()}
			return task.StopError{Failure: failure, Source: script.FormatSource(function.Position())}
		default:
			r.usage.recordScriptError(misuse)
		}
		return nil
	}
	if limit, isLimit := errors.AsType[*task.LimitError](err); isLimit {
		if limit.Source == "" {
			return &task.LimitError{Reason: limit.Reason, Source: script.GetErrorSource(err)}
		}
		return limit
	}
	if stop, isStop := errors.AsType[task.StopError](err); isStop {
		return stop
	}
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
		return failure
	}
	if evalError, isEvalError := errors.AsType[*starlark.EvalError](err); isEvalError && len(evalError.CallStack) > interpreterFrameLimit {
		site := script.GetSite(evalError.CallStack)
		return &task.LimitError{
			Reason: "check exceeded the interpreter's recursion limit", Source: fmt.Sprintf("%s:%d", site.File, site.Line),
		}
	}
	failure := &task.Failure{Damage: DamageCheckFailed, File: r.lastPath, Message: script.LocateError(err).Error()}
	failure.IsInterpreterError = script.IsInterpreterError(err)
	return task.StopError{Failure: failure, Source: script.GetErrorSource(err)}
}

// newStepLimit returns the error of a run that has exceeded stepLimit. In a while statement, that is an error of the script.
func (r *run) newStepLimit() *task.LimitError {
	for depth := range min(r.thread.CallStackDepth(), depthLimit) {
		if loop := r.loaded.FindWhileLoop(r.thread.CallFrame(depth).Pos); loop.IsValid() {
			reason := fmt.Sprintf("a while loop of check did not end within %d interpreter steps", stepLimit)
			return &task.LimitError{Reason: reason, Source: script.FormatSource(loop), EndsPhase: true}
		}
	}
	return &task.LimitError{Reason: fmt.Sprintf("check ran more than %d interpreter steps", stepLimit), Source: r.getSource()}
}

// getSource returns the innermost script line of the running function, as FILE:LINE.
func (r *run) getSource() string {
	for depth := range r.thread.CallStackDepth() {
		if position := r.thread.CallFrame(depth).Pos; position.Line > 0 {
			return script.FormatSource(position)
		}
	}
	return ""
}

// beginRead makes the current call the source of any budget that the task exceeds from here on.
func (r *run) beginRead(path string) fsview.View {
	r.view.Context.SetSource(r.getSource())
	r.lastPath = path
	return r.view
}

func (r *run) HasPath(path string) (starlark.Value, error) {
	exists, err := r.beginRead(path).HasPath(path)
	return starlark.Bool(exists), err
}

func (r *run) GetSize(path string) (starlark.Value, error) {
	size, err := r.beginRead(path).GetSize(path)
	return starlark.MakeInt64(size), err
}

func (r *run) ListDirectory(path string) (starlark.Value, error) {
	names, err := r.beginRead(path).ListDirectory(path)
	return script.NewStringList(names), err
}

func (r *run) ReadFile(path string, offset, length int64) (starlark.Value, error) {
	readFile := fsview.View.ReadFile
	if r.isReference {
		readFile = r.readCachedFile
	}
	view := r.beginRead(path)
	view.ProbesReads = true
	data, err := readFile(view, path, offset, length)
	return starlark.Bytes(data), err
}

func (r *run) GetPattern(label string, length int) starlark.Bytes {
	return starlark.Bytes(r.blobs.getPattern(label, length))
}

func (r *run) HoldsData(path string, offset int64, expected string) (starlark.Value, error) {
	holds, err := r.beginRead(path).HoldsData(path, offset, expected, r.blobs.getBlob)
	return starlark.Bool(holds), err
}

func (r *run) ExpectData(path string, offset int64, expected string) {
	view, required := r.beginRead(path), expectation{r.getSource(), path, offset, r.blobs.getBlob(expected)}
	if !r.isSequential {
		view.Context.Spawn(phaseName, r.addExpectation(required))
	} else if err := required.compareFile(view); err != nil {
		r.thread.Local(interpreterLocalName).(*interpreter).cancelRun(err)
	}
}

func (r *run) HasReached(label string) starlark.Value {
	context, source := r.view.Context, r.getSource()
	context.SetSource(source)
	return starlark.Bool(r.findMark(context, label, source).isReached(context))
}

// validateDepth returns an error unless a callback can run below a function of the given depth.
func validateDepth(depth int, source string) error {
	if depth >= depthLimit {
		return &task.LimitError{Reason: fmt.Sprintf("for_each is nested more than %d levels deep", depthLimit), Source: source}
	}
	return nil
}

// isInlineCallback reports whether for_each and for_each_name are plain loops for function, whatever the items. No task can
// name a function that is not the value of a global.
func (r *run) isInlineCallback(function *starlark.Function) bool {
	return r.isSequential || r.functionNames[function] == ""
}

func (r *run) SpawnForEachItem(items starlark.Iterable, function *starlark.Function) error {
	if err := validateDepth(r.depth, r.getSource()); err != nil {
		return err
	}
	for item := range starlark.Elements(items) {
		r.thread.Steps += stepsPerCall
		if r.thread.Steps > stepLimit {
			return r.newStepLimit()
		}
		if err := r.startCallback(function, item); err != nil {
			return err
		}
	}
	return nil
}

// startCallback spawns a callback of for_each, or calls it if it depends on the current run.
func (r *run) startCallback(function *starlark.Function, item starlark.Value) error {
	if r.isInlineCallback(function) || holdsContainer(item) && r.mayMutateItem(function) {
		return r.callCallback(function, item)
	}
	key, err := r.addInvocation(invocation{function: function, item: item, depth: r.depth + 1})
	if err == nil {
		r.view.Context.Spawn(phaseName, key)
	}
	return err
}

// callCallback calls a callback of for_each or for_each_name in the current run. It has its own steps, as it has in a task.
func (r *run) callCallback(function *starlark.Function, item starlark.Value) error {
	inner := &run{Check: r.Check, view: r.view, depth: r.depth + 1, isSequential: r.isSequential, isReference: r.isReference}
	err := inner.callFunction(function, starlark.Tuple{item})
	r.cost += inner.cost
	return err
}

func (r *run) SpawnForEachName(path string, function *starlark.Function) error {
	view := r.beginRead(path)
	if err := validateDepth(r.depth, r.getSource()); err != nil {
		return err
	}
	if r.isInlineCallback(function) {
		names, err := view.ListDirectory(path)
		if err != nil {
			return err
		}
		return r.SpawnForEachItem(script.NewStringList(names), function)
	}
	directory, err := view.ResolveKind(path, disk.Directory)
	if err == nil {
		keyPrefix, _ := r.addInvocation(invocation{function: function, depth: r.depth + 1}) // Only an item can be invalid.
		err = r.fileSystem.SpawnForEachName(view.Context, phaseName, keyPrefix, directory)
	}
	return disk.WrapError("for_each_name", path, err)
}
