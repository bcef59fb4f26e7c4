package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/sdk/wire"
)

// A program runs as one process per rank. Each process forwards the calls of its Rank to the
// launcher over an inherited socket, and the launcher applies them to the real Rank.
const (
	// rankVariable holds the protocol version, the rank's index and the number of ranks.
	rankVariable       = "CRASHCUT_RANK"
	rankVariableFormat = "v1 %d/%d"
	// inheritedDescriptor is the first of exec.Cmd.ExtraFiles.
	inheritedDescriptor = 3
)

type rankMethod uint8

const (
	exchangeMethod rankMethod = iota + 1
	sleepMethod
	allGatherMethod
	beginCallMethod
	endCallMethod
	markMethod
	declareTargetMethod
	// unconfinedInvocationMethod is sent by a build that does not enter a sandbox.
	unconfinedInvocationMethod
	// partMethod appends Value to an encoded request, which lastPartMethod completes.
	partMethod
	lastPartMethod
	declareArgumentsMethod
)

// requestPartSize is the size of the parts of a request that exceeds wire.MaximumMessageSize.
const requestPartSize = 64 << 20

type rankRequest struct {
	Method       rankMethod
	Requests     []wire.Request
	Duration     time.Duration
	Name         string
	Value        []byte
	Site         Site
	Details      Call
	IsSuccessful bool
}

// RunProgram runs a command as one rank, and returns when it has exited. The command gets its Rank
// from ConnectRank. Its standard output and standard error go to output.
func RunProgram(ctx context.Context, rank Rank, arguments []string, output io.Writer) error {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	socket, childSocket := os.NewFile(uintptr(descriptors[0]), "rank"), os.NewFile(uintptr(descriptors[1]), "launcher")
	defer socket.Close()

	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), rankVariable+"="+fmt.Sprintf(rankVariableFormat, rank.GetIndex(), rank.GetCount()))
	if _, isTraced := rank.(*tracedRank); isTraced { // The last value of a variable counts.
		command.Env = slices.Insert(command.Env, 0, invocation.DeclarationVariable+"={}")
	}
	if !IsFurtherExecution(rank) {
		command.Stdout, command.Stderr = output, output
	}
	command.ExtraFiles = []*os.File{childSocket}
	if err := errors.Join(command.Start(), childSocket.Close()); err != nil {
		return err
	}
	defer func() {
		if command.ProcessState == nil {
			_ = command.Process.Kill() // The process may have exited already.
			_ = command.Wait()
		}
	}()
	var parts [][]byte
	err = wire.ServeConnection(socket, func(message []byte) ([]byte, error) { return applyRankRequest(rank, message, &parts) })
	if err != nil {
		return err
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	return nil
}

func applyRankRequest(rank Rank, message []byte, parts *[][]byte) ([]byte, error) {
	var request rankRequest
	err := wire.Decode(message, &request)
	if err != nil {
		return nil, err
	}
	var values [][]byte
	switch request.Method {
	case partMethod:
		*parts = append(*parts, request.Value)
	case lastPartMethod:
		message, *parts = slices.Concat(append(*parts, request.Value)...), nil
		return applyRankRequest(rank, message, parts)
	case exchangeMethod:
		values, err = rank.Exchange(request.Requests)
	case sleepMethod:
		rank.Sleep(request.Duration)
	case allGatherMethod:
		values, err = rank.AllGather(request.Name, request.Value)
	case beginCallMethod:
		rank.BeginCall(request.Name, request.Site)
	case endCallMethod:
		rank.EndCall(request.Details, request.IsSuccessful)
	case markMethod:
		rank.Mark(request.Name)
	case declareTargetMethod:
		err = setProgramTarget(rank, request.Name, string(request.Value))
	case unconfinedInvocationMethod:
		err = errors.New("the program was built with an earlier version of crashcut; build it again")
	case declareArgumentsMethod:
		err = setArguments(rank, request.Value)
	default:
		err = fmt.Errorf("unknown rank method %d", request.Method)
	}
	if index := slices.IndexFunc(faultErrors, func(known error) bool { return errors.Is(err, known) }); index >= 0 {
		return wire.Encode(faultResponse{values, index})
	} else if err != nil {
		return nil, err
	}
	return wire.Encode(values)
}

// faultErrors are the errors that a program receives. Any other one ends it.
var faultErrors = []error{wire.ErrConnectionLost, errRankEnded, errKilled}

// faultResponse replaces the values of a response. ErrorIndex indexes faultErrors.
type faultResponse struct {
	Values     [][]byte
	ErrorIndex int
}

// ConnectRank returns the Rank of a process that RunProgram has started. Call it once. If the
// launcher exits, all further calls of the Rank fail.
func ConnectRank() (Rank, error) {
	value, isSet := os.LookupEnv(rankVariable)
	if !isSet {
		return nil, errors.New(rankVariable + " is not set: start this program with `crashcut record --ranks N --output FILE -- PROGRAM`")
	}
	rank := &remoteRank{}
	if _, err := fmt.Sscanf(value, rankVariableFormat, &rank.index, &rank.count); err != nil {
		return nil, fmt.Errorf("%s=%q is from another version of the SDK: %w", rankVariable, value, err)
	}
	syscall.CloseOnExec(inheritedDescriptor)
	rank.connection = wire.NewConnection(os.NewFile(inheritedDescriptor, "launcher"))
	return rank, nil
}

type remoteRank struct {
	index, count int
	connection   *wire.Connection
	// err is the first error. Methods without a result leave it for the next method that has one.
	err error
	// faultErr is the element of faultErrors in the last response, or nil.
	faultErr error
}

func (r *remoteRank) forwardRequest(request rankRequest) (values [][]byte) {
	var message []byte
	if r.err == nil {
		message, r.err = wire.Encode(request)
	}
	if len(message) > wire.MaximumMessageSize {
		for ; len(message) > requestPartSize; message = message[requestPartSize:] {
			r.forwardRequest(rankRequest{Method: partMethod, Value: message[:requestPartSize]})
		}
		return r.forwardRequest(rankRequest{Method: lastPartMethod, Value: message})
	}
	if r.err == nil {
		message, r.err = r.connection.Call(message)
	}
	if r.faultErr = nil; r.err == nil && wire.Decode(message, &values) != nil {
		var response faultResponse
		r.err = wire.Decode(message, &response)
		values, r.faultErr = response.Values, faultErrors[response.ErrorIndex]
	}
	return values
}

func (r *remoteRank) GetIndex() int { return r.index }
func (r *remoteRank) GetCount() int { return r.count }

func (r *remoteRank) Exchange(requests []wire.Request) ([][]byte, error) {
	responses := r.forwardRequest(rankRequest{Method: exchangeMethod, Requests: requests})
	return responses, cmp.Or(r.err, r.faultErr)
}

func (r *remoteRank) AllGather(name string, value []byte) ([][]byte, error) {
	values := r.forwardRequest(rankRequest{Method: allGatherMethod, Name: name, Value: value})
	return values, cmp.Or(r.err, r.faultErr)
}

func (r *remoteRank) Sleep(duration time.Duration) {
	r.forwardRequest(rankRequest{Method: sleepMethod, Duration: duration})
}

func (r *remoteRank) BeginCall(name string, site Site) {
	r.forwardRequest(rankRequest{Method: beginCallMethod, Name: name, Site: site})
}

func (r *remoteRank) EndCall(details Call, isSuccessful bool) {
	r.forwardRequest(rankRequest{Method: endCallMethod, Details: details, IsSuccessful: isSuccessful})
}

func (r *remoteRank) Mark(label string) {
	r.forwardRequest(rankRequest{Method: markMethod, Name: label})
}
