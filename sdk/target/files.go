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
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// FileAccess lets unmodified programs be traced onto the target's file system.
type FileAccess struct {
	// RecordHistory repeats the calls of history, one at a time, on servers whose disks are like template.
	RecordHistory func(ctx context.Context, history *trace.History, template trace.Server) (*trace.Trace, error)
	// OpenFileSystem returns a program that recovers and starts the file system without judging it, and its client.
	OpenFileSystem func(recorded trace.Indexed) (task.Program, fsview.FileSystem, error)
	// Placement is optional. It makes RecordHistory repeat each history with directories on other servers.
	Placement instrument.Placement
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
		record := func(ctx context.Context) (*trace.Trace, error) { return s.recordHistory(ctx, history, request) }
		recorded, err := record(context.Background())
		if err != nil {
			return err
		}
		recorded.Execution.Description, recorded.Execution.Coverage = history.Description, history.Coverage
		placed, err := recorder.RecordPlacements(context.Background(), s.definition.FileAccess.Placement, recorded, record)
		if err != nil {
			return err
		}
		for _, moved := range placed {
			if history.Description != "" {
				moved.Execution.Description += ", and " + history.Description
			}
		}
		executions = append(append(executions, recorded), placed...)
	}
	for index, recorded := range executions {
		recorded.Execution.Index = index
	}
	return s.definition.WriteTrace(request.OutputPath, executions...)
}

func (s *service) recordHistory(ctx context.Context, history *trace.History, request protocol.HistoryRequest) (*trace.Trace, error) {
	recorded, err := s.definition.FileAccess.RecordHistory(ctx, history, request.Disk)
	if err != nil {
		return nil, err
	}
	marks := slices.DeleteFunc(slices.Clone(history.Calls), func(call trace.HistoryCall) bool { return call.Name != "mark" })
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Op == trace.Mark {
			event.Data, marks = marks[0].Data, marks[1:]
		}
	}
	recorded.Checker, recorded.Workload, recorded.Execution = request.Checker, request.Script, trace.Execution{}
	return recorded, nil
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
