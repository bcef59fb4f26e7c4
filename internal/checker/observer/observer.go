// Package observer runs a checker under ptrace, and reports what it and its descendants learn from an image and from the machine.
//
// The observer is a copy of the running program, started in the checker's sandbox. A seccomp filter stops the
// checker at each system call that takes a path, reveals something about a descriptor or can exhaust a resource. A call
// that the observer cannot interpret counts as a read of everything. What an image does not define is set by the
// Request: times, block counts and the order of listings. The files that a run creates outside the image are removed after it.
//
// The observer is also a fork server. If the checker is one process with one running thread when it first touches its
// inputs, it is suspended there, and each run is a fork of that process. An interpreter thus loads its libraries once.
package observer

import (
	"slices"
	"strconv"
	"time"

	"lakemoor.example/crashcut/internal/model/image"
)

const (
	// ProgramPath starts the observer, with the arguments from ListArguments.
	ProgramPath = "/proc/self/exe"
	// ForkPointPath is looked up by a checker that asks to be forked at that point, despite its threads and open files.
	ForkPointPath = "/crashcut/fork"
	// MissingModulePrefix precedes the name of a module in the path that an interpreter looks up when it ends for lack of it.
	MissingModulePrefix = "/crashcut/missing-module/"
	// SearchedModulePrefix is its counterpart for any import of the checker that fails, which may be optional.
	SearchedModulePrefix = "/crashcut/searched-module/"
	// LostModulePrefix replaces MissingModulePrefix if the interpreter has also searched files of the image.
	LostModulePrefix = "/crashcut/lost-module/"
	// SearchedLostModulePrefix then replaces SearchedModulePrefix.
	SearchedLostModulePrefix = "/crashcut/searched-lost-module/"
	// FieldReportsPath is looked up by a process that will report its uses of a status with the next three paths.
	FieldReportsPath = "/crashcut/field-reports"
	// UsedBlocksPath is looked up when a Python checker uses the block count of a status.
	UsedBlocksPath = "/crashcut/used-blocks"
	// UsedTimesPath is its counterpart for the times.
	UsedTimesPath = "/crashcut/used-times"
	// LoadedTimesPath is looked up when any Python code, in a library too, loads a time or the inode number of a file of the image.
	LoadedTimesPath = "/crashcut/loaded-times"
	// SourceSuffix turns the path of a checker that is only a wrapper into that of the user's script.
	SourceSuffix = "-source"
	// SurroundingsPath is relative to the checker's directory. It may have a list of the names that the user has near the checker. Each entry is a
	// location and a name, which ends in a slash for a directory. The file must exist before the first run.
	SurroundingsPath = "python/.surroundings"
	// WorkingDirectoryLocation is the location of the names in the user's working directory.
	WorkingDirectoryLocation = "./"

	observerArgument = "crashcut-observe"
)

// FormatAncestor returns the location of the names in an ancestor of the checker. Its own directory has the level 0.
func FormatAncestor(level int) string { return strconv.Itoa(level) + "/" }

// ListArguments returns the arguments of an observer. For each gob of a Request on its standard input, it runs
// "checkerPath imageDirectory outputPath" in workDirectory with its output in logPath, and writes a gob of a Run.
func ListArguments(checkerPath, imageDirectory, outputPath, logPath, workDirectory string) []string {
	return []string{observerArgument, checkerPath, imageDirectory, outputPath, logPath, workDirectory}
}

// Request selects the conditions of one run.
type Request struct {
	// AllowsFork lets the run be a fork of an earlier one. It must be equal in all requests to one observer.
	AllowsFork bool
	// With HasExactBlocks, st_blocks counts the pages that are not all zeros, so the status of a file reveals its content.
	// Otherwise it counts every page up to the size, wherever UsesBlocks can show its use.
	HasExactBlocks bool
	// The times of the files ascend with their paths and end at the present. With ReversesTimes they descend, and are years old.
	// The inode numbers have the order of the times.
	ReversesTimes bool
	// NewestPath, unless empty, names a file that is newer than all others. Those after it in the order are then the oldest.
	NewestPath string
	// MayWidenReads permits a run with HasWidenedReads.
	MayWidenReads bool
	// IgnoresAccesses means that the run needs no exact accesses. Its reads are then widened if those of an earlier run were.
	IgnoresAccesses bool
}

// MissingPath is a path outside the image and the checker's own directories whose lookup has failed.
type MissingPath struct {
	Path string
	// IsNamed is whether the checker's script or the command line of the process has the path.
	IsNamed bool
	// IsOpened is whether the call would have opened or executed the file.
	IsOpened bool
}

// Search is something that a checker has not found.
type Search struct {
	Name string
	// FileName, unless empty, is the last name of a path in the working directory, to which the checker may have copied the image.
	FileName string
	// IsDemanded is whether the checker has tried to use it, and not only probed for it. It then matters even if the run passes.
	IsDemanded bool
	// MayStemFromImage is whether the checker could also have found it in the image or a copy, so that the initial files may lack it.
	MayStemFromImage bool
	// IsIndependentOfImage is whether no image could have provided it.
	IsIndependentOfImage bool
}

// Run describes one run of a checker.
type Run struct {
	// MustRepeat is whether the run was a fork that may have differed from a new process. Later runs are new processes.
	MustRepeat bool
	// Status is the exit status, or 128 plus the number of the signal that ended the checker.
	Status int
	// IsPlainStatus is whether Status is known not to stand for a signal that ended any of its processes.
	IsPlainStatus bool
	// Accesses are in an order that does not depend on scheduling: that of each process, with the accesses of
	// a child at its creation, and sorted for a process with threads.
	Accesses []image.Access
	// HasModifiedImage is false only if the image is unchanged.
	HasModifiedImage bool
	// RemovedPaths has the root of each subtree of the image that the checker may have removed or renamed.
	RemovedPaths []string
	// TimedPaths are the sorted paths of the inodes whose times the checker has received, without their ancestors.
	// TimedAncestors are those ancestors.
	TimedPaths, TimedAncestors []string
	// OpenedPaths are the sorted paths of the inodes that the checker has opened.
	OpenedPaths []string
	// UsesBlocks is whether the checker has loaded a block count that Request.HasExactBlocks would have made exact.
	UsesBlocks bool
	// UsesTimes is set if the checker is known to use the times of a status. It may do so without it.
	UsesTimes bool
	// MayUseTimes is false if only processes that report their uses have received a status, and none has looked up LoadedTimesPath.
	MayUseTimes bool
	// HasWidenedReads is whether Accesses count each opened file as read entirely, because the checker makes many reads.
	HasWidenedReads bool
	isAbandoned     bool

	// CPUTime is that of the observer and all its checkers so far.
	CPUTime time.Duration
	// MachinePaths are those outside the private directories, existing or not, that no earlier run of the observer has looked up.
	// They omit the directories that were not opened.
	MachinePaths []string
	// LocalFiles has an item of report.CheckerFiles for each file that no earlier run of the observer has looked up.
	LocalFiles   []string
	MissingPaths []MissingPath
	// MissingSoftware, unless empty, names a program, library or module that a process has tried to run in vain.
	MissingSoftware string
	// FailedSearches names what else the checker has not found on the machine, and may not need.
	FailedSearches []Search
	// ResourceError, unless zero, is the errno of a call that failed for lack of space, processes or open files.
	ResourceError uintptr
	// MachineFault, unless empty, describes a signal from outside, an I/O error or a short write in any process of the checker.
	MachineFault string
}

// RemoveRepeatedAccesses keeps the first occurrence of each access, in the memory of accesses.
func RemoveRepeatedAccesses(accesses []image.Access) []image.Access {
	isListed := map[image.Access]bool{}
	return slices.DeleteFunc(accesses, func(access image.Access) bool {
		isRepeated := isListed[access]
		isListed[access] = true
		return isRepeated
	})
}
