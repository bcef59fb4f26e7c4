package workload

import (
	"errors"
	"syscall"
	"unsafe"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/stripefs"
)

// liveReader implements script.Reader on a file system that other ranks may be changing.
type liveReader struct {
	client *stripefs.Client
	// rank and thread are nil in a restart, whose reads race with nothing.
	rank   record.Rank
	thread *starlark.Thread
}

func (r liveReader) traceRead(callName, path string) (endRead func()) {
	if r.rank == nil {
		return func() {}
	}
	return record.TraceRead(r.rank, callName, path, getCallSite(r.thread))
}

func (r liveReader) HasPath(path string) (starlark.Value, error) {
	defer r.traceRead("exists", path)()
	entry, err := r.client.LookupPath(path)
	return starlark.Bool(entry.Kind != disk.Absent), err
}

// readFromFile opens the file at path and calls read. If another rank replaces the file in between,
// it opens the new one.
func (r liveReader) readFromFile(callName, path string, read func(stripefs.Entry) error) error {
	defer r.traceRead(callName, path)()
	for {
		opened, err := r.client.Open(path)
		if err != nil {
			return err
		}
		if err = read(opened.Entry); !errors.Is(err, syscall.ESTALE) {
			return disk.WrapError(callName, path, err)
		}
	}
}

func (r liveReader) GetSize(path string) (starlark.Value, error) {
	var size int64
	err := r.readFromFile("size", path, func(file stripefs.Entry) (err error) {
		size, err = r.observeSize(path, file)
		return err
	})
	return starlark.MakeInt64(size), err
}

// SizeObservationCall is the name of the traced call that holds, in Offset, the size that a read has shown, or else has no FileID.
// Only an execution that has killed a rank in a write has it.
const SizeObservationCall = "observe_size"

func (r liveReader) observeSize(path string, file stripefs.Entry) (size int64, err error) {
	if record.FollowsKilledWrite(r.rank) {
		r.rank.BeginCall(SizeObservationCall, getCallSite(r.thread))
		details := record.Call{Name: SizeObservationCall, Path: path}
		defer func() { r.rank.EndCall(details, true) }()
		if size, err = r.client.GetSize(file); err == nil {
			details.FileID, details.Offset = uint64(file.ID), size
		}
		return size, err
	}
	return r.client.GetSize(file)
}

// observeEnd returns read(). A result with fewer than length bytes, or any if length is negative, shows the size,
// unless it is empty and offset may lie beyond that.
func (r liveReader) observeEnd(path string, fileID uint64, offset, length int64, read func() ([]byte, error)) ([]byte, error) {
	if !record.FollowsKilledWrite(r.rank) {
		return read()
	}
	r.rank.BeginCall(SizeObservationCall, getCallSite(r.thread))
	details := record.Call{Name: SizeObservationCall, Path: path}
	defer func() { r.rank.EndCall(details, true) }()
	data, err := read()
	if err == nil && (length < 0 || int64(len(data)) < length) && (len(data) > 0 || offset == 0) {
		details.FileID, details.Offset = fileID, offset+int64(len(data))
	}
	return data, err
}

func (r liveReader) ListDirectory(path string) (starlark.Value, error) {
	defer r.traceRead("list_dir", path)()
	names, err := r.client.ListPath(path)
	return script.NewStringList(names), err
}

func (r liveReader) ReadFile(path string, offset, length int64) (starlark.Value, error) {
	var data []byte
	err := r.readFromFile("read_file", path, func(file stripefs.Entry) (err error) {
		data, err = r.observeEnd(path, uint64(file.ID), offset, length, func() ([]byte, error) { return r.client.ReadAll(file, offset, length) })
		return err
	})
	return adoptBytes(data), err
}

func (r liveReader) GetPattern(label string, length int) starlark.Bytes {
	return starlark.Bytes(generatePattern(label, length))
}

// adoptBytes converts the result of a read without a copy. Nothing may change data afterwards.
func adoptBytes(data []byte) starlark.Bytes {
	return starlark.Bytes(unsafe.String(unsafe.SliceData(data), len(data)))
}
