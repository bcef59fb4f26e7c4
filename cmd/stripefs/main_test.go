package main

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/stripefstest"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	everyCallScript = "testdata/every_call.star"
	waitTimeout     = 2 * time.Minute
)

// The programs that TestMain builds.
var stripefsPath, examplePath string

// clusterKey is that of all child processes.
var clusterKey *wire.Key

func TestMain(m *testing.M) {
	directory := testutil.BuildPrograms(".", "../../examples/goprogram")
	defer os.RemoveAll(directory)
	stripefsPath, examplePath = filepath.Join(directory, "stripefs"), filepath.Join(directory, "goprogram")
	keyPath := filepath.Join(directory, "key")
	var err error
	clusterKey, err = loadKey(keyPath, true)
	if err := errors.Join(err, os.Setenv(keyFileVariable, keyPath)); err != nil {
		panic(err)
	}
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runStripefs(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), stripefsPath, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("stripefs %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// recordTrace returns the content of the trace file.
func recordTrace(t *testing.T, arguments ...string) []byte {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), "output.trace")
	runStripefs(t, append([]string{"record", "--output", outputPath}, arguments...)...)
	content, err := os.ReadFile(outputPath)
	requireNoError(t, err)
	return content
}

func writeScript(t *testing.T, source string) string {
	t.Helper()
	scriptPath := filepath.Join(t.TempDir(), "script.star")
	requireNoError(t, os.WriteFile(scriptPath, []byte(source), 0o600))
	return scriptPath
}

func TestProcessesRecordTheSameTraceAsOneProcess(t *testing.T) {
	t.Parallel()
	actual := recordTrace(t, "--seed=7", "--model=posix", "--metadata-model=unordered", "--sector-size=512", everyCallScript)

	script, err := workload.ReadScript(t.Context(), everyCallScript)
	requireNoError(t, err)
	options := workload.Options{MetadataModel: "unordered", StorageModel: "posix", SectorSize: 512, Seed: 7}
	options.NewSelector = newDefinition().NewSelector
	executions, err := workload.RecordExecutions(t.Context(), script, options)
	requireNoError(t, err)
	targetHash, err := digest.HashFile(stripefsPath)
	requireNoError(t, err)
	for _, recorded := range executions {
		recorded.Target, recorded.System.DiskFormat = targetHash.String(), stripefs.DiskFormat
	}
	expected, err := trace.EncodeExecutions(executions)
	requireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Errorf("the trace of %d bytes differs from the in-process trace of %d bytes", len(actual), len(expected))
	}
}

func TestRecordProgram(t *testing.T) {
	t.Parallel()
	content := recordTrace(t, "--ranks=3", "--", examplePath)
	if !bytes.Equal(content, recordTrace(t, "--ranks=3", "--", examplePath)) {
		t.Error("two recordings differ")
	}
	recorded, err := trace.Decode(content)
	requireNoError(t, err)
	checkpointCount := 0
	for _, call := range recorded.Calls {
		if site := recorded.Sites[call.Site]; call.Name == "checkpoint" && site.File == "main.go" && site.Function == "main.runModel" {
			checkpointCount++
		}
	}
	if checkpointCount != 9 {
		t.Errorf("%d checkpoint calls from main.runModel, expected 9", checkpointCount)
	}
	requireNoError(t, stripefstest.JudgeCrashes(recorded, 30))
}

func TestRecordRejectsBadInput(t *testing.T) {
	t.Parallel()
	failingScript := writeScript(t, "def run(io, rank):\n    io.open('/missing')\n")
	for expected, arguments := range map[string][]string{
		"script.star:2: open /missing: no such file": {failingScript},
		"missing.star: no such file":                 {"missing.star"},
		`unknown model "zfs"`:                        {"--storage-model=zfs", everyCallScript},
		"the sector size is 1000":                    {"--sector-size=1000", everyCallScript},
		"--ranks applies only to a PROGRAM":          {"--ranks=2", everyCallScript},
		"the number of ranks is 2049":                {"--ranks=2049", "--", examplePath},
		"true made no call on stripefs":              {"--", "true"},
		"false: exit status 1":                       {"--", "false"},
	} {
		directory := t.TempDir()
		command := exec.CommandContext(t.Context(), stripefsPath, append([]string{"record", "--output", filepath.Join(directory, "output.trace")}, arguments...)...)
		command.Env = append(os.Environ(), "TMPDIR="+directory)
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != exitFailure || !strings.Contains(string(output), expected) {
			t.Errorf("%q: %v and %q, expected exit status %d and %q", arguments, command.ProcessState, output, exitFailure, expected)
		}
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("%q left %v, %v", arguments, entries, err)
		}
	}
}

// listServerProcesses returns the processes whose command line names a file below directory.
func listServerProcesses(t *testing.T, directory string) (paths []string) {
	t.Helper()
	commandLines, err := filepath.Glob("/proc/[0-9]*/cmdline")
	requireNoError(t, err)
	for _, commandLine := range commandLines {
		// A process that has exited has no command line.
		if content, _ := os.ReadFile(commandLine); bytes.Contains(content, []byte(directory+"/stripefs-")) {
			paths = append(paths, commandLine)
		}
	}
	return paths
}

func TestServersExitWithTheRecorder(t *testing.T) {
	t.Parallel()
	script := writeScript(t, "def run(io, rank):\n    print('started')\n    while not io.exists('/never'):\n        pass\n")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		directory := t.TempDir()
		command := exec.CommandContext(t.Context(), stripefsPath, "record", "--output", filepath.Join(directory, "output.trace"), script)
		command.Env = append(os.Environ(), "TMPDIR="+directory)
		// A process group that is orphaned while a member is stopped gets SIGHUP. This one keeps its parent.
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		stderr, err := command.StderrPipe()
		requireNoError(t, errors.Join(err, command.Start()))
		reader := bufio.NewReader(stderr)
		firstLine, err := reader.ReadString('\n')
		requireNoError(t, err)
		// The recorder would end the loop by itself during a slow scan of /proc.
		requireNoError(t, command.Process.Signal(syscall.SIGSTOP))
		if count := len(listServerProcesses(t, directory)); count != stripefs.ServerCount {
			t.Errorf("%d server processes, expected %d", count, stripefs.ServerCount)
		}
		requireNoError(t, command.Process.Signal(syscall.SIGCONT))
		requireNoError(t, command.Process.Signal(signal))
		laterLines, err := io.ReadAll(reader)
		requireNoError(t, err)
		if err := command.Wait(); err == nil {
			t.Errorf("exit status 0 after %v", signal)
		}
		t.Logf("%v after %v, with the output:\n%s%s", command.ProcessState, signal, firstLine, laterLines)
		for deadline := time.Now().Add(waitTimeout); len(listServerProcesses(t, directory)) > 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("servers are still running %v after %v", waitTimeout, signal)
			}
		}
		if entries, _ := os.ReadDir(directory); signal == syscall.SIGTERM && len(entries) > 0 {
			t.Errorf("%v left %v", signal, entries)
		}
	}
}

// startServers returns the --servers flag of a cluster below directory, and a function that kills it.
func startServers(t *testing.T, directory string) (serversFlag string, killServers func()) {
	t.Helper()
	cluster := startCluster(t, directory)
	return cluster.getServersFlag(), cluster.killServers
}

func TestServeKillRecoverAndRestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	serversFlag, killServers := startServers(t, directory)
	runStripefs(t, "run", serversFlag, everyCallScript)
	if output := runStripefs(t, "run", serversFlag, "--ranks=2", "--", examplePath); !strings.Contains(output, "saved step 3") {
		t.Errorf("the program printed %q", output)
	}
	killServers()

	runStripefs(t, "recover", directory)
	serversFlag, killServers = startServers(t, directory)
	defer killServers()
	if output := runStripefs(t, "run", serversFlag, "--ranks=2", "--", examplePath); output != "" {
		t.Errorf("the restarted program printed %q, expected it to restore its last step", output)
	}
	runStripefs(t, "run", serversFlag, writeScript(t, `
def run(io, rank):
    if io.read_file("/archivé 1/part2", 100) != io.pattern("part2", 29900):
        fail("part2 has changed")
    io.truncate(io.create("/new"), 700000)
    if io.read_file("/new") != b"\x00" * 700000:
        fail("a new file has data")
`))
}

func TestVersionFlag(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), stripefsPath, "--version").Output(); err != nil || !strings.HasPrefix(string(output), "stripefs version ") {
		t.Errorf("output %q and error %v, expected the version", output, err)
	}
}
