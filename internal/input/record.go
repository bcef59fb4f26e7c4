package input

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/terminal"
)

// terminationTimeout is how long an interrupted recorder may take to stop its servers.
const terminationTimeout = 5 * time.Second

// NewRecordCommand prepares the record command of a trusted target. When ctx ends, it is asked to stop its servers.
func (t Target) NewRecordCommand(
	ctx context.Context, disks recording.Disks, seed uint64, outputPath string, arguments ...string,
) *exec.Cmd {
	command := exec.CommandContext(ctx, t.Path, append(disks.ListArguments(seed, outputPath), arguments...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = terminationTimeout
	return command
}

// Record runs a workload on the target and writes its trace to outputPath. What the script prints
// goes to messages in one write.
func (t Target) Record(ctx context.Context, source Source, disks recording.Disks, outputPath string, messages io.Writer) error {
	command := t.NewRecordCommand(ctx, disks, source.Seed, outputPath, protectPath(source.Path))
	// A terminal's interrupt reaches only this process, which then ends ctx.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	output, err := command.CombinedOutput()
	output = bytes.TrimSpace(output)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil && len(output) > 0 && command.ProcessState.Exited():
		return NameScript(source.Path, recording.TrimProgramName(string(output)))
	case err != nil:
		return fmt.Errorf("%s: the target %s did not record it: %w %s", source.Path, t.Path, err, output)
	case len(output) > 0:
		fmt.Fprintln(messages, terminal.EscapeLines(string(output)))
	}
	if err := t.RequireTrace(outputPath); err != nil {
		return NameFile(source.Path, err)
	}
	return nil
}

// RequireTrace returns an error unless a recording has left a trace of this target at path.
func (t Target) RequireTrace(path string) error {
	if header, err := trace.ReadHeader(path); err != nil || header.Target != t.Hash.String() && header.ProgramPath == "" {
		return fmt.Errorf("the target %s wrote no trace with its own hash; it is not a target, or it was replaced", t.Path)
	}
	return nil
}

// protectPath keeps a path from being parsed as a flag.
func protectPath(path string) string {
	if strings.HasPrefix(path, "-") {
		return "." + string(filepath.Separator) + path
	}
	return path
}
