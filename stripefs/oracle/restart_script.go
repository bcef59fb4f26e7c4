package oracle

import (
	"errors"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// restartPhase runs the script's restart function.
const restartPhase = "oracle-restart"

func (h *history) buildRestartPhase(loaded *workload.Script) task.Phase {
	run := func(context task.Context, _ string) error {
		session := stripefs.NewSession(h.newLocalRank(context))
		return describeRestartError(loaded.RunRestart(session, new(h.newView(context))))
	}
	return task.Phase{Name: restartPhase, Layer: task.Application, AllowsWrites: true, IsPrerequisite: true, Keys: []string{""}, Run: run}
}

func describeRestartError(err error) error {
	_, isLimit := errors.AsType[*task.LimitError](err)
	if _, isFailure := errors.AsType[*task.Failure](err); err == nil || isLimit || isFailure {
		return err
	}
	return &task.Failure{Damage: damageRestartFailed, Message: err.Error()}
}

// buildScriptScenario crashes the script's restart function. oracle runs it again, and then check.
func (h *history) buildScriptScenario(loaded *workload.Script, oracle []task.Phase) task.Scenario {
	run := func(recovered task.Restart) (*trace.Trace, error) {
		t, err := (&restartedCluster{history: h, Restart: recovered}).recordJob(record.Job{RankCount: 1, Run: func(rank record.Rank) error {
			return describeRestartError(loaded.RunRestart(stripefs.NewSession(rank), nil))
		}})
		if err == nil {
			t.Workload = h.trace.Workload
		}
		return t, err
	}
	return task.Scenario{
		Name: workload.RestartName, Layer: task.Application, FollowsCalls: true, Run: run, KeepsFirstCut: true,
		BuildOracle: func(*trace.Trace, task.Restart) ([]task.Phase, error) { return oracle, nil },
	}
}
