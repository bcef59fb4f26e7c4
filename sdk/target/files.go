package target

import (
	"context"
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// FileAccess lets unmodified programs be traced onto the target's file system.
type FileAccess struct {
	// RecordHistory repeats the calls of history, one at a time, on servers whose disks are like template.
	RecordHistory func(ctx context.Context, history *trace.History, template trace.Server) (*trace.Trace, error)
	// OpenFileSystem returns a program that recovers and starts the file system without judging it, and its client.
	OpenFileSystem func(recorded trace.Indexed) (task.Program, fsview.FileSystem, error)
}

var errNoFileAccess = errors.New("the target cannot run traced programs: its definition has no FileAccess")

// openFiles is the result of FileAccess.OpenFileSystem for the open trace.
type openFiles struct {
	program    task.Program
	fileSystem fsview.FileSystem
	builder    *image.Builder
	sectors    *fileview.SectorTable
}

func (s *service) RecordHistory(request protocol.HistoryRequest) error {
	if s.definition.FileAccess == nil {
		return errNoFileAccess
	}
	var executions []*trace.Trace
	for _, history := range request.Histories {
		recorded, err := s.definition.FileAccess.RecordHistory(context.Background(), history, request.Disk)
		if err != nil {
			return err
		}
		marks := slices.DeleteFunc(history.Calls, func(call trace.HistoryCall) bool { return call.Name != "mark" })
		for index := range recorded.Events {
			if event := &recorded.Events[index]; event.Op == trace.Mark {
				event.Data, marks = marks[0].Data, marks[1:]
			}
		}
		recorded.Checker, recorded.Workload = request.Checker, request.Script
		recorded.Execution = trace.Execution{Index: len(executions), Description: history.Description, Coverage: history.Coverage}
		executions = append(executions, recorded)
	}
	return s.definition.WriteTrace(request.OutputPath, executions...)
}

func (s *service) openFileSystem() (err error) {
	if s.definition.FileAccess == nil {
		return errNoFileAccess
	}
	if s.files.fileSystem == nil {
		s.files.program, s.files.fileSystem, err = s.definition.FileAccess.OpenFileSystem(trace.Indexed{Trace: s.graph.Trace, Order: s.graph.Order})
		s.files.sectors = fileview.NewSectorTable(s.graph.Trace)
	}
	return err
}

func (s *service) DescribeFiles(options explore.Options) (fileview.Description, error) {
	if err := s.openFileSystem(); err != nil {
		return fileview.Description{}, err
	}
	description, err := fileview.DescribeFiles(guard.NewTable(s.graph), s.files.program, s.files.fileSystem, options)
	s.files.sectors.CompressDescription(description)
	return description, err
}

func (s *service) ReadFiles(pair persistence.Set) (result protocol.RecoveredFiles, err error) {
	if err := s.openFileSystem(); err != nil {
		return result, err
	}
	if s.files.builder == nil {
		s.files.builder = image.NewBuilder(s.graph)
	}
	program := s.files.program
	readPhase := s.files.sectors.NewCompressingPhase(s.files.fileSystem, &result.Files, &result.SectorNumbers)
	program.Oracle = append(slices.Clip(program.Oracle), readPhase)
	hasExecuted := func(event int32) bool { return pair.Contains(s.graph.GetEventNode(event)) }
	result.Verdict.Failures, result.Verdict.Limits = task.RunProgram(program, s.files.builder.Build(pair).GetDisks(), hasExecuted)
	return result, nil
}
