package strace

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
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

// recordCommand traces command with the servers a and b, after the shell commands in setup.
func recordCommand(t *testing.T, setup string, command []string, exclusions ...string) (*trace.Trace, error) {
	t.Helper()
	testutil.RequirePrograms(t, "strace")
	directory := filepath.Join(t.TempDir(), "é > dir")
	requireSuccess(os.Mkdir(directory, 0o755))
	prepare := exec.Command("sh", "-ec", "mkdir a b; "+setup)
	prepare.Dir = directory
	if output, err := prepare.CombinedOutput(); err != nil {
		t.Fatalf("setup: %v: %s", err, output)
	}
	var stderr bytes.Buffer
	options := Options{Command: command, WorkingDirectory: directory, Exclusions: exclusions, Stderr: &stderr}
	for _, name := range []string{"a", "b"} {
		options.Servers = append(options.Servers, Server{trace.Server{Name: name, Model: trace.DefaultModel, SectorSize: 4096}, filepath.Join(directory, name)})
	}
	recorded, err := Record(t.Context(), options)
	if err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &stderr)
	}
	return recorded, nil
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
