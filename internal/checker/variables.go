package checker

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/sdk/disk"
)

// probeValue stands for the user's value of a variable, which a trace does not store. It is a true flag, a number and a name.
const probeValue = "1"

func describeVariable(name string) string {
	return "the variable " + name + " (the sandbox lacks your variables; set it in the checker)"
}

// rejectEffectiveVariables returns an error if one of r.untestedVariables changes the status of the checker, or the files that
// it uses, on the initial or the final files. Without that variable it would apply other rules than the user intends.
func (r *Runner) rejectEffectiveVariables() error {
	if len(r.untestedVariables) == 0 {
		return nil
	}
	expected, err := r.observeReference()
	if err != nil {
		return err
	}
	for _, name := range r.untestedVariables {
		actual, err := r.observeReference(name + "=" + probeValue)
		if err != nil && !errors.Is(err, job.ErrMissingProgram) {
			return fmt.Errorf("run the checker with %s=%s: %w", name, probeValue, err)
		}
		if err != nil || !maps.Equal(actual, expected) {
			const format = "%w: it needs %s: with %s=%s it has another status, or uses other files"
			return fmt.Errorf(format, job.ErrMissingProgram, describeVariable(name), name, probeValue)
		}
	}
	r.untestedVariables = nil
	return nil
}

// referenceObservation is the status of a run on the initial or the final files, or one of its accesses without the range.
type referenceObservation struct {
	isFinal bool
	status  int
	access  image.Access
}

// observeReference runs the checker with variables, in a runner of its own.
func (r *Runner) observeReference(variables ...string) (_ map[referenceObservation]bool, err error) {
	runner, err := r.startCopy(variables...)
	if err != nil {
		return nil, err
	}
	defer func() {
		runner.Close()
		err = errors.Join(err, sandbox.RemoveTree(runner.imageDirectory))
	}()
	runner.Reference, runner.Timeout = r.Reference, r.Timeout
	observations := map[referenceObservation]bool{}
	for _, isFinal := range []bool{false, true} {
		files, output := r.Reference.buildState(isFinal)
		if files == nil {
			continue
		}
		run, err := runner.runOnce(files, output, runner.firstRequest)
		if err != nil {
			return nil, err
		}
		observations[referenceObservation{isFinal: isFinal, status: run.Status}] = true
		for _, access := range run.Accesses {
			if run.HasModifiedImage && !hasPath(files, access.Path) {
				continue // It may be a temporary file with a random name.
			}
			observations[referenceObservation{isFinal: isFinal, access: image.Access{Kind: access.Kind, Path: access.Path}}] = true
		}
	}
	return observations, nil
}

// hasPath reports whether files has accessPath, which has the form of image.Access.Path.
func hasPath(files *image.Image, accessPath string) bool {
	serverName, filePath, _ := strings.Cut(strings.TrimPrefix(accessPath, "/"), "/")
	for server, serverDisk := range files.GetDisks() {
		if files.GetServerName(server) == serverName {
			kind, err := serverDisk.GetKind("/" + filePath)
			return err == nil && kind != disk.Absent
		}
	}
	return accessPath == "/"
}
