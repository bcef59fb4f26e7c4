// Package check runs the functions check and restart of a script on a recovered file system, as oracle phases.
package check

import (
	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// DamageCheckFailed is the task.Failure.Damage of every error in a check. It is part of finding IDs.
const DamageCheckFailed = check.DamageCheckFailed

// DamageRestartFailed is the task.Failure.Damage of every error in restart. It is part of finding IDs.
const DamageRestartFailed = check.DamageRestartFailed

// Check is the check of one trace. It is safe for concurrent use. No result of a task depends on its
// mutable fields, which memoize pure functions and record misuse.
type Check = check.Check

// New returns the check of loaded. The marks of recorded answer io.reached.
func New(loaded *script.Script, recorded trace.Indexed, fileSystem fsview.FileSystem) *Check {
	return check.New(loaded, recorded, fileSystem)
}

// Restart is a function of the script that runs before check, and may write.
type Restart = check.Restart

// RankGroup confines a restart with one call per rank, and the check after it, to some ranks. It verifies that they are independent:
//
//   - The restart of a rank changes only paths of that rank, reads only those and shared ones, and does not fail.
//   - A task of the check, together with the tasks that it spawns afterwards, reads the paths and marks of at most one rank.
//   - Nothing lists a shared directory, and nothing needs the stock interpreter.
//
// A task then has the same result whichever other ranks have restarted. Every group runs it up to its first path that has
// an owner, and the group of that owner runs it to its end. A RankGroup is not safe for concurrent use.
type RankGroup = check.RankGroup

// NewTracedPhases returns the phases of a check for a traced program, which cannot compute what the program has
// written. It reads the files that getSnapshot returns below /.initial and /.final: their content by path, and nil for a
// directory. A script can list the symbolic links among them, but not look them up.
// directoryNames are the names in the root of fileSystem, and any other name there is an error.
func NewTracedPhases(
	loaded *script.Script, recorded trace.Indexed, fileSystem fsview.FileSystem, directoryNames []string,
	getSnapshot func(isFinal bool) (contents map[string][]byte, linkPaths []string),
) []task.Phase {
	return check.NewTracedPhases(loaded, recorded, fileSystem, directoryNames, getSnapshot)
}
