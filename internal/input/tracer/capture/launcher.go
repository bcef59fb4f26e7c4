//go:build amd64 || arm64

package capture

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	// launcherArgument is the counterpart of TracerArgument for the process that executes the program.
	launcherArgument = "crashcut-capture-launch"
	// attachmentVariable has the descriptor of a pipe with further variables. It ends when the tracer has attached.
	attachmentVariable = "CRASHCUT_ATTACHMENT"
)

// init takes over a tracer or a launcher, in test binaries too.
func init() {
	if len(os.Args) != 3 || os.Args[1] != TracerArgument && os.Args[1] != launcherArgument {
		return
	}
	runtime.LockOSThread() // ptrace requests and the seccomp filter are bound to one thread.
	var request Request
	err := readValues(filepath.Join(os.Args[2], requestName), func(value Request) { request = value })
	if err == nil && os.Args[1] == launcherArgument {
		err = executeProgram(request)
	} else if err == nil {
		err = runTracer(request, os.Args[2])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "crashcut:", err)
		syscall.Exit(sandbox.ExitAborted)
	}
	syscall.Exit(0)
}

// startLauncher returns the ID of a traced launcher. Unlike PTRACE_TRACEME, PTRACE_SEIZE keeps job control working.
// variables override those of the request in directory.
func startLauncher(directory string, variables []string) (int, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	defer writer.Close()
	arguments := []string{sandbox.OwnProgramPath, launcherArgument, directory}
	// The pipe keeps its number, so it replaces no descriptor that the program inherits.
	if _, err := unix.FcntlInt(reader.Fd(), unix.F_SETFD, 0); err != nil {
		return 0, err
	}
	id, err := syscall.ForkExec(arguments[0], arguments, &syscall.ProcAttr{
		Files: []uintptr{0, 1, 2}, Env: []string{fmt.Sprintf("%s=%d", attachmentVariable, reader.Fd())},
	})
	if err != nil {
		return 0, err
	}
	// The other threads of the launcher's Go runtime stay untraced.
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(id), 0, ptrace.BasicOptions, 0, 0)
	if errno != 0 {
		return 0, errors.Join(fmt.Errorf("tracing needs ptrace: %w", errno), unix.Kill(id, unix.SIGKILL))
	}
	_, err = writer.WriteString(strings.Join(variables, "\x00"))
	return id, err
}

// executeProgram is the body of the launcher. The program then stops at each call of listCallTypes.
func executeProgram(request Request) error {
	descriptor, err := strconv.Atoi(os.Getenv(attachmentVariable))
	if err != nil {
		return err
	}
	attachment := os.NewFile(uintptr(descriptor), "attachment")
	variables, err := io.ReadAll(attachment)
	program := exec.Cmd{Env: append(request.Environment, strings.Split(string(variables), "\x00")...)}
	if err := errors.Join(err, attachment.Close(), os.Chdir(request.WorkingDirectory)); err != nil {
		return err
	}
	var numbers []uint32
	for number := range listCallTypes(request) {
		numbers = append(numbers, uint32(number))
	}
	const lastNativeNumber, action = x32CallBit - 1, unix.SECCOMP_RET_TRACE
	if err := sandbox.FilterSystemCalls(numbers, lastNativeNumber, action, action|ptrace.ForeignABIMessage, listCallConditions(request)...); err != nil {
		return err
	}
	err = syscall.Exec(request.ProgramPath, request.Arguments, program.Environ())
	return fmt.Errorf("execute %s: %w", request.ProgramPath, err)
}
