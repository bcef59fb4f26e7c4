package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"syscall"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// RestartName is the name of the function that runs after recovery and before check, and may write.
const RestartName = script.RestartName

// restartStepLimit bounds the interpreter steps of one run of restart. A call of an io method adds restartStepsPerCall.
const restartStepLimit, restartStepsPerCall = 20_000_000, 100

// nanosecondsPerRestartStep is the work of one interpreter step, as in check.
const nanosecondsPerRestartStep = 33

// RunRestart calls function, the script's restart, with each of argumentLists. It returns a *task.LimitError past the step limit.
// In a task, view must show the session's disks, and serves the reads by path with fewer branches. Elsewhere it is nil.
// See script.NewChecksumMethods for checksums. observeResult, unless nil, receives the result of each call.
func RunRestart(
	function *starlark.Function, argumentLists []starlark.Tuple, session *stripefs.Session, view *fsview.View, checksums *[]trace.Checksum,
	observeResult func(starlark.Value),
) error {
	return runRestartWith(nil, function, argumentLists, session, view, checksums, observeResult)
}

// RunObservedRestart is RunRestart on view, and passes each text that io.attempt returns to observeRefusal.
func RunObservedRestart(
	function *starlark.Function, argumentLists []starlark.Tuple, session *stripefs.Session, view *fsview.View, observeRefusal func(string),
) error {
	return runRestartWith(starlark.StringDict{"attempt": newObservedAttempt(observeRefusal)}, function, argumentLists, session, view, nil, nil)
}

func newObservedAttempt(observeRefusal func(string)) *starlark.Builtin {
	attempt := func(thread *starlark.Thread, builtin *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		result, err := callAttempt(thread, builtin, positional, keywords)
		if text, isRefused := result.(starlark.String); isRefused {
			observeRefusal(string(text))
		}
		return result, err
	}
	return starlark.NewBuiltin("attempt", attempt)
}

// runRestartWith is RunRestart with replacements for some methods of io.
func runRestartWith(
	replacements starlark.StringDict,
	function *starlark.Function, argumentLists []starlark.Tuple, session *stripefs.Session, view *fsview.View, checksums *[]trace.Checksum,
	observeResult func(starlark.Value),
) error {
	live := liveReader{client: session.GetClient()}
	var reader restartReader = live
	if view != nil {
		reader = viewReader{live, *view}
	}
	return runRestartOnReader(reader, replacements, function, argumentLists, session, view, checksums, observeResult)
}

// runRestartOnReader is runRestartWith, and serves the reads by path from reader.
func runRestartOnReader(
	reader restartReader, replacements starlark.StringDict,
	function *starlark.Function, argumentLists []starlark.Tuple, session *stripefs.Session, view *fsview.View, checksums *[]trace.Checksum,
	observeResult func(starlark.Value),
) error {
	methods := newSessionMethods(nil, session, new(jobState), nil)
	delete(methods, "barrier")
	delete(methods, "mark")
	maps.Copy(methods, script.NewReadMethods(func(*starlark.Thread) script.Reader { return reader }))
	maps.Copy(methods, script.NewChecksumMethods(checksums))
	holds := map[string]script.Method[restartReader]{"holds": callHolds}
	maps.Copy(methods, script.NewMethods(holds, func(*starlark.Thread) restartReader { return reader }))
	maps.Copy(methods, replacements)
	io := &starlarkstruct.Module{Name: "io", Members: methods}
	maps.Copy(methods, newLoopMethods(io, reader))
	for name, method := range methods {
		call := func(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
			if thread.Steps += restartStepsPerCall; view != nil {
				view.Context.SetSource(script.FormatSource(thread.CallFrame(1).Pos))
			}
			return method.(*starlark.Builtin).CallInternal(thread, positional, keywords)
		}
		methods[name] = starlark.NewBuiltin(name, call)
	}
	thread, release := script.NewThread(context.Background(), RestartName)
	defer release()
	if view != nil {
		defer func() { task.ChargeWork(view.Context, int64(thread.Steps)*nanosecondsPerRestartStep) }()
	}
	var limit *task.LimitError
	thread.Print = func(*starlark.Thread, string) {}
	thread.SetMaxExecutionSteps(restartStepLimit)
	thread.OnMaxSteps = func(thread *starlark.Thread) {
		reason := fmt.Sprintf("restart ran more than %d interpreter steps", restartStepLimit)
		limit = &task.LimitError{Reason: reason, Source: script.FormatSource(thread.CallFrame(0).Pos)}
		thread.Cancel(reason)
	}
	for _, arguments := range argumentLists {
		result, err := starlark.Call(thread, function, append(starlark.Tuple{io}, arguments...), nil)
		if limit != nil {
			return limit
		}
		if err != nil {
			return script.LocateError(err)
		}
		if observeResult != nil {
			observeResult(result)
		}
	}
	return nil
}

const rankParameter = "rank"

// countPositionalParameters omits the keyword-only parameters of function, *args and **kwargs.
func countPositionalParameters(function *starlark.Function) int {
	count := function.NumParams() - function.NumKwonlyParams()
	for _, isPresent := range []bool{function.HasVarargs(), function.HasKwargs()} {
		if isPresent {
			count--
		}
	}
	return count
}

// isRestartPerRank reports whether the second parameter of restart is the rank: it is required, or has that name.
func isRestartPerRank(loaded *script.Script) bool {
	function := loaded.GetFunction(RestartName)
	if function == nil || countPositionalParameters(function) < 2 {
		return false
	}
	name, _ := function.Param(1)
	return name == rankParameter || function.ParamDefault(1) == nil
}

// validateRestartParameters refuses a restart that is called once for rankCount ranks, although a parameter may be meant for the rank.
func validateRestartParameters(loaded *script.Script, rankCount int) error {
	function := loaded.GetFunction(RestartName)
	if function == nil || rankCount == 1 || isRestartPerRank(loaded) {
		return nil
	}
	for index := range function.NumParams() {
		name, _ := function.Param(index)
		_, isInteger := function.ParamDefault(index).(starlark.Int)
		isOptional := index == 1 && countPositionalParameters(function) > 1 && (isInteger || function.ParamDefault(1) == starlark.None)
		isVariadic := function.HasVarargs() && index == countPositionalParameters(function)+function.NumKwonlyParams()
		if index > 0 && name == rankParameter || isOptional || isVariadic {
			return fmt.Errorf("%s: the parameter %s of restart is ambiguous, expected def restart(io, rank) for one call per rank, "+
				"or def restart(io) for one call in all", script.FormatSource(function.Position()), name)
		}
	}
	return nil
}

// ListRestartArguments returns the arguments after io of each call of restart, in order.
func (s *Script) ListRestartArguments() []starlark.Tuple {
	if !isRestartPerRank(s.Script) {
		return []starlark.Tuple{nil}
	}
	rankCount, _ := getRankCount(s.Script) // The recording has validated it.
	lists := make([]starlark.Tuple, rankCount)
	for rank := range lists {
		lists[rank] = starlark.Tuple{starlark.MakeInt(rank)}
	}
	return lists
}

// ValidateCreate returns an error unless the arguments of io.create are well formed, and syscall.EINVAL for an invalid layout.
func ValidateCreate(positional starlark.Tuple, keywords []starlark.Tuple) error {
	_, layout, err := unpackCreate(func(pairs ...any) error { return starlark.UnpackArgs("create", positional, keywords, pairs...) })
	if err != nil {
		return err
	}
	return layout.Validate()
}

// SaveCheckpoint is io.checkpoint on session. It returns errors.ErrUnsupported if the arguments are not well formed.
func SaveCheckpoint(session *stripefs.Session, positional starlark.Tuple, keywords []starlark.Tuple) error {
	const name = "checkpoint"
	methods := script.NewMethods(map[string]sessionFunction{name: new(jobState).callCheckpoint}, func(*starlark.Thread) caller { return caller{session: session} })
	_, err := methods[name].(*starlark.Builtin).CallInternal(new(starlark.Thread), positional, keywords)
	if refusal, isRefusal := errors.AsType[checkpointError](err); isRefusal {
		return refusal
	} else if err != nil {
		return errors.ErrUnsupported
	}
	return nil
}

// newLoopMethods returns for_each and for_each_name, which in restart call their function in order.
func newLoopMethods(io starlark.Value, reader script.Reader) starlark.StringDict {
	callEach := func(thread *starlark.Thread, items starlark.Iterable, function *starlark.Function) (starlark.Value, error) {
		for item := range starlark.Elements(items) {
			if _, err := starlark.Call(thread, function, starlark.Tuple{io, item}, nil); err != nil {
				return nil, err
			}
		}
		return starlark.None, nil
	}
	return script.NewMethods(map[string]script.Method[*starlark.Thread]{
		"for_each": func(thread *starlark.Thread, arguments script.Arguments) (starlark.Value, error) {
			var items starlark.Iterable
			var function *starlark.Function
			if err := arguments.Unpack("items", &items, "function", &function); err != nil {
				return nil, err
			}
			return callEach(thread, items, function)
		},
		"for_each_name": func(thread *starlark.Thread, arguments script.Arguments) (starlark.Value, error) {
			var path string
			var function *starlark.Function
			if err := arguments.Unpack("path", &path, "function", &function); err != nil {
				return nil, err
			}
			names, err := reader.ListDirectory(path)
			if err != nil {
				return nil, err
			}
			return callEach(thread, names.(starlark.Iterable), function)
		},
	}, func(thread *starlark.Thread) *starlark.Thread { return thread })
}

type restartReader interface {
	script.Reader
	holdsData(path string, offset int64, expected string) (bool, error)
}

// viewReader replaces the methods of liveReader that use its client.
type viewReader struct {
	liveReader
	view fsview.View
}

func (r viewReader) HasPath(path string) (starlark.Value, error) {
	if err := r.view.ValidateLookup(path); err != nil {
		return nil, err
	}
	exists, err := r.view.HasPath(path)
	return starlark.Bool(exists), err
}

func (r viewReader) GetSize(path string) (starlark.Value, error) {
	if err := r.view.ValidateLookup(path); err != nil {
		return nil, err
	}
	size, err := r.view.GetSize(path)
	return starlark.MakeInt64(size), err
}

func (r viewReader) ListDirectory(path string) (starlark.Value, error) {
	if err := r.view.ValidateLookup(path); err != nil {
		return nil, err
	}
	names, err := r.view.ListDirectory(path)
	return script.NewStringList(names), err
}

func (r viewReader) ReadFile(path string, offset, length int64) (starlark.Value, error) {
	if err := r.view.ValidateLookup(path); err != nil {
		return nil, err
	}
	data, err := r.view.ReadFile(path, offset, length)
	return starlark.Bytes(data), err
}

func (r viewReader) holdsData(path string, offset int64, expected string) (bool, error) {
	if err := r.view.ValidateLookup(path); err != nil {
		return false, err
	}
	return r.view.HoldsData(path, offset, expected, fsview.NewBlob)
}

func callHolds(reader restartReader, arguments script.Arguments) (starlark.Value, error) {
	var path string
	var offset int64
	var data script.Data
	if err := arguments.Unpack("path", &path, "offset", &offset, "data", &data); err != nil {
		return nil, err
	}
	holds, err := reader.holdsData(path, offset, string(data))
	return starlark.Bool(holds), err
}

func (r liveReader) holdsData(path string, offset int64, expected string) (bool, error) {
	return compareFileData(r, path, offset, expected)
}

// compareFileData is io.holds on reader.
func compareFileData(reader script.Reader, path string, offset int64, expected string) (bool, error) {
	data, err := reader.ReadFile(path, offset, int64(len(expected)))
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) {
		return false, nil
	}
	return data == starlark.Bytes(expected), err
}
