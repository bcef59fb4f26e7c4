package protocol

import (
	"errors"
	"io"
	"net/rpc"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// Target answers the requests of a Client, one at a time. Its errors have the code DeterministicError,
// unless they come from MarkTransient.
type Target interface {
	FileTarget
	// Describe and RecordWorkload need no previous Open.
	Describe() Declarations
	RecordWorkload(request RecordRequest) error
	Open(request OpenRequest) (Declarations, error)
	Explore(options explore.Options) (explore.ExportedResult, error)
	// JudgeImages returns one result of explore.EncodeOutcome per state.
	JudgeImages(states []persistence.Set) ([][]byte, error)
	// GetCoverage returns what the tasks have added in all calls of JudgeImages.
	GetCoverage() []task.Coverage
	Replay(request ReplayRequest) (ReplayResult, error)
	ScreenWorkload(request ScreenRequest) (ScreenResult, error)
	SearchLifecycle(request LifecycleRequest) (LifecycleResult, error)
}

type transientError struct{ error }

// MarkTransient gives err the code TransientError.
func MarkTransient(err error) error { return transientError{err} }

// ServeTarget writes the handshake, and then answers requests until they end.
func ServeTarget(target Target, requests io.Reader, replies io.WriteCloser) error {
	if _, err := io.WriteString(replies, formatHandshake(Version)); err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, receiver{target}); err != nil {
		return err
	}
	server.ServeConn(stream{requests, replies})
	return nil
}

// receiver gives the methods of a Target the signatures that net/rpc requires.
type receiver struct{ target Target }

func (r receiver) Describe(_ bool, reply *Reply[Declarations]) error {
	*reply = newReply(r.target.Describe(), nil)
	return nil
}

func (r receiver) Open(request OpenRequest, reply *Reply[Declarations]) error {
	*reply = newReply(r.target.Open(request))
	return nil
}

func (r receiver) Explore(options explore.Options, reply *Reply[explore.ExportedResult]) error {
	*reply = newReply(r.target.Explore(options))
	return nil
}

func (r receiver) JudgeImages(states []persistence.Set, reply *Reply[[][]byte]) error {
	*reply = newReply(r.target.JudgeImages(states))
	return nil
}

func (r receiver) GetCoverage(_ bool, reply *Reply[[]task.Coverage]) error {
	*reply = newReply(r.target.GetCoverage(), nil)
	return nil
}

func (r receiver) Replay(request ReplayRequest, reply *Reply[ReplayResult]) error {
	*reply = newReply(r.target.Replay(request))
	return nil
}

func (r receiver) SearchLifecycle(request LifecycleRequest, reply *Reply[LifecycleResult]) error {
	*reply = newReply(r.target.SearchLifecycle(request))
	return nil
}

func newReply[T any](value T, err error) Reply[T] {
	if err == nil {
		return Reply[T]{Value: value}
	}
	if _, isTransient := errors.AsType[transientError](err); isTransient {
		return Reply[T]{ErrorCode: TransientError, ErrorMessage: err.Error()}
	}
	return Reply[T]{ErrorCode: DeterministicError, ErrorMessage: err.Error()}
}
