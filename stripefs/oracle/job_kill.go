package oracle

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/sdk/check"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// buildJobKillScenario returns the scenario that repeats the calls before a kill of the job on new servers, and runs restart on those
// without a sync or a recovery. scriptRestart is that of buildScriptScenario for all ranks.
func (h *history) buildJobKillScenario(loaded *workload.Script, scriptRestart task.Scenario) task.Scenario {
	restart, placement := h.describeRestart(loaded), record.RepeatPlacement(stripefs.GetPlacement(), h.trace)
	buildRun := func(placement record.RestartPlacement) func(task.Restart) (*trace.Trace, error) {
		return func(recovered task.Restart) (*trace.Trace, error) {
			return h.recordJobKill(recovered, restart, placement)
		}
	}
	return task.Scenario{
		Name: "restart-after-job-kill", Layer: task.Application, FollowsJobKill: true, KeepsFirstCut: true,
		Run: buildRun(placement), BuildOracle: scriptRestart.BuildOracle,
		ListPlacements: func(recorded *trace.Trace) (runs []func(task.Restart) (*trace.Trace, error)) {
			restarted := *recorded
			isKill := func(call trace.Call) bool { return call.Name == "mark" && call.Path == task.JobKillLabel }
			restarted.Calls = recorded.Calls[slices.IndexFunc(recorded.Calls, isKill):]
			for _, further := range record.ListRestartPlacements(stripefs.GetPlacement(), &restarted, false) {
				runs = append(runs, buildRun(placement.Override(further)))
			}
			return runs
		},
	}
}

func (h *history) recordJobKill(recovered task.Restart, restart check.Restart, placement record.RestartPlacement) (*trace.Trace, error) {
	// A trace does not store layouts. A file that the job has removed gets the default one.
	files := newSnapshot()
	root := stripefs.Entry{Kind: disk.Directory, ID: stripefs.RootID}
	if err := files.addDirectory(stripefs.NewLocalClient(recovered), "/", root); err != nil {
		return nil, err
	}
	getLayout := func(fileID uint64) stripefs.Layout {
		return cmp.Or(files.entries[files.paths[fileID]].Layout, stripefs.GetDefaultLayout())
	}
	var err error
	cluster := &restartedCluster{history: h, Restart: recovered}
	if cluster.Disks, err = record.NewEmptyDisks(h.trace.Servers); err != nil {
		return nil, err
	}
	setupCalls, runCalls := h.listCallsBeforeKill(recovered.HasExecuted)
	var checksums []trace.Checksum
	t, err := cluster.recordJob(record.Job{
		RankCount: 1, RestartPlacement: placement,
		Setup: func(rank record.Rank) error {
			repeater := workload.NewCallRepeater(rank, h.trace, getLayout)
			return cmp.Or(repeater.RepeatCalls(setupCalls), repeater.SyncSessions())
		},
		Run: func(rank record.Rank) error {
			if err := workload.NewCallRepeater(rank, h.trace, getLayout).RepeatCalls(runCalls); err != nil {
				return &task.LimitError{Reason: "the calls before a kill of the job have other results one at a time", Source: workload.RestartName}
			}
			session := stripefs.NewSession(rank)
			session.Mark(task.JobKillLabel)
			err := workload.RunRestart(restart.Function, restart.ArgumentLists, session, nil, &checksums, nil)
			return attributeToScript(describeRestartError(err), restart.Function)
		},
	})
	if err == nil {
		t.Workload = h.trace.Workload
		t.Checksums = checksums
	}
	return t, err
}

// listCallsBeforeKill returns the calls that have returned or changed a disk in a cut, in the order of their effects.
func (h *history) listCallsBeforeKill(hasExecuted func(event int32) bool) (setupCalls, runCalls []*trace.Call) {
	t := h.trace
	lastChanges, hasChanged := map[*trace.Call]int32{}, map[*trace.Call]bool{}
	for index := range int32(len(t.Events)) {
		if event := &t.Events[index]; event.Call != trace.None && event.Op.IsDiskCall() && !event.Op.IsSync() && index < t.Calls[event.Call].End {
			call := &t.Calls[event.Call]
			lastChanges[call] = index
			hasChanged[call] = hasChanged[call] || hasExecuted(index)
		}
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Begin == trace.None {
			setupCalls = append(setupCalls, call)
		} else if hasChanged[call] || hasExecuted(call.End) {
			runCalls = append(runCalls, call)
		}
	}
	slices.SortFunc(runCalls, func(a, b *trace.Call) int {
		return cmp.Compare(cmp.Or(lastChanges[a], a.End), cmp.Or(lastChanges[b], b.End))
	})
	return setupCalls, runCalls
}
