package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// This file implements task.Context, apart from the queries.

func (x *explorer) GetDisk(server int) disk.Disk { return &x.disks[server] }

// Spawn records the path up to the call, so the runs that share this prefix add nothing.
func (x *explorer) Spawn(phase, key string) {
	phaseIndex := x.rules.CheckSpawn(phase)
	x.recordKey(key)
	switch {
	case !x.beginEffect():
	case x.mode == imageMode && x.engine.GetDepth() == 0: // Every run of the task makes this call.
		x.addTask(phaseIndex, pendingTask{key: key, condition: x.condition})
	default:
		x.taskSpawns.Add(x.table, spawn{phaseIndex, key}, x.scope.runIndex, x.engine.GetPath())
	}
}

func (x *explorer) SpawnForEachName(phase, keyPrefix string, server int, directory string) error {
	if x.mode == imageMode {
		names, err := x.disks[server].List(directory)
		for _, name := range names {
			x.Spawn(phase, keyPrefix+name)
		}
		return err
	}
	phaseIndex := x.rules.CheckSpawn(phase)
	x.observeCall(server, disk.Call{Method: "List", Path: directory, Argument: keyPrefix})
	var names []task.Case
	err := x.lazyDisks[server].VisitNames(directory, func(name string, exists guard.Guard) {
		if exists != guard.False {
			names = append(names, task.Case{Condition: task.Condition(exists), Value: name})
		}
	})
	if x.beginEffect() { // It follows the decisions that resolve directory.
		for _, name := range names {
			path := append(x.engine.GetPath(), guard.Guard(name.Condition))
			x.taskSpawns.Add(x.table, spawn{phaseIndex, keyPrefix + name.Value}, x.scope.runIndex, path)
		}
	}
	return err
}

func (x *explorer) recordScratchKey(table, key string) {
	x.recordKey(key)
	if x.mode == imageMode && !slices.Contains(x.usedTables, table) {
		x.usedTables = append(x.usedTables, table)
	}
}

func (x *explorer) takeUsedTables() (tables []string) {
	tables, x.usedTables = x.usedTables, nil
	return tables
}

var absent = branch.NewConstant(false)

func (x *explorer) getSetMember(table, key string) *branch.Register[bool] {
	x.recordScratchKey(table, key)
	register := x.sets[scratchKey{table, key}]
	if register == nil {
		register = &branch.Register[bool]{Committed: absent}
		x.sets[scratchKey{table, key}] = register
	}
	return register
}

func (x *explorer) getScratchMaximum(table, key string) *branch.Maximum {
	x.recordScratchKey(table, key)
	maximum := x.maxima[scratchKey{table, key}]
	if maximum == nil {
		maximum = new(branch.Maximum)
		x.maxima[scratchKey{table, key}] = maximum
	}
	return maximum
}

func (x *explorer) Insert(table, key string) {
	x.rules.CheckScratchWrite()
	x.beginWrite()
	x.getSetMember(table, key).Set(x.engine, true)
}

func (x *explorer) Contains(table, key string) bool { return x.getSetMember(table, key).Get(x.engine) }

func (x *explorer) RaiseMaximum(table, key string, value int64) {
	x.rules.CheckScratchWrite()
	x.beginWrite()
	x.getScratchMaximum(table, key).Raise(x.engine, value)
}

func (x *explorer) GetMaximum(table, key string) int64 {
	return x.getScratchMaximum(table, key).Get(x.engine)
}

func (x *explorer) HasExecutedAny(events ...int32) bool {
	hasExecuted := x.branchOnEvents(events)
	if x.scope.template != nil {
		x.scope.template.recordEvents(events, hasExecuted)
	}
	return hasExecuted
}

func (x *explorer) branchOnEvents(events []int32) bool {
	x.rules.CheckCutQuery()
	if x.hasExecuted != nil {
		return slices.ContainsFunc(events, x.hasExecuted)
	}
	getLiteral := func(event int32) guard.Guard { return x.table.NewLiteral(x.table.GetGraph().GetEventNode(event)) }
	if len(events) == 1 {
		return x.engine.BranchOnCondition(getLiteral(events[0]))
	}
	// Consecutive sectors ask about the same syncs.
	if latest := &x.latestEvents; len(events) == 0 || !slices.Equal(events, latest.events) {
		var buffer [8]guard.Guard
		literals := buffer[:0]
		for _, event := range events {
			literals = append(literals, getLiteral(event))
		}
		latest.events, latest.anyExecuted = append(latest.events[:0], events...), x.table.Or(literals...)
	}
	return x.engine.BranchOnCondition(x.latestEvents.anyExecuted)
}

// eventList is a list of events with the guard that the cut has one of them.
type eventList struct {
	events      []int32
	anyExecuted guard.Guard
}
