package stripefs

import (
	"errors"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
)

// Only a client can free space, and only on a server that has started and been activated. So an active server keeps an
// inode and some space in reserve, for its stop, its next start and Recover.

const (
	reservePath = "/reserve"
	// metadataReserveSize holds a redo log of maximumImageCount images with the longest names. Larger tables raise it.
	metadataReserveSize = 6 << 20
	storageReserveSize  = 1 << 20
	minimumReserveSize  = 16 << 10
)

// allocateReserve takes as much of the reserve as is free. A server works without one, so it ignores errors.
func (s *restartableServer) allocateReserve() {
	allocator, canAllocate := s.disk.(disk.Allocator)
	if s.reserveSize = 0; !canAllocate || ignoreExisting(s.disk.Create(reservePath)) != nil {
		return
	}
	size := int64(storageReserveSize)
	if s.isMetadataServer() {
		size = max(metadataReserveSize, s.getCleanStopSize()*5/4)
	}
	s.reserveSize = size
	for allocatedSize, step := int64(0), size; step >= minimumReserveSize && allocatedSize < size; step /= 2 {
		if !isOutOfSpace(allocator.Allocate(reservePath, allocatedSize+step)) {
			allocatedSize += step
		}
	}
}

// getCleanStopSize returns the space that a metadata server needs to save its tables.
func (s *restartableServer) getCleanStopSize() int64 {
	const otherChangesSize = 1 << 20
	size := s.log.encodedSize + otherChangesSize
	if s.backup != nil {
		size += s.backup.encodedSize
	}
	return size
}

// growReserve follows each request, which may have added rows to the tables, or freed an inode.
func (s *restartableServer) growReserve() {
	if s.isActive && (s.reserveSize == 0 || s.isMetadataServer() && s.getCleanStopSize() > s.reserveSize) {
		s.allocateReserve()
	}
}

func (s *restartableServer) hasReserve() bool {
	kind, err := s.disk.GetKind(reservePath)
	return kind == disk.File && err == nil
}

// lacksReserve is false on a disk that cannot have one.
func (s *restartableServer) lacksReserve() bool {
	_, canAllocate := s.disk.(disk.Allocator)
	return canAllocate && !s.hasReserve()
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

var errReleaseNotSynced = errors.New("syncfs has failed after the unlink of " + reservePath)

// runWithReserve is RunWithReserves for a server that continues to run. An active one allocates its reserve again.
func (s *restartableServer) runWithReserve(run func() error) error {
	wasFull := false
	err := RunWithReserves(func() error {
		err := run()
		wasFull = wasFull || isOutOfSpace(err)
		return err
	}, s.disk)
	if errors.Is(err, errReleaseNotSynced) && !s.isMetadataServer() {
		s.discardBoot()
	}
	if wasFull && s.isActive {
		s.allocateReserve()
	}
	return err
}

// RunWithReserves calls run, which must be idempotent. After ENOSPC or EDQUOT it releases the reserves of disks, and calls it again.
func RunWithReserves(run func() error, disks ...disk.Disk) error {
	err, hasReleased := run(), false
	if !isOutOfSpace(err) {
		return err
	}
	for _, local := range disks {
		// Some file systems free the space only with their next commit.
		if _, canAllocate := local.(disk.Allocator); canAllocate && local.Unlink(reservePath) == nil {
			if syncErr := local.Syncfs(); syncErr != nil {
				return errors.Join(err, errReleaseNotSynced, syncErr)
			}
			hasReleased = true
		}
	}
	if !hasReleased {
		return err
	}
	return run()
}
