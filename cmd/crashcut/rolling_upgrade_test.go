package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/release"
)

var testsRollingUpgrade = flag.Bool("rolling-upgrade", false, "upgrade clusters of the latest releases under load, which takes minutes")

// rollingNode is a process that the test restarts with other programs.
type rollingNode struct {
	workspace *workspace
	name      string
	arguments []string
	command   *exec.Cmd
}

func (n *rollingNode) stopNode() {
	if n.command == nil {
		return
	}
	if err := errors.Join(n.command.Process.Signal(syscall.SIGTERM), n.command.Wait()); err != nil {
		n.workspace.Errorf("%s: %v\n%s", n.name, err, n.workspace.readFile(n.name+".log"))
	}
	n.command = nil
}

func (n *rollingNode) restartNode(programs *workspace) {
	n.stopNode()
	log, err := os.OpenFile(programs.getPath(n.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	programs.requireSuccess(err)
	defer log.Close()
	n.command = programs.newCommand(append(slices.Clip(n.arguments), "--data-directory", n.name)...)
	n.command.Stderr = log
	programs.requireSuccess(n.command.Start())
}

// rollingLoad is the developers of one release. Each submits one job after another, and reads its batch.
type rollingLoad struct {
	programs *workspace
	engine   string

	isStopping atomic.Bool
	developers sync.WaitGroup
	mutex      sync.Mutex
	jobs       []rollingJob
}

type rollingJob struct {
	arguments []string
	report    report.Report
}

// runRequest is runCommand for any goroutine. It returns nil after a failure.
func (l *rollingLoad) runRequest(expectedStatus int, arguments ...string) []byte {
	var stderr bytes.Buffer
	command := l.programs.newCommand(arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if command.ProcessState.ExitCode() != expectedStatus {
		l.programs.Errorf("engine %s: crashcut %q: %v, expected exit status %d\n%s%s", l.engine, arguments, err, expectedStatus, stdout, &stderr)
		return nil
	}
	return stdout
}

// startDevelopers gives both releases the same seeds, so that a reuse of the other one's result would show.
func (l *rollingLoad) startDevelopers() {
	for script, expectedStatus := range map[string]int{"in/broken.star": 1, "in/fixed.star": 0} {
		l.developers.Go(func() {
			for seed := 0; !l.isStopping.Load() && !l.programs.Failed(); seed++ {
				current := rollingJob{arguments: []string{script, "--json", "--seed", strconv.Itoa(seed)}}
				stdout := l.runRequest(expectedStatus, slices.Concat([]string{"submit", "--batch", "night", "--timeout", "3m"}, current.arguments)...)
				if err := json.Unmarshal(stdout, &current.report); err != nil {
					l.programs.Errorf("engine %s: the report of %q: %v", l.engine, current.arguments, err)
					return
				}
				l.runRequest(0, "status", "--batch", "night")
				l.mutex.Lock()
				l.jobs = append(l.jobs, current)
				l.mutex.Unlock()
			}
		})
	}
	l.programs.Cleanup(l.stopDevelopers)
}

func (l *rollingLoad) stopDevelopers() {
	l.isStopping.Store(true)
	l.developers.Wait()
}

// waitForJobs returns when a job has begun and ended after the call.
func (l *rollingLoad) waitForJobs() {
	countJobs := func() int {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return len(l.jobs)
	}
	for expectedCount := countJobs() + 3; countJobs() < expectedCount; time.Sleep(20 * time.Millisecond) {
		if l.programs.Failed() {
			l.programs.FailNow()
		}
	}
}

// verifyJobs compares each report with that of check in its release, and with what reader gets from the cluster now.
func (l *rollingLoad) verifyJobs(reader *workspace) {
	w := l.programs
	for _, current := range l.jobs {
		status := min(len(current.report.Findings), 1)
		expected := w.encodeResults(w.parseReports(w.runCommand(status, append([]string{"check"}, current.arguments...)...).stdout, 1)...)
		stored := w.parseReports(reader.runCommand(0, "status", "--json", current.report.JobID).stdout, 1)[0]
		for _, actual := range []report.Report{current.report, stored} {
			if w.encodeResults(actual) != expected || actual.Configuration.EngineVersion != l.engine || actual.ReusedFrom != "" {
				w.Errorf("job %s of %q has engine %q, is reused from %q, and has\n%s\nexpected engine %s and\n%s", actual.JobID, current.arguments,
					actual.Configuration.EngineVersion, actual.ReusedFrom, w.encodeResults(actual), l.engine, expected)
			}
		}
	}
	w.Logf("verified %d jobs of engine %s", len(l.jobs), l.engine)
}

// findFreeAddresses avoids the ephemeral range, from which a connection could take the port of a stopped node.
func findFreeAddresses(count int) (addresses []string) {
	for len(addresses) < count {
		address := fmt.Sprint("127.0.0.1:", 20000+rand.IntN(12000))
		if listener, err := net.Listen("tcp", address); err == nil && listener.Close() == nil && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// TestRollingUpgradeFromTheLatestRelease follows the steps of docs/cluster.md, and lets one coordinator go back.
func TestRollingUpgradeFromTheLatestRelease(t *testing.T) {
	if !*testsRollingUpgrade {
		t.Skip("needs -rolling-upgrade")
	}
	for commit, engine := range release.RollingEngines {
		t.Run(commit, func(t *testing.T) { runRollingUpgrade(t, commit, engine) })
	}
}

func runRollingUpgrade(t *testing.T, commit, engine string) {
	later := newWorkspace(t)
	later.environment = []string{"CRASHCUT_CONFIG=" + later.getPath(filepath.Join("credentials", "client.json"))}
	earlier := new(*later)
	earlier.programDirectory = later.getPath("release")
	later.requireSuccess(release.BuildPrograms(t.Context(), commit, earlier.programDirectory))
	addresses := findFreeAddresses(3)
	earlier.runCommand(0, "cluster", "init", "--coordinators", strings.Join(addresses, ","), "--output-directory", "credentials")
	var coordinators, workers []*rollingNode
	for index, address := range addresses {
		coordinators = append(coordinators, &rollingNode{workspace: later, name: fmt.Sprint("coordinator-", index),
			arguments: []string{"coordinator", "--credentials", "credentials/coordinator.json", "--address", address, "--snapshot-threshold", "100000"}})
		workers = append(workers, &rollingNode{workspace: later, name: fmt.Sprint("worker-", index),
			arguments: []string{"worker", "--credentials", "credentials/worker.json", "--slots", "2"}})
	}
	for _, node := range slices.Concat(coordinators, workers) {
		node.restartNode(earlier)
		t.Cleanup(node.stopNode)
	}
	earlierLoad := &rollingLoad{programs: earlier, engine: engine}
	laterLoad := &rollingLoad{programs: later, engine: version.Engine}
	earlierLoad.startDevelopers()
	earlierLoad.waitForJobs()

	for _, step := range []struct {
		index    int
		programs *workspace
	}{{0, later}, {1, later}, {0, earlier}, {2, later}, {0, later}} {
		earlier.runCommand(0, "nodes", "wait")
		coordinators[step.index].restartNode(step.programs)
		earlierLoad.waitForJobs()
	}
	later.runCommand(0, "nodes", "wait")
	workers[0].restartNode(later)
	laterLoad.startDevelopers()
	for _, worker := range workers[1:] {
		earlierLoad.waitForJobs()
		laterLoad.waitForJobs()
		if worker == workers[len(workers)-1] {
			earlierLoad.stopDevelopers()
		}
		worker.restartNode(later)
	}
	laterLoad.waitForJobs()
	laterLoad.stopDevelopers()
	earlierLoad.verifyJobs(later)
	laterLoad.verifyJobs(later)
}
