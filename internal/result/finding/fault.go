package finding

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// faultCause is the cause of the failures of an execution with a fault. The workload passes without it.
type faultCause struct {
	// condition is part of the ID, so it names no line, path or server index.
	condition, description, fix string
	// assumption excludes the execution, or is assumption.None.
	assumption string
}

// findFault returns nil unless t has a fault. A layer above the file system sees only the call that has failed.
func findFault(t *trace.Trace, layer task.Layer) *faultCause {
	index := t.FindFault()
	if index == trace.None {
		return nil
	}
	event := &t.Events[index]
	cause := &faultCause{description: string(event.Data), assumption: assumption.None}
	switch failed := findFailedCall(t, index); {
	case event.Name == trace.ServerLoss:
		cause.condition = "a server is lost in the crash"
		cause.fix = "Change and sync every copy before the call returns, and let recovery and reads use any one of them."
	case event.Name == trace.RankKill:
		cause.condition = "a rank is killed"
		if call := getEventCall(t, index); call != nil && layer == task.Filesystem {
			cause.condition += " in " + strings.TrimPrefix(call.Name, trace.FailedPrefix)
		}
		cause.fix = "Make the other clients complete or undo what the killed rank has begun, and report no success that depends on it."
	case event.Name == trace.DiskError && event.Path != "" && layer == task.Application:
		name, readPath, _ := strings.Cut(event.Path, " ")
		cause.condition, cause.assumption = name+" fails", describeSuccess(t, &trace.Call{Name: name, Path: readPath})
		cause.fix = fmt.Sprintf("Handle the error of the %s of %s. It does not show that the file is missing or damaged.", name, readPath)
	case failed != nil && layer != task.Filesystem:
		name := strings.TrimPrefix(failed.Name, trace.FailedPrefix)
		function, source := describeSite(t, failed.Site)
		cause.condition = fmt.Sprintf("%s fails in %s", name, function)
		cause.fix = fmt.Sprintf("Handle the error of the %s at %s. The call may have taken effect in whole, in part or not at all.", name, source)
		if layer == task.Application && path.IsAbs(failed.Path) && isFailedByFault(t, index, failed) {
			cause.assumption = describeSuccess(t, failed)
		}
	case event.Name == trace.DiskError:
		name, _, _ := strings.Cut(cause.description, " ")
		function, source := describeSite(t, event.Site)
		cause.condition = fmt.Sprintf("a disk %s fails in %s", name, function)
		cause.fix = fmt.Sprintf("Pass on the error of the %s at %s, and keep the server's state valid for a later attempt.", name, source)
	default:
		cause.condition = fmt.Sprintf("a %s server restarts", strings.TrimRight(t.Processes[event.Process], "0123456789-_"))
		cause.fix = "Make each later sync resend what the server has lost, or fail. Make resent requests idempotent, and repair at the start."
	}
	return cause
}

// isFailedByFault reports whether the error of failed is due to the event with the index fault. A call with ordinary errors,
// such as EEXIST, must contain the fault. A valid fsync or write has one only if its file has been removed.
func isFailedByFault(t *trace.Trace, fault int32, failed *trace.Call) bool {
	if getEventCall(t, fault) == failed {
		return true
	}
	removesFile := func(call trace.Call) bool {
		isSameFile := func(id uint64) bool { return id != 0 && (id == failed.FileID || failed.FileID == 0) }
		isUnlink := strings.TrimPrefix(call.Name, trace.FailedPrefix) == "unlink"
		return call.Begin < failed.End && (isSameFile(call.ReplacedID) || isUnlink && (call.FileID == 0 || isSameFile(call.FileID)))
	}
	name := strings.TrimPrefix(failed.Name, trace.FailedPrefix)
	return (name == "fsync" || name == "write") && !slices.ContainsFunc(t.Calls, removesFile)
}

// describeSuccess returns the assumption that no fault makes the calls with the name and the path of failed fail.
func describeSuccess(t *trace.Trace, failed *trace.Call) string {
	getPattern := GetStablePath
	if sourcetext.IsRecordingOfRun(t) {
		getPattern = assumption.EscapeLiteral
	}
	call := assumption.Operation{Call: strings.TrimPrefix(failed.Name, trace.FailedPrefix), Path: getPattern(cmp.Or(failed.NewPath, failed.Path))}
	return assumption.Assumption{First: call, Relation: assumption.DoesNotFail}.String()
}

// findFailedCall returns the first call that fails after the event with the index start, or nil.
func findFailedCall(t *trace.Trace, start int32) *trace.Call {
	for index := start; int(index) < len(t.Events); index++ {
		if call := getEventCall(t, index); t.Events[index].Op == trace.CallEnd && call.HasFailed() {
			return call
		}
	}
	return nil
}

func (c *faultCause) replaceCause(found *report.Finding) {
	found.Title, found.Fault, found.Fix = found.Damage+" if "+c.condition, c.description, c.fix
	found.Assumptions = []string{c.assumption}
}
