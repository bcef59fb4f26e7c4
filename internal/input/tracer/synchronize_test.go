package tracer

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// runClient makes /before, sends a request to a child and makes /after. The child makes /reply on
// the other server when it has the request.
func runClient(network, address string) {
	listener := requireValue(net.Listen(network, address))
	arguments := getScenarioCommand("server")
	child := exec.Command(arguments[0], arguments[1:]...)
	child.ExtraFiles, child.Stderr = []*os.File{requireValue(listener.(interface{ File() (*os.File, error) }).File())}, os.Stderr
	requireSuccess(child.Start())
	connection := requireValue(net.Dial(network, listener.Addr().String()))
	requireValue(connection.Write([]byte("re")))
	requireSuccess(os.Mkdir("a/before", 0o755))
	requireValue(connection.Write([]byte("quest")))
	requireSuccess(os.Mkdir("a/after", 0o755))
	requireValue(connection.Write([]byte("unread")))
	requireSuccess(child.Wait())
}

func init() {
	scenarios["tcp"] = func() { runClient("tcp", "127.0.0.1:0") }
	scenarios["unix"] = func() { runClient("unix", "socket") }
	scenarios["server"] = func() {
		connection := requireValue(requireValue(net.FileListener(os.NewFile(3, "listener"))).Accept())
		requireValue(io.ReadFull(connection, make([]byte, len("request"))))
		requireSuccess(os.Mkdir("b/reply", 0o755))
		requireValue(io.ReadFull(connection, make([]byte, len("unread"))))
	}
}

// listOrderedPairs returns "x<y" for each two directories on different servers that have this order in all executions.
// Of two with one name, x is on the first server.
func listOrderedPairs(executions []*trace.Trace) (pairs []string) {
	counts := map[string]int{}
	for _, recorded := range executions {
		order := requireValue(trace.BuildOrder(recorded))
		for i, first := range recorded.Events {
			for j, second := range recorded.Events {
				isListed := first.Process < second.Process || first.Process > second.Process && first.Path != second.Path
				if first.Op == trace.Mkdir && second.Op == trace.Mkdir && isListed && order.HappensBefore(int32(i), int32(j)) {
					counts[fmt.Sprint(first.Path[1:], "<", second.Path[1:])]++
				}
			}
		}
	}
	for pair, count := range counts {
		if count == len(executions) {
			pairs = append(pairs, pair)
		}
	}
	slices.Sort(pairs)
	return pairs
}

func requireOrderedPairs(t *testing.T, expected, setup string, command ...string) {
	t.Helper()
	t.Run("", func(t *testing.T) {
		t.Parallel()
		testutil.RequirePrograms(t, command[0])
		executions := recordExecutions(t, prepareOptions(t, setup, command...))
		if actual := strings.Join(listOrderedPairs(executions), " "); actual != expected {
			t.Errorf("%q has the ordered pairs %q, expected %q", command, actual, expected)
		}
	})
}

func TestSynchronizationOrdersProcesses(t *testing.T) {
	testutil.SkipLongTest(t)
	programPath := compileProgram(t, "testdata/synchronize.c", "-lutil")
	for expected, mechanisms := range map[string]string{
		"": `sleep other-name other-lock other-eventfd unread-tcp unread-late-accept unread-terminal unread-datagram
			disjoint-lock shared-lock other-kind-of-lock incidental-reaping unchanged-size other-range`,
		"x<y": `bound-tcp wildcard-tcp late-accept connect udp fifo fifo-open eventfd vmsplice pipe-close poll select flock flock-exit
			record-lock access untraced-name removed-name size content listing inotify signal semaphore shared-memory
			terminal terminal-input terminal-close refused-lock wait-after-command polling-wait ignored-child child-handler child-signal
			seek-end append-seek-end truncate truncating-open mapped-content broken-pipe connection-reset truncated-datagram
			process-directory`,
	} {
		for mechanism := range strings.FieldsSeq(mechanisms) {
			requireOrderedPairs(t, expected, "", programPath, mechanism)
		}
	}
	linked := prepareOptions(t, "echo 12345678 >log; ln log alias", programPath, "hard-link")
	requireCoverage(t, linked, observedSchedule, "other hard links")
	requireOrderedPairs(t, "x<y", "echo 12345678 >log; touch -d @1 log", programPath, "modification-time")
	requireOrderedPairs(t, "before<reply", "", getScenarioCommand("tcp")...)
	requireOrderedPairs(t, "before<reply", "", getScenarioCommand("unix")...)
}

func TestShellJobsAreOrderedOnlyByTheirWaits(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const startJob = "({ mkdir a/x; mkdir -p logs/0; touch flag.py; chmod +x log; } &); sleep 0.3; "
	python := getPythonCommand(t, "")[0] + " -BS -c "
	for script, expected := range map[string]string{
		"mkdir a/x; mkdir b/y":  "x<y",
		"mkdir a/x | mkdir b/y": "",
		"{ mkdir a/x; echo; mkdir a/z; } | { read -r line; mkdir b/y; }":   "x<y",
		"{ echo; mkdir a/x; } | { cat >/dev/null; mkdir b/y; }":            "x<y",
		"{ mkdir a/x; yes; } >fifo & head -c 1 fifo >/dev/null; mkdir b/y": "x<y",
		"sleep 0.2 & job=$!; mkdir a/x & wait $job; mkdir b/y":             "",
		"mkdir a/x & read -t 1 <>fifo; mkdir b/y":                          "",
		"mkdir a/x & read -t 0.5 <>fifo; wait $!; mkdir b/y":               "x<y",
		"read -t 99 < <(mkdir a/x); [ $? = 1 ] && mkdir b/y":               "x<y",
	} {
		requireOrderedPairs(t, expected, "mkfifo fifo", "bash", "-c", script)
	}
	for wait, expected := range map[string]string{
		"[ -e log ]; [ -f log ]":                "",
		"mkdir logs 2>/dev/null":                "",
		"[ -d logs ] || mkdir -p logs":          "",
		"mkdir -p logs; : >logs/own":            "",
		"until [ -d logs ]; do sleep 0.1; done": "x<y",
		"until [ -x log ]; do sleep 0.1; done":  "x<y",
		python + `"import json"`:                "",

		python + `"import os; os.makedirs('logs/1', exist_ok=True)"`:            "",
		python + `"import pathlib; pathlib.Path('logs/1').mkdir(parents=True)"`: "",
		python + `"while 'flag.py' not in __import__('os').listdir(): pass"`:    "x<y",
	} {
		requireOrderedPairs(t, expected, ": >log", "sh", "-c", startJob+wait+"; mkdir b/y")
	}
}

func compileMPIProgram(t *testing.T, sourcePath string) string {
	t.Helper()
	testutil.RequirePrograms(t, "cc", "mpicc", "mpiexec")
	for _, setting := range []string{"MPICH_CC=cc", "OMPI_CC=cc", "OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1", "HYDRA_IFACE=lo"} {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	programPath := filepath.Join(t.TempDir(), "ranks")
	if output, err := exec.Command("mpicc", "-w", "-o", programPath, sourcePath).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return programPath
}

// listOrderingMechanisms returns each NAME for which the ranks of the program at sourcePath order a/NAME and b/NAME.
func listOrderingMechanisms(t *testing.T, sourcePath string, rankCount int) string {
	t.Helper()
	options := prepareOptions(t, "", "mpiexec", "-n", fmt.Sprint(rankCount), compileMPIProgram(t, sourcePath))
	var ordered []string
	for _, pair := range listOrderedPairs(recordExecutions(t, options)) {
		if first, second, _ := strings.Cut(pair, "<"); first == second {
			ordered = append(ordered, first)
		}
	}
	return strings.Join(ordered, " ")
}

func TestMPIRanksAreOrderedOnlyByTheirWaits(t *testing.T) {
	const expected = "any-source barrier broadcast chain duplicate gather matched-request matched nonblocking partial-gather probe request synchronous unprofiled wildcard"
	if actual := listOrderingMechanisms(t, "testdata/ranks.c", 3); actual != expected {
		t.Errorf("the ranks are ordered by %q, expected %q", actual, expected)
	}
}

func TestCollectiveMPIOpenOrdersNothing(t *testing.T) {
	if actual := listOrderingMechanisms(t, "testdata/collective_open.c", 3); actual != "" {
		t.Errorf("the ranks are ordered by %q, expected no order", actual)
	}
}

func TestLargeMPISendOrdersNothing(t *testing.T) {
	if actual := listOrderingMechanisms(t, "testdata/large_send.c", 3); actual != "" {
		t.Errorf("the ranks are ordered by %q, expected no order", actual)
	}
}

func TestMPICollectiveOrdersOnlyTheSourcesOfItsData(t *testing.T) {
	const expected = "scan-of-lower-rank"
	if actual := listOrderingMechanisms(t, "testdata/forwarding.c", 4); actual != expected {
		t.Errorf("the ranks are ordered by %q, expected %q", actual, expected)
	}
}

// The program prints a checksum of the result of each call.
func TestRelaxedMPICallsHaveTheResultsOfTheInstalledOnes(t *testing.T) {
	programPath := compileMPIProgram(t, "testdata/results.c")
	r := &runner{scratchDirectory: t.TempDir()}
	if err := r.preloadSources(t.Context(), "mpi_binding", "mpi_sends", "mpi_collectives"); err != nil {
		t.Fatal(err)
	}
	runProgram := func(library string) string {
		output, err := exec.Command("mpiexec", "-n", "3", "env", "LD_PRELOAD="+library, programPath).Output()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return strings.Join(slices.Sorted(strings.Lines(string(output))), "")
	}
	if expected, actual := runProgram(""), runProgram(r.scratchDirectory+"/preload.so"); actual != expected || expected == "" {
		t.Errorf("the results are\n%s\nexpected\n%s", actual, expected)
	}
}
