package tracetest

import (
	"fmt"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// ExecuteCall runs a disk call of a trace on target.
func ExecuteCall(target disk.Disk, event *trace.Event) error {
	switch event.Op {
	case trace.Create:
		return target.Create(event.Path)
	case trace.Mkdir:
		return target.Mkdir(event.Path)
	case trace.Link:
		return target.Link(event.Path, event.NewPath)
	case trace.Unlink:
		return target.Unlink(event.Path)
	case trace.Rmdir:
		return target.Rmdir(event.Path)
	case trace.Rename:
		return target.Rename(event.Path, event.NewPath)
	case trace.Write:
		return target.WriteAt(event.Path, event.Data, event.Offset)
	case trace.Setxattr:
		return target.SetAttribute(event.Path, event.Name, string(event.Data))
	case trace.Truncate:
		return target.Truncate(event.Path, event.Offset)
	case trace.Fsync:
		return target.Fsync(event.Path)
	case trace.Fdatasync:
		return target.Fdatasync(event.Path)
	case trace.Syncfs:
		return target.Syncfs()
	default:
		return fmt.Errorf("disk.Disk has no call for %v", event.Op)
	}
}
