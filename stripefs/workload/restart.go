package workload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// RestartName is the name of the function that runs after recovery and before check, and may write.
const RestartName = "restart"

// restartStepLimit bounds the interpreter steps of one run of restart. A call of an io method adds restartStepsPerCall.
const restartStepLimit, restartStepsPerCall = 20_000_000, 100

// RestartHooks adapt a run of restart to the class engine. The zero value suits whole disks.
type RestartHooks struct {
	// SetSource receives the script line of each call of an io method.
	SetSource func(source string)
	// HoldsData implements io.holds.
	HoldsData func(path string, offset int64, expected string) (bool, error)
}

// RunRestart calls the script's restart function. It returns a *task.LimitError if that exceeds its step limit.
func (s *Script) RunRestart(session *stripefs.Session, hooks RestartHooks) error {
	if hooks.HoldsData == nil {
		hooks.HoldsData = liveReader{session.GetClient()}.holdsData
	}
	methods := newSessionMethods(session, new(atomic.Int64))
	delete(methods, "barrier")
	delete(methods, "mark")
	holds := map[string]script.Method[RestartHooks]{"holds": callHolds}
	methods["holds"] = script.NewMethods(holds, func(*starlark.Thread) RestartHooks { return hooks })["holds"]
	for name, method := range methods {
		call := func(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
			if thread.Steps += restartStepsPerCall; hooks.SetSource != nil {
				hooks.SetSource(script.FormatSource(thread.CallFrame(1).Pos))
			}
			return method.(*starlark.Builtin).CallInternal(thread, positional, keywords)
		}
		methods[name] = starlark.NewBuiltin(name, call)
	}
	thread, release := script.NewThread(context.Background(), RestartName)
	defer release()
	var limit *task.LimitError
	thread.Print = func(*starlark.Thread, string) {}
	thread.SetMaxExecutionSteps(restartStepLimit)
	thread.OnMaxSteps = func(thread *starlark.Thread) {
		reason := fmt.Sprintf("restart ran more than %d interpreter steps", restartStepLimit)
		limit = &task.LimitError{Reason: reason, Source: script.FormatSource(thread.CallFrame(0).Pos)}
		thread.Cancel(reason)
	}
	_, err := starlark.Call(thread, s.GetFunction(RestartName), starlark.Tuple{&starlarkstruct.Module{Name: "io", Members: methods}}, nil)
	if limit != nil {
		return limit
	}
	return script.LocateError(err)
}

func callHolds(hooks RestartHooks, arguments script.Arguments) (starlark.Value, error) {
	var path string
	var offset int64
	var data script.Data
	if err := arguments.Unpack("path", &path, "offset", &offset, "data", &data); err != nil {
		return nil, err
	}
	holds, err := hooks.HoldsData(path, offset, string(data))
	return starlark.Bool(holds), err
}

func (r liveReader) holdsData(path string, offset int64, expected string) (bool, error) {
	data, err := r.ReadFile(path, offset, int64(len(expected)))
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) {
		return false, nil
	}
	return data == starlark.Bytes(expected), err
}
