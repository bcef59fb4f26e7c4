package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/job/software"
	"lakemoor.example/crashcut/internal/model/trace"
)

// environmentFlags select the software with which workers run the checkers of a submission.
type environmentFlags struct {
	directory     string
	isUnpinned    bool
	variableNames []string

	// The first job with a checker sets the other fields.
	once        sync.Once
	searchPath  string
	archivePath string
	archiveHash digest.Hash
	err         error
}

func (f *environmentFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "environment", "", "send the conda or virtual environment in `DIR` to the workers, for checkers")
	cobra.CheckErr(command.MarkFlagDirname("environment"))
	command.Flags().StringArrayVar(&f.variableNames, "variable", nil, "send the variable `NAME` to checkers, besides those that they name (repeatable)")
	command.Flags().BoolVar(&f.isUnpinned, "unpinned", false, "let checkers run with other versions of their programs than this machine has")
}

func (f *environmentFlags) validateFlags() (err error) {
	for _, name := range f.variableNames {
		if sandbox.IsOwnVariable(name) {
			return fmt.Errorf("--variable %s: the sandbox sets or removes that variable; set it in the checker", name)
		}
		if _, isSet := os.LookupEnv(name); !isSet {
			return fmt.Errorf("--variable %q: expected the name of a variable that is set", name)
		}
	}
	if f.directory == "" {
		return nil
	}
	if !sandbox.IsEnvironment(f.directory) {
		return fmt.Errorf("--environment %s: expected a directory with conda-meta or pyvenv.cfg", f.directory)
	}
	f.directory, err = filepath.Abs(f.directory)
	return err
}

// prepareSoftware may write an archive in scratchDirectory.
func (f *environmentFlags) prepareSoftware(scratchDirectory string) {
	f.searchPath = sandbox.Launcher{Limits: new(sandbox.NewLocalLimits(nil))}.GetSearchPath()
	if f.directory == "" {
		return
	}
	f.archivePath = filepath.Join(scratchDirectory, "environment.tar")
	err := software.WriteArchive(f.archivePath, f.directory)
	if err == nil {
		f.archiveHash, err = digest.HashFile(f.archivePath)
	}
	if err != nil {
		f.err = fmt.Errorf("--environment: %w", err)
	}
}

// addEnvironment gives j the environment of its checker program, if its trace has one. It is safe for concurrent use.
func (f *environmentFlags) addEnvironment(j *submit.Job, scratchDirectory string) error {
	recorded, err := trace.ReadFileWithoutData(j.Trace.Path)
	if err != nil || !recorded.HasCheckerProgram() {
		return err
	}
	if f.once.Do(func() { f.prepareSoftware(scratchDirectory) }); f.err != nil {
		return f.err
	}
	// The other variables may be secrets, and differ between two equal submissions.
	variables := checker.SelectNamedVariables(recorded.Checker, sandbox.ListUserVariables(), f.variableNames)
	description := software.Description{Variables: variables, Directory: f.directory}
	if !f.isUnpinned {
		if err := description.AddPins(recorded.Checker, f.searchPath); err != nil {
			return err
		}
	}
	j.Environment.Content = codec.MustMarshal(description)
	j.Spec.Environment = digest.HashBytes(j.Environment.Content)
	j.EnvironmentArchive.Path = f.archivePath
	j.Spec.EnvironmentArchive = f.archiveHash
	return nil
}
