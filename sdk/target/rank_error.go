package target

import (
	"cmp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// unrecordedScheduleReason makes the last states of an execution unexplorable, in place of those of trace.Execution.Errors.
const unrecordedScheduleReason = "other schedules or placements have no verdict"

// addRankErrorPhases returns program with phases that keep a workload from passing if one of its schedules ends with an error.
func addRankErrorPhases(program task.Program, t *Trace) task.Program {
	var phases []task.Phase
	// A later error may be a consequence of the first.
	if index := slices.IndexFunc(t.Events, func(event trace.Event) bool { return event.IsRankError() }); index >= 0 {
		failAfterError := func(context task.Context, _ string) error {
			if !context.HasExecutedAny(int32(index)) {
				return nil
			}
			_, path, _ := strings.Cut(t.Events[index].Name, " ")
			return &task.Failure{Damage: finding.DamageRankError, File: path, Message: string(t.Events[index].Data)}
		}
		phases = append(phases, task.Phase{Name: "rank-error", Layer: task.Application, Keys: []string{""}, Run: failAfterError})
	}
	if index := t.FindFaultMark(trace.FaultConsequence); index != trace.None {
		failAfterMark := func(context task.Context, _ string) error {
			if !context.HasExecutedAny(index) {
				return nil
			}
			return &task.Failure{Damage: t.Events[index].Path, Message: string(t.Events[index].Data)}
		}
		layers := map[string]task.Layer{trace.ProgramBugDamage: task.Application, trace.RestoreDamage: task.Checkpoint}
		layer := cmp.Or(layers[t.Events[index].Path], task.Filesystem)
		phases = append(phases, task.Phase{Name: "fault-consequence", Layer: layer, Keys: []string{""}, Run: failAfterMark})
	}
	if messages := t.Execution.Errors; len(messages) > 0 {
		limitLastStates := func(context task.Context, _ string) error {
			if len(t.Events) > 0 && !context.HasExecutedAny(int32(len(t.Events)-1)) {
				return nil
			}
			return &task.LimitError{Reason: unrecordedScheduleReason, Source: slices.Min(messages)}
		}
		phases = append(phases, task.Phase{Name: "unrecorded-schedules", Layer: task.Application, Keys: []string{""}, Run: limitLastStates})
	}
	program.Oracle = append(phases, program.Oracle...)
	if t.FindFault() != trace.None { // A fault may keep the ranks from reaching what the check tests.
		for index := range program.Oracle {
			program.Oracle[index].Validate = nil
		}
	}
	return program
}
