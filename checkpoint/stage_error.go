package checkpoint

import (
	"errors"
	"slices"
	"syscall"
)

// stageError matches the errno of each rank that has failed, so that errors.Is takes the same branch on all ranks.
type stageError struct {
	error
	statuses []stageStatus
}

func (e *stageError) Unwrap() []error {
	causes := []error{e.error}
	for _, status := range e.statuses {
		if errno := syscall.Errno(status.Errno); errno != 0 && !slices.Contains(causes[1:], error(errno)) {
			causes = append(causes, errno)
		}
	}
	return causes
}

// getErrno returns the stageStatus.Errno for err.
func getErrno(err error) uint32 {
	errno, _ := errors.AsType[syscall.Errno](err)
	return uint32(errno)
}
