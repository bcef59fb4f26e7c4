package oracle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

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

// describeRestart returns the script's restart function. See check.Restart for changePhase.
func (h *history) describeRestart(loaded *workload.Script, changePhase string) check.Restart {
	function, argumentLists := loaded.GetFunction(workload.RestartName), loaded.ListRestartArguments()
	interpret := func(view fsview.View) error {
		var rank record.Rank = h.newLocalRank(view.Context)
		if changePhase != "" {
			rank = &classifyingRank{Rank: rank, spawnChange: func(key string) { view.Context.Spawn(changePhase, key) }}
		}
		return describeRestartError(workload.RunRestart(function, argumentLists, stripefs.NewSession(rank), &view, nil))
	}
	return check.Restart{
		Function: function, ArgumentLists: argumentLists,
		Interpret: interpret, AcceptsCreate: workload.AcceptsCreate, SaveCheckpoint: saveSimulatedCheckpoint, ChangePhase: changePhase,
		ListsArguments: h.replacement == nil, // On a relaxed graph, each key would get its own schedules.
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

// classifyingRank reports each change or sync by its call site and path, together with those of the one before it.
// It omits a sync that is the first of these calls.
type classifyingRank struct {
	record.Rank
	spawnChange  func(key string)
	site         record.Site
	previousCall string
}

func (r *classifyingRank) BeginCall(_ string, site record.Site) { r.site = site }

func (r *classifyingRank) EndCall(call record.Call, isSuccessful bool) {
	if !isSuccessful || call.Name == "open" || call.Name == "close" || call.Name == "read" {
		return
	}
	current := fmt.Sprint(r.site, call.Name, strings.FieldsFunc(call.Path, unicode.IsDigit))
	if call.Name != "fsync" && call.Name != "fsync_dir" || r.previousCall != "" {
		r.spawnChange(r.previousCall + "\x00" + current)
	}
	r.previousCall = current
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
	describeGroup := func(changePhase string) check.Restart {
		restart := h.describeRestart(loaded, changePhase)
		if restart.Group = group; group != nil {
			return application.DivideRestart(restart)
		}
		return restart
	}
	buildPhases := func(changePhase string) []task.Phase {
		return append([]task.Phase{h.buildStartPhase()}, application.GetPhasesWithRestart(describeGroup(changePhase))...)
	}
	restart := describeGroup("")
	if all := restart.ArgumentLists; group != nil {
		restart.ArgumentLists = nil
		for rank, arguments := range all {
			if slices.Contains(ranks, rank) {
				restart.ArgumentLists = append(restart.ArgumentLists, arguments)
			}
		}
	}
	oracle := buildPhases("")
	buildRun := func(placement record.RestartPlacement) func(task.Restart) (*trace.Trace, error) {
		return func(recovered task.Restart) (*trace.Trace, error) {
			var checksums []trace.Checksum
			job := record.Job{RankCount: 1, RestartPlacement: placement, Run: func(rank record.Rank) error {
				return describeRestartError(workload.RunRestart(restart.Function, restart.ArgumentLists, stripefs.NewSession(rank), nil, &checksums))
			}}
			t, err := (&restartedCluster{history: h, Restart: recovered}).recordJob(job)
			if err == nil {
				t.Workload, t.Checksums = h.trace.Workload, checksums
			}
			return t, err
		}
	}
	return oracle, task.Scenario{
		Name: workload.RestartName, Layer: task.Application, Run: buildRun(record.RestartPlacement{}), KeepsFirstCut: true,
		ListPlacements: func(recorded *trace.Trace) (runs []func(task.Restart) (*trace.Trace, error)) {
			for _, placement := range stripefs.GetPlacement().ListRestartPlacements(recorded, h.trace.Execution.Index == 0) {
				runs = append(runs, buildRun(placement))
			}
			return runs
		},
		BuildClassifier: func(changePhase string) []task.Phase { return buildPhases(changePhase)[:2] },
		BuildOracle: func(second *trace.Trace, _ task.Restart) ([]task.Phase, error) {
			// A first trace of an earlier version lacks the checksums of setup and run.
			if !h.trace.IsVersion1 && !h.trace.IsVersion2 {
				application.AddComputedSums(second.Checksums)
			}
			return oracle, nil
		},
	}
}
