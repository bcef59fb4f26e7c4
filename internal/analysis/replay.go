package analysis

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/image"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/internal/protocol"
	"lakemoor.example/crashcut/internal/report"
	"lakemoor.example/crashcut/internal/sandbox"
	"lakemoor.example/crashcut/sdk/task"
)

// Replay rebuilds the image of crash in imageDirectory/crashed, recovers a copy in
// imageDirectory/recovered, and returns the oracle's failures. It returns a *task.LimitError if the
// replay exceeded a limit without failing. targetPath is not used for a trace with a checker.
func Replay(ctx context.Context, tracePath, targetPath string, options job.Options, crash report.Crash, imageDirectory string) ([]task.Failure, error) {
	// The child process has another working directory.
	tracePath, traceErr := filepath.Abs(tracePath)
	imageDirectory, imageErr := filepath.Abs(imageDirectory)
	if err := errors.Join(traceErr, imageErr); err != nil {
		return nil, err
	}
	graph, err := persistence.ReadGraph(tracePath)
	if err != nil {
		return nil, err
	}
	set, err := graph.DecodeCrash(crash)
	if err != nil {
		return nil, err
	}
	crashed, recovered := filepath.Join(imageDirectory, "crashed"), filepath.Join(imageDirectory, "recovered")
	for _, directory := range []string{crashed, recovered} {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return nil, err
		}
	}
	if err := image.NewBuilder(graph).Build(set).WriteDirectory(crashed); err != nil {
		return nil, err
	}
	scratchDirectory, err := os.MkdirTemp("", "crashcut-replay")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratchDirectory)
	launcher := directLauncher{scratchDirectory}
	var verdict protocol.ReplayResult
	if len(graph.Trace.Checker) > 0 {
		verdict, err = checker.Replay(ctx, launcher, graph, set, recovered)
	} else {
		var client *protocol.Client
		if client, err = protocol.Start(ctx, launcher, targetPath, tracePath, options.Contract); err != nil {
			return nil, err
		}
		defer client.Close()
		verdict, err = client.Replay(protocol.ReplayRequest{Set: set, Directory: recovered})
	}
	if err == nil && len(verdict.Failures) == 0 && len(verdict.Limits) > 0 {
		err = &verdict.Limits[0]
	}
	return verdict.Failures, err
}

// directLauncher runs code with the privileges of the developer who asked for the replay.
type directLauncher struct{ scratchDirectory string }

func (l directLauncher) NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	return sandbox.NewUnconfinedCommand(ctx, l.scratchDirectory, path, arguments...)
}
