package recorder

import (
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
	"lakemoor.example/crashcut/internal/recorder/remote"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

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
	command.Env = append(os.Environ(), remote.RankVariable+"="+fmt.Sprintf(remote.RankVariableFormat, rank.GetIndex(), rank.GetCount()))
	if _, isTraced := rank.(*tracedRank); isTraced { // The last value of a variable counts.
		command.Env = slices.Insert(command.Env, 0, invocation.DeclarationVariable+"={}")
	}
	var panics panicDetector
	if !IsFurtherExecution(rank) {
		command.Stdout, command.Stderr = output, output
	} else if IsInFaultSearch(rank) {
		command.Stderr, command.WaitDelay = &panics, time.Second // A child of the program may keep the pipe open.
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
	if err := command.Wait(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		if traced, isTraced := rank.(*tracedRank); isTraced && panics.message != "" && traced.recorder.isAfterFault() && !traced.isKilled {
			return consequenceError{fmt.Errorf("%s: %s", arguments[0], panics.message), traced.process, trace.ProgramBugDamage}
		}
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	return nil
}

func applyRankRequest(rank Rank, message []byte, parts *[][]byte) ([]byte, error) {
	var request remote.Request
	err := wire.Decode(message, &request)
	if err != nil {
		return nil, err
	}
	var values [][]byte
	switch request.Method {
	case remote.PartMethod:
		*parts = append(*parts, request.Value)
	case remote.LastPartMethod:
		message, *parts = slices.Concat(append(*parts, request.Value)...), nil
		return applyRankRequest(rank, message, parts)
	case remote.ExchangeMethod:
		values, err = rank.Exchange(request.Requests)
	case remote.SleepMethod:
		rank.Sleep(request.Duration)
	case remote.AllGatherMethod:
		values, err = rank.AllGather(request.Name, request.Value)
	case remote.BeginCallMethod:
		rank.BeginCall(request.Name, request.Site)
	case remote.EndCallMethod:
		rank.EndCall(request.Details, request.IsSuccessful)
	case remote.MarkMethod:
		rank.Mark(request.Name)
	case remote.DeclareTargetMethod:
		err = setProgramTarget(rank, request.Name, string(request.Value))
	case remote.UnconfinedInvocationMethod:
		err = errors.New("the program was built with an earlier version of crashcut; build it again")
	case remote.DeclareArgumentsMethod:
		err = setArguments(rank, request.Value)
	case remote.GetDirectoryPlacementMethod, remote.GetFilePlacementMethod:
		if traced, isTraced := rank.(*tracedRank); isTraced {
			if server, isPlaced := traced.GetPlacement(request.Name, request.Method == remote.GetFilePlacementMethod); isPlaced {
				values = make([][]byte, 1)
				values[0], err = wire.Encode(server)
			}
		}
	default:
		err = fmt.Errorf("unknown rank method %d", request.Method)
	}
	for index, known := range slices.Backward(remote.FaultErrors) {
		if errors.Is(err, known) {
			return wire.Encode(remote.FaultResponse{Values: values, ErrorIndex: index})
		}
	}
	if err != nil {
		return nil, err
	}
	return wire.Encode(values)
}
