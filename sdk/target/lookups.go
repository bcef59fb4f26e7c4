package target

import (
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

var (
	confinedCallCount atomic.Int32
	watchLookups      = sync.OnceValue(func() error { return sandbox.WatchOwnLookups(rejectUndeclaredPath) })
)

// CallWithDeclaredFiles returns the result of function, which is code of a program that has not run in its recording.
// It ends the process if that looks for a missing file outside the declared paths, since the user may have one.
func CallWithDeclaredFiles(function func() error) error {
	if err := watchLookups(); err != nil {
		log.Fatal(err)
	}
	confinedCallCount.Add(1)
	defer confinedCallCount.Add(-1)
	return function()
}

func rejectUndeclaredPath(path string) {
	// Unlike access and stat, statfs does not notify this goroutine.
	if confinedCallCount.Load() == 0 || unix.Statfs(path, new(unix.Statfs_t)) == nil || sandbox.IsLibrarySetting(path) {
		return
	}
	// The sandbox shows installed software, and the images are in the temporary directory.
	directories := append([]string{"/proc", "/usr", os.TempDir()}, *invocation.DeclaredPaths.Load()...)
	if !slices.ContainsFunc(directories, func(directory string) bool { return sandbox.IsWithin(path, directory) }) {
		// Package log would open the time zone database, and wait for this goroutine.
		fmt.Fprintf(os.Stderr, "the restart looks for the local file %s, which its sandbox lacks; "+
			"use the absolute path, and pass it or its directory as --sandbox-read to record and to check\n", path)
		os.Exit(1)
	}
}
