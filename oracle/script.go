package oracle

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/workload"
)

// scriptPhase runs the script's check function and the tasks that it spawns.
const scriptPhase = "oracle-check"

// The kinds of task in scriptPhase.
const (
	checkTask  = 'c'
	expectTask = 'e' // offset; hash of the data, source line, NUL, path
	itemTask   = 'i' // depth; hash of the function and the item
	nameTask   = 'n' // depth; hash of the function, name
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

// script is the immutable part of a workload's check, and memoized values that task keys name.
type script struct {
	history *history
	check   *starlark.Function
	io      starlark.Value
	// marks maps a label to the condition that a mark with it has run.
	marks map[string]condition
	blobs *blobStore
	// callbacks maps the hash in the key of an itemTask or a nameTask to its *callback.
	callbacks sync.Map
	// topLevelFunctions holds each *starlark.Function that is known to be a global of its file.
	topLevelFunctions sync.Map
}

// scriptRun is one run of one function of a script.
type scriptRun struct {
	*script
	view    view
	thread  *starlark.Thread
	buffers *readBuffers
	depth   int64
	// lastPath is the path of the latest read, which is the file that a failure names.
	lastPath string
}

// interpreter is a Starlark thread with the run that uses it. A new thread costs as much as a short function.
type interpreter struct {
	thread starlark.Thread
	run    *scriptRun
	// limit is set once the run has exceeded stepLimit.
	limit *task.LimitError
}

const interpreterLocalName = "oracle.interpreter"

// interpreterPool holds interpreters that are not cancelled and have an empty call stack.
var interpreterPool = sync.Pool{New: func() any {
	i := new(interpreter)
	i.thread.Print = func(*starlark.Thread, string) {}
	i.thread.SetLocal(interpreterLocalName, i)
	i.thread.SetMaxExecutionSteps(stepLimit)
	i.thread.OnMaxSteps = func(thread *starlark.Thread) {
		i.limit = i.run.newStepLimit()
		thread.Cancel(i.limit.Reason)
	}
	return i
}}

func getRun(thread *starlark.Thread) *scriptRun {
	return thread.Local(interpreterLocalName).(*interpreter).run
}

// buildScriptPhases returns no phase unless the trace has a script with a check function.
func (h *history) buildScriptPhases() ([]task.Phase, error) {
	if h.trace.Workload.Main == "" {
		return nil, nil
	}
	loaded, err := workload.LoadScript(context.Background(), h.trace.Workload)
	if err != nil {
		return nil, fmt.Errorf("load the trace's script: %w", err)
	}
	s := &script{history: h, check: loaded.GetFunction("check"), io: newIOModule(), marks: h.indexMarks(), blobs: newBlobStore(h.trace.Patterns)}
	if s.check == nil {
		return nil, nil
	}
	return []task.Phase{{Name: scriptPhase, Layer: task.Application, IsIndependent: true, Keys: []string{encodeKey(checkTask, "")}, Run: s.runTask}}, nil
}

func (h *history) indexMarks() map[string]condition {
	marks := map[string]condition{}
	for index := range h.trace.Calls {
		if call := &h.trace.Calls[index]; call.Name == "mark" {
			mark := marks[call.Path]
			mark.isAlwaysMet = mark.isAlwaysMet || call.Begin == trace.None
			if !mark.isAlwaysMet {
				isMark := func(event trace.Event) bool { return event.Op == trace.Mark && int(event.Call) == index }
				mark.events = append(mark.events, call.Begin+int32(slices.IndexFunc(h.trace.Events[call.Begin:], isMark)))
			}
			marks[call.Path] = mark
		}
	}
	for label, mark := range marks {
		mark.events = h.keepEarliest(mark.events)
		marks[label] = mark
	}
	return marks
}

func (s *script) runTask(context task.Context, encodedKey string) error {
	key := decodeKey(encodedKey)
	run := &scriptRun{script: s, view: view{context, s.history}, buffers: readBufferPool.Get().(*readBuffers), depth: key.numbers[0]}
	defer run.buffers.releaseBuffers()
	switch key.kind {
	case expectTask:
		return run.checkExpectation(key)
	case itemTask:
		target := s.getCallback(key.text)
		return run.callFunction(target.function, copyPlainData(target.item))
	case nameTask:
		return run.callFunction(s.getCallback(key.text[:hashLength]).function, starlark.String(key.text[hashLength:]))
	}
	return run.callFunction(s.check)
}

// callFunction calls function(io, arguments...), and converts its error to a failure or a limit.
func (r *scriptRun) callFunction(function *starlark.Function, arguments ...starlark.Value) error {
	i := interpreterPool.Get().(*interpreter)
	i.run, i.thread.Steps, r.thread = r, 0, &i.thread
	_, err := starlark.Call(r.thread, function, append(append(make(starlark.Tuple, 0, 1+len(arguments)), r.io), arguments...), nil)
	if i.limit != nil {
		return i.limit
	}
	i.run, r.thread = nil, nil
	if interpreterPool.Put(i); err == nil {
		return nil
	}
	if spent, isLimit := errors.AsType[*task.LimitError](err); isLimit {
		return spent
	}
	if evalError, isEvalError := errors.AsType[*starlark.EvalError](err); isEvalError && len(evalError.CallStack) > interpreterFrameLimit {
		site := workload.GetSite(evalError.CallStack)
		return &task.LimitError{Reason: "check exceeded the interpreter's recursion limit", Source: fmt.Sprintf("%s:%d", site.File, site.Line)}
	}
	return &task.Failure{Damage: damageCheckFailed, File: r.lastPath, Message: workload.LocateError(err).Error()}
}

func (r *scriptRun) newStepLimit() *task.LimitError {
	return &task.LimitError{Reason: fmt.Sprintf("check ran more than %d interpreter steps", stepLimit), Source: r.getSource()}
}

// getSource returns the innermost script line of the running function, as FILE:LINE.
func (r *scriptRun) getSource() string {
	for depth := range r.thread.CallStackDepth() {
		if position := r.thread.CallFrame(depth).Pos; position.Line > 0 {
			return position.Filename() + ":" + strconv.Itoa(int(position.Line))
		}
	}
	return ""
}
