package record

import (
	"strings"

	faults "lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// errorInjector returns the error with which a disk call fails, or nil, and how much of the call happens. It completes call.
type errorInjector func(call *faults.DiskCall) (faults.Effect, error)

func (r *recorder) newErrorInjector(server int) errorInjector {
	return func(call *faults.DiskCall) (faults.Effect, error) {
		f := r.fault
		if r.isSetup || f.isInNextJob || f.hasHappened {
			return faults.WholeEffect, nil
		}
		call.Server, call.SectorSize = server, r.endpoints[server].SectorSize
		f.execution.DiskCalls = append(f.execution.DiskCalls, *call)
		if !r.isFaultPending(faults.IOError, server) || len(f.execution.DiskCalls) != f.Position+1 {
			return faults.WholeEffect, nil
		}
		traced := r.endpoints[server].inProcess
		description := r.beginFault(call.DescribeError(f.Fault, r.endpoints[server].Name), r.getTask(traced.current.id).call)
		mark := diskEvent{Op: trace.Mark, Offset: trace.FaultOffset, Name: trace.DiskError, Data: []byte(description), Site: findDiskCaller()}
		traced.addAction(serverAction{Kind: diskAction, Events: []diskEvent{mark}})
		return f.Effect, disk.WrapError("access", call.Path, f.Errno)
	}
}

// findDiskCaller returns the innermost line on the stack that is neither in this package nor in a wrapper of a disk.
func findDiskCaller() Site {
	for skip := 1; ; skip++ {
		if site := GetCallerSite(skip); !isDiskWrapper(site.Function) && !strings.HasPrefix(site.File, "sdk/record/") {
			return site
		}
	}
}

// injectWriteError returns the error with which the call of event fails, or nil. It reduces both to the part that happens.
func (d *tracedDisk) injectWriteError(event *diskEvent, call *func() error) error {
	if d.injectError == nil {
		return nil
	}
	described := &faults.DiskCall{Op: event.Op, Path: event.Path, Offset: event.Offset, Length: len(event.Data)}
	effect, err := d.injectError(described)
	switch effect {
	case faults.NoEffect:
		*call = func() error { return err }
	case faults.PartialEffect:
		event.Data = event.Data[:described.GetPartialLength()]
		path, data, offset := event.Path, event.Data, event.Offset
		*call = func() error { return d.Disk.WriteAt(path, data, offset) }
	case faults.WholeEffect:
	}
	return err
}

// injectReadError returns the error with which a call that reads path fails, or nil.
func (d *tracedDisk) injectReadError(path string) (err error) {
	if d.injectError != nil {
		_, err = d.injectError(&faults.DiskCall{Path: path})
	}
	return err
}

func (d *tracedDisk) GetKind(path string) (disk.Kind, error) {
	if err := d.injectReadError(path); err != nil {
		return disk.Absent, err
	}
	return d.Disk.GetKind(path)
}

func (d *tracedDisk) GetSize(path string) (int64, error) {
	if err := d.injectReadError(path); err != nil {
		return 0, err
	}
	return d.Disk.GetSize(path)
}

func (d *tracedDisk) List(path string) ([]string, error) {
	if err := d.injectReadError(path); err != nil {
		return nil, err
	}
	return d.Disk.List(path)
}

func (d *tracedDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	if err := d.injectReadError(path); err != nil {
		return 0, err
	}
	return d.Disk.ReadAt(path, buffer, offset)
}

func (d *tracedDisk) GetAttribute(path, name string) (string, error) {
	if err := d.injectReadError(path); err != nil {
		return "", err
	}
	return d.Disk.GetAttribute(path, name)
}
