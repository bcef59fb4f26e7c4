// Package checker judges images with the external program that a trace carries.
//
// A checker is called as CHECKER IMAGE_DIRECTORY STDOUT_FILE, runs recovery, and passes the image
// with exit status 0.
package checker

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/explicit/observer"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// DefaultTimeout limits one run of a checker.
const DefaultTimeout = time.Minute

// The names in a runner's private directory.
const (
	programName = "checker"
	outputName  = "stdout"
	logName     = "log"
)

// The exit statuses that the shell reserves.
const (
	exitNotExecutable = 126
	exitNotFound      = 127
	exitSignalBase    = 128
)

// maxMessageLength bounds the end of a checker's output that a failure keeps.
const maxMessageLength = 1000

// shellScript runs the checker once per input line and prints its exit status. One shell serves
// many images because a sandbox takes longer to start than a small checker to run. Its arguments
// are the runner's directory and the image directory.
const shellScript = `while read -r _; do "$1/` + programName + `" "$2" "$1/` + outputName + `" </dev/null >"$1/` + logName + `" 2>&1; echo $?; done`

// singleThreadEnvironment keeps numerical libraries from starting a spinning thread per core, which also prevents a fork.
var singleThreadEnvironment = []string{"OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1", "MKL_NUM_THREADS=1"}

// Runner runs one checker on one image after another. It is not safe for concurrent use.
type Runner struct {
	// Timeout limits each run.
	Timeout time.Duration

	// The directories are open before the checker first runs, so that it cannot redirect them.
	directory      *os.Root
	imageParent    *os.File
	imageDirectory string
	updater        image.Updater

	launcher protocol.Launcher
	// server runs the checker once per byte of requests.
	server   *exec.Cmd
	cancel   context.CancelFunc
	requests io.WriteCloser
	replies  *bufio.Reader
	stderr   strings.Builder

	readReply func() (observer.Run, error)
	lastRun   observer.Run
}

// Start returns a runner of the executable file content program. Images are built at
// imageDirectory, which must be writable by the launcher's commands, as its parent must be.
func Start(ctx context.Context, launcher protocol.Launcher, program []byte, imageDirectory string) (*Runner, error) {
	return startServer(ctx, launcher, program, imageDirectory, func(directory, imageDirectory string) []string {
		return []string{"/bin/sh", "-c", shellScript, "sh", directory, imageDirectory}
	})
}

// startServer starts the server whose command line getCommand returns for the runner's directory and the image directory.
func startServer(
	ctx context.Context, launcher protocol.Launcher, program []byte, imageDirectory string, getCommand func(string, string) []string,
) (_ *Runner, err error) {
	r := &Runner{Timeout: DefaultTimeout, launcher: launcher}
	r.readReply = r.readShellReply
	ctx, r.cancel = context.WithCancel(ctx)
	defer func() {
		if err != nil {
			r.Close()
			err = fmt.Errorf("start the checker: %w", err)
		}
	}()
	if r.imageDirectory, err = filepath.Abs(imageDirectory); err != nil {
		return nil, err
	}
	if r.imageParent, err = os.Open(filepath.Dir(r.imageDirectory)); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(r.imageParent.Name(), "checker")
	if err != nil {
		return nil, err
	}
	if r.directory, err = os.OpenRoot(directory); err != nil {
		return nil, err
	}
	// A process that is forked while the file is open for writing would make execve fail with ETXTBSY.
	syscall.ForkLock.RLock()
	err = r.directory.WriteFile(programName, program, 0o700)
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	command := getCommand(directory, r.imageDirectory)
	server := launcher.NewCommand(ctx, command[0], command[1:]...)
	server.Env = append(server.Environ(), singleThreadEnvironment...)
	server.Stderr, server.WaitDelay = &r.stderr, time.Second
	requests, err := server.StdinPipe()
	if err != nil {
		return nil, err
	}
	replies, err := server.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := server.Start(); err != nil {
		return nil, err
	}
	r.server, r.requests, r.replies = server, requests, bufio.NewReader(replies)
	return r, nil
}

// Run builds img and runs the checker on it, with output as what the program had printed. It
// returns nil if the checker passes. A checker that times out, is killed, lacks a program or may
// have lacked space gives an error, never a verdict. After an error, only Close is valid.
func (r *Runner) Run(img *image.Image, output []byte) (*task.Failure, error) {
	r.updater.IsDirectoryUnchanged = !r.lastRun.HasModifiedImage
	if err := r.updater.UpdateDirectory(r.imageParent, filepath.Base(r.imageDirectory), img); errors.Is(err, image.ErrLinkLeavesImage) {
		return nil, &protocol.TargetError{Message: strings.ReplaceAll(err.Error(), r.imageDirectory, "IMAGE")}
	} else if err != nil {
		return nil, err
	}
	if err := r.directory.WriteFile(outputName, output, 0o600); err != nil {
		return nil, err
	}
	stopMonitor := monitorSpace(r.imageParent.Name())
	status, err := r.runProgram()
	if err := cmp.Or(stopMonitor(), err); err != nil {
		return nil, err
	}
	message, err := r.readLog()
	if err == nil && status != 0 {
		err = rejectHiddenPath(r.launcher, message)
	}
	if err := cmp.Or(err, findMachineError(status, message)); err != nil || status == 0 {
		return nil, err
	}
	if err := checkQuota(r.directory); err != nil {
		return nil, err
	}
	damage := fmt.Sprintf("checker exits with status %d", status)
	switch signal := syscall.Signal(status - exitSignalBase); {
	case signal == syscall.SIGKILL || signal == syscall.SIGTERM || signal == syscall.SIGINT || signal == syscall.SIGHUP || signal == syscall.SIGXCPU:
		return nil, fmt.Errorf("the checker was ended by the signal %q", signal)
	case message == "":
		message = damage
	}
	return &task.Failure{Layer: task.Application, Damage: damage, Message: message}, nil
}

// runProgram returns the checker's exit status.
func (r *Runner) runProgram() (int, error) {
	timer := time.AfterFunc(r.Timeout, r.cancel)
	_, err := io.WriteString(r.requests, "\n")
	if err == nil {
		r.lastRun, err = r.readReply()
	}
	if !timer.Stop() {
		return 0, fmt.Errorf("the checker did not finish within %v", r.Timeout)
	}
	if err != nil {
		r.stopServer()
		return 0, fmt.Errorf("the process that starts the checker stopped (%v): %.1000s", r.server.ProcessState, strings.TrimSpace(r.stderr.String()))
	}
	return r.lastRun.Status, nil
}

func (r *Runner) readShellReply() (observer.Run, error) {
	reply, readErr := r.replies.ReadString('\n')
	status, err := strconv.Atoi(strings.TrimSpace(reply))
	return observer.Run{Status: status, HasModifiedImage: true}, cmp.Or(readErr, err)
}

// readLog returns the end of the checker's output, without the paths that differ between runs.
func (r *Runner) readLog() (string, error) {
	log, err := r.directory.OpenFile(logName, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer log.Close()
	info, err := log.Stat()
	if err != nil {
		return "", err
	}
	// The margin keeps the result independent of the length of the replaced paths.
	data := make([]byte, min(info.Size(), 64*maxMessageLength))
	if _, err := log.ReadAt(data, info.Size()-int64(len(data))); err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	text := strings.NewReplacer(r.imageDirectory, "IMAGE", r.directory.Name()+"/", "").Replace(strings.TrimSpace(string(data)))
	return strings.ToValidUTF8(text[max(len(text)-maxMessageLength, 0):], "?"), nil
}

func (r *Runner) stopServer() {
	if r.server.ProcessState == nil {
		_ = r.requests.Close() // The shell exits at the end of its input, with the times of its children.
		_ = r.server.Wait()    // The exit status stays in ProcessState.
	}
}

// Close ends the runner and returns the processor time of its checkers. It leaves the last image.
func (r *Runner) Close() (cpuSeconds float64) {
	if r.server != nil {
		r.stopServer()
		cpuSeconds = (r.server.ProcessState.UserTime() + r.server.ProcessState.SystemTime()).Seconds()
	}
	r.cancel()
	if r.directory != nil {
		_ = errors.Join(r.directory.Close(), os.RemoveAll(r.directory.Name())) // The owner of the parent removes what remains.
	}
	if r.imageParent != nil {
		_ = r.imageParent.Close() // It is only read.
	}
	return cpuSeconds
}

// Replay builds the image of the down-closed set crash at directory, and runs the trace's checker there.
func Replay(ctx context.Context, launcher protocol.Launcher, g *persistence.Graph, crash persistence.Set, directory string) (protocol.ReplayResult, error) {
	return ReplayImage(ctx, launcher, g, crash, image.NewBuilder(g).Build(crash), directory)
}

// ReplayImage is Replay for the given files of crash.
func ReplayImage(
	ctx context.Context, launcher protocol.Launcher, g *persistence.Graph, crash persistence.Set, files *image.Image, directory string,
) (protocol.ReplayResult, error) {
	runner, err := Start(ctx, launcher, g.Trace.Checker, directory)
	if err != nil {
		return protocol.ReplayResult{}, err
	}
	defer runner.Close()
	failure, err := runner.Run(files, AppendOutput(nil, g, ListMarks(g), crash))
	if failure == nil {
		return protocol.ReplayResult{}, err
	}
	return protocol.ReplayResult{Failures: []task.Failure{*failure}}, nil
}
