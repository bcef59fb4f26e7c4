package task

import (
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// Recover runs p.Recovery on disks, and returns its first failure or limit. Production must recover with this call
// alone, so the phases include the syncs. A failure also wraps the error of its task, such as ENOSPC.
func (p Program) Recover(disks []disk.Disk) error {
	switch r := runPhases(Program{Recovery: p.Recovery}, disks, nil); {
	case len(r.failures) > 0:
		return &recoveryError{&r.failures[0], r.firstCause}
	case len(r.limits) > 0:
		return &r.limits[0]
	default:
		return nil
	}
}

type recoveryError struct {
	*Failure
	cause error
}

func (e *recoveryError) Unwrap() []error { return []error{e.Failure, e.cause} }

// zeroingDisk implements Phase.ZeroesCutPages.
type zeroingDisk struct{ *disk.Observed }

func (d zeroingDisk) Trim(path string, size int64) error {
	if err := zeroCutPage(d.Observed, path, size); err != nil {
		return err
	}
	return d.Observed.Trim(path, size)
}

func zeroCutPage(local disk.Disk, path string, offset int64) error {
	if offset%trace.PageSize == 0 {
		return nil
	}
	size, err := local.GetSize(path)
	if err != nil || size <= offset {
		return err
	}
	return local.WriteAt(path, make([]byte, min(size-offset, trace.PageSize-offset%trace.PageSize)), offset)
}
