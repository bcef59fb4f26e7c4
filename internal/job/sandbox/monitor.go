package sandbox

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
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
func measureMemory(limitBytes int64) (usedBytes int64, err error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return 0, err
	}
	if len(entries) > maximumProcessCount {
		return 0, fmt.Errorf("the program has more than %d processes", maximumProcessCount)
	}
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() != "1" {
			usedBytes += getMemoryBytes(entry.Name())
		}
	}
	if usedBytes > limitBytes {
		return 0, fmt.Errorf("the program uses %d MiB, over the memory limit of %d MiB", usedBytes>>20, limitBytes>>20)
	}
	return usedBytes, nil
}

// MeasureProcess returns the usage of a running process, without that of its descendants.
func MeasureProcess(processID int) Usage {
	return Usage{CPUTime: getCPUTime(processID), MemoryBytes: getMemoryBytes(strconv.Itoa(processID))}
}

// getCPUTime returns 0 for a process that has been reaped.
func getCPUTime(processID int) time.Duration {
	const schedulerClock = 2 // The clock IDs are those of clock_getcpuclockid(3).
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &used)
	return time.Duration(used.Nano())
}

// getMemoryBytes returns the memory of a process that the kernel cannot reclaim, or 0 if it has exited.
func getMemoryBytes(processID string) (usedBytes int64) {
	status, _ := os.ReadFile("/proc/" + processID + "/status")
	for line := range bytes.Lines(status) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		if name := string(name); name == "RssAnon" || name == "RssShmem" || name == "VmSwap" {
			kibibytes, _ := strconv.ParseInt(string(bytes.Trim(value, " \tkB\n")), 10, 64)
			usedBytes += kibibytes << 10
		}
	}
	return usedBytes
}

// monitorScratchDirectory returns when the files below directory exceed limitBytes.
func monitorScratchDirectory(directory string, limitBytes int64) error {
	for {
		time.Sleep(scratchPollInterval)
		if usedBytes := MeasureDirectory(directory); usedBytes > limitBytes {
			return fmt.Errorf("the scratch directory holds %d MiB, over the limit of %d MiB", usedBytes>>20, limitBytes>>20)
		}
	}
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
