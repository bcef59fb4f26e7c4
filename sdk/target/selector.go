package target

import (
	"lakemoor.example/crashcut/internal/class/selection"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// NewSelector returns a record.Job.NewSelector for a file system whose calls are those of scripts.
// buildClientPhases returns the oracle phases above task.Filesystem, reading the given file system instead of the
// servers' disks. The handle of a node there is its trace.Call.FileID in hexadecimal.
// They spawn into changePhase as those of task.Scenario.BuildClassifier do. isComplete is false if a phase is omitted.
func (d Definition) NewSelector(
	buildClientPhases func(t trace.Indexed, files fsview.FileSystem, changePhase string) (phases []task.Phase, isComplete bool),
) func(first *Trace) record.Selector {
	buildProgram := func(t trace.Indexed) (task.Program, error) {
		contract, _ := d.selectContract("") // The default is valid.
		return d.BuildProgram(t, contract)
	}
	return func(first *Trace) record.Selector {
		return selection.New(selection.Oracle{BuildProgram: buildProgram, BuildClientPhases: buildClientPhases}, first)
	}
}
