// Package strace records an unmodified program with the system's strace, and models its system
// calls as the events of a trace.
package strace

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// maxStringLength is the largest buffer of one call that strace prints in full.
const maxStringLength = 1 << 28

// minimumVersion is the oldest supported strace. It decodes openat2, faccessat2 and close_range.
var minimumVersion = []int{5, 10}

// Server is a directory that stands for the disk of one server.
type Server struct {
	trace.Server
	Directory string
}

// Options describes one recording.
type Options struct {
	Servers []Server
	// Exclusions are path.Match patterns of files that neither the trace nor the images have. One
	// with a slash matches a path from a server's directory, and any other a single name.
	Exclusions []string
	// Command is the program and its arguments. It runs in WorkingDirectory, or else in the current one.
	Command          []string
	WorkingDirectory string
	// RecordsStacks names the library function and the program's source line of each call. It is off by default because
	// strace then takes about 10 ms per system call. Set it to locate a finding; see journal/checker-classes.md.
	RecordsStacks bool
	// Stdin, Stdout and Stderr are the command's. Each may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer

	// isHistory is set by RecordHistory.
	isHistory bool
}

// Record runs the command and returns its trace, which has no checker yet. It returns an error if
// the command fails, if it changes a server's directory in a way that is not modelled, or if the
// trace does not rebuild the directories.
func Record(ctx context.Context, options Options) (*trace.Trace, error) {
	_, _, t, err := recordCalls(ctx, options)
	return t, err
}

// recordCalls is Record, and also returns the log. The order of its calls is final.
func recordCalls(ctx context.Context, options Options) (r *recording, calls []*call, t *trace.Trace, err error) {
	r = &recording{exclusions: options.Exclusions}
	if t, r.roots, err = options.prepareTrace(); err != nil {
		return nil, nil, nil, err
	}
	scratchDirectory, err := os.MkdirTemp("", "crashcut-strace-")
	if err != nil {
		return nil, nil, nil, err
	}
	defer os.RemoveAll(scratchDirectory)
	if calls, err = r.traceCommand(ctx, options, scratchDirectory); err != nil {
		return nil, nil, nil, err
	}
	m, err := r.searchNameOrder(calls)
	if err != nil {
		return nil, nil, nil, err
	}
	t.Setup, t.Events, t.Sites = slices.Clone(r.setup), m.timeline.listEvents(), m.sites
	r.coverage = append(r.coverage, m.listMPICoverage()...)
	for _, pattern := range options.Exclusions {
		r.coverage = append(r.coverage, sdktrace.ScheduleCoverage{Kind: trace.ExcludedNames, Text: fmt.Sprintf("the files that match --exclude %q are not judged", pattern)})
	}
	t.Execution.Coverage = r.coverage
	relocateLinks(t, r.roots)
	if err := trace.Validate(t); err != nil {
		return nil, nil, nil, err
	}
	return r, calls, t, verifyTrace(t, r.roots, options.Exclusions, filepath.Join(scratchDirectory, "image"))
}

// traceCommand runs the command, and completes r.
func (r *recording) traceCommand(ctx context.Context, options Options, scratchDirectory string) (calls []*call, err error) {
	if r.workingDirectory, err = getRealPath(options.WorkingDirectory); err != nil {
		return nil, err
	}
	realPath, err := getRealPath(scratchDirectory)
	if err != nil || r.locatePath(realPath).server != untraced {
		return nil, fmt.Errorf("the temporary directory %s is in a traced directory; set TMPDIR to another", scratchDirectory)
	}
	if r.setup, err = takeSnapshot(r.roots, options.Exclusions); err != nil {
		return nil, err
	}
	logPath := filepath.Join(realPath, "log")
	r.startTime, r.input = time.Now(), describeInput(options.Stdin)
	if err := options.runCommand(ctx, r, logPath); err != nil {
		return nil, err
	}
	return readLog(logPath)
}

// describeInput returns recording.input.
func describeInput(stdin io.Reader) *openDescription {
	input, isFile := stdin.(*os.File)
	if !isFile {
		return nil
	}
	offset, err := input.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	target, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", input.Fd())) // An empty target matches no descriptor.
	return &openDescription{target: target, offset: offset, isReadable: true}
}

func getRealPath(name string) (string, error) {
	absolutePath, err := filepath.Abs(name)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolutePath)
}

// prepareTrace checks o, and returns a trace without events and the real path of each server's directory.
func (o Options) prepareTrace() (*trace.Trace, []string, error) {
	if len(o.Servers) == 0 || len(o.Command) == 0 {
		return nil, nil, errors.New("tracing needs at least one server and a command")
	}
	for _, pattern := range o.Exclusions {
		if _, err := path.Match(pattern, ""); err != nil {
			return nil, nil, fmt.Errorf("exclusion %q: %w", pattern, err)
		}
	}
	t := &trace.Trace{}
	var roots []string
	for _, server := range o.Servers {
		root, err := getRealPath(server.Directory)
		if err != nil {
			return nil, nil, fmt.Errorf("server %s: %w", server.Name, err)
		}
		if info, err := os.Stat(root); err != nil || !info.IsDir() || root == "/" {
			return nil, nil, fmt.Errorf("server %s: %s is not a directory below /", server.Name, server.Directory)
		}
		for _, other := range roots {
			_, isInside := getRelativePath(other, root)
			if _, contains := getRelativePath(root, other); isInside || contains {
				return nil, nil, fmt.Errorf("server %s: the directories %s and %s overlap", server.Name, root, other)
			}
		}
		roots, t.Servers, t.Processes = append(roots, root), append(t.Servers, server.Server), append(t.Processes, server.Name)
	}
	t.Processes = append(t.Processes, outputProcess)
	if err := trace.Validate(t); err != nil {
		return nil, nil, err
	}
	_, err := persistence.Build(t) // It checks the names of the models.
	return t, roots, err
}

// listStraceArguments returns the arguments of strace up to the command.
func listStraceArguments(logPath string) []string {
	// "?" suppresses the error for a call that the architecture does not have.
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(handlers)), func(name string) bool { return name == exitCall || name == childSignalCall })
	return []string{
		"-f", "-q", "-xx", "-yy", "-s", strconv.Itoa(maxStringLength), "-o", logPath,
		"-I", "2", // With -o, strace otherwise blocks SIGTERM.
		"-e", "trace=?" + strings.Join(names, ",?"), "--",
	}
}

// runCommand runs the command under strace, and sets r.outputTarget and r.coverage.
func (o Options) runCommand(ctx context.Context, r *recording, logPath string) error {
	stracePath, err := findStrace(ctx)
	if err != nil {
		return err
	}
	pythonPath, err := installSiteCustomization(filepath.Dir(logPath))
	if err != nil {
		return err
	}
	reader, writer, err := openTerminal()
	if err != nil {
		return fmt.Errorf("open a pseudo-terminal for the standard output: %w", err)
	}
	defer reader.Close()
	var libraries librarySet
	defer libraries.Close()
	variables, arguments := libraries.installLibraries(ctx, filepath.Dir(logPath), o.Command[0])
	arguments = slices.Concat(arguments, listStraceArguments(logPath), o.Command)
	if o.RecordsStacks {
		arguments = slices.Insert(arguments, 0, "-k")
	}
	command := exec.CommandContext(ctx, stracePath, arguments...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = o.WorkingDirectory, o.Stdin, writer, o.Stderr
	// The last value of a variable counts.
	command.Env = slices.Concat(listMPIEnvironment(ctx, o.Command[0]), command.Environ(), terminalEnvironment, []string{pythonPath}, variables)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = time.Second
	stopDelays, err := startWithDelays(command.Start, o.isHistory)
	defer func() { r.coverage = append(r.coverage, stopDelays()...) }()
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	stdout := o.Stdout
	if stdout == nil {
		stdout = io.Discard
	}
	stop := context.AfterFunc(ctx, func() { _ = reader.Close() }) // A detached child may keep the terminal open.
	defer stop()
	_, copyError := io.Copy(stdout, reader)
	if errors.Is(copyError, syscall.EIO) {
		copyError = nil // All processes have closed the terminal.
	}
	if err := errors.Join(reader.Close(), command.Wait(), copyError); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fmt.Errorf("%s failed under strace: %w", o.Command[0], err)
	}
	r.outputTarget = writer.Name()
	return nil
}

// findStrace returns the path of strace, unless it is older than minimumVersion.
func findStrace(ctx context.Context) (string, error) {
	command := exec.CommandContext(ctx, "strace", "-V")
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("tracing needs the program strace: %w", err)
	}
	version := make([]int, 2)
	if _, err := fmt.Sscanf(string(output), "strace -- version %d.%d", &version[0], &version[1]); err != nil {
		return "", fmt.Errorf("%s -V printed no version: %.80q", command.Path, output)
	}
	if slices.Compare(version, minimumVersion) < 0 {
		return "", fmt.Errorf("%s has version %d.%d, which does not know all system calls that change files; expected %d.%d or later",
			command.Path, version[0], version[1], minimumVersion[0], minimumVersion[1])
	}
	return command.Path, nil
}
