package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/fault/history"
)

const (
	// explicitStateBudget makes jobs of about 8 units of at most 2 core-seconds each.
	explicitStateBudget = 20_000
	contract            = "commit"
	referenceExtension  = ".jsonl"
)

// Night is a directory with the programs in bin/ and, for each engine, the traces in ENGINE/ and their
// undisturbed reports in ENGINE.jsonl.
type Night struct {
	Directory string
	// OmitsScripts means that only traces are submitted.
	OmitsScripts bool
	// References and NextReferences are those of history.History.
	References, NextReferences map[string]history.Result
	workloads                  []workload
}

type workload struct {
	name, tracePath  string
	options          job.Options
	cost, traceBytes int64
	// statistics is from the undisturbed check.
	statistics report.Statistics
	// isScript means that the result of getScript is submitted instead of the trace.
	isScript        bool
	getScript       func() ([]byte, error)
	submissionCount *atomic.Int64
}

var optionsByEngine = map[string]job.Options{
	analysis.ClassEngine:    {Engine: analysis.ClassEngine, Contract: contract},
	analysis.ExplicitEngine: {Engine: analysis.ExplicitEngine, Contract: contract, StateBudget: explicitStateBudget},
}

// getOptions returns options that differ for each serial number, so that the service cannot reuse an
// earlier job's result. They differ in the budget of the other engine, which has no effect.
func (w workload) getOptions(serial int64) job.Options {
	options := w.options
	if options.Engine == analysis.ClassEngine {
		options.StateBudget = serial
	} else {
		options.RunBudget = serial
	}
	return options
}

func formatOptions(options job.Options) []string {
	return []string{"--engine", options.Engine, "--contract", options.Contract,
		"--state-budget", strconv.FormatInt(options.StateBudget, 10), "--run-budget", strconv.FormatInt(options.RunBudget, 10)}
}

// GetProgramPath returns the path of crashcut or stripefs.
func (n *Night) GetProgramPath(name string) string { return filepath.Join(n.Directory, "bin", name) }

// commandOutput is the outcome of a command. exitStatus is -1 if it did not start or was killed.
type commandOutput struct {
	exitStatus     int
	stdout, stderr []byte
}

func (o commandOutput) String() string {
	return fmt.Sprintf("exit status %d: %s", o.exitStatus, o.stderr[max(0, len(o.stderr)-1000):])
}

func (n *Night) runCommand(ctx context.Context, arguments ...string) commandOutput {
	return runProgram(ctx, n.GetProgramPath("crashcut"), arguments...)
}

func runProgram(ctx context.Context, programPath string, arguments ...string) commandOutput {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, programPath, arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = &stdout, &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return commandOutput{command.ProcessState.ExitCode(), stdout.Bytes(), stderr.Bytes()}
}

func parseResults(output []byte) (results []history.Result, err error) {
	for line := range bytes.Lines(output) {
		var result history.Result
		if err := json.Unmarshal(line, &result); err != nil {
			return nil, fmt.Errorf("line %d of the --json output: %w", len(results)+1, err)
		}
		results = append(results, result)
	}
	return results, nil
}

// RecordWorkloads records the scripts in scriptDirectory for engine.
func (n *Night) RecordWorkloads(ctx context.Context, engine, scriptDirectory string, sectorSize, parallelism int) error {
	output := n.runCommand(ctx, "record", scriptDirectory, "--output-directory", filepath.Join(n.Directory, engine),
		"--sector-size", strconv.Itoa(sectorSize), "--parallelism", strconv.Itoa(parallelism))
	if output.exitStatus != 0 {
		return fmt.Errorf("crashcut record %s: %s", scriptDirectory, output)
	}
	return nil
}

// CheckWorkloads checks the traces of engine on this machine.
func (n *Night) CheckWorkloads(ctx context.Context, engine string, parallelism int) error {
	output, err := n.runCheck(ctx, n.GetProgramPath("crashcut"), engine, parallelism, filepath.Join(n.Directory, engine))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(n.Directory, engine+referenceExtension), output, 0o644)
}

// runCheck returns the --json output of engine for inputPath.
func (n *Night) runCheck(ctx context.Context, programPath, engine string, parallelism int, inputPath string, flags ...string) ([]byte, error) {
	arguments := []string{
		"check", inputPath, "--json", "--parallelism", strconv.Itoa(parallelism),
		"--target", filepath.Join(filepath.Dir(programPath), "stripefs"),
	}
	output := runProgram(ctx, programPath, slices.Concat(arguments, flags, formatOptions(optionsByEngine[engine]))...)
	if !slices.Contains([]int{0, 1, 3}, output.exitStatus) {
		return nil, fmt.Errorf("%s check %s: %s", programPath, inputPath, output)
	}
	return output.stdout, nil
}

// ReadNight reads a directory in which CheckWorkloads has run for both engines.
func ReadNight(directory string) (*Night, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	n := &Night{Directory: directory, References: map[string]history.Result{}}
	return n, errors.Join(n.readWorkloads(analysis.ClassEngine), n.readWorkloads(analysis.ExplicitEngine))
}

// Select returns a night with the workloads whose names match pattern.
func (n *Night) Select(pattern *regexp.Regexp) *Night {
	selected := *n
	selected.workloads = slices.DeleteFunc(slices.Clone(n.workloads), func(w workload) bool { return !pattern.MatchString(w.name) })
	return &selected
}

func (n *Night) readWorkloads(engine string) error {
	path := filepath.Join(n.Directory, engine+referenceExtension)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	results, err := parseResults(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if len(results) == 0 {
		return fmt.Errorf("%s has no reports", path)
	}
	for _, result := range results {
		if result.Status != report.Complete {
			return fmt.Errorf("%s: %s has the status %s, expected %s", path, result.Name, result.Status, report.Complete)
		}
		w := workload{
			name:      engine + "-" + result.Name,
			tracePath: filepath.Join(n.Directory, engine, result.Name+input.TraceExtension),
			options:   optionsByEngine[engine],
		}
		w.getScript, w.submissionCount = sync.OnceValues(func() ([]byte, error) { return encodeScript(w.tracePath) }), new(atomic.Int64)
		header, err := trace.ReadHeader(w.tracePath)
		if err != nil {
			return err
		}
		info, err := os.Stat(w.tracePath)
		if err != nil {
			return err
		}
		w.cost, w.traceBytes, w.statistics = int64(header.EventCount), info.Size(), result.Statistics
		n.References[w.name], n.workloads = result, append(n.workloads, w)
	}
	return nil
}
