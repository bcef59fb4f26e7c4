package record

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// setInvocation stores the encoded sdktrace.Invocation of a rank.
func setInvocation(rank Rank, encoded []byte) error {
	traced, isTraced := rank.(*tracedRank)
	declared := new(sdktrace.Invocation)
	if err := wire.Decode(encoded, declared); err != nil || !isTraced {
		return err
	}
	system := &traced.recorder.trace.System
	if other := system.Invocation; other != nil && !slices.Equal(other.Arguments, declared.Arguments) {
		return fmt.Errorf("the ranks have the arguments %q and %q, but the restart has only one list", other.Arguments, declared.Arguments)
	}
	system.Invocation = declared
	return nil
}

// addArguments stores the arguments of the program in each execution.
func addArguments(executions []*Trace, arguments []string) {
	for _, recorded := range executions {
		files := map[string][]byte{invocation.ArgumentsFile: []byte(strings.Join(append([]string{""}, arguments...), "\x00"))}
		maps.Copy(files, recorded.Workload.Files)
		recorded.Workload.Files = files
	}
}

// verifyEnvironment returns an error if the check of a program needs its environment or its working directory. A trace
// stores neither, because they can hold secrets.
func verifyEnvironment(recorded *Trace) error {
	directory, err := os.MkdirTemp("", "crashcut-probe-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	tracePath, err := filepath.Abs(filepath.Join(directory, "trace"))
	if err == nil {
		err = trace.WriteFile(tracePath, recorded)
	}
	if err != nil {
		return err
	}
	original := recorded.System.Invocation
	// The program's main function runs again, and must not change the user's files. An empty workingDirectory is a new one.
	runProbe := func(workingDirectory string, environment []string) (digest string, output []byte) {
		var scratchDirectory string
		if scratchDirectory, err = os.MkdirTemp(filepath.Dir(tracePath), ""); err != nil {
			return "", nil
		}
		command := exec.Command(recorded.System.ProgramPath, original.Arguments...) //nolint:noctx // WriteTrace has no context.
		command.Dir, command.Env = cmp.Or(workingDirectory, scratchDirectory), append(slices.Clip(environment), "TMPDIR="+scratchDirectory)
		err = sandbox.RunReadOnly(scratchDirectory, func() { digest, output = invocation.RunProbe(command, tracePath) })
		return digest, output
	}
	workingDirectory := original.Directory
	expected, output := runProbe(workingDirectory, original.Environment)
	if expected == "" { // main may create a file in its working directory.
		workingDirectory = ""
		expected, output = runProbe(workingDirectory, original.Environment)
	}
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		return nil
	case err != nil:
		return err
	case expected == "":
		return fmt.Errorf("the program's restart fails with read-only local files; write them in Run, not before application.Main\n%.1000s", output)
	}
	actual, output := runProbe("", nil)
	if err != nil || actual == expected {
		return err
	}
	cause := "its working directory"
	if count := sort.Search(len(original.Environment), func(count int) bool {
		actual, _ := runProbe(workingDirectory, original.Environment[:count])
		return actual == expected
	}); count > 0 {
		name, _, _ := strings.Cut(original.Environment[count-1], "=")
		cause = "the environment variable " + name
	}
	return fmt.Errorf("the program's restart depends on %s, which a trace does not store; pass the setting as an argument\n%.1000s", cause, output)
}
