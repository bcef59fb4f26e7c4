package checker

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Reading a variable makes no system call, and a trace must not store values, which may be secrets. So the checker runs with
// and without the user's variables when the trace is made, and the trace stores the names of those that make a difference.

const (
	// The comparison runs on up to defaultStateCount states, or extendedStateCount for a script that names one of the variables.
	defaultStateCount, extendedStateCount = 24, 256
	// A slow checker gets fewer: the damaged states on which it begins to run within the corresponding duration.
	defaultSampleDuration, extendedSampleDuration = 10 * time.Second, time.Minute
	// A damaged state is left out if its run takes minSampleTimeout, plus sampleTimeoutFactor times as long as those on the uncrashed states.
	minSampleTimeout, sampleTimeoutFactor = 5 * time.Second, 4
	// maxReadablePathCount bounds the hidden directories that the comparison lets the checker read, as --sandbox-read will.
	maxReadablePathCount = 32
	// confirmationCount is the number of further runs, in each environment, that must repeat a difference.
	confirmationCount = 3
)

// environmentComparison runs one checker in several environments.
type environmentComparison struct {
	// template has only the fields that observeStates needs.
	template Runner
	launcher sandbox.Launcher
}

// DescribeVariables returns the SurroundingsFile of g.Trace with the names of those variables in environment that its checker needs
// on the uncrashed states of g or on the first damagedStates. If the checker cannot run here, or passes no state, it has those that it names.
func DescribeVariables(ctx context.Context, g *persistence.Graph, damagedStates iter.Seq[persistence.Set], environment []string) (_ []byte, err error) {
	directory, err := os.MkdirTemp("", "crashcut-variables-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, sandbox.RemoveTree(directory)) }()
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	c := &environmentComparison{launcher: sandbox.Launcher{Limits: new(sandbox.NewLocalLimits(nil)), ScratchDirectory: directory}}
	c.template.Timeout, c.template.Reference = DefaultTimeout, Reference{g, image.NewBuilder(g).Build}
	c.template.startCopy = func(variables ...string) (*Runner, error) {
		request := observer.Request{AllowsFork: observer.IsSupported, MayWidenReads: true}
		return startServer(ctx, c.launcher, g.Trace.Checker, filepath.Join(directory, "image"), request, variables...)
	}
	ownVariables := slices.Concat(c.launcher.NewCommand(ctx, sandbox.OwnProgramPath).Env, checkerEnvironment, []string{"PYTHONPATH="})
	missing := slices.DeleteFunc(slices.Clone(environment), func(variable string) bool {
		name, _, hasValue := strings.Cut(variable, "=")
		// Libraries need the values of checkerEnvironment, but a script that names such a variable expects the user's.
		isOverridden := hasVariable(checkerEnvironment, name) && !slices.Contains(checkerEnvironment, variable) && c.isNamed(variable)
		return !hasValue || hasVariable(ownVariables, name) && !isOverridden
	})
	maxStateCount, sampleDuration := defaultStateCount, defaultSampleDuration
	if slices.ContainsFunc(missing, c.isNamed) {
		maxStateCount, sampleDuration = extendedStateCount, extendedSampleDuration
	}
	states := c.template.Reference.listUncrashedStates()
	uncrashedCount := len(states)
	for state := range damagedStates {
		if states = append(states, state); len(states) == maxStateCount {
			break
		}
	}
	states, expected := c.observeSample(states[:uncrashedCount], states[uncrashedCount:], sampleDuration)
	effective, untested := c.classifyVariables(states, expected, missing)
	entries := invocation.DecodeList(g.Trace.Workload.Files[SurroundingsFile])
	for _, variable := range slices.Sorted(slices.Values(slices.Concat(effective, untested))) {
		if name, _, _ := strings.Cut(variable, "="); slices.Contains(effective, variable) {
			entries = append(entries, effectivePrefix+name)
		} else if c.isNamed(variable) {
			entries = append(entries, untestedPrefix+name)
		}
	}
	return invocation.EncodeList(entries), ctx.Err()
}

func (c *environmentComparison) isNamed(variable string) bool {
	name, value, _ := strings.Cut(variable, "=")
	return readsVariable(c.template.Reference.Graph.Trace.Checker, name, value)
}

// observeSample returns the states of the comparison, and the runs on them without variables. These end at an error on an uncrashed state.
// A damaged state with an error is left out: it may be unreachable, and otherwise gives no verdict anyway.
func (c *environmentComparison) observeSample(uncrashed, damaged []persistence.Set, duration time.Duration) ([]persistence.Set, []runObservations) {
	startTime := time.Now()
	states, runs := slices.Clone(uncrashed), c.observeStates(uncrashed, nil)
	if runs[len(runs)-1].hasError() {
		return states, runs
	}
	c.template.Timeout = min(minSampleTimeout+sampleTimeoutFactor*time.Since(startTime), DefaultTimeout)
	c.template.observationDeadline = time.Now().Add(duration)
	for len(damaged) > 0 && time.Now().Before(c.template.observationDeadline) {
		results := c.observeStates(damaged, nil)
		for index, run := range results {
			if !run.hasError() {
				states, runs = append(states, damaged[index]), append(runs, run)
			}
		}
		damaged = damaged[len(results):]
	}
	c.template.Timeout, c.template.observationDeadline = DefaultTimeout, time.Time{}
	return states, runs
}

// classifyVariables returns those of variables that change the expected observations on one of states, and those for which that is unknown.
func (c *environmentComparison) classifyVariables(states []persistence.Set, expected []runObservations, variables []string) (effective, untested []string) {
	isConclusive := slices.ContainsFunc(expected, runObservations.hasPassed)
	if last := len(expected) - 1; expected[last].hasError() {
		states, isConclusive = states[:last], false
	}
	for len(variables) > 0 && len(states) > 0 {
		actual, index, run := c.observeStates(states, variables), -1, runObservations{}
		for stateIndex := 0; index < 0 && stateIndex < len(actual); stateIndex++ {
			index, run = c.findCause(states[stateIndex], variables, expected[stateIndex], actual[stateIndex])
		}
		if index < 0 {
			isConclusive = isConclusive && len(actual) == len(states)
			break
		}
		if c.mayFailOnlyInSandbox(variables[:index+1], run) {
			untested = append(untested, variables[index])
		} else {
			effective = append(effective, variables[index])
		}
		variables = slices.Delete(variables, index, index+1)
	}
	if !isConclusive {
		untested = append(untested, variables...)
	}
	return effective, untested
}

// mayFailOnlyInSandbox reports whether the last of variables makes run fail whatever the image holds, as the address of a job
// scheduler or the path of a log does in a sandbox.
func (c *environmentComparison) mayFailOnlyInSandbox(variables []string, run runObservations) bool {
	variable := variables[len(variables)-1]
	if !run.hasAccesses && (len(run.items) == 0 || run.hasError() && !c.isNamed(variable)) {
		return true
	}
	_, value, _ := strings.Cut(variable, "=")
	return filepath.IsAbs(value) && !run.hasError() &&
		!slices.ContainsFunc(c.observeStates(c.template.Reference.listUncrashedStates(), variables), runObservations.hasPassed)
}

// findCause returns the index of a variable that makes the difference between expected, a run on state without variables, and actual,
// one with all. run has that variable and those before it. index is -1 if no difference repeats.
func (c *environmentComparison) findCause(state persistence.Set, variables []string, expected, actual runObservations) (index int, run runObservations) {
	observePrefix := func(count int) runObservations {
		return c.observeStates([]persistence.Set{state}, variables[:count])[0]
	}
	differences := slices.Concat(slices.Collect(maps.Keys(expected.items)), slices.Collect(maps.Keys(actual.items)))
	differences = slices.DeleteFunc(differences, func(item observation) bool {
		// A checker that reads more files without the variables cannot miss damage for that reason.
		return expected.items[item] == actual.items[item] || expected.items[item] && item.isAccess()
	})
	for count := 0; count < confirmationCount && len(differences) > 0; count++ {
		without, with := observePrefix(0), observePrefix(len(variables))
		differences = slices.DeleteFunc(differences, func(item observation) bool {
			return without.items[item] != expected.items[item] || with.items[item] != actual.items[item]
		})
	}
	if len(differences) == 0 {
		return -1, run
	}
	run = actual
	index = sort.Search(len(variables)-1, func(index int) bool {
		other := observePrefix(index + 1)
		isDifferent := slices.ContainsFunc(differences, func(item observation) bool { return other.items[item] != expected.items[item] })
		if isDifferent {
			run = other
		}
		return isDifferent
	})
	return index, run
}

// observeStates is that of Runner, in a sandbox that shows what the checker uses. An error is an observation.
func (c *environmentComparison) observeStates(states []persistence.Set, variables []string) []runObservations {
	for {
		results, err := c.template.observeStates(states, variables...)
		hidden, isHidden := errors.AsType[*hiddenPathError](err)
		if !isHidden || len(c.launcher.ReadablePaths) == maxReadablePathCount {
			return results
		}
		// The directories for temporary files must remain private and writable.
		directory := filepath.Dir(hidden.path)
		if sandbox.IsWithin("/tmp", directory) || sandbox.IsWithin(c.launcher.ScratchDirectory, directory) {
			directory = ""
		}
		c.launcher.ReadablePaths = append(c.launcher.ReadablePaths, cmp.Or(directory, hidden.path))
	}
}
