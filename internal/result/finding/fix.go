package finding

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const temporaryFileAdvice = "Write the new content to a temporary file, fsync it and rename it, or make the restart ignore an incomplete update."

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
	first, second := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	switch {
	case o.first.event == nil && o.second.event == nil:
		return "The failure needs no crash: it occurs on the initial and the final disks. Correct " + o.describeRestartCode() + " or the setup."
	case o.first.event == nil:
		return fmt.Sprintf("The initial disks fail until %s. Make recovery accept them, or move that call to the setup.", second)
	case o.second.event == nil && o.kind == report.Atomicity:
		return fmt.Sprintf("The failure starts with %s and remains when nothing is lost, so no sync removes it. Correct that call or %s.", first, o.describeRestartCode())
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
		return fmt.Sprintf("Make the checkpoint library call %s before %s. It must not rely on the program to sync %s.", sync, deadline, first)
	}
	fix := fmt.Sprintf("Call %s after %s and before %s.", sync, first, deadline)
	switch {
	case o.isAcrossRanks():
		fix += " The two calls are on different ranks, so a barrier must follow the sync."
	case !o.isSequenced:
		fix += " The second call does not wait for the first, so reorder them too."
	}
	return fix
}

// formatRecoveryFix returns the fix of a file system operation that a crash can interrupt. Every
// operation has such intermediate states, so repairing them is the job of recovery.
func formatRecoveryFix(o ordering) string {
	first, second := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	if o.isWithinOneCall() {
		return fmt.Sprintf("Make recovery repair the disks after only part of %s.", first)
	}
	fix := fmt.Sprintf("Make recovery repair the disks after %s and before %s.", first, second)
	if !o.isReorderable() {
		return fix
	}
	return fix + " If it cannot tell what to repair, swap the two calls or sync an intent record before them."
}

// formatAtomicityFix returns the fix of a program that a crash can interrupt.
func formatAtomicityFix(o ordering) string {
	first, second := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	switch {
	case o.isWithinOneCall():
		return fmt.Sprintf("Do not rely on %s being atomic. %s", first, temporaryFileAdvice)
	case o.first.Call == "unlink" && o.second.Call == "rename" && o.first.Path == o.second.getNewPath():
		return fmt.Sprintf("Delete %s: %s replaces that file atomically.", first, second)
	case !o.isReorderable():
		return fmt.Sprintf("A restart can see %s without %s. %s", first, second, temporaryFileAdvice)
	}
	fix := fmt.Sprintf("Move %s before %s and make it durable there%s.", second, first, o.second.formatSyncClause(o.layer))
	if o.isAcrossRanks() {
		fix += " The two calls are on different ranks, so a barrier must follow the sync."
	}
	return fix + " If the two cannot be reordered, commit both with one rename, or make the restart ignore an incomplete update."
}

func (o ordering) isAcrossRanks() bool {
	return o.layer != task.Filesystem && o.first.call != nil && o.second.call != nil && o.first.call.Rank != o.second.call.Rank
}

// isReorderable is false if the first call makes or clears the file that the second fills, or frees
// the name that the second takes.
func (o ordering) isReorderable() bool {
	name, isSameFile, isSameName := o.first.Call, false, o.first.Path == o.second.getNewPath()
	if o.first.isDiskLevel(o.layer) {
		isSameServer := o.first.Server == o.second.Server
		name, isSameFile = o.first.DiskCall, isSameServer && o.first.DiskPath == o.second.DiskPath
		isSameName = isSameServer && o.first.DiskPath == o.second.event.NewPath
	} else if o.first.call != nil && o.second.call != nil {
		isSameFile = o.first.call.FileID == o.second.call.FileID
	}
	switch name {
	case "create", "mkdir", "truncate":
		return !isSameFile
	case "rename":
		return !isSameName
	}
	return true
}

// describeSync returns the sync call that makes the operation durable, or "" if there is none.
func (s side) describeSync(layer task.Layer) string {
	name, oldPath, newPath, syncDirectory := s.Call, s.Path, s.getNewPath(), "fsync_dir on "
	if s.isDiskLevel(layer) {
		name, oldPath, newPath, syncDirectory = s.DiskCall, s.DiskPath, s.event.NewPath, "fsync on the directory "
	} else if s.hasDeclaredCall {
		return s.declaredSync
	} else if name == "create" && s.call != nil && !s.call.Created {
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
