package check

import (
	"cmp"
	"errors"
	"strings"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// unevaluatedRestartReason is the task.LimitError.Reason of the flows of restart that the lazy evaluator abandons.
const unevaluatedRestartReason = "restart has too many distinct results (run budget)"

// getSecondCrash returns nil unless the exploration of context is one of pairs of crashes.
func getSecondCrash(context task.Context) changelog.Crash {
	if holder, isHolder := context.(task.OverlayContext); isHolder {
		if crash, isCrash := holder.GetOverlay().(changelog.Crash); isCrash {
			return crash
		}
	}
	return getRestartOutcome(context).crash
}

// readOnlyPrefix precedes the argument encodedLimit of requireReadOnlyRestart in the key of its task.
const readOnlyPrefix = "r"

// requireReadOnlyRestart judges the pairs of crashes that the lazy evaluator has abandoned. If restart changes nothing, they have
// the verdicts of their first crashes. Otherwise it returns encodedLimit, which is a reason, a newline and a source.
func (c *Check) requireReadOnlyRestart(context task.Context, restart Restart, encodedLimit string) error {
	if restart.InterpretReadOnly != nil {
		err := restart.InterpretReadOnly(fsview.View{Context: context, FileSystem: c.fileSystem}, nil)
		if limit, isLimit := errors.AsType[*task.LimitError](err); !isLimit {
			return nil
		} else if limit.Reason != fsview.NeedsServersReason {
			return limit
		}
	}
	reason, source, _ := strings.Cut(encodedLimit, "\n")
	return &task.LimitError{Reason: reason, Source: source}
}

// evaluateSecondCrash runs restart, crash and restart again, for all first crashes at once.
func (c *Check) evaluateSecondCrash(context task.Context, restart Restart, crash changelog.Crash) {
	context.(task.SymbolicContext).RunSymbolically(func(symbolic task.Symbolic) {
		var group *RankGroup
		if ranks := crash.GetRanks(); ranks != nil {
			restart, group = c.DivideRestart(restart), c.NewRankGroup(ranks)
		}
		call := lazy.Call{Function: restart.Function, View: c.newView(context), Host: lazyHost{c, context, 0}, Filter: group.getFilter()}
		options := lazy.RestartOptions{ValidateCreate: restart.ValidateCreate, SaveCheckpoint: restart.SaveCheckpoint, Crash: crash}
		if group != nil && len(restart.ArgumentLists) == 1 && !c.confineListing(group, &call, &options) {
			group.isDependent = true
		}
		result, overlay := c.program.EvaluateRestart(symbolic, call, restart.ArgumentLists, options)
		outcome := restartOutcome{overlay: overlay, hasFailed: task.Always, group: group, crash: crash}
		if group != nil && (group.isDependent || result.HasExceededStepShare || hasFeasibleVerdict(symbolic, result)) {
			crash.ReportDependence()
			context.(task.OverlayContext).SetOverlay(outcome)
			return
		}
		crash.AddPathChanges(overlay.PathChanges)
		hasFailed := c.reportRestartFailures(context, symbolic, result)
		for index, path := range result.Abandoned {
			source := script.FormatSource(result.AbandonedPositions[index])
			symbolic.Spawn(path, restartPhaseName, readOnlyPrefix+cmp.Or(result.AbandonedReasons[index], unevaluatedRestartReason)+"\n"+source)
		}
		if overlay.HasCrashed {
			outcome.hasFailed, overlay.IsBypassed = symbolic.Or(hasFailed, overlay.IsBypassed), task.Never
		}
		context.(task.OverlayContext).SetOverlay(outcome)
	})
}
