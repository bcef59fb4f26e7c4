package oracle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/check"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// describeRestart returns the script's restart function.
func (h *history) describeRestart(loaded *workload.Script) check.Restart {
	function, argumentLists := loaded.GetFunction(workload.RestartName), loaded.ListRestartArguments()
	interpret := func(view fsview.View, observeResult func(starlark.Value)) error {
		return h.useTemporarySession(view.Context, func(session *stripefs.Session) error {
			return describeRestartError(workload.RunRestart(function, argumentLists, session, &view, nil, observeResult))
		})
	}
	// A restart that names a changing method is not started, because each of its branches could end at that call. That gives no pass.
	namesChangingMethod := loaded.MayUseName(workload.RestartName, workload.ChangingMethodNames...)
	interpretReadOnly := func(view fsview.View, observeResult func(starlark.Value)) error {
		if namesChangingMethod {
			return &task.LimitError{Reason: fsview.NeedsServersReason}
		}
		return describeRestartError(workload.RunReadOnlyRestart(function, argumentLists, view, observeResult))
	}
	return check.Restart{
		Function: function, ArgumentLists: argumentLists, InterpretReadOnly: interpretReadOnly,
		Interpret: interpret, ValidateCreate: workload.ValidateCreate, SaveCheckpoint: saveSimulatedCheckpoint,
	}
}

// saveSimulatedCheckpoint is check.Restart.SaveCheckpoint.
func saveSimulatedCheckpoint(simulate fsview.Simulator, positional starlark.Tuple, keywords []starlark.Tuple) error {
	rank, needsServers := new(localRank), false
	rank.StartServer = func(int) (wire.Handler, error) {
		needsServers = true
		return nil, errors.ErrUnsupported
	}
	err := workload.SaveCheckpoint(stripefs.NewSimulatedSession(rank, simulate), positional, keywords)
	if needsServers {
		return errors.ErrUnsupported
	}
	return err
}

func describeRestartError(err error) error {
	_, isLimit := errors.AsType[*task.LimitError](err)
	if _, isFailure := errors.AsType[*task.Failure](err); err == nil || isLimit || isFailure {
		return err
	}
	return &task.Failure{
		Damage: check.DamageRestartFailed, Message: err.Error(), IsInterpreterError: script.IsInterpreterError(err),
	}
}

// buildScriptScenario returns the phases that run restart and check, and the scenario that crashes restart before them.
// group is nil, or that of ranks.
func (h *history) buildScriptScenario(
	loaded *workload.Script, application *check.Check, group *check.RankGroup, ranks []int,
) ([]task.Phase, task.Scenario) {
	restart := h.describeRestart(loaded)
	if restart.Group = group; group != nil {
		restart = application.DivideRestart(restart)
	}
	oracle := append([]task.Phase{h.buildStartPhase()}, application.GetPhasesWithRestart(restart)...)
	if all := restart.ArgumentLists; group != nil {
		restart.ArgumentLists = nil
		for rank, arguments := range all {
			if slices.Contains(ranks, rank) {
				restart.ArgumentLists = append(restart.ArgumentLists, arguments)
			}
		}
	}
	buildRun := func(placement record.RestartPlacement) func(task.Restart) (*trace.Trace, error) {
		return func(recovered task.Restart) (*trace.Trace, error) {
			return (&restartedCluster{history: h, Restart: recovered}).recordScriptRestart(restart, placement)
		}
	}
	return oracle, task.Scenario{
		Name: workload.RestartName, Layer: task.Application, Run: buildRun(record.RestartPlacement{}), KeepsFirstCut: true,
		ListPlacements: func(recorded *trace.Trace) (runs []func(task.Restart) (*trace.Trace, error)) {
			for _, placement := range record.ListRestartPlacements(stripefs.GetPlacement(), recorded, true) {
				runs = append(runs, buildRun(placement))
			}
			return runs
		},
		IsScriptRestart: true,
		BuildOracle: func(second *trace.Trace, _ task.Restart) ([]task.Phase, error) {
			// A first trace of an earlier version lacks the checksums of setup and run.
			if !h.trace.IsVersion1 && !h.trace.IsVersion2 {
				application.AddComputedSums(second.Checksums)
			}
			return oracle, nil
		},
	}
}

func (c *restartedCluster) recordScriptRestart(restart check.Restart, placement record.RestartPlacement) (*trace.Trace, error) {
	var checksums []trace.Checksum
	t, err := c.recordJob(record.Job{RankCount: 1, RestartPlacement: placement, Run: func(rank record.Rank) error {
		err := workload.RunRestart(restart.Function, restart.ArgumentLists, stripefs.NewSession(rank), nil, &checksums, nil)
		return attributeToScript(describeRestartError(err), restart.Function)
	}})
	if err == nil {
		t.Workload, t.Checksums = c.trace.Workload, checksums
	}
	return t, err
}

// buildDeviationScenario returns scenario, which is that of buildScriptScenario for all ranks, on the production servers.
func (h *history) buildDeviationScenario(loaded *workload.Script, scenario task.Scenario) task.Scenario {
	scenario.Name, scenario.ListPlacements = "restart-production", nil
	scenario.IsScriptRestart, scenario.FollowsDeviation = false, true
	scenario.Run = func(recovered task.Restart) (*trace.Trace, error) {
		cluster := &restartedCluster{history: h, Restart: recovered, hasProductionServers: true}
		return cluster.recordScriptRestart(h.describeRestart(loaded), record.RestartPlacement{})
	}
	return scenario
}

// attributeToScript gives a failure in err the site of function, unless it has one.
func attributeToScript(err error, function *starlark.Function) error {
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure && failure.Site == (trace.Site{}) {
		position := function.Position()
		failure.Site = trace.Site{Function: function.Name(), File: position.Filename(), Line: int(position.Line)}
	}
	return err
}

// ordinaryRefusals depend only on the names and handles, as the model of the file system knows them.
var ordinaryRefusals = []syscall.Errno{
	syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.ENOTDIR, syscall.EISDIR, syscall.ESTALE, syscall.EBADF,
}

// buildRestartCheckScenario runs restart and check on the build. io.attempt hides a call that the build refuses and the model
// accepts, so only check can show its absence. After ordinaryRefusals alone the model may be wrong instead, so a failure is a limit.
func (h *history) buildRestartCheckScenario(loaded *workload.Script, application *check.Check) task.Scenario {
	const name = "restart-check"
	run := func(recovered task.Restart) (*trace.Trace, error) {
		restart, refusal := h.describeRestart(loaded), ""
		observeRefusal := func(text string) {
			if !slices.ContainsFunc(ordinaryRefusals, func(errno syscall.Errno) bool { return text == errno.Error() }) {
				refusal = cmp.Or(refusal, text)
			}
		}
		restart.Interpret = func(view fsview.View, _ func(starlark.Value)) error {
			return h.useTemporarySession(view.Context, func(session *stripefs.Session) error {
				return describeRestartError(workload.RunObservedRestart(restart.Function, restart.ArgumentLists, session, &view, observeRefusal))
			})
		}
		oracle := append([]task.Phase{h.buildStartPhase()}, application.GetPhasesWithRestart(restart)...)
		failures, _ := task.RunProgram(task.Program{Oracle: oracle}, recovered.Disks, recovered.HasExecuted)
		index := slices.IndexFunc(failures, func(failure task.Failure) bool { return failure.Layer == task.Application && !failure.IsSampled })
		switch {
		case index < 0:
			return new(trace.Trace), nil
		case refusal == "":
			return nil, &task.LimitError{Reason: "check passes after restart on the model, but fails after restart on the build", Source: name}
		}
		failures[index].Message += fmt.Sprintf(", after io.attempt in restart has returned %q", refusal)
		return nil, attributeToScript(&failures[index], restart.Function)
	}
	return task.Scenario{Name: name, Layer: task.Application, MakesScriptCalls: true, Run: run}
}
