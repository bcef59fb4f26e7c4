package task

import (
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// Recover runs p.Recovery on disks, and returns its first failure or limit. Production must recover with this call
// alone, so the phases include the syncs.
func (p Program) Recover(disks []disk.Disk) error {
	failures, limits := RunProgram(Program{Recovery: p.Recovery}, disks, nil)
	switch {
	case len(failures) > 0:
		return &failures[0]
	case len(limits) > 0:
		return &limits[0]
	default:
		return nil
	}
}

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
