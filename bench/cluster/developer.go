package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/report"
)

// developer is one user of the cluster, with a credential and a build in directory.
type developer struct {
	directory string
	target    build
}

func (b *benchmark) createDeveloper(buildIndex int) (d developer, err error) {
	name := "bench-" + rand.Text()[:8]
	d.directory = filepath.Join(b.scratchDirectory, name)
	credential, err := b.authority.Issue(credentials.Developer, name)
	if err := errors.Join(err, os.Mkdir(d.directory, 0o700)); err != nil {
		return d, err
	}
	d.target, err = copyBuild(b.buildPaths[buildIndex%len(b.buildPaths)], d.directory)
	return d, errors.Join(err, credential.WriteFile(d.getConfigPath()))
}

func (d developer) getConfigPath() string { return filepath.Join(d.directory, "client.json") }

// submission is one "crashcut submit" process whose inputs have been written.
type submission struct {
	arguments []string
	// sources maps a job's name to its input.
	sources map[string]*inputFile
	// cpuSeconds is set by runJobs.
	cpuSeconds float64
}

func (b *benchmark) prepareSubmission(d developer, jobs []plannedJob) (*submission, error) {
	directory, err := os.MkdirTemp(d.directory, "")
	if err != nil {
		return nil, err
	}
	s := &submission{sources: map[string]*inputFile{}}
	s.arguments = []string{b.crashcutPath, "submit", "--json", "--quiet", "--config", d.getConfigPath(), "--target", d.target.path, directory}
	s.arguments = append(s.arguments, b.submitFlags...)
	for _, planned := range jobs {
		name, err := planned.writeInput(directory, d.target)
		if err != nil {
			return nil, err
		}
		s.sources[name] = planned.source
	}
	return s, nil
}

// finishedJob is a final report with the times at which its command started and printed it.
type finishedJob struct {
	source                *inputFile
	report                report.Report
	startedAt, finishedAt time.Time
	// submittedAt and committedAt are from the leader's clock.
	submittedAt, committedAt time.Time
}

// runJobs runs the command, and requires a report for each input.
func (s *submission) runJobs(ctx context.Context) (finished []finishedJob, err error) {
	var stderr bytes.Buffer
	command, startedAt := exec.CommandContext(ctx, s.arguments[0], s.arguments[1:]...), time.Now()
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(stdout); err == nil; {
		var printed report.Report
		if err = decoder.Decode(&printed); err == nil {
			finished = append(finished, finishedJob{source: s.sources[printed.Name], report: printed, startedAt: startedAt, finishedAt: time.Now()})
		}
	}
	_ = command.Wait() // Findings give an exit status other than 0.
	s.cpuSeconds = (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
	if len(finished) != len(s.sources) {
		return nil, fmt.Errorf("submit printed %d of %d reports (%v): %.2000s", len(finished), len(s.sources), command.ProcessState, &stderr)
	}
	return finished, nil
}
