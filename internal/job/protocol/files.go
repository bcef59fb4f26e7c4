package protocol

import (
	"context"
	"errors"
	"os"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// ScriptTargetPath is the target of a trace that has none and whose checker is a script: crashcut itself.
const ScriptTargetPath = "/proc/self/exe"

// GetTargetPath returns the program that serves the requests of a job.
func GetTargetPath(ctx context.Context, environment job.Environment, spec job.Spec) (string, error) {
	if spec.Target.IsZero() {
		return ScriptTargetPath, nil
	}
	return environment.GetBlobPath(ctx, spec.Target)
}

// FileTarget answers the requests for programs that were traced onto the target's file system.
type FileTarget interface {
	RecordHistory(request HistoryRequest) error
	DescribeFiles(options explore.Options) (fileview.Description, error)
	ReadFiles(pair persistence.Set) (RecoveredFiles, error)
}

// HistoryRequest asks for the trace of the calls of an unmodified program.
type HistoryRequest struct {
	// Histories holds one schedule per execution.
	Histories []*trace.History
	// Disk has the model and the sector size of all servers.
	Disk trace.Server
	// Either Checker or the check of Script judges the recovered files.
	Checker    []byte
	Script     trace.Workload
	OutputPath string
}

// RecoveredFiles is the content of a file system after the recovery of a whole image. Files is valid only if Verdict passes.
type RecoveredFiles struct {
	Verdict ReplayResult
	Files   []image.File
	// SectorNumbers is the result of fileview.SectorTable.NewCompressingPhase.
	SectorNumbers []int64
}

// RecordHistory makes the target write a trace. It removes the data from the histories.
func (c *Client) RecordHistory(request HistoryRequest) error {
	if c.Version < Version {
		return errors.New("the target is from an earlier release, which cannot do that; rebuild it")
	}
	file, err := os.CreateTemp("", "crashcut-history-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	message := historyMessage{Request: request}
	if err = message.moveDataToFile(file); err == nil {
		_, err = callMethod[bool](c, "RecordHistory", message)
	}
	return err
}

// DescribeFiles returns the recovered files of all pairs.
func (c *Client) DescribeFiles(options explore.Options) (fileview.Description, error) {
	return callMethod[fileview.Description](c, "DescribeFiles", options)
}

// ReadFiles returns the recovered files of one pair, by the code that runs in production.
func (c *Client) ReadFiles(pair persistence.Set) (RecoveredFiles, error) {
	return callMethod[RecoveredFiles](c, "ReadFiles", pair)
}
