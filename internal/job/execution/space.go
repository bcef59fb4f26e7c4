package execution

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/job"
)

const (
	spacePollInterval = 50 * time.Millisecond
	// A unit without files may run for maximumFullPeriod on a full file system, and one with halfPeriodBytes
	// for half of that. So the largest consumer stops first, even among the units of several processes.
	maximumFullPeriod = 4 * time.Second
	halfPeriodBytes   = 4 << 20
	// maximumMinorUsageBytes is the size from which a unit counts as a cause of a full file system.
	maximumMinorUsageBytes = 8 << 20
)

// monitorSpace cancels a unit whose scratch directory stays full, since it would keep all other units from running.
// It sets isMinorDiskUser if the file system became free again while the unit had few files. It returns when ctx ends.
func monitorSpace(ctx context.Context, cancel context.CancelCauseFunc, environment *Environment, isMinorDiskUser *atomic.Bool) {
	var fullSince time.Time
	var usedBytes int64
	for ticks := time.Tick(spacePollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		err := job.CheckScratchSpace(environment.scratchDirectory)
		if !errors.Is(err, job.ErrScratchFull) {
			if !fullSince.IsZero() {
				isMinorDiskUser.Store(usedBytes < maximumMinorUsageBytes)
			}
			fullSince = time.Time{}
			continue
		}
		if fullSince.IsZero() {
			fullSince = time.Now()
		}
		usedBytes = environment.measureFiles()
		if time.Since(fullSince) >= maximumFullPeriod*halfPeriodBytes/time.Duration(halfPeriodBytes+usedBytes)-spacePollInterval {
			cancel(fmt.Errorf("%w; the unit's files have %d MiB", err, usedBytes>>20))
		}
	}
}

// GetFreeBytes returns the free space of the file system of directory, or 0 if it is unknown.
func GetFreeBytes(directory string) int64 {
	var status syscall.Statfs_t
	if syscall.Statfs(directory, &status) != nil {
		return 0
	}
	return int64(status.Bavail) * status.Bsize
}
