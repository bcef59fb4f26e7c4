package protocol

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

// mockTarget selects the result of a replay by its directory.
type mockTarget struct{ Target }

func (mockTarget) Describe() Declarations { return Declarations{EngineVersion: "mock"} }

func (mockTarget) Open(OpenRequest) (Declarations, error) {
	return Declarations{EngineVersion: "mock"}, nil
}

func (mockTarget) Replay(request ReplayRequest) (ReplayResult, error) {
	switch request.Directory {
	case "transient":
		return ReplayResult{}, MarkTransient(errors.New("disk full"))
	case "deterministic":
		return ReplayResult{}, errors.New("invalid trace")
	case "exit":
		os.Exit(7)
	}
	return ReplayResult{Failures: []task.Failure{{Message: request.Directory}}}, nil
}

// version2Receiver has the signatures of a target of version 2.
type version2Receiver struct{}

func (version2Receiver) Open(struct{ TracePath, Contract string }, *bool) error { return nil }

func (version2Receiver) Replay(request ReplayRequest, result *ReplayResult) (err error) {
	*result, err = mockTarget{}.Replay(request)
	if _, isTransient := errors.AsType[transientError](err); isTransient {
		return fmt.Errorf("transient: %w", err)
	}
	return err
}

// mockLauncher runs the test binary as a target whose version is the path.
type mockLauncher struct{}

func (mockLauncher) NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, os.Args[0], append(arguments, path)...)
}

func TestMain(m *testing.M) {
	switch {
	case len(os.Args) != 3 || os.Args[1] != Subcommand:
		m.Run()
	case os.Args[2] == "current":
		_ = ServeTarget(mockTarget{}, os.Stdin, os.Stdout)
	default:
		fmt.Println(Subcommand, os.Args[2])
		_ = rpc.RegisterName("Target", version2Receiver{})
		rpc.ServeConn(struct {
			io.Reader
			io.WriteCloser
		}{os.Stdin, os.Stdout})
	}
}

func TestClientClassifiesErrorsOfEachVersion(t *testing.T) {
	for version, expectedEngineVersion := range map[string]string{"2": "2", "current": "mock"} {
		client, err := StartTarget(t.Context(), mockLauncher{}, version)
		if err != nil {
			t.Fatal(err)
		}
		if declarations, err := client.DescribeTarget(); err != nil || declarations.EngineVersion != expectedEngineVersion {
			t.Fatalf("version %s: DescribeTarget returned %+v and %v", version, declarations, err)
		}
		for _, test := range []struct {
			directory, expectedMessage string
			expectsTargetError         bool
		}{{"transient", "disk full", false}, {"deterministic", "invalid trace", true}, {"valid", "", false}, {"exit", "the target stopped", false}} {
			result, err := client.Replay(ReplayRequest{Directory: test.directory})
			_, isTargetError := errors.AsType[*TargetError](err)
			if test.expectedMessage == "" && (err != nil || len(result.Failures) != 1) ||
				!strings.HasPrefix(fmt.Sprint(err), test.expectedMessage) || isTargetError != test.expectsTargetError {
				t.Errorf("version %s: %+v gave %v and %#v", version, test, result, err)
			}
		}
	}
}

func TestClientRejectsAnUnknownVersion(t *testing.T) {
	_, err := StartTarget(t.Context(), mockLauncher{}, "1")
	if _, isTargetError := errors.AsType[*TargetError](err); !isTargetError {
		t.Errorf("Start returned %v, expected a TargetError", err)
	}
}

func TestOpenTraceRefusesAnIncompatibleTarget(t *testing.T) {
	graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer("unordered", nil, nil)))(t)
	for version, expected := range map[string]string{"2": "declares no disk format", "current": "build different graphs"} {
		_, err := OpenTrace(t.Context(), mockLauncher{}, version, "trace", job.Spec{Target: digest.Hash{1}}, graph)
		if _, isTargetError := errors.AsType[*TargetError](err); !isTargetError || !strings.Contains(err.Error(), expected) {
			t.Errorf("version %s: got %v, expected %q", version, err, expected)
		}
	}
}
