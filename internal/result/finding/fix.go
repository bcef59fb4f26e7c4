package finding

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// formatFixes returns the changes that add all the missing constraints of one finding.
func formatFixes(orderings []ordering) string {
	var fixes []string
	for _, o := range orderings {
		if fix := formatFix(o); !slices.Contains(fixes, fix) {
			fixes = append(fixes, fix)
		}
	}
	return strings.Join(fixes, " ")
}

// formatFix returns the sync or the reordering that adds the missing constraint.
func formatFix(o ordering) string {
	if fix := formatLibraryFix(o); fix != "" {
		return fix
	}
	first, second := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	switch {
	case o.first.event == nil && o.second.event == nil:
		return "The failure needs no crash: it occurs on the initial and the final disks. Correct " + o.describeRestartCode() + " or the setup."
	case o.first.event == nil:
		return fmt.Sprintf("The initial disks fail until %s. Make recovery accept them, or move that call to the setup.", second)
	case o.second.event == nil && o.kind == report.Atomicity:
		return fmt.Sprintf(
			"The failure starts with %s and remains when nothing is lost, so no sync removes it. Correct that call or %s.",
			first,
			o.describeRestartCode(),
		)
	case o.kind == report.Atomicity && o.layer == task.Filesystem:
		return formatRecoveryFix(o)
	case o.kind == report.Atomicity:
		return formatAtomicityFix(o)
	}
	return formatSyncFix(o)
}

// describeRestartCode names the code of the layer that runs after a crash.
func (o ordering) describeRestartCode() string {
	switch o.layer {
	case task.Filesystem:
		return "recovery"
	case task.Checkpoint:
		return "the restore"
	}
	if o.runsRestart {
		return "`restart` or the check"
	}
	return "the check"
}

// formatSyncFix returns the fix of a missing order or durability.
func formatSyncFix(o ordering) string {
	first, deadline := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	if o.second.event != nil && o.second.event.Op == trace.CallEnd {
		deadline += " returns"
	}
	sync := o.first.describeSync(o.layer)
	if sync == "" && o.first.Server != "" && o.first.Call != "checkpoint" {
		// The client call of another target has no known sync, but its disk call has one.
		first, sync = o.first.describeSide(task.Filesystem), o.first.describeSync(task.Filesystem)
		o.isSequenced = o.isSequenced || o.first.call == o.second.call
	}
	if sync == "" {
		return fmt.Sprintf("Wait for %s to return before %s.", first, deadline)
	}
	if o.layer == task.Checkpoint && o.first.call != nil && o.first.call.Parent == trace.None {
		if o.librarySource != "" {
			sync += fmt.Sprintf(" in %s (%s),", o.libraryFunction, o.librarySource)
		}
		return fmt.Sprintf("Make the checkpoint library call %s before %s. It must not rely on the program to sync %s.", sync, deadline, first)
	}
	fix := fmt.Sprintf("Call %s after %s and before %s.", sync, first, deadline)
	switch {
	case o.isAcrossRanks():
		fix += " The two calls are on different ranks, so the second rank must make the sync, or wait for it at a barrier."
	case !o.isSequenced:
		fix += " The second call does not wait for the first, so reorder them too."
	}
	return fix
}

// FormatRestartFix is formatSyncFix for two calls of restart that no trace has. oldPath is the source if first is a rename.
func FormatRestartFix(first, second report.Operation, oldPath string) string {
	lost := side{Operation: first, event: &trace.Event{NewPath: first.Path}}
	lost.Path = cmp.Or(oldPath, first.Path)
	survivor := side{Operation: second, event: &trace.Event{}}
	return formatSyncFix(ordering{layer: task.Application, first: lost, second: survivor, isSequenced: true})
}

// formatRecoveryFix returns the fix of a file system operation that a crash can interrupt. Every
// operation has such intermediate states, so repairing them is the job of recovery.
func formatRecoveryFix(o ordering) string {
	first, second := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	if o.isWithinOneCall() {
		return fmt.Sprintf("Make recovery repair the disks after only part of %s.", first)
	}
	if o.first.event.Op == trace.CallEnd && o.second.Server == "" {
		// Neither side changes a disk: the return makes a promise, and the second call only relaxes it.
		return fmt.Sprintf("The failure starts when %s returns, although nothing is lost, and %s only hides it. "+
			"Make the first call store what it acknowledges, or make recovery keep that.", first, second)
	}
	return fmt.Sprintf("Make recovery repair the disks after %s and before %s. If it cannot tell what to repair, "+
		"sync an intent record before both.", first, second)
}

// formatAtomicityFix returns the fix of a program that a crash can interrupt.
func formatAtomicityFix(o ordering) string {
	if !o.isAcrossRanks() || o.isSequenced || GetPathPattern(o.first.Path) == GetPathPattern(o.second.Path) && o.first.Call != "rename" ||
		o.first.Source == o.second.Source {
		return formatPattern(o)
	}
	return fmt.Sprintf("Make %s durable%s, and let all ranks wait at a barrier after that and before %s.",
		o.second.describeSide(o.layer), o.second.formatSyncClause(o.layer), o.first.describeSide(o.layer))
}

func (o ordering) isAcrossRanks() bool {
	return o.layer != task.Filesystem && o.first.call != nil && o.second.call != nil && o.first.call.Rank != o.second.call.Rank
}

// describeSync returns the sync call that makes the operation durable, or "" if there is none.
func (s side) describeSync(layer task.Layer) string {
	name, oldPath, newPath, syncDirectory := s.Call, s.Path, s.getNewPath(), "fsync_dir on "
	switch {
	case s.isDiskLevel(layer):
		name, oldPath, newPath, syncDirectory = s.DiskCall, s.DiskPath, s.event.NewPath, "fsync on the directory "
	case s.hasDeclaredCall:
		return s.declaredSync
	case name == "create" && s.call != nil && !s.call.Created:
		name = "truncate"
	}
	switch name {
	case "write", "truncate", "setxattr":
		return "fsync on " + oldPath
	case "create", "mkdir", "unlink", "rmdir", "symlink":
		return syncDirectory + path.Dir(oldPath)
	case "link":
		return syncDirectory + path.Dir(newPath)
	case "rename":
		directories := []string{path.Dir(newPath)}
		if path.Dir(oldPath) != directories[0] {
			directories = append(directories, path.Dir(oldPath))
		}
		return syncDirectory + strings.Join(directories, " and on ")
	}
	return ""
}

func (s side) formatSyncClause(layer task.Layer) string {
	if sync := s.describeSync(layer); sync != "" {
		return " with " + sync
	}
	return ""
}
