package protocol

import (
	"context"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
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
	RecordHistories(request HistoryRequest) error
	DescribeFiles(options explore.Options) (fileview.Description, error)
	ReadFiles(pair persistence.Set) (RecoveredFiles, error)
}

// HistoryRequest asks for the executions of a traced program on the target's servers.
type HistoryRequest struct {
	// TracePath is a trace for which trace.HasHistory holds.
	TracePath, OutputPath string
	// Part, unless zero, selects some histories of a history trace. The output is then the result of trace.EncodePart.
	Part HistoryRange
}

// HistoryRange is the executions of a history trace from First up to End.
type HistoryRange struct {
	First, End int
}

// RecoveredFiles is the content of a file system after the recovery of a whole image. Files is valid only if Verdict passes.
type RecoveredFiles struct {
	Verdict ReplayResult
	Files   []image.File
	// SectorNumbers is the result of fileview.SectorTable.NewCompressingPhase.
	SectorNumbers []int64
}

// RecordHistories makes the target write a trace.
func (c *Client) RecordHistories(request HistoryRequest) error {
	_, err := callMethod[bool](c, "RecordHistories", request)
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
