// Package sandbox runs submitted code in its own user, mount, PID, network, IPC and UTS namespaces.
//
// A command starts as a copy of the running program, which this package's init function turns into the
// init process of the new PID namespace. That process builds a file system with only the permitted
// paths, starts the submitted program without privileges, and enforces the limits. When it exits or
// its parent dies, the kernel kills every other process of the namespace.
package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ExitAborted is the exit status of a command whose sandbox could not be built or exceeded a limit.
// The cause is on its standard error. It says nothing about the program's own result.
const ExitAborted = 125

const (
	initProgramName = "crashcut-sandbox"
	// OwnProgramPath names the running program inside a sandbox too.
	OwnProgramPath = "/proc/self/exe"
	// confinedVariable is set in the environment of a sandbox.
	confinedVariable = "CRASHCUT_SANDBOX"
	// unprivilegedID is the user and group ID inside the sandbox.
	unprivilegedID = 65534
	// pipeCloseDelay bounds Wait when a process outside the command still holds its pipes.
	pipeCloseDelay = 5 * time.Second
)

// Limits bounds all processes of one command together.
type Limits struct {
	// MemoryBytes limits their anonymous and shared memory.
	MemoryBytes int64
	// ScratchBytes limits the files in the scratch directory.
	ScratchBytes int64
	// ReadablePaths are visible in addition to the system directories, for programs that checkers need.
	ReadablePaths []string
	// Environment holds NAME=VALUE entries that replace or add to the sandbox's own.
	Environment []string
	// IsLocal means that the user of this process has submitted the code, so a checker gets that user's variables.
	IsLocal bool
	// Mount requires Launcher.ValidateMountPoint.
	Mount Mount
}

// policy is the first argument of the init process.
type policy struct {
	Limits
	ScratchDirectory string
	// SourceDirectories is set only for a Reusable.
	SourceDirectories []string
	// Replica is set only by NewReplicaCommand.
	Replica *Replica
	// PermitsStreamSockets is set only by PermitStreamSockets.
	PermitsStreamSockets bool
	// OwnPath is the path that the running program had, and InheritedFiles has the descriptors that its parent has left open.
	OwnPath        string
	InheritedFiles []descriptorIdentity
	// UserID and GroupID are those of the worker, which the init process cannot see until it has mapped them.
	UserID, GroupID int
}

// NewCommand prepares the program at path to run in a sandbox. It can read itself, readablePaths and
// the system directories, and write only below scratchDirectory, which is its working directory. All
// of these keep their absolute paths; /tmp and /dev/shm are further names of directories below scratchDirectory.
// A program that is killed by a signal exits with 128 plus its number.
func NewCommand(ctx context.Context, limits Limits, scratchDirectory string, readablePaths []string, path string, arguments ...string) *exec.Cmd {
	return newInitCommand(ctx, policy{Limits: limits, ScratchDirectory: scratchDirectory}, readablePaths, path, arguments...)
}

func newInitCommand(ctx context.Context, rules policy, readablePaths []string, path string, arguments ...string) *exec.Cmd {
	limits, scratchDirectory := rules.Limits, rules.ScratchDirectory
	command := NewUnconfinedCommand(ctx, scratchDirectory, path, arguments...)
	if command.Err != nil {
		return command
	}
	searchPath := formatSearchPath(limits.ReadablePaths)
	if rules.ReadablePaths = slices.Concat(readablePaths, limits.ReadablePaths); command.Path != OwnProgramPath {
		rules.ReadablePaths = append(rules.ReadablePaths, command.Path)
	}
	rules.UserID, rules.GroupID = os.Geteuid(), os.Getegid()
	if rules.Replica == nil { // A replica runs the user's own program.
		rules.OwnPath, _ = os.Executable() // Without it, a sandbox executes OwnProgramPath.
		rules.InheritedFiles = listInheritedFiles()
	}
	encodedPolicy, err := json.Marshal(rules)
	command.Args = append([]string{initProgramName, string(encodedPolicy), command.Path}, arguments...)
	command.Path, command.Err = OwnProgramPath, err
	command.Env = []string{
		"PATH=" + searchPath, "LANG=C.UTF-8", confinedVariable + "=1", "HOME=" + scratchDirectory, "TMPDIR=" + scratchDirectory,
		// A Go program keeps to the one core of its slot, and collects garbage before the limit.
		"GOMAXPROCS=1", "GOMEMLIMIT=" + strconv.FormatInt(limits.MemoryBytes/4*3, 10),
	}
	command.Env = append(command.Env, limits.Environment...)
	command.SysProcAttr = &syscall.SysProcAttr{
		// With a new user namespace Go copies the worker's page tables, because a parent that vfork suspends
		// could not write UidMappings. The init process writes its own, so vfork is safe.
		Cloneflags: unix.CLONE_VFORK | unix.CLONE_VM |
			unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS,
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN},
		Pdeathsig:   syscall.SIGKILL,
		// A new session would get its own scheduler autogroup, which weighs as much as the worker and all its neighbors.
		Setpgid: true,
	}
	return command
}

// IsConfined reports whether this process runs in a sandbox, where all writable directories are private.
func IsConfined() bool { return os.Getenv(confinedVariable) != "" }

// Launcher prepares commands that share one scratch directory.
type Launcher struct {
	// Limits is nil if the programs are trusted.
	Limits           *Limits
	ScratchDirectory string
	ReadablePaths    []string
	// CheckerVariables, unless nil, is the result of ListCheckerVariables.
	CheckerVariables []string
}

// NewCommand prepares the program at path, in a sandbox unless l.Limits is nil.
func (l Launcher) NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	if l.Limits == nil {
		return NewUnconfinedCommand(ctx, l.ScratchDirectory, path, arguments...)
	}
	return NewCommand(ctx, *l.Limits, l.ScratchDirectory, l.ReadablePaths, path, arguments...)
}

// HidesPath reports whether absolutePath exists on this machine, but not for the commands of l.
func (l Launcher) HidesPath(absolutePath string) bool {
	if l.Limits == nil || !pathExists(absolutePath) || filepath.Clean(absolutePath) == "/tmp" { // The commands have their own /tmp.
		return false
	}
	if l.Limits.Mount.Path != "" && (IsWithin(absolutePath, l.Limits.Mount.Path) || IsWithin(l.Limits.Mount.Path, absolutePath)) {
		return false
	}
	visiblePaths := slices.Concat(listSystemPaths(), l.Limits.ReadablePaths, l.ReadablePaths, []string{l.ScratchDirectory, "/dev", "/proc"})
	return !slices.ContainsFunc(visiblePaths, func(path string) bool { return IsWithin(absolutePath, path) || IsWithin(path, absolutePath) })
}

// NewUnconfinedCommand prepares a trusted program to run in scratchDirectory, with this process's
// privileges and environment. The end of ctx kills its process group.
func NewUnconfinedCommand(ctx context.Context, scratchDirectory, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	if command.Err == nil {
		command.Path, command.Err = filepath.Abs(command.Path)
	}
	command.Dir = scratchDirectory
	command.Env = append(os.Environ(), "TMPDIR="+scratchDirectory)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error {
		if err := syscall.Kill(-command.Process.Pid, syscall.SIGKILL); err != nil {
			return os.ErrProcessDone
		}
		return nil
	}
	command.WaitDelay = pipeCloseDelay
	return command
}

// ErrUnsupported marks a machine that cannot start a sandbox. Its text is the remedy.
var ErrUnsupported = errors.New("a sandbox needs unprivileged user namespaces: set the sysctl user.max_user_namespaces above 0 and, " +
	"on Ubuntu, kernel.apparmor_restrict_unprivileged_userns to 0, or permit them in the container; " +
	"if you trust all code that will run, pass --disable-sandbox")

// CheckSupport returns an error if this machine cannot run a sandbox with these limits.
func CheckSupport(ctx context.Context, limits Limits, scratchDirectory string) error {
	for _, path := range limits.ReadablePaths {
		if _, err := os.Stat(path); err != nil {
			return fmt.Errorf("--sandbox-read: %w", err)
		}
	}
	output, err := NewCommand(ctx, limits, scratchDirectory, nil, "/bin/true").CombinedOutput()
	if err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("start a sandbox: %s; %w", cmp.Or(strings.TrimSpace(string(output)), err.Error()), ErrUnsupported)
}
