package target

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	tracefile "lakemoor.example/crashcut/internal/model/trace"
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

func (s *service) RecordHistories(request protocol.HistoryRequest) error {
	if s.definition.FileAccess == nil {
		return errNoFileAccess
	}
	sources, err := tracefile.ReadExecutionRange(request.TracePath, request.Part.First, cmp.Or(request.Part.End, trace.MaxStoredExecutionCount))
	if err != nil {
		return protocol.MarkTransient(err) // The service has validated the trace.
	}
	histories, err := tracefile.ExtractHistories(sources)
	if err != nil {
		return err
	}
	var executions []*trace.Trace
	for _, history := range histories {
		placed, err := s.definition.FileAccess.recordPlacements(history, sources[0].Servers[0])
		if err != nil {
			return err
		}
		executions = append(executions, placed...)
	}
	for index, recorded := range executions {
		recorded.Checker = sources[0].Checker
		recorded.Workload = sources[0].Workload
		recorded.Execution.Index = index
		recorded.Execution.Coverage = []trace.ScheduleCoverage{{Kind: trace.TracerEngine}}
	}
	executions[0].Execution.Coverage = append(executions[0].Execution.Coverage, histories[0].Coverage...)
	if request.Part.End > 0 {
		return s.writePart(request, executions)
	}
	return s.writeTrace(request.OutputPath, executions...)
}

func (s *service) writePart(request protocol.HistoryRequest, executions []*trace.Trace) error {
	sourceLiterals, err := tracefile.ReadLiterals(request.TracePath)
	if err != nil {
		return protocol.MarkTransient(err)
	}
	for _, recorded := range executions {
		s.definition.declareSystem(recorded)
	}
	content, err := tracefile.EncodePart(executions, sourceLiterals)
	if err != nil {
		return err
	}
	if err := os.WriteFile(request.OutputPath, content, 0o600); err != nil {
		return protocol.MarkTransient(err)
	}
	return nil
}

// recordPlacements returns the executions of history on servers whose disks are like template, one per placement.
func (a *FileAccess) recordPlacements(history *trace.History, template trace.Server) ([]*trace.Trace, error) {
	record := func(ctx context.Context) (*trace.Trace, error) {
		recorded, err := a.RecordHistory(ctx, history, template)
		if err == nil {
			tracefile.AddHistoryArguments(recorded, history)
			recorded.Execution = trace.Execution{Description: history.Description}
		}
		return recorded, err
	}
	first, err := record(context.Background())
	if err != nil {
		return nil, err
	}
	placed, err := recorder.RecordPlacements(context.Background(), a.Placement, first, record)
	for _, moved := range placed {
		if history.Description != "" {
			moved.Execution.Description += ", and " + history.Description
		}
	}
	return append([]*trace.Trace{first}, placed...), err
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
