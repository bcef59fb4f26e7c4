package check

import (
	"slices"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/changelog"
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

// changingNames are the methods of io without which a restart changes nothing, and the function that can return any method.
var changingNames = []string{"checkpoint", "create", "getattr", "mkdir", "rename", "rmdir", "truncate", "unlink", "write"}

// mayChangeFiles reports whether restart can reach one of changingNames.
func (c *Check) mayChangeFiles() (mayChange bool) {
	for _, statement := range c.loaded.ListReachableStatements(&syntax.Ident{Name: script.RestartName}) {
		syntax.Walk(statement, func(node syntax.Node) bool {
			identifier, isIdentifier := node.(*syntax.Ident)
			mayChange = mayChange || isIdentifier && slices.Contains(changingNames, identifier.Name)
			return !mayChange
		})
	}
	return mayChange
}

// evaluateSecondCrash runs restart, crash and restart again, for all first crashes at once.
func (c *Check) evaluateSecondCrash(context task.Context, restart Restart, crash changelog.Crash) {
	if !c.mayChangeFiles() {
		context.(task.OverlayContext).SetOverlay(restartOutcome{hasFailed: task.Always, crash: crash})
		return
	}
	context.(task.SymbolicContext).RunSymbolically(func(symbolic task.Symbolic) {
		var group *RankGroup
		if ranks := crash.GetRanks(); ranks != nil {
			restart, group = c.DivideRestart(restart), c.NewRankGroup(ranks)
		}
		call := lazy.Call{Function: restart.Function, View: c.newView(context), Host: lazyHost{c, context, 0}, Filter: group.getFilter()}
		options := lazy.RestartOptions{AcceptsCreate: restart.AcceptsCreate, SaveCheckpoint: restart.SaveCheckpoint, Crash: crash}
		if group != nil && len(restart.ArgumentLists) == 1 && !c.confineListing(group, &call, &options) {
			group.isDependent = true
		}
		result, overlay := c.program.EvaluateRestart(symbolic, call, restart.ArgumentLists, options)
		outcome := restartOutcome{overlay: overlay, hasFailed: task.Always, group: group, crash: crash}
		if group != nil && group.isDependent {
			crash.ReportDependence()
			context.(task.OverlayContext).SetOverlay(outcome)
			return
		}
		hasFailed := c.reportRestartFailures(context, symbolic, result)
		for index, path := range result.Abandoned {
			source := script.FormatSource(result.AbandonedPositions[index])
			symbolic.ReturnError(path, &task.LimitError{Reason: unevaluatedRestartReason, Source: source})
		}
		if overlay.HasCrashed {
			outcome.hasFailed, overlay.IsBypassed = symbolic.Or(hasFailed, overlay.IsBypassed), task.Never
		}
		context.(task.OverlayContext).SetOverlay(outcome)
	})
}
