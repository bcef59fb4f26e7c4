package tracer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// scenarioArgument makes the test binary run scenarios[os.Args[2]] instead of the tests.
const scenarioArgument = "crashcut-scenario"

// scenarios are the traced programs. They run in a directory with the subdirectories a and b.
var scenarios = map[string]func(){}

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == scenarioArgument {
		scenarios[os.Args[2]]()
		return
	}
	os.Exit(m.Run())
}

// requireSuccess ends a scenario on an error.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func getScenarioCommand(name string) []string {
	return []string{requireValue(os.Executable()), scenarioArgument, name}
}

// prepareOptions returns the options that trace command with the servers a and b, after the shell commands in setup.
func prepareOptions(t *testing.T, setup string, command ...string) Options {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "é > dir,:")
	requireSuccess(os.Mkdir(directory, 0o755))
	prepare := exec.Command("sh", "-ec", "mkdir a b; "+setup)
	prepare.Dir = directory
	if output, err := prepare.CombinedOutput(); err != nil {
		t.Fatalf("setup: %v: %s", err, output)
	}
	options := Options{Command: command, WorkingDirectory: directory, Stderr: t.Output(), Limits: DefaultLimits}
	for _, name := range []string{"a", "b"} {
		server := trace.Server{Name: name, Model: trace.DefaultModel, SectorSize: 4096}
		options.Servers = append(options.Servers, Server{server, filepath.Join(directory, name)})
	}
	return options
}

// recordCommand returns the baseline of prepareOptions.
func recordCommand(t *testing.T, setup string, command []string, exclusions ...string) (*trace.Trace, error) {
	t.Helper()
	options := prepareOptions(t, setup, command...)
	options.Exclusions, options.MaxRerunCount = exclusions, 0
	executions, err := Record(t.Context(), options)
	if err != nil {
		return nil, err
	}
	return executions[0], nil
}

// recordExecutions requires that the reruns test every candidate.
func recordExecutions(t *testing.T, options Options) []*trace.Trace {
	t.Helper()
	executions := testutil.RequireValue(Record(t.Context(), options))(t)
	t.Log(len(executions), "executions:", executions[0].Execution.Coverage)
	for _, entry := range executions[0].Execution.Coverage {
		if !slices.Contains([]string{sdktrace.ScheduleBound, trace.ExcludedNames, furtherSchedules, timedHolds}, entry.Kind) {
			t.Errorf("unexpected coverage %+v", entry)
		}
	}
	return executions
}

// compileProgram returns the path of the program that cc builds from arguments.
func compileProgram(t *testing.T, arguments ...string) string {
	t.Helper()
	testutil.RequirePrograms(t, "cc")
	programPath := filepath.Join(t.TempDir(), "program")
	if output, err := exec.Command("cc", append(arguments, "-w", "-o", programPath)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return programPath
}

// findPython returns the interpreter's own path, which avoids tracing a version manager's wrapper.
var findPython = sync.OnceValues(exec.Command("python3", "-c", "import sys; print(sys.executable, end='')").Output)

func getPythonCommand(t *testing.T, program string) []string {
	t.Helper()
	testutil.RequirePrograms(t, "python3")
	return []string{string(requireValue(findPython())), "-BS", "-c", program}
}

// describeEvents returns one line per disk call and mark.
func describeEvents(recorded *trace.Trace) string {
	var lines []string
	for _, event := range recorded.Events {
		if event.Op == trace.Send || event.Op == trace.Receive {
			continue
		}
		fields := []string{event.Op.String(), event.Path, event.NewPath, event.Name}
		if event.Op == trace.Write || event.Op == trace.Truncate {
			fields = append(fields, fmt.Sprint(event.Offset))
		}
		if event.Length > 0 {
			fields = append(fields, fmt.Sprint(event.Offset, "+", event.Length))
		}
		if event.Op != trace.Mark {
			fields = append(fields, string(event.Data))
		}
		if event.Handle != 0 {
			fields = append(fields, "(handle)")
		}
		lines = append(lines, strings.Join(strings.Fields(strings.Join(fields, " ")), " "))
	}
	return strings.Join(lines, "; ")
}
