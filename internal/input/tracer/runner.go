package tracer

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

var (
	//go:embed sitecustomize.py
	siteCustomization []byte
	//go:embed preload/*.c
	preloadDirectory embed.FS
)

// loopbackEnvironment makes MPI libraries use the only network interface of the sandbox.
var loopbackEnvironment = []string{
	"HYDRA_IFACE=lo", "FI_TCP_IFACE=lo", "UCX_NET_DEVICES=lo", "OMPI_MCA_btl_tcp_if_include=lo",
}

// defaultEnvironment keeps the idle threads of OpenBLAS from spinning on every core, during which no hold could end.
var defaultEnvironment = []string{"OPENBLAS_THREAD_TIMEOUT=4"}

// runner starts the tracer of each run.
type runner struct {
	request          capture.Request
	scratchDirectory string
	// openInput returns the standard input of a rerun.
	openInput func() (*os.File, error)
	// payloads holds the data of the runs by its hash.
	payloads sync.Map
	// coreCount is the mean number of cores that the baseline has used.
	coreCount float64
}

// prepareRequest completes r, whose request has its roots.
func (r *runner) prepareRequest(o Options, scratchDirectory string) (err error) {
	request := &r.request
	request.Exclusions, request.Arguments, request.RecordsStacks = o.Exclusions, o.Command, o.RecordsStacks
	if request.WorkingDirectory, err = getRealPath(o.WorkingDirectory); err != nil {
		return err
	}
	r.scratchDirectory, err = getRealPath(scratchDirectory)
	if err != nil || request.LocatePath(r.scratchDirectory).Server != capture.Untraced {
		return fmt.Errorf("the temporary directory %s is in a traced directory; set TMPDIR to another", scratchDirectory)
	}
	program := exec.Command(o.Command[0])
	program.Dir = o.WorkingDirectory
	searchPath := "PYTHONPATH=" + strings.TrimSuffix(r.scratchDirectory+":"+os.Getenv("PYTHONPATH"), ":")
	request.ProgramPath = program.Path
	// LeakSanitizer cannot run under ptrace.
	leakOptions := "LSAN_OPTIONS=" + strings.TrimPrefix(os.Getenv("LSAN_OPTIONS")+":detect_leaks=0", ":")
	request.Environment = mergeEnvironments(defaultEnvironment, program.Environ(), terminalEnvironment, []string{searchPath, leakOptions})
	if o.RecordsStacks {
		request.Environment = append(request.Environment, "CRASHCUT_PYTHON_STACKS=1")
	}
	return cmp.Or(program.Err, os.WriteFile(r.scratchDirectory+"/sitecustomize.py", siteCustomization, 0o600))
}

// mergeEnvironments keeps the last value of each variable.
func mergeEnvironments(environments ...[]string) []string {
	return (&exec.Cmd{Env: slices.Concat(environments...)}).Environ()
}

// runBaseline runs the program on the user's files.
func (r *runner) runBaseline(ctx context.Context, o Options) (log *capture.Log, err error) {
	directory, err := os.MkdirTemp(r.scratchDirectory, "baseline")
	if err != nil {
		return nil, err
	}
	request := r.request
	if r.openInput = findSeekableInput(o.Stdin, r.scratchDirectory); r.openInput == nil {
		request.RecordsInput, r.openInput = true, func() (*os.File, error) { return startPipe(log.Input) }
	}
	command := exec.CommandContext(ctx, sandbox.OwnProgramPath, capture.TracerArgument, directory)
	command.Stdin, command.Stderr, command.WaitDelay = o.Stdin, o.Stderr, time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	startTime := time.Now()
	if log, err = r.runTracer(command, directory, request, cmp.Or(o.Stdout, io.Discard)); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if _, isSaved := log.InheritedFiles[unix.Stdin]; isSaved {
		r.openInput = openNullDevice // The tracer of a rerun opens the file in its sandbox.
	}
	r.coreCount = float64(command.ProcessState.UserTime()+command.ProcessState.SystemTime()) / float64(time.Since(startTime))
	if log.Error != "" {
		err = errors.New(log.Error)
	}
	return log, cmp.Or(ctx.Err(), err)
}

// preloadSources makes the further runs load a library that is compiled from the concatenation of preload/NAME.c.
func (r *runner) preloadSources(ctx context.Context, names ...string) error {
	var source []byte
	for _, name := range names {
		part, err := preloadDirectory.ReadFile("preload/" + name + ".c")
		if err != nil {
			return err
		}
		source = append(source, part...)
	}
	libraryPath := filepath.Join(r.scratchDirectory, "preload.so")
	compiler := exec.CommandContext(ctx, "cc", "-shared", "-fPIC", "-o", libraryPath, "-x", "c", "-", "-ldl", "-lpthread")
	compiler.Stdin = bytes.NewReader(source)
	r.request.PreloadedLibrary = nil
	err := compiler.Run()
	if err == nil {
		r.request.PreloadedLibrary, err = os.ReadFile(libraryPath)
	}
	return err
}

// runReplica makes one rerun in a sandbox. The log of a program that fails has an Error.
func (r *runner) runReplica(ctx context.Context, rerun capture.Rerun) (_ *capture.Log, err error) {
	directory, err := os.MkdirTemp(r.scratchDirectory, "rerun")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, sandbox.RemoveTree(directory)) }()
	replica := sandbox.Replica{Overlays: listOverlays(rerun.ChangedDirectories), Copies: map[string]string{}}
	for server, root := range r.request.Roots {
		replica.Copies[root] = fmt.Sprint(directory, "/server", server)
		if err := capture.CopyTree(rerun.RootCopies[server], replica.Copies[root]); err != nil {
			return nil, err
		}
	}
	rerun.Devices = map[string]uint64{}
	for _, private := range replica.ListDirectories() {
		if rerun.Devices[private], err = capture.ReadFileSystemDevice(private); err != nil {
			return nil, fmt.Errorf("stat %s: %w", private, err)
		}
	}
	input, err := r.openInput()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	request, stderr := r.request, &lastLineWriter{}
	command := sandbox.NewReplicaCommand(ctx, replica, directory, capture.TracerArgument, directory)
	request.Rerun, command.Stdin, command.Stderr = &rerun, input, stderr
	log, err := r.runTracer(command, directory, request, io.Discard)
	if err != nil {
		return nil, fmt.Errorf("%w%s", cmp.Or(context.Cause(ctx), err), stderr.suffix)
	}
	if log.Error != "" {
		log.Error += stderr.suffix
	}
	r.sharePayloads(log, true)
	return log, nil
}

// listOverlays returns the changed directories that the overlay of no other one covers. A user namespace cannot copy up
// a directory of another user or group, so an overlay ends there.
func listOverlays(isChanged map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isChanged)), func(directory string) bool {
		var status unix.Stat_t
		for directory != "/" {
			exists := unix.Stat(directory, &status) == nil
			if exists && (int(status.Uid) != os.Geteuid() || int(status.Gid) != os.Getegid()) {
				break
			}
			if directory = filepath.Dir(directory); isChanged[directory] {
				return true
			}
		}
		return false
	})
}

// lastLineWriter keeps the last line that is not blank, as the suffix of an error message.
type lastLineWriter struct {
	tail   []byte
	suffix string
}

func (w *lastLineWriter) Write(data []byte) (int, error) {
	const maxLength = 300
	w.tail = append(w.tail, data...)
	w.tail = w.tail[max(len(w.tail)-maxLength, 0):]
	if text := bytes.TrimSpace(w.tail); len(text) > 0 {
		w.suffix = ": " + strings.ToValidUTF8(string(text[bytes.LastIndexByte(text, '\n')+1:]), "?")
	}
	return len(data), nil
}

// runTracer runs command, the tracer of request, with a terminal whose output goes to stdout.
func (r *runner) runTracer(
	command *exec.Cmd, directory string, request capture.Request, stdout io.Writer,
) (*capture.Log, error) {
	if err := capture.WriteRequest(directory, request); err != nil {
		return nil, err
	}
	controller, terminal, err := openTerminal()
	if err != nil {
		return nil, fmt.Errorf("open a pseudo-terminal for the standard output: %w", err)
	}
	command.Stdout = terminal
	if err := errors.Join(command.Start(), terminal.Close()); err != nil {
		return nil, errors.Join(err, controller.Close())
	}
	if _, err = io.Copy(stdout, controller); errors.Is(err, syscall.EIO) {
		err = nil // All processes have closed the terminal.
	}
	if err := errors.Join(err, controller.Close(), command.Wait()); err != nil {
		return nil, fmt.Errorf("the tracer failed: %w", err)
	}
	return capture.ReadLog(directory)
}

// sharePayloads makes log share the data that an earlier run has written too. It copies the other data of a rerun, so
// that the mapping of its log can be released.
func (r *runner) sharePayloads(log *capture.Log, isRerun bool) {
	for index := range log.Records {
		data := &log.Records[index].Event.Data
		hash := xxh3.Hash128(*data)
		known, isKnown := r.payloads.Load(hash)
		if !isKnown {
			if isRerun {
				*data = bytes.Clone(*data)
			}
			known, _ = r.payloads.LoadOrStore(hash, *data)
		}
		*data, _ = known.([]byte)
	}
}
