package record

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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

// probeFiles selects the local files of a probe. The program's main function runs again, and must not change the user's.
type probeFiles int

const (
	readOnlyFiles probeFiles = iota
	mirroredFiles
	// noFiles is an empty working directory, as a target has.
	noFiles
)

// prober runs the check of a program on its trace.
type prober struct {
	system    *sdktrace.System
	tracePath string
	// arguments are those of the target.
	arguments []string
	err       error
}

// runProbe returns the results of invocation.RunProbe. It does nothing after an error.
func (p *prober) runProbe(files probeFiles, environment []string) (digest string, output []byte) {
	original := p.system.Invocation
	scratchDirectory, err := os.MkdirTemp(filepath.Dir(p.tracePath), "")
	command := exec.Command(p.system.ProgramPath, original.Arguments...) //nolint:noctx // WriteTrace has no context.
	command.Dir, command.Env = original.Directory, append(slices.Clip(environment), "TMPDIR="+scratchDirectory)
	switch p.err = cmp.Or(p.err, err); {
	case p.err != nil || files == readOnlyFiles:
	case files == noFiles:
		command.Dir, command.Args = scratchDirectory, append(command.Args[:1], p.arguments...)
	default:
		root, writablePaths := scratchDirectory+"/root", []string{original.Directory}
		if !slices.Equal(p.arguments, original.Arguments) {
			command.Args = append(command.Args[:1], replaceOutputDirectories(original, func(directory string) string {
				writablePaths = append(writablePaths, directory)
				return root + directory
			})...)
		}
		command.Dir, p.err = root+original.Directory, createMirror(original, root, writablePaths)
	}
	for index, path := range original.RedirectedPaths {
		// The copy shows whether the check depends on the content. The program may have removed the file.
		copyPath := filepath.Join(scratchDirectory, fmt.Sprint("output", index))
		if path != "" && files != noFiles && p.err == nil && copyFile(copyPath, path) == nil {
			command.Args[index+1] = strings.TrimSuffix(original.Arguments[index], os.DevNull) + copyPath
		}
	}
	if p.err == nil {
		err = sandbox.RunReadOnly(scratchDirectory, func() { digest, output, p.err = invocation.RunProbe(command, p.tracePath) })
		p.err = cmp.Or(err, p.err)
	}
	return digest, output
}

func copyFile(destinationPath, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// verifyEnvironment returns the arguments of the target, or an error if the check of a program needs its environment or its working
// directory. A trace stores neither, because they can hold secrets.
func verifyEnvironment(recorded *Trace) ([]string, error) {
	directory, err := os.MkdirTemp("", "crashcut-probe-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if directory, err = filepath.Abs(directory); err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return nil, err
	}
	p := &prober{system: &recorded.System, tracePath: filepath.Join(directory, "trace"), arguments: recorded.System.Invocation.Arguments}
	p.err = trace.WriteFile(p.tracePath, recorded)
	if err = p.compareProbes(); errors.Is(p.err, errors.ErrUnsupported) {
		return recorded.System.Invocation.Arguments, nil
	}
	return p.arguments, cmp.Or(p.err, err)
}

// compareProbes sets p.arguments, and returns an error unless the check behaves in a target as in the recorded process.
func (p *prober) compareProbes() error {
	original := p.system.Invocation
	actual, output := p.runProbe(noFiles, nil)
	if actual == "" { // main may create a file in a directory that an argument names.
		p.arguments = replaceOutputDirectories(original, func(string) string { return "." })
		actual, output = p.runProbe(noFiles, nil)
	}
	files := readOnlyFiles
	expected, failure := p.runProbe(files, original.Environment)
	if expected == "" {
		files = mirroredFiles
		expected, _ = p.runProbe(files, original.Environment)
	}
	if _, message, hasBegun := strings.Cut(string(output)+"\n", invocation.ProbeStartLine); expected == "" && actual == "" && hasBegun {
		return fmt.Errorf("the program's restart exits in a crash state; it must return an error instead\n%.1000s", message)
	}
	if expected == "" {
		return fmt.Errorf("the program's restart fails with read-only local files; write them in Run, not before application.Main\n%.1000s", failure)
	}
	if actual == expected {
		return nil
	}
	cause := "its working directory"
	if count := sort.Search(len(original.Environment), func(count int) bool {
		actual, _ := p.runProbe(files, original.Environment[:count])
		return actual == expected
	}); count > 0 {
		name, _, _ := strings.Cut(original.Environment[count-1], "=")
		cause = "the environment variable " + name
	} else if !slices.Equal(p.arguments, original.Arguments) {
		cause += " or its output directory"
	} else if path := cmp.Or(original.RedirectedPaths...); path != "" {
		cause += " or its output file " + path
	}
	return fmt.Errorf("the program's restart depends on %s, which a trace does not store; pass the setting as an argument\n%.1000s", cause, output)
}
