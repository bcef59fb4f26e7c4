package check

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// DamageRestartFailed is the task.Failure.Damage of every error in restart. It is part of finding IDs.
	DamageRestartFailed = "restart failed"

	// restartPhaseName is also the scratch set that has the empty key where the stock interpreter has failed in restart.
	restartPhaseName = "oracle-restart"
)

// Restart is a function of the script that runs before check, and may write.
type Restart struct {
	// Function is called once per element of ArgumentLists, which follows the argument io.
	Function      *starlark.Function
	ArgumentLists []starlark.Tuple
	// Interpret makes these calls in the stock interpreter, with the real client. view shows the same disks.
	// It passes the result of each call to observeResult, unless that is nil.
	Interpret func(view fsview.View, observeResult func(starlark.Value)) error
	// InterpretReadOnly, unless nil, is Interpret without servers. In place of a change it returns the limit fsview.NeedsServersReason.
	InterpretReadOnly func(view fsview.View, observeResult func(starlark.Value)) error
	// ValidateCreate is that of lazy.RestartOptions.
	ValidateCreate func(positional starlark.Tuple, keywords []starlark.Tuple) error
	// SaveCheckpoint, unless nil, is io.checkpoint on simulate. It returns errors.ErrUnsupported if only real servers can decide.
	SaveCheckpoint func(simulate fsview.Simulator, positional starlark.Tuple, keywords []starlark.Tuple) error
	// Group, unless nil, confines the restart and the check. ArgumentLists then has one element per rank.
	Group *RankGroup
}

// restartOutcome is the result of the lazy evaluator for restart, in one exploration.
type restartOutcome struct {
	overlay   *lazy.Overlay
	hasFailed task.Condition
	group     *RankGroup
	// crash is nil unless a second crash has interrupted restart.
	crash changelog.Crash
}

// getRestartOutcome returns the outcome without changes if the evaluator has run no restart for context.
func getRestartOutcome(context task.Context) restartOutcome {
	if holder, isHolder := context.(task.OverlayContext); isHolder {
		if outcome, isSet := holder.GetOverlay().(restartOutcome); isSet {
			return outcome
		}
	}
	return restartOutcome{hasFailed: task.Never}
}

// newView returns the file system as restart has left it.
func (c *Check) newView(context task.Context) fsview.View {
	if mixed, isMixed := context.(mixedContext); isMixed {
		return fsview.View{Context: mixed.Context, FileSystem: mixed.files}
	}
	view := fsview.View{Context: context, FileSystem: c.fileSystem}
	if overlay := getRestartOutcome(context).overlay; overlay != nil {
		return overlay.WrapView(view)
	}
	return view
}

// GetPhasesWithRestart returns the phase of restart, followed by those of GetPhases. check does not run where restart fails.
func (c *Check) GetPhasesWithRestart(restart Restart) []task.Phase {
	runRestart := func(context task.Context, key string) error {
		if limit, isReadOnly := strings.CutPrefix(key, readOnlyPrefix); isReadOnly {
			return c.requireReadOnlyRestart(context, restart, limit)
		}
		if crash := getSecondCrash(context); crash != nil {
			c.evaluateSecondCrash(context, restart, crash)
			return nil
		}
		if key != interpretedPrefix && task.HasLazyDisks(context) {
			c.evaluateRestart(context, restart)
			return nil
		}
		var verdict string
		// The overlay has no changes in these states.
		err := restart.Interpret(fsview.View{Context: context, FileSystem: c.fileSystem}, func(result starlark.Value) {
			verdict = cmp.Or(verdict, c.program.DescribeVerdict(restart.Function, result, true))
		})
		if misuse := describeIgnoredResult(restart.Function.Name(), restart.Function.Position(), verdict); err == nil && misuse != nil {
			if c.program.FailsOnVerdict {
				err = &task.Failure{Damage: DamageRestartFailed, Message: misuse.Error()}
			} else {
				c.usage.recordScriptError(misuse)
			}
		}
		if _, isFailure := errors.AsType[*task.Failure](err); isFailure {
			context.Insert(restartPhaseName, "")
		}
		return err
	}
	c.hasRestart = true
	phases := c.GetPhases()
	if phases != nil {
		phases[0] = confinePhase(phases[0], restart.Group)
	}
	return append([]task.Phase{{
		Name: restartPhaseName, Layer: task.Application, AllowsWrites: true, IsPrerequisite: true, Keys: []string{""}, Run: runRestart,
		Validate: c.usage.validateUsage,
	}}, phases...)
}

func hasRestartFailed(context task.Context) bool {
	hasFailed := getRestartOutcome(context).hasFailed
	return context.Contains(restartPhaseName, "") || hasFailed != task.Never && context.(task.OverlayContext).BranchOnCondition(hasFailed)
}

// evaluateRestart runs restart for all states at once. It spawns the stock interpreter for those that the evaluator abandons.
func (c *Check) evaluateRestart(context task.Context, restart Restart) {
	context.(task.SymbolicContext).RunSymbolically(func(symbolic task.Symbolic) {
		if restart.Group != nil {
			restart.Group.isDependent = restart.Group.owners == nil
		}
		call := lazy.Call{Function: restart.Function, View: c.newView(context), Host: lazyHost{c, context, 0}, Filter: restart.Group.getFilter()}
		options := lazy.RestartOptions{ValidateCreate: restart.ValidateCreate, SaveCheckpoint: restart.SaveCheckpoint}
		result, overlay := c.program.EvaluateRestart(symbolic, call, restart.ArgumentLists, options)
		if restart.Group != nil && (len(result.Failures)+len(result.Abandoned) > 0 || hasFeasibleVerdict(symbolic, result)) {
			restart.Group.isDependent = true
			return
		}
		hasFailed := c.reportRestartFailures(context, symbolic, result)
		for _, path := range result.Abandoned {
			symbolic.Spawn(path, restartPhaseName, interpretedPrefix)
		}
		context.(task.OverlayContext).SetOverlay(restartOutcome{overlay: overlay, hasFailed: hasFailed, group: restart.Group})
	})
}

// hasFeasibleVerdict reports whether result voids its group of ranks: the verdict may be due to a restart that the group has skipped.
func hasFeasibleVerdict(symbolic task.Symbolic, result lazy.Result) bool {
	return slices.ContainsFunc(result.IgnoredVerdicts, func(verdict lazy.IgnoredVerdict) bool { return symbolic.IsFeasible(verdict.Path) })
}

// reportRestartFailures reports the failures, the coverage and the ignored verdicts of result, and returns the union of the failures.
func (c *Check) reportRestartFailures(context task.Context, symbolic task.Symbolic, result lazy.Result) task.Condition {
	var failed []task.Condition
	for _, failure := range result.Failures {
		err := &task.Failure{Damage: DamageRestartFailed, Message: script.FormatSource(failure.Position) + ": " + failure.Message}
		symbolic.ReturnError(failure.Path, err)
		failed = append(failed, symbolic.And(failure.Path...))
	}
	for _, coverage := range result.Coverage {
		context.AddCoverage(coverage)
	}
	hasFailed := symbolic.Or(failed...)
	for _, verdict := range result.IgnoredVerdicts {
		if symbolic.IsFeasible(append(slices.Clip(verdict.Path), hasFailed.Not())) {
			c.usage.recordScriptError(describeIgnoredResult(verdict.Name, verdict.Position, verdict.Description))
			break
		}
	}
	return hasFailed
}
