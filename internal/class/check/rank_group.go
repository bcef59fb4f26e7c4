package check

import (
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/sdk/task"
)

// RankGroup confines a restart with one call per rank, and the check after it, to some ranks. It verifies that they are independent:
//
//   - The restart of a rank changes only paths of that rank, reads only those and shared ones, and does not fail.
//   - A task of the check, together with the tasks that it spawns afterwards, reads the paths and marks of at most one rank.
//   - Nothing lists a shared directory, and nothing needs the stock interpreter.
//
// A task then has the same result whichever other ranks have restarted. Every group runs it up to its first path that has
// an owner, and the group of that owner runs it to its end. A RankGroup is not safe for concurrent use.
type RankGroup struct {
	owners *ownership.Table
	ranks  []int
	// owner is the rank of the running task or restart, or ownership.Shared.
	owner int
	// taskOwners holds the owners of the tasks that have one, by their key.
	taskOwners  map[string]int
	isDependent bool
}

// divideRestart returns nil unless the restart of loaded is a loop with one independent iteration for each of rankCount ranks.
func divideRestart(loaded *script.Script, rankCount int) *loopTasks {
	if loaded.GetFunction(script.CheckName) == nil {
		return nil
	}
	tree, definition := copyFunction(loaded, script.RestartName, isIndependentLoop)
	if loop := divideCopy(loaded, tree, definition); loop != nil && !loop.isForEach && len(loop.items) == rankCount {
		return loop
	}
	return nil
}

// DivideRestart returns a restart that equals whole, and has one call per rank if whole is a loop over the ranks.
func (c *Check) DivideRestart(whole Restart) Restart {
	if c.restartLoop != nil {
		whole.Function, whole.ArgumentLists = c.restartLoop.function, nil
		for _, items := range c.restartLoop.items {
			whole.ArgumentLists = append(whole.ArgumentLists, starlark.Tuple{items})
		}
	}
	return whole
}

// NewRankGroup returns the group of ranks, which are ascending.
func (c *Check) NewRankGroup(ranks []int) *RankGroup {
	owners := c.getOwners()
	return &RankGroup{owners: owners, ranks: ranks, taskOwners: map[string]int{}, isDependent: owners == nil}
}

// IsIndependent is task.RankGroup.IsIndependent.
func (g *RankGroup) IsIndependent() bool { return !g.isDependent }

// claimOwner binds the running task to owner, and reports whether the group has to run it.
func (g *RankGroup) claimOwner(owner int) bool {
	if g.owner == ownership.Shared {
		g.owner = owner
	}
	g.isDependent = g.isDependent || owner != ownership.Shared && owner != g.owner
	return g.hasOwner(g.owner)
}

func (g *RankGroup) hasOwner(owner int) bool {
	_, isMember := slices.BinarySearch(g.ranks, owner)
	return !g.isDependent && (isMember || owner == ownership.Shared)
}

func (g *RankGroup) getTaskOwner(key string) int {
	if owner, isKnown := g.taskOwners[key]; isKnown {
		return owner
	}
	return ownership.Shared
}

// groupFilter implements lazy.Filter.
type groupFilter struct{ *RankGroup }

// getFilter returns nil if g is nil.
func (g *RankGroup) getFilter() lazy.Filter {
	if g == nil {
		return nil
	}
	return groupFilter{g}
}

func (f groupFilter) BeginRestart(rank int) bool {
	f.owner = rank
	return f.hasOwner(rank)
}

func (f groupFilter) AdmitPath(path string, isExclusive bool) bool {
	owner := f.owners.GetPathOwner(path)
	f.isDependent = f.isDependent || isExclusive && owner == ownership.Shared
	return f.claimOwner(owner)
}

func (f groupFilter) AdmitLabel(label string) bool {
	return f.claimOwner(f.owners.GetLabelOwner(label))
}

// admitResult follows the lazy evaluation of a task of the check, and reports whether result belongs to the group. g may be nil.
func (g *RankGroup) admitResult(key string, result lazy.Result) bool {
	if g == nil {
		return true
	}
	// The verdict may be due to a restart that the group has skipped.
	hasVerdict := key == sequentialKey && len(result.IgnoredVerdicts) > 0
	if g.isDependent = g.isDependent || len(result.Abandoned) > 0 || hasVerdict; g.owner != ownership.Shared {
		g.taskOwners[key] = g.owner
	}
	if g.owner != ownership.Shared && g.hasOwner(g.owner) {
		for _, spawn := range result.Spawns {
			// AdmitPath has seen the only path of an expectation.
			if spawn.Key[:len(invocationTask)] == invocationTask {
				g.claimOwner(g.getTaskOwner(spawn.Key))
				g.taskOwners[spawn.Key] = g.owner
			}
		}
	}
	return g.hasOwner(g.owner)
}

// confinePhase returns the phase of the check for the group that has restarted, if there is one. audited is Restart.Group.
func confinePhase(whole task.Phase, audited *RankGroup) task.Phase {
	phase := whole
	phase.Run = func(context task.Context, key string) error {
		outcome := getRestartOutcome(context)
		g := outcome.group
		if g == nil {
			return whole.Run(context, key)
		}
		// A task of another group runs again, because its first path may depend on shared files.
		if g.owner = g.getTaskOwner(key); !g.hasOwner(g.owner) {
			g.owner = ownership.Shared
		}
		err := whole.Run(context, key)
		if g.isDependent && outcome.crash != nil {
			outcome.crash.ReportDependence()
		}
		return err
	}
	phase.RunReference = func(context task.Context, key string) (int64, error) {
		if audited != nil && !audited.hasOwner(audited.getTaskOwner(key)) {
			return 0, nil
		}
		return whole.RunReference(context, key)
	}
	return phase
}
