package workload

import (
	"errors"
	"fmt"
	"path"
	"syscall"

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
		// A write to a removed file has reached the chunks, and a crash that loses the removal shows its data.
		if details = *traced; details.Name == "write" && errors.Is(err, syscall.ESTALE) {
			return nil
		}
		return err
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

// callOnPath is traceCall for the other calls on paths. If the build reports no IDs, it looks up those of a call that changes no
// name, and returns an error for any other.
func (c caller) callOnPath(details record.Call, call func() error) error {
	if details.Path = CleanPath(details.Path); details.Name == "rename" {
		details.NewPath = CleanPath(details.NewPath)
	}
	return c.traceCall(details, func(details *record.Call) error {
		if err := call(); err != nil || details.FileID != 0 {
			return err
		}
		if details.Name != "fsync_dir" && details.Path != details.NewPath {
			return record.LimitError{Message: fmt.Sprintf("the build has returned from io.%s of %s without Session.TraceCall", details.Name, details.Path)}
		}
		named, err := c.session.GetClient().LookupPath(details.Path)
		parent, parentErr := c.session.GetClient().LookupPath(path.Dir(details.Path))
		details.FileID, details.DirectoryID, details.NewDirectoryID = uint64(named.ID), uint64(parent.ID), uint64(parent.ID)
		return errors.Join(err, parentErr)
	})
}

// saveWithRecord is checkpoint.Save, whose record has the arguments of the caller.
func (c caller) saveWithRecord(data []byte, options checkpoint.Options) error {
	session := c.session
	expected := record.Call{Name: "checkpoint", Path: path.Clean(options.Directory), Offset: options.Step, Data: data}
	site, amendOptions := session.GetNextSite(), NewOptionsAmender(session, options)
	session.SetCallAmender(func(call *record.Call) {
		if call.Name == expected.Name {
			call.Path, call.Offset, call.Data = expected.Path, expected.Offset, expected.Data
		}
		amendOptions(call)
	})
	defer session.SetCallAmender(nil)
	return lendData(expected, func() error {
		hasRecord, err := session.RunLibraryCall(expected.Name, c.beginLibraryCall, func() error { return checkpoint.Save(session, data, options) })
		if err != nil {
			session.SetNextSite(record.Site{})
			return checkpointError{err}
		}
		if hasRecord {
			return nil
		}
		session.SetNextSite(site)
		return session.TraceCall(expected, func(*record.Call) error { return nil })
	})
}
