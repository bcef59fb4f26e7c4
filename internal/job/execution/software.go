package execution

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/job/software"
)

// applyEnvironment gives the commands of e the variables and the directory that spec names. It returns a job.ErrMissingProgram
// if the programs of this machine differ from the submitter's.
func (e *Environment) applyEnvironment(ctx context.Context, spec job.Spec) error {
	if spec.Environment.IsZero() {
		return nil
	}
	description, err := e.readDescription(ctx, spec)
	if err != nil {
		return err
	}
	launcher := e.getLauncher("")
	if err := description.VerifyPins(launcher.GetSearchPath(), launcher.HidesPath); err != nil {
		return err
	}
	e.checkerVariables = append([]string{}, description.Variables...)
	if spec.EnvironmentArchive.IsZero() {
		return nil
	}
	if launcher.Limits == nil {
		return fmt.Errorf("%w: --environment needs a worker with a sandbox", job.ErrMissingProgram)
	}
	if err := launcher.ValidateMountPoint(description.Directory); err != nil {
		return fmt.Errorf("%w: --environment: %w", job.ErrMissingProgram, err)
	}
	release := func() {}
	source, err := software.Install(cmp.Or(e.runner.SharedRoot, e.runner.ScratchRoot), spec.EnvironmentArchive, func() (string, error) {
		path, releaseArchive, err := e.runner.Blobs.Acquire(ctx, spec.EnvironmentArchive)
		if err == nil {
			release = releaseArchive
		}
		return path, err
	})
	if release(); err != nil {
		return fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	limits := *launcher.Limits
	limits.Mount = sandbox.Mount{Source: source, Path: description.Directory}
	limits.ReadablePaths = slices.DeleteFunc(slices.Clone(limits.ReadablePaths), func(path string) bool {
		return sandbox.IsWithin(path, description.Directory)
	})
	e.runner.Sandbox = &limits
	e.checkerVariables = append(e.checkerVariables, "PATH="+filepath.Join(description.Directory, "bin")+":"+launcher.GetSearchPath())
	return nil
}

func (e *Environment) readDescription(ctx context.Context, spec job.Spec) (description software.Description, err error) {
	path, release, err := e.runner.Blobs.Acquire(ctx, spec.Environment)
	if err != nil {
		return description, fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	defer release()
	encoded, err := os.ReadFile(path)
	if err != nil {
		return description, fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	return description, codec.Unmarshal(encoded, &description)
}

// ListCheckerVariables implements job.Environment.
func (e *Environment) ListCheckerVariables() []string {
	return e.getLauncher("").ListCheckerVariables()
}
