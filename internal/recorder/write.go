package recorder

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/base/recordbatch"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/remote"
)

// ExecutablePath names the running build, even if a newer one has replaced its file.
const ExecutablePath = "/proc/self/exe"

// initialArguments is a copy, because a program may change os.Args.
var initialArguments = slices.Clone(os.Args[1:])

var hashExecutable = sync.OnceValues(func() (digest.Hash, error) {
	hash, path, _ := strings.Cut(os.Getenv(recordbatch.TargetVariable), " ")
	started, startedErr := os.Stat(path)
	running, runningErr := os.Stat(ExecutablePath)
	if startedErr == nil && runningErr == nil && os.SameFile(started, running) {
		return digest.ParseHash(hash)
	}
	return digest.HashFile(ExecutablePath)
})

// WriteTrace writes a trace file that names the running executable as its target, unless a rank has called DeclareTarget.
func WriteTrace(path string, recorded *Trace, furtherExecutions ...*Trace) error {
	targetHash, err := hashExecutable()
	if err != nil {
		return err
	}
	if recorded.System.ProgramPath == "" {
		recorded.Target = targetHash.String()
	}
	executions := append([]*Trace{recorded}, furtherExecutions...)
	if recorded.System.Invocation != nil {
		if err := addInputs(executions, recorded.System.Invocation.Arguments); err != nil {
			return err
		}
	}
	return trace.WriteFile(path, executions...)
}

// DeclareTarget makes the running program, which has the given disk format, the target of the trace that rank is
// recorded in. rank must be the result of ConnectRank. An untraced run ignores the call.
func DeclareTarget(rank Rank, diskFormat string) error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	if os.Getenv(invocation.DeclarationVariable) != "" {
		return errors.New("a program must call record.EnterSandbox before DeclareTarget")
	}
	return rank.(*remote.Rank).DeclareTarget(diskFormat, path, invocation.EncodeList(initialArguments))
}

// setProgramTarget is the launcher's part of DeclareTarget.
func setProgramTarget(rank Rank, diskFormat, path string) error {
	traced, isTraced := rank.(*tracedRank)
	if !isTraced || traced.recorder.trace.System.ProgramPath == path {
		return nil
	}
	hash, err := digest.HashFile(path)
	recorded := &traced.recorder.trace
	recorded.Target, recorded.System.DiskFormat, recorded.System.ProgramPath = hash.String(), diskFormat, path
	return err
}
