package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/result/report"
)

// commandCost is the time of one command with all its descendants.
type commandCost struct{ WallSeconds, CPUSeconds float64 }

func runTimedCommand(command *exec.Cmd) (commandCost, error) {
	startTime := time.Now()
	err := command.Run()
	cost := commandCost{WallSeconds: time.Since(startTime).Seconds()}
	if state := command.ProcessState; state != nil {
		cost.CPUSeconds = (state.UserTime() + state.SystemTime()).Seconds()
	}
	return cost, err
}

// nightDirectory is an absolute path. It has programs/NAME, traces/NAME.trace, logs/NAME.log, logs/NAME.json and reports.jsonl.
type nightDirectory string

func (d nightDirectory) getPath(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

// create refuses a directory that has the traces of other options.
func (d nightDirectory) create(options nightOptions) error {
	description := fmt.Sprintf("%+v\n", options)
	if stored, err := os.ReadFile(d.getPath("options.txt")); err == nil && string(stored) != description {
		return fmt.Errorf("%s has the night %s, expected %s", d, strings.TrimSpace(string(stored)), strings.TrimSpace(description))
	}
	return errors.Join(os.MkdirAll(d.getPath("traces"), 0o755), os.MkdirAll(d.getPath("logs"), 0o755),
		os.WriteFile(d.getPath("options.txt"), []byte(description), 0o644))
}

// runJob prepares job in a temporary directory, and returns the cost of run_job.sh with mode and flags.
func (d nightDirectory) runJob(ctx context.Context, job generatedJob, mode string, flags ...string) (cost commandCost, err error) {
	if err := job.writeSources(d.getPath("programs", job.name)); err != nil {
		return cost, err
	}
	script, err := sources.ReadFile("run_job.sh")
	if err != nil {
		return cost, err
	}
	workDirectory, err := os.MkdirTemp("", "traced-night-")
	if err != nil {
		return cost, err
	}
	defer os.RemoveAll(workDirectory)
	log, err := os.Create(d.getPath("logs", job.name+".log"))
	if err != nil {
		return cost, err
	}
	defer log.Close()
	for _, currentMode := range []string{"prepare", mode} {
		arguments := []string{"-c", string(script), "run_job.sh", currentMode, d.getPath("programs", job.name), workDirectory}
		command := exec.CommandContext(ctx, "sh", append(arguments, flags...)...)
		command.Stdout = log
		command.Stderr = log
		if cost, err = runTimedCommand(command); err != nil {
			return cost, fmt.Errorf("%s of %s: %w; see %s", currentMode, job.name, err, log.Name())
		}
	}
	return cost, nil
}

// traceJob returns the stored cost if an earlier run has traced job.
func (d nightDirectory) traceJob(ctx context.Context, job generatedJob) (cost commandCost, err error) {
	costPath := d.getPath("logs", job.name+".json")
	if stored, err := os.ReadFile(costPath); !errors.Is(err, fs.ErrNotExist) {
		return cost, errors.Join(err, json.Unmarshal(stored, &cost))
	}
	if cost, err = d.runJob(ctx, job, "trace", "--output", d.getPath("traces", job.name+".trace")); err != nil {
		return cost, err
	}
	encoded, err := json.Marshal(cost)
	return cost, errors.Join(err, os.WriteFile(costPath, encoded, 0o644))
}

// runJobs calls run for all jobs, at most parallelism at a time, and returns each cost by the job's name. An error stops no other job.
func runJobs(jobs []generatedJob, parallelism int, run func(generatedJob) (commandCost, error)) (map[string]commandCost, error) {
	costs := make([]commandCost, len(jobs))
	errs := make([]error, len(jobs))
	var group errgroup.Group
	group.SetLimit(parallelism)
	for index, job := range jobs {
		group.Go(func() error {
			costs[index], errs[index] = run(job)
			return nil
		})
	}
	_ = group.Wait() // errs has the errors.
	costsByName := map[string]commandCost{}
	for index, job := range jobs {
		if errs[index] == nil {
			costsByName[job.name] = costs[index]
		}
	}
	return costsByName, errors.Join(errs...)
}

// judgeTraces runs crashcut with arguments on all traces. Its exit status only repeats the reports.
func (d nightDirectory) judgeTraces(ctx context.Context, arguments []string) ([]report.Report, commandCost, error) {
	output, err := os.Create(d.getPath("reports.jsonl"))
	if err != nil {
		return nil, commandCost{}, err
	}
	defer output.Close()
	command := exec.CommandContext(ctx, "crashcut", append(arguments, "--quiet", "--json", d.getPath("traces"))...)
	command.Stdout = output
	command.Stderr = os.Stderr
	cost, err := runTimedCommand(command)
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		return nil, cost, err
	}
	reports, err := report.ReadFile(output.Name())
	return reports, cost, err
}
