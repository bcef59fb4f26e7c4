package workload

import (
	"bytes"
	"fmt"
	"path"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/stripefs"
)

// The oracle knows only the traced calls, and the build under test traces them. This file makes them those of the script, also if the
// build returns before it traces a call, or traces other arguments.

// callWithRecord runs call, and reports whether that has traced the name, the offset and the data of expected, perhaps in parts.
func callWithRecord(session *stripefs.Session, expected record.Call, call func() error) (isTraced bool, err error) {
	length := 0
	session.SetCallAmender(func(traced *record.Call) {
		if traced.Name == expected.Name && traced.Offset == expected.Offset+int64(length) && bytes.HasPrefix(expected.Data[length:], traced.Data) {
			length += len(traced.Data)
			isTraced = length == len(expected.Data)
		}
	})
	defer session.SetCallAmender(nil)
	err = lendData(expected, call)
	return isTraced, err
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

// callOnFile runs call, which is expected on file. If it succeeds without that record, callOnFile adds it.
func callOnFile(session *stripefs.Session, file *stripefs.File, expected record.Call, call func() error) error {
	site := session.GetNextSite()
	isTraced, err := callWithRecord(session, expected, call)
	if err == nil && !isTraced {
		session.SetNextSite(site)
		file.TraceSkippedCall(expected)
	}
	return err
}

// callOnPath runs call, which is the io method with the given name on objectPath. If it succeeds without a record, callOnPath adds one
// for a sync, and returns an error for any other call, whose objects only the build knows.
func callOnPath(session *stripefs.Session, name, objectPath string, call func() error) error {
	site := session.GetNextSite()
	isTraced, err := callWithRecord(session, record.Call{Name: name}, call)
	if err != nil || isTraced {
		return err
	}
	if name != "fsync_dir" {
		return record.LimitError{Message: fmt.Sprintf("the build has returned from io.%s of %s without Session.TraceCall", name, objectPath)}
	}
	directory, err := session.GetClient().LookupPath(objectPath)
	session.SetNextSite(site)
	return session.TraceCall(record.Call{Name: name, Path: path.Clean(objectPath), FileID: uint64(directory.ID)}, func(*record.Call) error { return err })
}

// saveWithRecord is checkpoint.Save, whose record has the arguments of the caller.
func saveWithRecord(session *stripefs.Session, data []byte, options checkpoint.Options) error {
	expected := record.Call{Name: "checkpoint", Path: path.Clean(options.Directory), Offset: options.Step, Data: data}
	site, amendOptions, isTraced := session.GetNextSite(), NewOptionsAmender(session, options), false
	session.SetCallAmender(func(call *record.Call) {
		if call.Name == expected.Name {
			call.Path, call.Offset, call.Data, isTraced = expected.Path, expected.Offset, expected.Data, true
		}
		amendOptions(call)
	})
	defer session.SetCallAmender(nil)
	return lendData(expected, func() error {
		if err := checkpoint.Save(session, data, options); err != nil {
			return checkpointError{err}
		}
		if isTraced {
			return nil
		}
		session.SetNextSite(site)
		return session.TraceCall(expected, func(*record.Call) error { return nil })
	})
}
