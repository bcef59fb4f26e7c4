// Package tracer records an unmodified program as the executions of a trace.
//
// The baseline runs on the user's files. Reruns on a private copy then hold calls back, to test whether the other tasks
// wait for them. Each execution is one run in its observed order, so each finding belongs to a run that has happened.
package tracer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// Limits bounds the reruns of a concurrent program.
type Limits struct {
	MaxRerunCount int
	// HoldTime is the shortest hold of a call while another task may continue by itself.
	HoldTime time.Duration
	// Timeout bounds all reruns together.
	Timeout time.Duration
}

// DefaultLimits are those of the command line.
var DefaultLimits = Limits{MaxRerunCount: 32, HoldTime: 100 * time.Millisecond, Timeout: 5 * time.Minute}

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
	// RecordsStacks names the library function and the program's source line of each call. It is off by default
	// because the IDs of findings then depend on source lines. Set it to locate one; see journal/tested-orderings.md.
	RecordsStacks bool
	// Stdin, Stdout and Stderr are the command's. Each may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	Limits
}

// recording holds the runs of one command.
type recording struct {
	Options
	// template has the servers and the processes of each execution.
	template *trace.Trace
	// setup builds the directories as they were before the command.
	setup []trace.Event
	runner
	sources sourceCache
	// executions starts with the baseline.
	executions []*execution
	coverage   []sdktrace.ScheduleCoverage
}

// Record runs the command and returns the executions of its trace, which have no checker yet. It returns an error if
// the command fails, if it changes a server's directory in a way that is not modelled, or if the first execution does
// not rebuild the directories.
func Record(ctx context.Context, options Options) ([]*trace.Trace, error) {
	r := &recording{Options: options}
	if err := r.recordExecutions(ctx); err != nil {
		return nil, err
	}
	traces := make([]*trace.Trace, len(r.executions))
	for index, e := range r.executions {
		traces[index] = r.buildTrace(e)
		traces[index].Execution = sdktrace.Execution{Index: index, Description: e.description}
	}
	traces[0].Execution.Coverage = r.coverage
	return traces, nil
}

// RecordHistories is Record for a program whose one traced directory is on a parallel file system. The paths of
// the results start with the name of the server.
func RecordHistories(ctx context.Context, options Options) (histories []*sdktrace.History, err error) {
	r := &recording{Options: options}
	r.request.RecordsCloses = true
	if err := r.recordExecutions(ctx); err != nil {
		return nil, err
	}
	executions := r.executions
	for _, e := range r.executions {
		if delayed := e.delaySyncs(); delayed != nil {
			executions = append(executions, delayed)
		}
	}
	for index, e := range executions {
		history, err := r.buildHistory(e)
		switch {
		case err == nil:
			if !slices.ContainsFunc(histories, func(other *sdktrace.History) bool { return reflect.DeepEqual(other.Calls, history.Calls) }) {
				histories = append(histories, history)
			}
		case index == 0:
			return nil, err
		default:
			r.addUntestedOrderings(fmt.Sprintf("reruns that are not judged (%v)", err), 1)
		}
	}
	histories[0].Coverage = r.coverage
	return histories, nil
}

// recordExecutions makes the baseline and its reruns.
func (r *recording) recordExecutions(ctx context.Context) (err error) {
	if r.template, r.request.Roots, err = r.prepareTrace(); err != nil {
		return err
	}
	scratchDirectory, err := os.MkdirTemp("", "crashcut-trace-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sandbox.RemoveTree(scratchDirectory)) }()
	if err := r.prepareRequest(r.Options, scratchDirectory); err != nil {
		return err
	}
	if r.setup, err = takeSnapshot(r.request.Roots, r.Exclusions, os.ReadFile); err != nil {
		return err
	}
	baseline, err := r.runBaseline(ctx, r.Options)
	if err != nil {
		return err
	}
	r.sources = sourceCache{}
	if err := r.addExecution(baseline, ""); err != nil {
		return err
	}
	imageDirectory := filepath.Join(scratchDirectory, "image")
	if err := verifyTrace(r.buildTrace(r.executions[0]), r.request.Roots, r.Exclusions, imageDirectory); err != nil {
		return err
	}
	for _, pattern := range r.Exclusions {
		text := fmt.Sprintf("the files that match --exclude %q are not judged", pattern)
		r.coverage = append(r.coverage, sdktrace.ScheduleCoverage{Kind: trace.ExcludedNames, Text: text})
	}
	if baseline.HasWritableMapping {
		r.addBound("the contents that mapped pages have at system calls")
	}
	r.testOrderings(ctx, baseline)
	return ctx.Err()
}

// addExecution adds the execution of log, unless it equals an earlier one.
func (r *recording) addExecution(log *capture.Log, description string) error {
	e, err := r.newExecution(log.Records)
	if err == nil {
		err = trace.Validate(r.buildTrace(e))
	}
	if err == nil && !slices.ContainsFunc(r.executions, e.hasEqualEvents) {
		e.description, r.executions = description, append(r.executions, e)
	}
	return err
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
	if runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64" {
		return nil, nil, fmt.Errorf("tracing needs amd64 or arm64, not %s; crashcut import reads other tracers", runtime.GOARCH)
	}
	if o.MaxRerunCount < 0 || o.HoldTime <= 0 || o.Timeout <= 0 {
		const format = "--reruns is %d, --hold-time %v and --rerun-timeout %v; expected at least 0 and two positive times"
		return nil, nil, fmt.Errorf(format, o.MaxRerunCount, o.HoldTime, o.Timeout)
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
			_, isInside := capture.GetRelativePath(other, root)
			if _, contains := capture.GetRelativePath(root, other); isInside || contains {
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
