package analysis

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// Replay rebuilds the image of crash in imageDirectory/crashed, recovers a copy in
// imageDirectory/recovered, and returns the oracle's failures. It returns a *task.LimitError if the
// replay exceeded a limit without failing. targetPath is not used for a trace with a checker. The target or
// the checker runs in a sandbox unless limits is nil.
func Replay(
	ctx context.Context, limits *sandbox.Limits, tracePath, targetPath string, spec job.Spec, crash report.Crash, imageDirectory string,
) ([]task.Failure, error) {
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
	if err := image.NewBuilder(graph).Build(set).WriteDirectory(filepath.Join(imageDirectory, "crashed")); err != nil {
		return nil, err
	}
	// imageDirectory may hold the user's files, so recovery runs in a new directory below it.
	scratchDirectory, err := os.MkdirTemp(imageDirectory, "scratch")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratchDirectory)
	recovered := filepath.Join(scratchDirectory, "recovered")
	defer func() { _ = os.Rename(recovered, filepath.Join(imageDirectory, "recovered")) }() // A checker may have removed it.
	launcher := sandbox.Launcher{Limits: limits, ScratchDirectory: scratchDirectory, ReadablePaths: []string{tracePath}}
	var verdict protocol.ReplayResult
	if graph.Trace.HasCheckerProgram() && spec.Target.IsZero() {
		verdict, err = checker.Replay(ctx, launcher, graph, set, recovered)
	} else {
		if spec.Target.IsZero() {
			targetPath = protocol.ScriptTargetPath
		}
		var client *protocol.Client
		if client, err = protocol.OpenTrace(ctx, launcher, targetPath, tracePath, spec, graph); err != nil {
			return nil, err
		}
		defer client.Close()
		var files *image.Image
		request := protocol.ReplayRequest{Set: set, Directory: recovered, Restart: crash.Restart}
		verdict, files, err = checker.ReplayOnTarget(client, graph, fileview.NewSectorTable(graph.Trace), request)
		if files != nil {
			reference := checker.Reference{Graph: graph, BuildFiles: func(pair persistence.Set) *image.Image {
				// After an error, the search that has found the witness decides.
				_, files, _ := checker.ReplayOnTarget(client, graph, fileview.NewSectorTable(graph.Trace), protocol.ReplayRequest{Set: pair})
				return files
			}}
			verdict, err = checker.ReplayImage(ctx, launcher, reference, set, files, filepath.Join(recovered, checker.FilesName))
		}
	}
	if err == nil && len(verdict.Failures) == 0 && len(verdict.Limits) > 0 {
		err = &verdict.Limits[0]
	}
	return verdict.Failures, err
}
