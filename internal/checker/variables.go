package checker

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// probeValue stands for the user's value of a variable that DescribeVariables could not test. It is a true flag, a number and a name.
const probeValue = "1"

func describeVariable(name string) string {
	return "the variable " + name + " (the sandbox lacks your variables; set it in the checker)"
}

// rejectEffectiveVariables returns an error if the checker lacks r.effectiveVariable, or if probeValue in one of r.untestedVariables
// changes its observations on the initial or the final files. Without that variable it would apply other rules than the user intends.
func (r *Runner) rejectEffectiveVariables() error {
	const format = "%w: it needs %s: with %s it has another status, or uses other files"
	if r.effectiveVariable != "" {
		return fmt.Errorf(format, job.ErrMissingProgram, describeVariable(r.effectiveVariable), "the value at the time of the trace")
	}
	if len(r.untestedVariables) == 0 {
		return nil
	}
	states := r.Reference.listUncrashedStates()
	expected, err := r.observeStates(states)
	if err != nil {
		return err
	}
	for _, name := range r.untestedVariables {
		variable := name + "=" + probeValue
		actual, err := r.observeStates(states, variable)
		if err != nil && !errors.Is(err, job.ErrMissingProgram) {
			return fmt.Errorf("run the checker with %s: %w", variable, err)
		}
		if err != nil || !slices.EqualFunc(actual, expected, func(a, b runObservations) bool { return maps.Equal(a.items, b.items) }) {
			return fmt.Errorf(format, job.ErrMissingProgram, describeVariable(name), variable)
		}
	}
	r.untestedVariables = nil
	return nil
}

// observation is one property of a run that does not depend on random names. It has one field that is not zero.
type observation struct {
	hasPassed, hasError bool
	// access has no range.
	access       image.Access
	failedSearch string
}

func (o observation) isAccess() bool { return o == observation{access: o.access} }

// runObservations describes a run on one state. The accesses of a failed run are no items, because they cannot hide damage.
type runObservations struct {
	items       map[observation]bool
	hasAccesses bool
}

func (o runObservations) hasPassed() bool { return o.items[observation{hasPassed: true}] }

func (o runObservations) hasError() bool { return o.items[observation{hasError: true}] }

// observeStates runs the checker with variables on each of states, in a runner of its own. After an error, the last result
// is that of the run with the error.
func (r *Runner) observeStates(states []persistence.Set, variables ...string) (results []runObservations, err error) {
	errorItems := map[observation]bool{{hasError: true}: true}
	runner, err := r.startCopy(variables...)
	if err != nil {
		return []runObservations{{items: errorItems}}, err
	}
	defer func() {
		runner.Close()
		err = errors.Join(err, sandbox.RemoveTree(runner.imageDirectory))
	}()
	runner.Reference, runner.Timeout = r.Reference, r.Timeout
	fileNames := r.Reference.listFileNames()
	for index, state := range states {
		if index > 0 && !r.observationDeadline.IsZero() && time.Now().After(r.observationDeadline) {
			break
		}
		files, output := r.Reference.buildImage(state)
		if files == nil {
			results = append(results, runObservations{})
			continue
		}
		run, err := runner.runOnce(files, output, runner.firstRequest)
		if err != nil {
			return append(results, runObservations{errorItems, len(run.Accesses) > 0}), err
		}
		items := map[observation]bool{}
		for _, search := range run.FailedSearches {
			if search.IsDemanded {
				items[observation{failedSearch: search.Name}] = true
			}
		}
		if run.Status == 0 {
			items[observation{hasPassed: true}] = true
			for _, access := range run.Accesses {
				// Any other path, such as a temporary file of the checker, is absent from all states.
				if access.Kind == image.OutputAccess || fileNames[path.Base(access.Path)] || hasPath(files, access.Path) {
					items[observation{access: image.Access{Kind: access.Kind, Path: access.Path}}] = true
				}
			}
		}
		results = append(results, runObservations{items, len(run.Accesses) > 0})
	}
	return results, nil
}

// listFileNames returns the last name of each path in the trace.
func (r Reference) listFileNames() map[string]bool {
	fileNames := map[string]bool{}
	for _, events := range [][]trace.Event{r.Graph.Trace.Setup, r.Graph.Trace.Events} {
		for index := range events {
			fileNames[path.Base(events[index].Path)], fileNames[path.Base(events[index].NewPath)] = true, true
		}
	}
	return fileNames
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
