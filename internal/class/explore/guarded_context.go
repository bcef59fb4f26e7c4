package explore

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// GuardedContext is implemented by the task.Context of FindClasses, for a file system that is defined by guards and not by disks.
type GuardedContext interface {
	// BranchOnCondition reports whether the crash satisfies condition.
	BranchOnCondition(condition task.Condition) bool
	// SpawnWhere is Spawn for the crashes that satisfy condition, on which the caller does not branch.
	SpawnWhere(phase, key string, condition guard.Guard)
}

func (x *explorer) SpawnWhere(phase, key string, condition guard.Guard) {
	if phaseIndex := x.rules.CheckSpawn(phase); x.beginEffect() && condition != guard.False {
		x.taskSpawns.Add(x.table, spawn{phaseIndex, key}, x.scope.runIndex, append(x.engine.GetPath(), condition))
	}
}

func (s *spawnRecorder) SpawnWhere(_, key string, condition guard.Guard) { s.addKey(key, condition) }
