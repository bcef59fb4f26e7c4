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
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// DefaultTimeout limits one run of a checker.
const DefaultTimeout = time.Minute

// The names in a runner's private directory.
const (
	programName = "checker"
	outputName  = "stdout"
	logName     = "log"
	// workName is the checker's working directory, HOME and TMPDIR. Each run finds it empty.
	workName = "work"
)

// The exit statuses that the shell reserves.
const (
	exitNotExecutable = 126
	exitNotFound      = 127
	exitSignalBase    = 128
)

// maxMessageLength bounds the end of a checker's output that a failure keeps.
const maxMessageLength = 1000

// checkerEnvironment keeps Python from writing files when it imports a module, which would prevent a fork. LeakSanitizer cannot run under
// ptrace. sandbox.IsOwnVariable holds for both. Numerical libraries start no threads by default, because the checker has one core.
var checkerEnvironment = []string{"PYTHONDONTWRITEBYTECODE=1", "LSAN_OPTIONS=detect_leaks=0"}

// Launcher starts checkers. job.Environment and sandbox.Launcher implement it.
type Launcher interface {
	protocol.Launcher
	ListCheckerVariables() []string
}

// Runner runs one checker on one image after another. It is not safe for concurrent use.
type Runner struct {
	// Timeout limits each run.
	Timeout time.Duration
	// HasWidenedReads is observer.Run.HasWidenedReads for the last image. NeedsExactReads prevents it.
	HasWidenedReads, NeedsExactReads bool
	// IgnoresAccesses is that of observer.Request.
	IgnoresAccesses bool
	// OmitsVariants leaves out the runs with other metadata, for a verdict that is confirmed later.
	OmitsVariants bool
	// Reference, unless it is zero, decides which failed searches are faults of the machine.
	Reference Reference

	// The directories are open before the checker first runs, so that it cannot redirect them.
	directory      *os.Root
	imageParent    *os.File
	imageDirectory string
	updater        image.Updater

	launcher Launcher
	server   *exec.Cmd
	cancel   context.CancelFunc
	requests io.WriteCloser
	stderr   strings.Builder
	exchange exchangeFunc
	// firstRequest is that of the first run on each image.
	firstRequest observer.Request
	accesses     []image.Access
	// isRequired is nil until rejectFailedSearches needs it.
	isRequired map[observer.Search]bool
	// variables are the user's.
	variables []string
	// hasSurroundings is set by installSurroundings.
	hasSurroundings bool
	// isPython, newestTrials and uncrashedStates back needsTrial.
	isPython        bool
	newestTrials    map[newestTrial]bool
	uncrashedStates []*image.Observations
	// inertReversals is shared by the metadataVariation of each image.
	inertReversals map[digest.Hash]bool
	// localFiles has the LocalFiles of all runs.
	localFiles  []string
	recordPaths job.PathRecorder
	// cpuTime is the CPUTime of the last run.
	cpuTime time.Duration
	// hasError is whether Run has returned an error, or has not returned.
	hasError bool
}

// exchangeFunc makes the server run the checker once.
type exchangeFunc func(observer.Request) (observer.Run, error)

// runResult is a run with the end of the checker's output.
type runResult struct {
	observer.Run
	output string
}

// Start returns a runner of the executable file content program, which starts anew in each run. Images are built at
// imageDirectory, which must be writable by the launcher's commands, as its parent must be.
func Start(ctx context.Context, launcher Launcher, program []byte, imageDirectory string) (*Runner, error) {
	return startServer(ctx, launcher, program, imageDirectory, observer.Request{HasExactBlocks: true})
}

func startServer(
	ctx context.Context, launcher Launcher, program []byte, imageDirectory string, firstRequest observer.Request,
) (_ *Runner, err error) {
	r := &Runner{Timeout: DefaultTimeout, launcher: launcher, firstRequest: firstRequest, newestTrials: map[newestTrial]bool{}}
	r.inertReversals = map[digest.Hash]bool{}
	r.recordPaths = job.GetPathRecorder(ctx)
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
	err = r.writeProgram(program)
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	command, newExchange := r.listShellCommand(), newShellExchange
	if observer.IsSupported {
		command, newExchange = r.listObserverCommand(), newObserverExchange
	}
	server := launcher.NewCommand(ctx, command[0], command[1:]...)
	sandbox.PermitStreamSockets(server) // Python's multiprocessing and MPI need them. The observer checks each connect.
	server.Env = slices.Concat(server.Environ(), checkerEnvironment, []string{r.formatPythonPath(server.Environ())})
	r.variables = launcher.ListCheckerVariables()
	sandbox.AddVariables(server, r.variables)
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
	r.server, r.requests, r.exchange = server, requests, newExchange(requests, bufio.NewReader(replies))
	return r, nil
}

// Run builds img and runs the checker on it, with output as what the program had printed. It
// returns nil if the checker passes. A checker that times out, is killed, lacks a program or may
// have lacked space gives an error, never a verdict. After an error, only Close is valid.
func (r *Runner) Run(img *image.Image, output []byte) (*task.Failure, error) {
	r.hasError = true
	failure, err := r.judgeImage(img, output)
	r.hasError = err != nil
	return failure, err
}

func (r *Runner) judgeImage(img *image.Image, output []byte) (*task.Failure, error) {
	r.firstRequest.MayWidenReads, r.HasWidenedReads = !r.NeedsExactReads, false
	r.firstRequest.IgnoresAccesses = r.IgnoresAccesses
	variation := metadataVariation{runChecker: func(request observer.Request) (runResult, error) { return r.runOnce(img, output, request) }}
	getObservations := sync.OnceValue(func() *image.Observations { return image.NewObservations(img, output) })
	variation.needsTrial = func(path string) bool {
		return r.needsTrial(getObservations(), variation.first.Run, variation.hashSeenOutput(), path)
	}
	variation.inertReversals = r.inertReversals
	variation.output = output
	variation.omitsVariants = r.OmitsVariants
	// The audit and replays reverse the times regardless, because a compiled module of Python does not report its uses.
	variation.trustsFieldReports = r.firstRequest.AllowsFork && !r.IgnoresAccesses
	err := variation.varyMetadata(r.firstRequest)
	r.accesses = variation.accesses
	if err == nil {
		err = r.rejectFailedSearches(img, output, variation.first)
	}
	if err != nil || variation.first.Status == 0 {
		return nil, err
	}
	if err := checkQuota(r.directory); err != nil {
		return nil, err
	}
	damage := fmt.Sprintf("checker exits with status %d", variation.first.Status)
	return &task.Failure{Layer: task.Application, Damage: damage, Message: cmp.Or(variation.first.output, damage)}, nil
}

// runOnce builds img, and runs the checker on it under the conditions of request.
func (r *Runner) runOnce(img *image.Image, output []byte, request observer.Request) (result runResult, err error) {
	err = r.updater.UpdateDirectory(r.imageParent, filepath.Base(r.imageDirectory), img)
	if errors.Is(err, image.ErrLinkLeavesImage) {
		return result, &protocol.TargetError{Message: strings.ReplaceAll(err.Error(), r.imageDirectory, "IMAGE")}
	}
	if err := cmp.Or(err, r.installSurroundings(), r.directory.WriteFile(outputName, output, 0o600)); err != nil {
		return result, err
	}
	stopMonitor := job.MonitorScratchSpace(r.imageParent.Name())
	result.Run, err = r.runProgram(request)
	if err := cmp.Or(stopMonitor(), err); err != nil {
		return result, err
	}
	r.localFiles = append(r.localFiles, result.LocalFiles...)
	r.cpuTime = result.CPUTime
	if err := r.recordPaths(result.MachinePaths); err != nil {
		return result, err
	}
	r.updater.IsDirectoryUnchanged = !result.HasModifiedImage
	r.HasWidenedReads = r.HasWidenedReads || result.HasWidenedReads
	if result.MustRepeat {
		return r.runOnce(img, output, request)
	}
	if _, err := r.directory.Lstat(outputName); err != nil && !result.HasModifiedImage {
		return result, fmt.Errorf("%w: %w", image.ErrEntryRemoved, err)
	}
	result.output, err = r.readLog()
	if err := cmp.Or(err, img.CheckEntries(r.imageDirectory, result.RemovedPaths)); err != nil {
		return result, err
	}
	return result, cmp.Or(r.rejectHiddenPaths(result.MissingPaths, result.output), findMachineError(result))
}

func (r *Runner) runProgram(request observer.Request) (observer.Run, error) {
	timer := time.AfterFunc(r.Timeout, r.cancel)
	run, err := r.exchange(request)
	if !timer.Stop() {
		return run, fmt.Errorf("the checker did not finish within %v", r.Timeout)
	}
	if err != nil {
		r.stopServer()
		stderr := strings.TrimSpace(r.stderr.String())
		return run, fmt.Errorf("the process that starts the checker stopped (%v): %.1000s", r.server.ProcessState, stderr)
	}
	return run, nil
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
	sourcePath := filepath.Join(r.directory.Name(), programName+observer.SourceSuffix)
	text := strings.NewReplacer(r.imageDirectory, "IMAGE", sourcePath, programName, r.directory.Name()+"/", "").Replace(strings.TrimSpace(string(data)))
	return strings.ToValidUTF8(text[max(len(text)-maxMessageLength, 0):], "?"), nil
}

func (r *Runner) stopServer() {
	if r.server.ProcessState == nil {
		_ = r.requests.Close() // The server exits at the end of its input, with the times of its children.
		_ = r.server.Wait()    // The exit status stays in ProcessState.
	}
}

// ListCoverage returns an entry for the files of the machine that the checker has used, or none. r may be nil.
func (r *Runner) ListCoverage() report.Coverage {
	if r == nil {
		return nil
	}
	return DescribeLocalFiles(r.localFiles)
}

// GetLocalFiles returns the observer.Run.LocalFiles of all runs so far.
func (r *Runner) GetLocalFiles() []string { return slices.Clip(r.localFiles) }

// DescribeLocalFiles returns the coverage entry for a result of GetLocalFiles, or none if that is empty.
func DescribeLocalFiles(localFiles []string) report.Coverage {
	if len(localFiles) == 0 {
		return nil
	}
	return report.Coverage{{Kind: report.CheckerFiles, Text: "local files that the checker has used", Items: localFiles}}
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
func Replay(ctx context.Context, launcher Launcher, g *persistence.Graph, crash persistence.Set, directory string) (protocol.ReplayResult, error) {
	builder := image.NewBuilder(g)
	return ReplayImage(ctx, launcher, Reference{g, builder.Build}, crash, builder.Build(crash), directory)
}

// ReplayImage is Replay for the given files of crash.
func ReplayImage(
	ctx context.Context, launcher Launcher, reference Reference, crash persistence.Set, files *image.Image, directory string,
) (protocol.ReplayResult, error) {
	g := reference.Graph
	runner, err := Start(ctx, launcher, g.Trace.Checker, directory)
	if err != nil {
		return protocol.ReplayResult{}, err
	}
	defer runner.Close()
	runner.Reference = reference
	failure, err := runner.Run(files, AppendOutput(nil, g, ListMarks(g), crash))
	if failure == nil {
		return protocol.ReplayResult{}, err
	}
	return protocol.ReplayResult{Failures: []task.Failure{*failure}}, nil
}
