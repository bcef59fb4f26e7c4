package checker

import (
	"fmt"
	"os"

	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// confinedLauncher is a launcher whose commands cannot see all files of the machine.
type confinedLauncher interface {
	// HidesPath reports whether absolutePath exists on the machine, but not for the commands.
	HidesPath(absolutePath string) bool
}

// hiddenPathError is a job.ErrMissingProgram for a path that the sandbox hides.
type hiddenPathError struct{ path, output string }

func (e *hiddenPathError) Error() string {
	const format = "%v: it uses %s, which is outside its sandbox; --sandbox-read PATH lets it read a path: %s"
	return fmt.Sprintf(format, job.ErrMissingProgram, e.path, e.output)
}

func (e *hiddenPathError) Unwrap() error { return job.ErrMissingProgram }

// rejectHiddenPaths returns an error if the checker has missed a file that only the sandbox hides. Whatever its
// exit status, such a run is no verdict on the image.
func (r *Runner) rejectHiddenPaths(missingPaths []observer.MissingPath, output string) error {
	confined, isConfined := r.launcher.(confinedLauncher)
	for _, missing := range missingPaths {
		if isConfined && confined.HidesPath(missing.Path) && !isOptionalPath(missing) {
			return &hiddenPathError{missing.Path, output}
		}
	}
	return nil
}

// isOptionalPath reports whether a library has looked up a setting of the system, or tested a directory of a search path.
func isOptionalPath(missing observer.MissingPath) bool {
	if missing.IsNamed {
		return false
	}
	if sandbox.IsLibrarySetting(missing.Path) {
		return true
	}
	info, err := os.Stat(missing.Path)
	return err == nil && info.IsDir() && !missing.IsOpened
}
