package target

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Definition describes the storage system of a target.
type Definition struct {
	// DiskFormat names the format of the servers' disks, such as "stripefs-1". Change it when recovery can no
	// longer read what an earlier build wrote. If it is empty, the build evaluates only its own traces.
	DiskFormat string
	// Contracts are the values of --contract. The first is the default. If there is none, every value is accepted.
	Contracts []string
	// CallTypes is trace.System.CallTypes.
	CallTypes []trace.CallType
	// BuildProgram returns the recovery and the oracle for a trace, under the named contract. One process calls it for
	// several executions of one job.
	BuildProgram func(t trace.Indexed, contract string) (task.Program, error)
	// BuildClientPhases, if not nil, lets a file system whose calls are those of scripts select executions. It returns the oracle
	// phases above task.Filesystem, reading files instead of the servers' disks. The handle of a node there is its trace.Call.FileID
	// in hexadecimal. isComplete is false if one is omitted.
	BuildClientPhases func(t trace.Indexed, files fsview.FileSystem) (phases []task.Phase, isComplete bool)
	// GetGuarantees, if not nil, declares what the file system does beyond its contract on servers.
	GetGuarantees func(servers []trace.Server) trace.Guarantees
	// RecordWorkload, if not nil, returns the executions of a script on servers in this process. Workers need it
	// to test fixes and to run suites.
	RecordWorkload func(ctx context.Context, workload trace.Workload, servers []trace.Server) ([]*trace.Trace, error)
	// FileAccess, if not nil, supports "crashcut trace --stripefs".
	FileAccess *FileAccess
}

// WriteTrace is recorder.WriteTrace for a trace that also names the disk format and the calls.
func (d Definition) WriteTrace(path string, executions ...*trace.Trace) error {
	for _, recorded := range executions {
		d.declareSystem(recorded)
	}
	return recorder.WriteTrace(path, executions[0], executions[1:]...)
}

func (d Definition) declareSystem(recorded *trace.Trace) {
	recorded.System.DiskFormat, recorded.System.CallTypes = cmp.Or(recorded.System.DiskFormat, d.DiskFormat), d.CallTypes
	d.declareGuarantees(recorded)
}

var errCannotRecord = errors.New("the target cannot record a workload in its own process")

func (s *service) RecordWorkload(request protocol.RecordRequest) error {
	if s.definition.RecordWorkload == nil {
		return errCannotRecord
	}
	ctx := s.definition.deferSelection(context.Background(), request.PlanPath, 0)
	executions, err := s.definition.RecordWorkload(ctx, request.Workload, request.Servers)
	if err != nil {
		return err
	}
	return s.writeTrace(request.OutputPath, executions...)
}

func (s *service) writeTrace(path string, executions ...*trace.Trace) error {
	err := s.definition.WriteTrace(path, executions...)
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return protocol.MarkTransient(err)
	}
	return err
}

// GetVersion returns the version of the running program and that of the engine which it links.
func GetVersion() string { return version.GetVersion() + ", engine " + version.Engine }

// selectContract returns the default for the empty name.
func (d Definition) selectContract(name string) (string, error) {
	if len(d.Contracts) == 0 {
		return name, nil
	}
	if name = cmp.Or(name, d.Contracts[0]); !slices.Contains(d.Contracts, name) {
		return "", fmt.Errorf("the target has no contract %.40q; expected one of %s", name, strings.Join(d.Contracts, ", "))
	}
	return name, nil
}

// checkDiskFormat returns an error unless this build can recover the disks of a trace from another build.
func (d Definition) checkDiskFormat(recorded *trace.Trace) error {
	// A trace without a declaration has the format whose name its servers wrote to their initial disks.
	writesName := func(event trace.Event) bool { return bytes.Equal(event.Data, []byte(d.DiskFormat)) }
	switch declared := recorded.System.DiskFormat; {
	case d.DiskFormat == "":
		return errors.New("the target declares no disk format, so it evaluates only the traces that it has recorded")
	case declared == d.DiskFormat, declared == "" && slices.ContainsFunc(recorded.Setup, writesName):
		return nil
	default:
		return fmt.Errorf("the trace has the disk format %.40q, but the target has %q", declared, d.DiskFormat)
	}
}
