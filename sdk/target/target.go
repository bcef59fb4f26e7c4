// Package target turns a program into a build that crashcut can explore.
package target

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/explore"
	"lakemoor.example/crashcut/internal/guard"
	"lakemoor.example/crashcut/internal/heap"
	"lakemoor.example/crashcut/internal/image"
	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/internal/protocol"
	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// Subcommand is the first argument with which crashcut starts a target, which then calls Serve.
const Subcommand = protocol.Subcommand

// Trace is a recorded execution.
type Trace = trace.Trace

// ProgramBuilder returns the recovery and the oracle for a trace, under the named contract.
type ProgramBuilder func(t *Trace, contract string) (task.Program, error)

// Serve answers crashcut's requests on standard input and output until the input ends. What the
// program prints to standard output goes to standard error.
func Serve(buildProgram ProgramBuilder) error {
	runtime.GOMAXPROCS(1)
	defer runtime.KeepAlive(heap.Prepare(heap.TargetFloorSize))
	descriptor, err := unix.FcntlInt(uintptr(unix.Stdout), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("duplicate standard output: %w", err)
	}
	if err := unix.Dup3(unix.Stderr, unix.Stdout, 0); err != nil {
		return fmt.Errorf("redirect standard output: %w", err)
	}
	output := os.NewFile(uintptr(descriptor), "protocol output")
	if _, err := io.WriteString(output, protocol.Greeting); err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.RegisterName(protocol.ServiceName, &service{buildProgram: buildProgram}); err != nil {
		return err
	}
	// A blocking read would hold the only processor until the runtime's monitor thread takes it away.
	if err := unix.SetNonblock(unix.Stdin, true); err != nil {
		return fmt.Errorf("make standard input non-blocking: %w", err)
	}
	input := os.NewFile(uintptr(unix.Stdin), "protocol input")
	server.ServeConn(protocol.Stream{Reader: input, WriteCloser: output})
	return nil
}

// service has one method per request of package protocol. The client sends one request at a time.
type service struct {
	buildProgram ProgramBuilder
	program      task.Program
	graph        *persistence.Graph
	builder      *image.Builder
	judge        *explore.ImageJudge
	encodings    map[protocol.OutcomeAddress][]byte
}

func (s *service) Open(request protocol.OpenRequest, _ *bool) error {
	t, err := trace.ReadFile(request.TracePath)
	if err != nil {
		return errors.New(protocol.RetryPrefix + err.Error()) // The service has validated the trace.
	}
	if s.graph, err = persistence.Build(t); err != nil {
		return err
	}
	t.Order = s.graph.Order // The vector clocks of many ranks take hundreds of MiB.
	s.program, err = s.buildProgram(t, request.Contract)
	return err
}

func (s *service) Explore(request protocol.ExploreRequest, reply *protocol.Exploration) error {
	table := guard.NewTable(s.graph)
	result, err := explore.FindClasses(table, s.program, request)
	if err == nil {
		*reply = result.Export(table)
	}
	return err
}

// JudgeImages replies with one result of protocol.EncodeOutcome per state.
func (s *service) JudgeImages(states []persistence.Set, reply *[][]byte) error {
	if s.judge == nil {
		s.judge, s.encodings = explore.NewImageJudge(s.graph, s.program), map[protocol.OutcomeAddress][]byte{}
	}
	for _, state := range states {
		outcome, err := s.judge.JudgeImage(state)
		if err != nil {
			return err
		}
		address := outcome.GetAddress()
		if s.encodings[address] == nil {
			s.encodings[address] = protocol.EncodeOutcome(outcome)
		}
		*reply = append(*reply, s.encodings[address])
	}
	return nil
}

func (s *service) Replay(request protocol.ReplayRequest, reply *protocol.Verdict) error {
	if s.builder == nil {
		s.builder = image.NewBuilder(s.graph)
	}
	crashed := s.builder.Build(request.Set)
	disks := crashed.GetDisks()
	if request.Directory != "" {
		if err := crashed.WriteDirectory(request.Directory); err != nil {
			return errors.New(protocol.RetryPrefix + err.Error())
		}
		for index, server := range s.graph.Trace.Servers {
			directory, err := disk.OpenDirectory(filepath.Join(request.Directory, server.Name))
			if err != nil {
				return errors.New(protocol.RetryPrefix + err.Error())
			}
			defer directory.Close()
			disks[index] = directory
		}
	}
	reply.Failures, reply.Limits = task.RunProgram(s.program, disks, func(event int32) bool {
		return request.Set.Contains(s.graph.GetEventNode(event))
	})
	if index := slices.IndexFunc(reply.Failures, isDiskFull); index >= 0 && request.Directory != "" {
		return errors.New(protocol.RetryPrefix + reply.Failures[index].Message)
	}
	return nil
}

// isDiskFull reports whether failure comes from the machine: no image has a limit on its space.
// Tasks keep only the text of an error.
func isDiskFull(failure task.Failure) bool {
	return strings.Contains(failure.Message, unix.ENOSPC.Error()) || strings.Contains(failure.Message, unix.EDQUOT.Error())
}
