package recorder

import (
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/recorder/callsite"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// errorInjector returns the error with which a disk call fails, or nil, and how much of the call happens. It completes call.
type errorInjector func(call *faults.DiskCall) (faults.Effect, error)

func (r *recorder) newErrorInjector(server int) errorInjector {
	return func(call *faults.DiskCall) (faults.Effect, error) {
		f := r.fault
		if r.isSetup || f.isInNextJob {
			return faults.WholeEffect, nil
		}
		traced := r.endpoints[server].inProcess
		if call.Server, call.SectorSize = server, r.endpoints[server].SectorSize; f.hasHappened {
			return r.repeatError(call, r.getTask(traced.current.id).call)
		}
		clientCall := r.getTask(traced.current.id).call
		if f.Kind == "" {
			call.Origin = faults.NewOrigin(&r.trace, clientCall, findDiskCaller())
		}
		f.execution.DiskCalls = append(f.execution.DiskCalls, *call)
		if !r.isFaultPending(faults.IOError, server) || len(f.execution.DiskCalls) != f.Position+1 {
			return faults.WholeEffect, nil
		}
		description := r.beginFault(call.DescribeError(f.Fault, r.endpoints[server].Name), clientCall)
		f.failedClientCall = r.findOutermostCall(clientCall)
		if request := r.getTask(traced.current.id).request; request != nil && clientCall == trace.None && request.readPath != "" {
			f.readingRank, f.readOperationID = r.ranks[request.rank], r.ranks[request.rank].operationID
		}
		mark := diskEvent{Op: trace.Mark, Offset: trace.FaultOffset, Name: trace.DiskError, Data: []byte(description), Site: findDiskCaller()}
		events, effect := []diskEvent{mark}, f.Effect
		if effect == faults.DroppedPages || effect == faults.CleanPages {
			events, effect = append(events, r.dropPages(call, mark.Site)...), faults.NoEffect
		}
		traced.addAction(serverAction{Kind: diskAction, Events: events})
		return effect, disk.WrapError("access", call.Path, f.Errno)
	}
}

// repeatError is the errorInjector after the fault. It notes or fails a retry of the failed disk call.
func (r *recorder) repeatError(call *faults.DiskCall, clientCall int32) (faults.Effect, error) {
	f := r.fault
	if f.Kind != faults.IOError || f.Effect != faults.NoEffect || f.hasRestarted || *call != f.execution.DiskCalls[f.Position] ||
		r.findOutermostCall(clientCall) != f.failedClientCall {
		return faults.WholeEffect, nil
	}
	if f.execution.RetryCount++; !f.IsRepeated || f.execution.RetryCount > faults.FailedRetryLimit {
		return faults.WholeEffect, nil
	}
	return faults.NoEffect, disk.WrapError("access", call.Path, f.Errno)
}

func (r *recorder) findOutermostCall(call int32) int32 {
	for call != trace.None && r.trace.Calls[call].Parent != trace.None {
		call = r.trace.Calls[call].Parent
	}
	return call
}

// dropPages makes and returns the writes of faults.ListDroppingWrites. A concurrent sync would report the error too, so there
// are none during one.
func (r *recorder) dropPages(sync *faults.DiskCall, site Site) (events []diskEvent) {
	traced := r.endpoints[sync.Server].inProcess
	if slices.ContainsFunc(traced.suspended, func(task *serverTask) bool { return task.isSyncing }) {
		return nil
	}
	var pending []trace.Event
	for _, action := range traced.actions {
		for _, e := range action.Events {
			pending = append(pending, trace.Event{Op: e.Op, Path: e.Path, NewPath: e.NewPath, Name: e.Name, Offset: e.Offset, Length: e.Length, Data: e.Data})
		}
	}
	pending = append(pending, trace.Event{Op: sync.Op, Path: sync.Path, Offset: sync.Offset, Length: int64(sync.Length)})
	writes, _ := faults.ListDroppingWrites(&r.trace, sync.Server, pending) // The sync of a missing file is invalid, and has no pages.
	for _, write := range writes {
		if r.fault.Effect == faults.CleanPages {
			page := cleanPage{write.Path, write.Offset, make([]byte, len(write.Data)), write.Data}
			_, _ = traced.disk.Disk.ReadAt(page.path, page.cached, page.offset) // The write lies within the file.
			traced.disk.cleanPages = append(traced.disk.cleanPages, page)
		}
		if traced.disk.Disk.WriteAt(write.Path, write.Data, write.Offset) == nil {
			events = append(events, diskEvent{Op: trace.Write, Path: write.Path, Offset: write.Offset, Data: write.Data, Site: site})
		}
	}
	return events
}

// findDiskCaller returns the innermost line on the stack that is neither in this package nor in a wrapper of a disk.
func findDiskCaller() Site {
	for skip := 1; ; skip++ {
		if site := callsite.GetCaller(skip); !isDiskWrapper(site.Function) && path.Dir(site.File) != "internal/recorder" {
			return site
		}
	}
}

// injectWriteError returns the error with which the call of event fails, or nil. It reduces both to the part that happens.
func (d *tracedDisk) injectWriteError(event *diskEvent, call *func() error) error {
	if d.injectError == nil {
		return nil
	}
	described := &faults.DiskCall{Op: event.Op, Path: event.Path, Offset: event.Offset, Length: max(len(event.Data), int(event.Length))}
	effect, err := d.injectError(described)
	switch effect {
	case faults.NoEffect:
		*call = func() error { return err }
	case faults.PartialEffect:
		event.Data = event.Data[:described.GetPartialLength()]
		path, data, offset := event.Path, event.Data, event.Offset
		*call = func() error { return d.Disk.WriteAt(path, data, offset) }
	default:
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
	length, err := d.Disk.ReadAt(path, buffer, offset)
	d.readCleanPages(path, buffer[:length], offset)
	return length, err
}

func (d *tracedDisk) GetAttribute(path, name string) (string, error) {
	if err := d.injectReadError(path); err != nil {
		return "", err
	}
	return d.Disk.GetAttribute(path, name)
}
