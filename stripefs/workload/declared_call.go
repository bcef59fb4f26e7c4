package workload

import (
	"errors"
	"fmt"
	"path"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/stripefs"
)

// The oracle knows only the traced calls. This file gives each call of a script one record, with the script's arguments and the
// result that the script receives. The build supplies only the IDs of the objects, which the oracle compares with the paths.

// caller is the receiver of one call of an io method. rank and thread are nil in a restart.
type caller struct {
	session *stripefs.Session
	rank    record.Rank
	thread  *starlark.Thread
}

// MaximumPathLength is that of a path argument before it is cleaned.
const MaximumPathLength = 4095

// CleanPath is path.Clean, but does not make a name above MaximumPathLength valid.
func CleanPath(name string) string {
	if len(name) > MaximumPathLength {
		return name
	}
	return path.Clean(name)
}

// traceCall records call as details, which call may complete.
func (c caller) traceCall(details record.Call, call func(*record.Call) error) (err error) {
	c.beginCheckedCall(&details)
	tracedErr := c.session.TraceRequestedCall(details, func(traced *record.Call) error {
		err = lendData(details, func() error { return call(traced) })
		details = *traced
		return stripefs.FilterRecordedError(details.Name, err)
	})
	c.endCheckedCall(&details, tracedErr == nil)
	return err
}

// lendData runs call, and returns an error if it has changed details.Data, which the script and the trace share with it.
func lendData(details record.Call, call func() error) error {
	hash := xxh3.Hash(details.Data)
	err := call()
	if xxh3.Hash(details.Data) != hash {
		return record.LimitError{Message: fmt.Sprintf("the build has changed the data argument of io.%s; it must change a copy", details.Name)}
	}
	return err
}

// callOnFile is traceCall for a call on h.
func (c caller) callOnFile(h handle, details record.Call, call func() error) error {
	details.Path, details.FileID = h.path, h.id
	return c.traceCall(details, func(*record.Call) error { return call() })
}

// openFile is traceCall for create and open.
func (c caller) openFile(name, filePath string, open func() (*stripefs.File, error)) (handle, error) {
	opened := handle{path: CleanPath(filePath)}
	err := c.traceCall(record.Call{Name: name, Path: opened.path}, func(details *record.Call) (err error) {
		if opened.file, err = open(); err == nil {
			opened.id = uint64(opened.file.GetID())
			details.FileID = opened.id
		}
		return err
	})
	return opened, err
}

// callOnPath is traceCall for the other calls on paths.
func (c caller) callOnPath(details record.Call, call func() error) error {
	if details.Path = CleanPath(details.Path); details.Name == "rename" {
		details.NewPath = CleanPath(details.NewPath)
	}
	return c.traceCall(details, func(details *record.Call) error {
		err := call()
		if err == nil {
			err = c.session.AddMissingIDs(details)
		}
		if errors.Is(err, stripefs.ErrUntracedChange) {
			return record.LimitError{Message: fmt.Sprintf("the build has returned from io.%s of %s %v", details.Name, details.Path, stripefs.ErrUntracedChange)}
		}
		return err
	})
}

// saveWithRecord is checkpoint.Save, whose record has the arguments of the caller.
func (c caller) saveWithRecord(data []byte, options checkpoint.Options) error {
	return lendData(record.Call{Name: "checkpoint", Data: data}, func() error {
		save := func() error { return checkpoint.Save(c.session, data, options) }
		if err := checkpoint.TraceSave(c.session, data, options, c.beginLibraryCall, save); err != nil {
			return checkpointError{err}
		}
		return nil
	})
}
