// Command timeline runs a command against a cluster on this machine, and prints where its workers' time went.
//
//	go run ./bench/timeline LOG_DIRECTORY COMMAND...
//
// LOG_DIRECTORY has the logs of workers that run with --verbose and one slot. The command prints the JSON reports of its jobs.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/fault/history"
)

const sampleInterval = 100 * time.Millisecond

// sample holds the processor times of the machine since its boot.
type sample struct {
	takenAt time.Time
	procfs.CPUStat
}

type measurement struct {
	samples    []sample
	executions []history.Execution
	// jobNames is indexed by job ID.
	jobNames map[string]string
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: timeline LOG_DIRECTORY COMMAND...")
	}
	var output bytes.Buffer
	command := exec.Command(os.Args[2], os.Args[3:]...)
	command.Stdout, command.Stderr = &output, os.Stderr
	m := measurement{samples: sampleCommand(command), jobNames: map[string]string{}}
	for line := range bytes.Lines(output.Bytes()) {
		var result report.Report
		exitOnError(json.Unmarshal(line, &result))
		m.jobNames[result.JobID] = result.Name
	}
	logPaths, err := filepath.Glob(filepath.Join(os.Args[1], "*.log"))
	exitOnError(err)
	var logs history.History
	for _, logPath := range logPaths {
		exitOnError(logs.AddWorkerLog(logPath))
	}
	for _, execution := range logs.Executions {
		jobID, _, _ := strings.Cut(execution.Unit, "/")
		if execution.Kind != "" && m.jobNames[jobID] != "" { // An audit belongs to no job.
			m.executions = append(m.executions, execution)
		}
	}
	if len(m.executions) == 0 {
		log.Fatalf("the logs in %s have no unit", os.Args[1])
	}
	m.printTable(len(logPaths))
}

// sampleCommand accepts every exit status, because a night has findings.
func sampleCommand(command *exec.Cmd) (samples []sample) {
	files, err := procfs.NewDefaultFS()
	exitOnError(err)
	addSample := func() {
		statistics, err := files.Stat()
		exitOnError(err)
		samples = append(samples, sample{time.Now(), statistics.CPUTotal})
	}
	addSample()
	ended := make(chan error)
	go func() { ended <- command.Run() }()
	for {
		select {
		case <-time.After(sampleInterval):
			addSample()
		case err := <-ended:
			if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
				exitOnError(err)
			}
			addSample()
			return samples
		}
	}
}
