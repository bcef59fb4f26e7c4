package analysis

import (
	"fmt"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
)

// hasChangesHash reports whether recorded is the first execution of a script, or of a program that a script checks.
func hasChangesHash(recorded *trace.Trace) bool {
	isCheckedByScript := !recorded.HasCheckerProgram() && recorded.System.ProgramPath == ""
	return recorded.Execution.Index == 0 && (isCheckedByScript || sourcetext.IsRecordingOfRun(recorded))
}

// formatTracedChanges is formatChanges for a traced program. It has the initial files too, because a narrower directory
// can hide a finding, and one order for all processes, because a further command changes their numbers.
func formatTracedChanges(recorded *trace.Trace) (changes []byte, syncCount int) {
	for index := range recorded.Calls {
		switch call := &recorded.Calls[index]; {
		case call.Parent != trace.None, call.Name == "open", call.Name == "close", call.Name == "read":
		case call.Name == "fsync", call.Name == "fsync_dir", call.Name == "sync_range":
			syncCount++
		default:
			changes = fmt.Appendln(changes, call.Begin == trace.None, call.Name, call.Path, call.NewPath, call.Offset, digest.HashBytes(call.Data))
		}
	}
	if len(recorded.Calls) > 0 {
		return changes, syncCount
	}
	for phase, events := range [][]trace.Event{recorded.Setup, recorded.Events} {
		for index := range events {
			switch event := &events[index]; {
			case event.Op.IsSync():
				syncCount++
			case event.Op.IsDiskCall(), event.Op == trace.Mark:
				changes = fmt.Appendln(
					changes, phase, event.Process, event.Op, event.Path, event.NewPath, event.Name, event.Offset, digest.HashBytes(event.Data))
			}
		}
	}
	return changes, syncCount
}
