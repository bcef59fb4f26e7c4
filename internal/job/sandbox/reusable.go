package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// InputPath is the name of Program.InputPath inside a Reusable.
	InputPath = "/proc/self/fd/4"

	maximumMessageLength = 16 << 10
)

// Reusable is a sandbox that runs one program after another, which saves its set-up. Nothing passes from one to
// the next: each has new IPC objects and an empty directory, sees only its own two files, and ends with all its descendants.
// It is not safe for concurrent use, except for Kill.
type Reusable struct {
	// Directory is the programs' working directory. It is a mount point, so they cannot replace it with a link.
	Directory string

	sourceDirectories []string
	command           *exec.Cmd
	socket            *os.File
	stderr            strings.Builder
	// initialMetadata is that of Directory before the first program.
	initialMetadata string
}

// Program is one process of a Reusable.
type Program struct {
	// Path and InputPath, which may be empty, are files below the source directories, without symbolic links.
	Path, InputPath string
	Arguments       []string
}

// Usage describes a program so far, or after its end.
type Usage struct {
	CPUTime     time.Duration
	MemoryBytes int64
	// Exit describes the end of the program, and is empty while it runs.
	Exit string
}

// initRequest is a message to the init process. It answers with a Usage, unless Program is set.
type initRequest struct {
	Program      *Program
	StopsProgram bool
}

// StartReusable returns while the sandbox is still being built, in a new directory below parentDirectory.
// Its programs see nothing of sourceDirectories but their own files.
func StartReusable(limits Limits, parentDirectory string, sourceDirectories []string) (_ *Reusable, err error) {
	r := &Reusable{sourceDirectories: sourceDirectories}
	if r.Directory, err = os.MkdirTemp(parentDirectory, "sandbox"); err != nil {
		return nil, err
	}
	r.initialMetadata = describeDirectory(r.Directory)
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, errors.Join(err, os.Remove(r.Directory))
	}
	r.socket = os.NewFile(uintptr(descriptors[0]), "sandbox")
	initSocket := os.NewFile(uintptr(descriptors[1]), "init")
	defer initSocket.Close()
	rules := policy{Limits: limits, ScratchDirectory: r.Directory, SourceDirectories: sourceDirectories}
	r.command = newInitCommand(context.Background(), rules, nil, OwnProgramPath)
	r.command.Stdin, r.command.Stderr = initSocket, &r.stderr
	if err := r.command.Start(); err != nil {
		return nil, errors.Join(err, r.socket.Close(), os.Remove(r.Directory))
	}
	return r, nil
}

// CanRun reports whether the files of program are below the sandbox's source directories.
func (r *Reusable) CanRun(program Program) bool {
	return len(program.ListSourceDirectories(r.sourceDirectories)) == len(r.sourceDirectories)
}

// ListSourceDirectories returns directories, followed by those that p needs in addition.
func (p Program) ListSourceDirectories(directories []string) []string {
	for _, path := range []string{p.Path, p.InputPath} {
		if path != "" && path != OwnProgramPath && findParent(directories, path) < 0 {
			directories = append(slices.Clip(directories), filepath.Dir(path))
		}
	}
	return directories
}

func findParent(directories []string, path string) int {
	return slices.IndexFunc(directories, func(directory string) bool { return IsWithin(path, directory) })
}

// StartProgram starts program with the given standard streams. If it cannot be executed, the sandbox ends and closes them.
func (r *Reusable) StartProgram(program Program, stdin, stdout, stderr *os.File) error {
	return r.sendRequest(initRequest{Program: &program}, unix.UnixRights(int(stdin.Fd()), int(stdout.Fd()), int(stderr.Fd())))
}

// MeasureProgram returns the usage so far.
func (r *Reusable) MeasureProgram() (Usage, error) { return r.requestUsage(initRequest{}) }

// StopProgram kills the program and its descendants, and returns when they have ended.
func (r *Reusable) StopProgram() (Usage, error) {
	return r.requestUsage(initRequest{StopsProgram: true})
}

func (r *Reusable) sendRequest(request initRequest, rights []byte) error {
	message, encodeErr := json.Marshal(request)
	connection, err := r.socket.SyscallConn()
	if err := errors.Join(encodeErr, err); err != nil {
		return err
	}
	// At most two messages are unanswered, so the socket has space.
	controlErr := connection.Control(func(descriptor uintptr) {
		err = unix.Sendmsg(int(descriptor), message, rights, nil, unix.MSG_NOSIGNAL)
	})
	return errors.Join(controlErr, err)
}

func (r *Reusable) requestUsage(request initRequest) (usage Usage, err error) {
	if err := r.sendRequest(request, nil); err != nil {
		return usage, err
	}
	var message [256]byte
	length, err := io.ReadAtLeast(r.socket, message[:], 1)
	if err == nil {
		err = json.Unmarshal(message[:length], &usage)
	}
	return usage, err
}

// ResetDirectory empties r.Directory after a program, and reports whether it is as it was before the first.
func (r *Reusable) ResetDirectory() bool {
	entries, _ := os.ReadDir(r.Directory) // The comparison shows each failure.
	for _, entry := range entries {
		_ = RemoveTree(filepath.Join(r.Directory, entry.Name()))
	}
	return describeDirectory(r.Directory) == r.initialMetadata
}

// describeDirectory returns all that a program could change of a directory, except its times.
func describeDirectory(path string) string {
	directory, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer directory.Close()
	var status syscall.Stat_t
	descriptor := int(directory.Fd())
	statusErr := syscall.Fstat(descriptor, &status)
	names, namesErr := directory.Readdirnames(1)
	attributeLength, attributeErr := unix.Flistxattr(descriptor, nil)
	flags, flagsErr := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
	return fmt.Sprint(status.Mode, names, attributeLength, flags, statusErr, namesErr, attributeErr, flagsErr)
}

// Kill ends the sandbox and its program. The caller must still call Close.
func (r *Reusable) Kill() { _ = r.command.Process.Kill() } // It may have ended.

// Close ends the sandbox, and returns why it had ended by itself, if it had.
func (r *Reusable) Close() (exit, message string) {
	r.Kill()
	_ = errors.Join(r.command.Wait(), r.socket.Close(), RemoveTree(r.Directory)) // What remains is removed with the parent.
	return r.command.ProcessState.String(), r.stderr.String()
}
