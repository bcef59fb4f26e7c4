package input

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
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
