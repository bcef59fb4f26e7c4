package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// A disk call costs as much as the transfer of diskCallBytes, and bytesPerCost take one unit of audit.Cost.
const diskCallBytes, bytesPerCost = 1000, 3000

// listApplicationPhases returns the oracle phases above the file system layer, and the earlier ones that write to the disks.
func listApplicationPhases(oracle []task.Phase) []task.Phase {
	isFilesystem := func(phase task.Phase) bool { return phase.Layer.GetIndex() <= 0 }
	phases := slices.DeleteFunc(slices.Clone(oracle), func(phase task.Phase) bool { return isFilesystem(phase) && !phase.AllowsWrites })
	for len(phases) > 0 && isFilesystem(phases[len(phases)-1]) {
		phases = phases[:len(phases)-1]
	}
	return phases
}

// replayApplication runs recovery and the oracles above the file system layer on the image of each pair. It returns no
// verdict if there is no such oracle.
func (r *Runner) replayApplication(pairs []persistence.Set) (verdicts []protocol.ApplicationVerdict) {
	var cost, byteCount int64
	program := task.Program{Recovery: slices.Clone(r.program.Recovery), Oracle: listApplicationPhases(r.program.Oracle)}
	if len(program.Oracle) == 0 {
		return nil
	}
	for _, phases := range [][]task.Phase{program.Recovery, program.Oracle} {
		for index, phase := range phases {
			phases[index].Run = func(context task.Context, key string) error {
				if cost++; phase.RunReference == nil {
					return phase.Run(context, key)
				}
				taskCost, err := phase.RunReference(context, key)
				cost += taskCost
				return err
			}
		}
	}
	for _, pair := range pairs {
		cost, byteCount = 0, 0
		disks := r.builder.Build(pair).GetDisks()
		for index, inner := range disks {
			disks[index] = &disk.Observed{Inner: inner, Observe: func(call disk.Call) { byteCount += diskCallBytes + int64(call.Length) }}
		}
		failures, limits := task.RunProgram(program, disks, newCutPredicate(r.graph, pair))
		verdicts = append(verdicts, protocol.ApplicationVerdict{
			HasFailure: len(failures) > 0, HasLimit: len(limits) > 0, Cost: cost + byteCount/bytesPerCost,
		})
	}
	return verdicts
}
