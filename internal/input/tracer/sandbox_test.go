package tracer

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// requireEqualStart requires that options has reruns, and that each execution starts with the events expected.
func requireEqualStart(t *testing.T, options Options, expected string) {
	t.Helper()
	executions := testutil.RequireValue(Record(t.Context(), options))(t)
	if len(executions) < 2 {
		t.Errorf("%q has no rerun: %v", options.Command, executions[0].Execution.Coverage)
	}
	for _, execution := range executions {
		if actual := describeEvents(execution); !strings.HasPrefix(actual, expected) {
			t.Errorf("%q has the execution %q, expected %q first", options.Command, actual, expected)
		}
	}
}

func TestLinkOrRenameBetweenPrivateDirectoriesIsEmulated(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// The excluded names in a and b are on two mounts in every rerun.
	prepareScript := func(t *testing.T, script string) Options {
		options := prepareOptions(t, "printf 1 >a/f.out; mkdir a/d.out; printf 2 >a/d.out/f; printf 3 >b/old.out", "bash", "-c", script+racingJobs)
		options.Exclusions, options.MaxRerunCount = []string{"*.out"}, 4
		return options
	}
	for script, expected := range map[string]string{
		`ln a/f.out b/f.out; echo $(cat a/f.out b/f.out)`:                          "mark 11",
		`ln a/f.out f; rm a/f.out; echo $(cat f)`:                                  "mark 1",
		`exec 3>>a/f.out; mv a/f.out b/f.out; echo b/f.o*`:                         "mark b/f.out",
		`ln a/f.out b/old.out; echo $? $(cat b/old.out)`:                           "mark 1 3",
		`mv a/f.out b/old.out; printf 4 >>b/old.out; echo $(cat b/old.out) a/f.o*`: "mark 14 a/f.o*",
		`mv a/d.out b/d.out; echo $(cat b/d.out/f) a/d.o* $(ls -A b)`:              "mark 2 a/d.o* d.out old.out",
	} {
		t.Run("", func(t *testing.T) { requireEqualStart(t, prepareScript(t, script), expected+";") })
	}
	for _, script := range []string{`ln a/f.out b/f.out; printf 4 >>b/f.out`, `exec 3>>a/f.out; mv a/f.out b/f.out; printf 4 >&3; cat b/f.out`} {
		t.Run("", func(t *testing.T) {
			requireCoverage(t, prepareScript(t, script), observedSchedule, "on different mounts")
		})
	}
}

func TestTracedStandardErrorKeepsItsWritesAndItsSharedOffset(t *testing.T) {
	t.Parallel()
	options := prepareOptions(t, ": >a/log", "sh", "-c", "printf 1 >&2; printf 2 >&0; printf 3 >&2"+racingJobs)
	file := requireValue(os.OpenFile(filepath.Join(options.WorkingDirectory, "a/log"), os.O_RDWR, 0))
	defer file.Close()
	options.Stdin, options.Stderr, options.MaxRerunCount = file, file, 4
	requireEqualStart(t, options, "write /log 0 1; write /log 1 2; write /log 2 3;")
}

const serverData = "data"

// startDataServer returns a bash command that prints serverData, which it receives from a server in this process.
func startDataServer(t *testing.T) string {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.WriteString(connection, serverData) // The test fails without it.
			_ = connection.Close()
		}
	}()
	return fmt.Sprint("cat </dev/tcp/", strings.Replace(listener.Addr().String(), ":", "/", 1))
}

func TestOptionalServerAndVaryingLengthKeepReruns(t *testing.T) {
	t.Parallel()
	// The PID namespace of a rerun has shorter IDs.
	options := prepareOptions(t, "", "bash", "-c", startDataServer(t)+" >/dev/null; printf $$ >a/f"+racingJobs)
	options.MaxRerunCount = 4
	requireEqualStart(t, options, "create /f; write /f 0 ")
}

func TestRerunWithoutTheDataOfAServerIsNotJudged(t *testing.T) {
	t.Parallel()
	options := prepareOptions(t, "", "bash", "-c", startDataServer(t)+" | sha256sum >a/f"+racingJobs)
	options.MaxRerunCount = 4
	var violation error
	for _, execution := range testutil.RequireValue(Record(t.Context(), options))(t) {
		if events := describeEvents(execution); !strings.Contains(events, fmt.Sprintf("%x", sha256.Sum256([]byte(serverData)))) {
			violation = fmt.Errorf("an execution lacks the hash of the server's data: %s", events)
		}
	}
	testutil.ExpectKnownBug(t, "A traced pipeline that ignores the failure of its network source in a rerun is judged with empty data, and can be `FAILED`.", violation)
}
