package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/recorder/remote"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// readDeclaration returns nil outside a recording, and in the sandbox of a rank.
func readDeclaration() (declaration *invocation.Declaration, err error) {
	if encoded, isSet := os.LookupEnv(invocation.DeclarationVariable); isSet {
		err = json.Unmarshal([]byte(encoded), &declaration)
	}
	return declaration, err
}

// EnterSandbox gives a recorded rank only the inputs that it will have as a target. A program that calls DeclareTarget
// must call it before it uses any input. It then runs the program again in a sandbox, and exits if that succeeds.
// It returns nil in that sandbox, and in a process that is not recorded.
func EnterSandbox() error {
	declaration, err := readDeclaration()
	if err != nil || declaration == nil || os.Getenv(remote.RankVariable) == "" {
		return err
	}
	programPath, err := os.Executable()
	if err = errors.Join(err, os.Unsetenv(invocation.DeclarationVariable)); err != nil {
		return err
	}
	launcher := sandbox.Launcher{ReadablePaths: []string{programPath}}
	if !declaration.IsSandboxDisabled {
		launcher.Limits = new(sandbox.NewLocalLimits(declaration.ReadablePaths))
	}
	if launcher.ScratchDirectory, err = os.MkdirTemp("", "crashcut-rank-"); err != nil {
		return err
	}
	err = runConfinedRank(launcher, programPath, declaration)
	if err = errors.Join(err, sandbox.RemoveTree(launcher.ScratchDirectory)); err == nil {
		os.Exit(0)
	}
	return err
}

// A rank that silently lacks an input would be judged with other settings than the user intends. The functions below
// turn that mistake into an error.

// runConfinedRank also returns an error if the rank looks for a file of the user that its sandbox hides.
func runConfinedRank(launcher sandbox.Launcher, programPath string, declaration *invocation.Declaration) error {
	syscall.CloseOnExec(remote.InheritedDescriptor) // A sandbox closes the descriptors that it would inherit implicitly.
	command := launcher.NewCommand(context.Background(), programPath, initialArguments...)
	// A listing of the scratch directory itself would count as one of the user's working directory and HOME.
	temporaryDirectory := filepath.Join(launcher.ScratchDirectory, ".rank-tmp")
	if err := os.Mkdir(temporaryDirectory, 0o700); err != nil {
		return err
	}
	command.Env = append(command.Env, "TMPDIR="+temporaryDirectory)
	command.Env = slices.Concat(command.Env, declaration.Environment, []string{remote.RankVariable + "=" + os.Getenv(remote.RankVariable)})
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.ExtraFiles = []*os.File{os.NewFile(remote.InheritedDescriptor, "launcher")}
	if err := validateEnvironment(programPath, command.Env); err != nil {
		return err
	}
	lookups := hiddenLookups{launcher: launcher, isCreated: map[string]bool{}}
	for _, argument := range initialArguments { // Only the restart may use it.
		if path := argument[strings.Index(argument, "=")+1:]; filepath.IsAbs(path) {
			lookups.visitArgument(path)
		}
	}
	var inputInfo os.FileInfo
	if declaration.HasStandardInput { // Unlike /dev/null, an empty pipe looks redirected, and no other process has opened it.
		input, writer, err := os.Pipe()
		if err != nil {
			return err
		}
		defer input.Close()
		command.Stdin = input
		inputInfo, err = input.Stat()
		if err = errors.Join(err, writer.Close()); err != nil {
			return fmt.Errorf("create the standard input of the rank: %w", err)
		}
	}
	readsStandardInput := false
	err := sandbox.WatchLookups(command.Run, sandbox.LookupVisitor{
		VisitPath: lookups.visitPath, VisitNewDirectory: lookups.visitNewDirectory, VisitListing: lookups.visitListing,
		VisitStandardInput: func(linkPath string) {
			info, err := os.Stat(linkPath)
			readsStandardInput = readsStandardInput || err == nil && os.SameFile(info, inputInfo)
		},
	})
	switch hiddenPath := lookups.findHiddenPath(); {
	case readsStandardInput:
		return errors.New("the program reads its standard input, which is empty for a rank; " +
			"pass the data as a file with --sandbox-read, or redirect the input of record from /dev/null")
	case hiddenPath != "":
		const format = "the program uses the local file %s, which its sandbox hides; " +
			"use the absolute path, and pass it as --sandbox-read to record and to check"
		return fmt.Errorf(format, hiddenPath)
	case command.ProcessState == nil:
		return errors.Join(err, sandbox.ErrUnsupported)
	case err != nil:
		const format = "the rank ended with %w in its sandbox, where it has only the inputs of --sandbox-read and --env, " +
			"and can write only to its empty working directory"
		return fmt.Errorf(format, err)
	}
	return nil
}

// hiddenLookups collects the files and directories of the user that a rank has looked for in vain.
type hiddenLookups struct {
	launcher sandbox.Launcher
	filePath string
	// directories holds the user's path, and the one in the scratch directory at which the rank may yet create its own.
	directories [][2]string
	// isCreated holds the directories that the rank has created in the scratch directory, even if it has removed them since.
	isCreated map[string]bool
}

func (h *hiddenLookups) visitNewDirectory(path string) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(h.launcher.ScratchDirectory, path)
	} else if !sandbox.IsWithin(path, h.launcher.ScratchDirectory) {
		path = h.launcher.ResolveTemporaryPath(path)
	}
	path = filepath.Clean(path)
	if _, err := os.Stat(filepath.Dir(path)); err == nil && sandbox.IsWithin(path, h.launcher.ScratchDirectory) {
		h.isCreated[path] = true
	}
}

// visitArgument ignores a directory, which is as likely to be a path on the file system under test.
func (h *hiddenLookups) visitArgument(path string) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		h.visitPath(path)
	}
}

// listUserPaths returns what the rank's path names for the user. The scratch directory is its working directory and its HOME.
func (h *hiddenLookups) listUserPaths(path string) []string {
	if !filepath.IsAbs(path) || !sandbox.IsWithin(path, h.launcher.ScratchDirectory) {
		return []string{path}
	}
	relativePath := strings.TrimPrefix(path, h.launcher.ScratchDirectory)
	if home := os.Getenv("HOME"); home != "" {
		return []string{filepath.Join(".", relativePath), filepath.Join(home, relativePath)}
	}
	return []string{filepath.Join(".", relativePath)}
}

// visitListing takes a listing for a lookup of each name that the user has there.
func (h *hiddenLookups) visitListing(directory string) {
	for _, userPath := range h.listUserPaths(directory) {
		entries, _ := os.ReadDir(userPath) // The user cannot list it either.
		for index := 0; index < len(entries) && h.filePath == ""; index++ {
			h.visitPath(filepath.Join(directory, entries[index].Name()))
		}
	}
}

func (h *hiddenLookups) visitPath(path string) {
	privatePath := path
	switch scratchDirectory := h.launcher.ScratchDirectory; {
	case !filepath.IsAbs(path):
		privatePath = filepath.Join(scratchDirectory, path)
	case sandbox.IsWithin(path, scratchDirectory):
	case !h.launcher.HidesPath(path) || sandbox.IsLibrarySetting(path):
		return // The Go runtime and its standard library read the machine's settings.
	default:
		privatePath = h.launcher.ResolveTemporaryPath(path)
	}
	if _, err := os.Stat(privatePath); err == nil {
		return
	}
	for _, userPath := range h.listUserPaths(path) {
		if info, err := os.Stat(userPath); err == nil && info.Mode().IsRegular() {
			h.filePath = userPath
		} else if err == nil && info.IsDir() {
			h.directories = append(h.directories, [2]string{userPath, privatePath})
		}
	}
}

// findHiddenPath returns such a path after the rank has ended, or "".
func (h *hiddenLookups) findHiddenPath() string {
	for _, paths := range h.directories {
		if _, err := os.Stat(paths[1]); err != nil && !h.isCreated[filepath.Clean(paths[1])] && h.filePath == "" {
			return paths[0]
		}
	}
	return h.filePath
}

// validateEnvironment returns an error for a variable that is set and not declared, if its name, alone or as the value of a
// struct tag, occurs in the program but not in the recorder, which links the same runtime and SDK, or if a string constant of the
// program's own code names it. Reading a variable makes no system call.
func validateEnvironment(programPath string, declared []string) error {
	peer, err := unix.GetsockoptUcred(remote.InheritedDescriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return err
	}
	program, programErr := os.ReadFile(programPath)
	recorder, recorderErr := os.ReadFile(fmt.Sprint("/proc/", peer.Pid, "/exe"))
	if err := errors.Join(programErr, recorderErr); err != nil {
		return err
	}
	ownConstants, err := listOwnConstants(program, recorder)
	if err != nil {
		return fmt.Errorf("read the string constants of %s: %w", programPath, err)
	}
	ownNames := listVariableNames(ownConstants, recorder)
	if !ownConstants["PWD"] && !linksFunction(program, "os.Expand") {
		delete(ownNames, "PWD") // Each shell exports it, and help texts mention it.
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if name == "_" { // The shell sets it to the path of the command, and its short struct tag occurs by chance in a program.
			continue
		}
		isDeclared := slices.ContainsFunc(declared, func(other string) bool { return strings.HasPrefix(other, name+"=") })
		isOnlyInProgram := func(text string) bool {
			return bytes.Contains(program, []byte(text)) && !bytes.Contains(recorder, []byte(text))
		}
		if !isDeclared && name != "" && (ownNames[name] || slices.ContainsFunc([]string{name, `:"` + name + `"`, `:"` + name + `,`}, isOnlyInProgram)) {
			const format = "the program names the environment variable %s, which its sandbox lacks; " +
				"pass --env %[1]s to store its value in the trace, or --env %[1]s= for an empty one"
			return fmt.Errorf(format, name)
		}
	}
	return nil
}

// linksFunction reports whether the table of function names in program, which also has the inlined ones, has functionName.
func linksFunction(program []byte, functionName string) bool {
	return bytes.Contains(program, fmt.Appendf(nil, "\x00%s\x00", functionName))
}

// variableReferencePattern matches what os.Expand replaces. A call of that function would link it into every program.
var variableReferencePattern = regexp.MustCompile(`\$(?:\{([^}]+)\}|(\w+))`)

// listVariableNames returns constants, and the names that os.Expand finds in them. A constant can extend into its neighbors, such
// as a message of the standard library, so a reference that the recorder has too does not count.
func listVariableNames(constants map[string]bool, recorder []byte) map[string]bool {
	names := maps.Clone(constants)
	for constant := range constants {
		if !utf8.ValidString(constant) {
			continue
		}
		for _, match := range variableReferencePattern.FindAllStringSubmatch(constant, -1) {
			name := match[1] + match[2]
			if _, isSet := os.LookupEnv(name); isSet && !names[name] && !bytes.Contains(recorder, []byte("$"+name+" ")) {
				names[name] = true
			}
		}
	}
	return names
}

// setArguments stores the encoded arguments of a rank.
func setArguments(rank Rank, encoded []byte) error {
	traced, isTraced := rank.(*tracedRank)
	if !isTraced {
		return nil
	}
	system, arguments := &traced.recorder.trace.System, invocation.DecodeList(encoded)
	if other := system.Invocation; other != nil && !slices.Equal(other.Arguments, arguments) {
		const format = "the ranks have the arguments %q and %q, but the restart has only one list"
		return fmt.Errorf(format, other.Arguments, arguments)
	}
	system.Invocation = &sdktrace.Invocation{Arguments: arguments}
	return nil
}

// addInputs stores the arguments and the declared inputs of the program in each execution.
func addInputs(executions []*Trace, arguments []string) error {
	inputs := map[string][]byte{invocation.ArgumentsFile: invocation.EncodeList(arguments)}
	declaration, err := readDeclaration()
	if declaration != nil && len(declaration.Environment) > 0 {
		inputs[invocation.EnvironmentFile] = invocation.EncodeList(declaration.Environment)
	}
	if err == nil && declaration != nil && len(declaration.ReadablePaths) > 0 {
		inputs[invocation.LocalFilesFile], err = invocation.DescribeLocalFiles(declaration.ReadablePaths)
	}
	for _, recorded := range executions {
		files := maps.Clone(inputs)
		maps.Copy(files, recorded.Workload.Files)
		recorded.Workload.Files = files
	}
	return err
}
