// Package observer runs a checker under ptrace, and reports what it and its descendants learn from an image.
//
// The observer is a copy of the running program, started in the checker's sandbox. A seccomp filter stops the
// checker at each system call that takes a path or reveals something about a descriptor. A call that the observer
// cannot interpret counts as a read of everything.
//
// The observer is also a fork server. If the checker is one thread with no open file when it first touches its
// inputs, it is suspended there, and each run is a fork of that process. An interpreter thus loads its libraries once.
package observer

import "lakemoor.example/crashcut/internal/model/image"

const (
	// ProgramPath starts the observer, with the arguments from ListArguments.
	ProgramPath = "/proc/self/exe"
	// ForkPointPath is looked up by a checker that asks to be forked at that point, despite its threads and open files.
	ForkPointPath = "/crashcut/fork"

	observerArgument = "crashcut-observe"
)

// ListArguments returns the arguments of an observer. For each byte of its standard input, it runs
// "checkerPath imageDirectory outputPath" with its output in logPath, and writes a gob of a Run.
func ListArguments(checkerPath, imageDirectory, outputPath, logPath string) []string {
	return []string{observerArgument, checkerPath, imageDirectory, outputPath, logPath}
}

// Run describes one run of a checker.
type Run struct {
	// Status is the exit status, or 128 plus the number of the signal that ended the checker.
	Status int
	// Accesses are in an order that does not depend on scheduling: that of each process, with the accesses of
	// a child at its creation, and sorted for a process with threads.
	Accesses []image.Access
	// HasModifiedImage is false only if the image is unchanged.
	HasModifiedImage bool
}
