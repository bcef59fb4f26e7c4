package input

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/terminal"
)

// terminationTimeout is how long an interrupted recorder may take to stop its servers.
const terminationTimeout = 5 * time.Second

// Disks describes the disks of the servers and the executions of a recording. A zero field means the target's default.
type Disks struct {
	// MetadataModel and StorageModel take precedence over Model.
	Model, MetadataModel, StorageModel string
	SectorSize                         int
	ExecutionLimit                     int
}

// formatFlags returns the flags of the target's record command.
func (d Disks) formatFlags() []string {
	var flags []string
	for _, flag := range [][2]string{{"--model", d.Model}, {"--metadata-model", d.MetadataModel}, {"--storage-model", d.StorageModel}} {
		if flag[1] != "" {
			flags = append(flags, flag[:]...)
		}
	}
	if d.SectorSize != 0 {
		flags = append(flags, "--sector-size", strconv.Itoa(d.SectorSize))
	}
	if d.ExecutionLimit != 0 {
		flags = append(flags, "--executions", strconv.Itoa(d.ExecutionLimit))
	}
	return flags
}

// NewRecordCommand prepares the target's record command. When ctx ends, it is asked to stop its servers.
func (t Target) NewRecordCommand(ctx context.Context, disks Disks, seed uint64, outputPath string, arguments ...string) *exec.Cmd {
	flags := []string{"record", "--seed", strconv.FormatUint(seed, 10), "--output", outputPath}
	command := t.NewCommand(ctx, t.Path, slices.Concat(flags, disks.formatFlags(), arguments)...)
	if !t.IsConfined {
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	}
	command.WaitDelay = terminationTimeout
	return command
}

// Record runs a workload on the target and writes its trace to outputPath. What the script prints
// goes to messages in one write.
func (t Target) Record(ctx context.Context, source Source, disks Disks, outputPath string, messages io.Writer) error {
	scriptPath := protectPath(source.Path)
	if t.IsConfined {
		var err error
		if scriptPath, t.Launcher.ReadablePaths, err = listScriptFiles(ctx, source.Path); err != nil {
			return NameFile(source.Path, err)
		}
	}
	command := t.NewRecordCommand(ctx, disks, source.Seed, outputPath, scriptPath)
	// A terminal's interrupt reaches only this process, which then ends ctx.
	command.SysProcAttr = cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM})
	output, err := command.CombinedOutput()
	output = bytes.TrimSpace(output)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil && len(output) > 0 && command.ProcessState.Exited():
		// The target names the script relative to its directory.
		message := strings.TrimPrefix(string(output), defaultTargetName+": ")
		if position, startsWithName := strings.CutPrefix(message, filepath.Base(source.Path)+":"); startsWithName {
			message = source.Path + ":" + position
		}
		return NameFile(source.Path, errors.New(message))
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

// listScriptFiles returns the absolute paths of a script and of all the files that it consists of.
func listScriptFiles(ctx context.Context, path string) (scriptPath string, filePaths []string, err error) {
	if scriptPath, err = filepath.Abs(path); err != nil {
		return "", nil, err
	}
	loaded, err := script.Read(ctx, scriptPath)
	if err != nil {
		return "", nil, err
	}
	for name := range loaded.Source.Files {
		filePaths = append(filePaths, filepath.Join(filepath.Dir(scriptPath), name))
	}
	return scriptPath, filePaths, nil
}
