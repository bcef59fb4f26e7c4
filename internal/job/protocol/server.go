package protocol

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"reflect"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/task"
)

// Target answers the requests of a Client, one at a time. Its errors have the code DeterministicError,
// unless they come from MarkTransient.
type Target interface {
	FileTarget
	// Describe, RecordWorkload and RunPlan need no previous Open.
	Describe() Declarations
	RecordWorkload(request RecordRequest) error
	Open(request OpenRequest) (Declarations, error)
	Explore(options explore.Options) (explore.ExportedResult, error)
	// JudgeImages returns one result of explore.EncodeOutcome per state.
	JudgeImages(states []persistence.Set) ([][]byte, error)
	// GetCoverage returns what the tasks have added in all calls of JudgeImages.
	GetCoverage() []task.Coverage
	ListRestartCalls(request ReplayRequest) (RestartCalls, error)
	Replay(request ReplayRequest) (ReplayResult, error)
	RunPlan(request PlanRequest) (PlanReply, error)
	ScreenFaults(request FaultRequest) (FaultResult, error)
	ScreenWorkload(request ScreenRequest) (ScreenResult, error)
	SearchLifecycle(request LifecycleRequest) (LifecycleResult, error)
}

type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }

// MarkTransient gives err the code TransientError.
func MarkTransient(err error) error { return transientError{err} }

// handler decodes the body of a request, and returns the body of its reply.
type handler func(*gob.Decoder) (any, error)

func newHandler[Request, Value any](method func(Request) (Value, error)) handler {
	return func(requests *gob.Decoder) (any, error) {
		var request Request
		if err := requests.Decode(&request); err != nil {
			return nil, err
		}
		return newReply(method(request)), nil
	}
}

// listHandlers names the methods. net/rpc would find them by reflection, which keeps the linker from removing unused code.
func listHandlers(target Target) map[string]handler {
	return map[string]handler{
		"Describe":         newHandler(func(bool) (Declarations, error) { return target.Describe(), nil }),
		"DescribeFiles":    newHandler(target.DescribeFiles),
		"Explore":          newHandler(target.Explore),
		"GetCoverage":      newHandler(func(bool) ([]task.Coverage, error) { return target.GetCoverage(), nil }),
		"JudgeImages":      newHandler(target.JudgeImages),
		"ListRestartCalls": newHandler(target.ListRestartCalls),
		"Open":             newHandler(target.Open),
		"ReadFiles":        newHandler(target.ReadFiles),
		"RecordHistories":  newHandler(func(request HistoryRequest) (bool, error) { return true, target.RecordHistories(request) }),
		"RecordWorkload":   newHandler(func(request RecordRequest) (bool, error) { return true, target.RecordWorkload(request) }),
		"Replay":           newHandler(target.Replay),
		"RunPlan":          newHandler(target.RunPlan),
		"ScreenFaults":     newHandler(target.ScreenFaults),
		"ScreenWorkload":   newHandler(target.ScreenWorkload),
		"SearchLifecycle":  newHandler(target.SearchLifecycle),
	}
}

// ServeTarget writes the handshake, and then answers requests until they end.
func ServeTarget(target Target, requests io.Reader, replies io.Writer) error {
	if _, err := io.WriteString(replies, formatHandshake(Version)); err != nil {
		return err
	}
	handlers, buffer := listHandlers(target), bufio.NewWriter(replies)
	decoder, encoder := gob.NewDecoder(requests), gob.NewEncoder(buffer)
	for {
		var request header
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handle := handlers[strings.TrimPrefix(request.ServiceMethod, methodPrefix)]
		if handle == nil {
			request.Error = "the target has no method " + request.ServiceMethod
			handle = func(requests *gob.Decoder) (any, error) { return false, requests.DecodeValue(reflect.Value{}) }
		}
		reply, err := handle(decoder)
		if err == nil {
			err = errors.Join(encoder.Encode(request), encoder.Encode(reply), buffer.Flush())
		}
		if err != nil {
			return err
		}
	}
}

func newReply[T any](value T, err error) Reply[T] {
	if err == nil {
		return Reply[T]{Value: value}
	}
	if _, isTransient := errors.AsType[transientError](err); isTransient {
		return Reply[T]{ErrorCode: TransientError, ErrorMessage: err.Error()}
	}
	return Reply[T]{ErrorCode: DeterministicError, ErrorMessage: err.Error(), FailureCode: step.GetFailureCode(err)}
}
