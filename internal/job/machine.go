package job

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

// The errors of an Executor whose cause is the machine. None of them may become a verdict.
var (
	// ErrScratchFull means that a write to the scratch directory may have failed for lack of space.
	ErrScratchFull = errors.New("the scratch directory is full")
	// ErrMissingProgram means that a checker needs a program or a library that this machine lacks.
	ErrMissingProgram = errors.New("the checker, or a program that it calls, cannot run")
)

// Below these limits a file system counts as full. The margin covers what other processes write between two checks.
const (
	minimumScratchBytes      = 32 << 20
	minimumScratchInodeCount = 1024
)

// CheckScratchSpace returns ErrScratchFull if the file system of directory is nearly out of blocks or inodes.
func CheckScratchSpace(directory string) error {
	var status syscall.Statfs_t
	if err := syscall.Statfs(directory, &status); err != nil {
		return &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if freeBytes := int64(status.Bavail) * status.Bsize; status.Blocks > 0 && freeBytes < minimumScratchBytes {
		return fmt.Errorf("%w: %s has %d KiB free, minimum is %d MiB", ErrScratchFull, directory, freeBytes>>10, minimumScratchBytes>>20)
	}
	if status.Files > 0 && status.Ffree < minimumScratchInodeCount { // A file system without a limit reports 0 files.
		return fmt.Errorf("%w: %s has %d free inodes, minimum is %d", ErrScratchFull, directory, status.Ffree, minimumScratchInodeCount)
	}
	return nil
}

// spacePollInterval is shorter than the time in which a process can fill minimumScratchBytes.
const spacePollInterval = 5 * time.Millisecond

// MonitorScratchSpace polls the free space of directory until stop is called, which returns the first error. A check
// after the run alone would miss a program that removes its files when a write fails.
func MonitorScratchSpace(directory string) (stop func() error) {
	stopped, result := make(chan struct{}), make(chan error, 1)
	err := CheckScratchSpace(directory)
	go func() {
		for isStopped := false; err == nil && !isStopped; err = CheckScratchSpace(directory) {
			select {
			case <-stopped:
				isStopped = true
			case <-time.After(spacePollInterval):
			}
		}
		result <- err
	}()
	return func() error {
		close(stopped)
		return <-result
	}
}

var getBuildHash = sync.OnceValues(func() (digest.Hash, error) { return digest.HashFile("/proc/self/exe") })

// GetBuildHash returns the hash of the running program. A result depends on it as it does on its Spec.
func GetBuildHash() (digest.Hash, error) { return getBuildHash() }
