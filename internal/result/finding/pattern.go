package finding

import (
	"cmp"
	"fmt"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// The update patterns that make a change atomic.
const (
	temporaryFilePattern = "Use a temporary file and rename: write the whole new content under another name, fsync it, " +
		"rename it to the final name, and sync the directory."
	commitMarkerPattern = "Write the commit marker last: first write and sync the data that it announces, with its directories, " +
		"on all ranks; then publish the marker in one step, by renaming a synced file or with a write within one sector."
	severalFilesPattern = "Publish the files together, with one directory rename or one commit marker: write and sync them under new " +
		"names; then rename their directory, or replace a marker file that names them through a temporary file and rename. " +
		"The restart must read only what was published."
	deleteLastPattern = "Delete the old copy last: write and fsync the new copy, give it its final name, sync the directory, " +
		"and only then delete the old one."
	replaceDirectoryPattern = "Delete the old copy last. No rename replaces a directory that has files, so write each version to a " +
		"directory of its own and sync it; then replace a marker file that names it through a temporary file and rename, sync " +
		"the marker's directory, and delete the old version. The restart must read the directory that the marker names."
)

// DescribePattern returns the advice for an ordering of the application for which no sync or barrier is proposed.
func DescribePattern(t *trace.Trace, reported report.Ordering) string {
	o := ordering{
		layer:  task.Application,
		kind:   reported.Kind,
		first:  resolveEvent(t, task.Application, reported.First.Event, reported.First.Server != "", "start"),
		second: resolveEvent(t, task.Application, reported.Second.Event, reported.Second.Server != "", "end"),
	}
	o.runsRestart = runsRestart(t, o.layer)
	switch {
	case o.first.event == nil || o.second.event == nil:
		o.kind = report.Atomicity
		return formatFix(o)
	case o.kind != report.Atomicity && o.isAcrossRanks() && o.first.Event < o.second.Event:
		return formatSyncFix(o)
	case o.kind != report.Atomicity:
		o.first, o.second = o.second, o.first
	}
	return formatPattern(o)
}

// formatPattern returns the advice for a program that fails if o.first has taken effect and o.second has not.
func formatPattern(o ordering) string {
	first, second := o.first.describeSide(o.layer), o.second.describeSide(o.layer)
	switch {
	case o.runsRestart && o.isWithinOneCall():
		return formatRestartPattern("that leaves only part of "+first, temporaryFilePattern)
	case o.runsRestart && o.first.Server != "":
		return formatRestartPattern("after "+first+" and before "+second, selectPattern(o))
	case o.isWithinOneCall():
		return fmt.Sprintf("A crash can leave only part of %s. %s", first, temporaryFilePattern)
	}
	return fmt.Sprintf("A restart can see %s without %s. %s", first, second, selectPattern(o))
}

func selectPattern(o ordering) string {
	first, second, destination := o.first, o.second, o.second.getNewPath()
	isRemoval, isRename := first.Call == "unlink" || first.Call == "rmdir", first.Call == "rename"
	switch {
	case first.Server == "":
		return "Report success last, after that call has returned and has been synced."
	case first.Call == "unlink" && first.Path == destination:
		return "Delete the old copy last: remove the unlink, because the rename replaces the file atomically."
	case (isRemoval || isRename) && destination != "" && strings.HasPrefix(first.Path+"/", destination+"/"):
		if isRename {
			return "The name is absent between the two renames. Rename the new file directly over the old one; for a directory, " +
				"make the restart fall back to the new copy, which must be complete and synced before the first rename."
		}
		return replaceDirectoryPattern
	case isRemoval && (second.Call == "unlink" || second.Call == "rmdir"):
		return "Swap the two removals, or first rename their directory to a name that the restart ignores."
	case isRemoval:
		return deleteLastPattern
	case first.Call == "mkdir" && strings.HasPrefix(cmp.Or(destination, second.Path), first.Path+"/"):
		return "Publish the files with one directory rename: fill a directory with a temporary name that the restart ignores, " +
			"sync its files and the directory, wait for all ranks, rename it to the final name, and sync its parent."
	case o.isSameFile() && first.Call == "write" && first.Source != second.Source:
		return "If the first call is a header or count that announces the second, it is a commit marker. " + commitMarkerPattern +
			" Otherwise: " + temporaryFilePattern
	case !isRename && (o.isSameFile() || GetPathPattern(first.Path) == GetPathPattern(second.Path)):
		return temporaryFilePattern
	case GetPathPattern(first.Path) == GetPathPattern(second.Path):
		return severalFilesPattern
	}
	return "If the first call only announces the data of the second, it is a commit marker. " + commitMarkerPattern +
		" Otherwise: " + severalFilesPattern
}

func (o ordering) isSameFile() bool {
	if o.first.call != nil && o.second.call != nil {
		return o.first.call.FileID == o.second.call.FileID
	}
	return o.first.Server == o.second.Server && o.first.DiskPath == o.second.DiskPath
}
