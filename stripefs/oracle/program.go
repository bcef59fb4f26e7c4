// Package oracle judges a recovered stripefs cluster against the calls that its clients made.
//
// It has three layers: the file system's contract, the checkpoint library's contract and the
// script's check function. What is legal is computed from Trace.Calls and happens-before alone, and
// what was recovered is read through the real client.
//
// The class engine repeats a task once per distinct sequence of results. Tasks therefore read one
// entry, size or sector first, and then ask about the few events that would make that value illegal.
package oracle

import (
	"errors"
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// BuildProgram is BuildIndexedProgram for a trace that has no index yet.
func BuildProgram(t *trace.Trace, contractName string) (task.Program, error) {
	indexed, err := trace.IndexTrace(t)
	if err != nil {
		return task.Program{}, err
	}
	return BuildIndexedProgram(indexed, contractName)
}

// BuildIndexedProgram returns the recovery of stripefs followed by the oracles for t. contractName is
// commit, close, strict or causal; the empty string means commit. The program is safe for
// concurrent use.
func BuildIndexedProgram(t trace.Indexed, contractName string) (task.Program, error) {
	selected, err := parseContract(contractName)
	if err != nil {
		return task.Program{}, err
	}
	if len(t.Servers) != stripefs.ServerCount {
		return task.Program{}, errors.New("the trace was not recorded on stripefs: it has a different number of servers")
	}
	if loss := t.FindFaultMark(trace.ServerLoss); loss != trace.None {
		return buildLostServerProgram(t, int(t.Events[loss].Process))
	}
	if t.FindFault() != trace.None || t.FindFaultMark(trace.NextJob) != trace.None {
		return buildFaultProgram(t, selected)
	}
	h, err := buildHistory(t, selected)
	if err != nil {
		return task.Program{}, err
	}
	application, err := h.buildScriptProgram()
	if err != nil {
		return task.Program{}, err
	}
	directories, recoveryScenarios := h.indexCheckpoints(), []task.Scenario{h.buildRecoveryScenario()}
	commitScenarios := slices.Concat(
		h.buildFileScenarios(), h.buildStartupScenarios(), h.buildSyncRangeScenarios(), h.buildCheckpointScenarios(directories),
	)
	if selected != commitContract {
		promised, err := buildHistory(t, commitContract)
		if err != nil {
			return task.Program{}, err
		}
		recovery := promised.buildRecoveryScenario()
		recovery.Name = "recover-commit"
		commitScenarios = append(commitScenarios, recovery)
		for index := range commitScenarios {
			commitScenarios[index].HasWeakerContract = true
		}
	}
	return task.Program{
		Recovery: stripefs.GetRecoveryProgram().Recovery,
		Oracle: slices.Concat(
			h.buildFileSystemPhases(),
			h.buildResolutionPhases(),
			h.buildWrongResultPhases(),
			h.buildCheckpointPhases(directories),
			application.Oracle,
			[]task.Phase{h.buildNewFilePhase()},
		),
		BuildContinuedOracle: application.BuildContinuedOracle,
		SelectRanks:          application.SelectRanks,
		Scenarios:            slices.Concat(recoveryScenarios, commitScenarios, application.Scenarios),
	}, nil
}

// buildFaultProgram is BuildIndexedProgram for an execution of the search for faults. It has no scenarios: the crash is
// already its second failure.
func buildFaultProgram(t trace.Indexed, selected contract) (program task.Program, err error) {
	if selected == causalContract { // It does not define the order of failed calls.
		selected = commitContract
	}
	program.Recovery = stripefs.GetRecoveryProgram().Recovery
	// Only a crash can show a call that has been undone. The running servers must not.
	h, running, rootID := newHistory(t, selected), newHistory(t, selected), uint64(stripefs.RootID)
	h.resolveFailedCalls(rootID, true)
	running.resolveFailedCalls(rootID, false)
	err = errors.Join(h.indexCalls(rootID), running.indexCalls(rootID))
	if wrong, isWrong := errors.AsType[identityError](err); isWrong {
		failure := &task.Failure{Damage: damageWrongIdentity, File: wrong.call.Path, Message: wrong.Error()}
		program.Oracle = []task.Phase{newFailingPhase(wrong.call.End, failure)}
		return program, nil
	}
	application, err := h.buildScriptProgram()
	program.Oracle = slices.Concat(
		h.buildFileSystemPhases(), []task.Phase{running.buildObservationPhase()}, h.buildWrongResultPhases(),
		h.buildCheckpointPhases(h.indexCheckpoints()), application.Oracle, []task.Phase{h.buildNewFilePhase()},
	)
	return program, err
}

func (h *history) buildFileSystemPhases() []task.Phase {
	return slices.Concat([]task.Phase{h.buildStartPhase()}, h.buildContractPhases(), []task.Phase{h.buildSpacePhase()})
}
