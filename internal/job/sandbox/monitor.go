package sandbox

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The limits are polled because an unprivileged process has no cgroup to set them on, and because a
// resource limit would make an allocation or a write fail, which a checker could report as a verdict.
const (
	memoryPollInterval  = 50 * time.Millisecond
	scratchPollInterval = time.Second
	maximumProcessCount = 1024
	// inodeBytes is charged for each file in addition to its blocks.
	inodeBytes = 1024
)

// monitorMemory returns when the processes of the namespace exceed a limit.
func monitorMemory(limitBytes int64) error {
	for {
		time.Sleep(memoryPollInterval)
		if _, err := measureMemory(limitBytes); err != nil {
			return err
		}
	}
}

// measureMemory returns the memory of the processes of the namespace, or an error if they exceed a limit.
func measureMemory(limitBytes int64) (int64, error) {
	usedBytes, err := sumMemory(memoryFields...)
	if usedBytes > limitBytes {
		return 0, newMemoryError(usedBytes, limitBytes)
	}
	return usedBytes, err
}

func newMemoryError(usedBytes, limitBytes int64) error {
	return fmt.Errorf("the program uses %d MiB, over the memory limit of %d MiB", usedBytes>>20, limitBytes>>20)
}

// sumMemory adds getMemoryBytes of the processes of the namespace.
func sumMemory(fields ...string) (usedBytes int64, err error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return 0, err
	}
	if len(entries) > maximumProcessCount {
		return 0, fmt.Errorf("the program has more than %d processes", maximumProcessCount)
	}
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() != "1" {
			usedBytes += getMemoryBytes(entry.Name(), fields)
		}
	}
	return usedBytes, nil
}

// MeasureProcess returns the usage of a running process, without that of its descendants.
func MeasureProcess(processID int) Usage {
	return Usage{CPUTime: getCPUTime(processID), MemoryBytes: getMemoryBytes(strconv.Itoa(processID), memoryFields)}
}

// getCPUTime returns 0 for a process that has been reaped.
func getCPUTime(processID int) time.Duration {
	const schedulerClock = 2 // The clock IDs are those of clock_getcpuclockid(3).
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &used)
	return time.Duration(used.Nano())
}

// memoryFields are the lines of /proc/PID/status with the memory that the kernel cannot reclaim.
var memoryFields = []string{"RssAnon", "RssShmem", "VmSwap"}

// getMemoryBytes returns the sum of some memoryFields of a process, or 0 if it has exited.
func getMemoryBytes(processID string, fields []string) (usedBytes int64) {
	status, _ := os.ReadFile("/proc/" + processID + "/status")
	for line := range bytes.Lines(status) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		if slices.Contains(fields, string(name)) {
			kibibytes, _ := strconv.ParseInt(string(bytes.Trim(value, " \tkB\n")), 10, 64)
			usedBytes += kibibytes << 10
		}
	}
	return usedBytes
}

// monitorScratchDirectory returns when the files below directory exceed a limit, with the open ones that have no name.
func monitorScratchDirectory(directory string, limits Limits) error {
	for {
		time.Sleep(scratchPollInterval)
		unlinkedBytes, memoryFileBytes := measureUnnamedFiles()
		if usedBytes := MeasureDirectory(directory) + unlinkedBytes; usedBytes > limits.ScratchBytes {
			return fmt.Errorf("the scratch directory holds %d MiB, over the limit of %d MiB", usedBytes>>20, limits.ScratchBytes>>20)
		}
		// RssShmem has the mapped pages of those files.
		if usedBytes, _ := sumMemory("RssAnon", "VmSwap"); memoryFileBytes > 0 && usedBytes+memoryFileBytes > limits.MemoryBytes {
			return newMemoryError(usedBytes+memoryFileBytes, limits.MemoryBytes)
		}
	}
}

// measureUnnamedFiles returns the space of the unlinked files and of the memfds that the namespace has open.
func measureUnnamedFiles() (unlinkedBytes, memoryFileBytes int64) {
	paths, _ := filepath.Glob("/proc/[0-9]*/task/*/fd/*") // A thread can have descriptors of its own.
	isCounted := map[[2]uint64]bool{}
	for _, path := range paths {
		var status unix.Stat_t
		var mount unix.Statfs_t
		// An input on a read-only mount may have left the worker's cache.
		if unix.Stat(path, &status) != nil || status.Nlink > 0 || isCounted[[2]uint64{status.Dev, status.Ino}] ||
			unix.Statfs(path, &mount) != nil || mount.Flags&unix.ST_RDONLY != 0 {
			continue
		}
		isCounted[[2]uint64{status.Dev, status.Ino}] = true
		if name, _ := os.Readlink(path); strings.HasPrefix(name, "/memfd:") {
			memoryFileBytes += status.Blocks * 512
		} else {
			unlinkedBytes += inodeBytes + status.Blocks*512
		}
	}
	return unlinkedBytes, memoryFileBytes
}

// MeasureDirectory returns the space that the files below directory occupy.
func MeasureDirectory(directory string) (usedBytes int64) {
	// Files vanish during the walk, so errors are expected.
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			usedBytes += inodeBytes + status.Blocks*512
		}
		return nil
	})
	return usedBytes
}
