package oracle

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// view reads the recovered file system by path, for restart code. Each read is a cached query that
// returns no more than its caller can see, so that the caller branches as little as possible.
type view struct {
	context task.Context
	history *history
}

// evaluateQuery runs function as a query, on a view of the query's own context.
func (v view) evaluateQuery(key string, function func(view) (string, error)) (string, error) {
	return v.context.Evaluate(key, func(context task.Context) (string, error) { return function(view{context, v.history}) })
}

// resolvePath returns the zero Entry if the path or one of its parents does not exist.
func (v view) resolvePath(name string) (stripefs.Entry, error) {
	if !path.IsAbs(name) {
		return stripefs.Entry{}, errors.New("path is not absolute")
	}
	if name = path.Clean(name); name == "/" {
		return stripefs.GetRootEntry(), nil
	}
	text, err := v.evaluateQuery("oracle.resolve"+name, func(inner view) (string, error) {
		directory, err := inner.resolvePath(path.Dir(name))
		if err != nil || directory.Kind != disk.Directory {
			return "", err
		}
		entry, err := stripefs.NewLocalClient(inner.context).Lookup(directory.ID, path.Base(name))
		return entry.String(), err
	})
	if err != nil {
		return stripefs.Entry{}, err
	}
	return stripefs.ParseEntry(text)
}

// resolveKind returns the POSIX error unless the path names an object of the expected kind.
func (v view) resolveKind(name string, expected disk.Kind) (stripefs.Entry, error) {
	entry, err := v.resolvePath(name)
	switch {
	case err != nil, entry.Kind == expected:
		return entry, err
	case entry.Kind == disk.Absent:
		return entry, syscall.ENOENT
	case entry.Kind == disk.Directory:
		return entry, syscall.EISDIR
	}
	return entry, syscall.ENOTDIR
}

// queryPath caches the result of one operation on one path, and names the path in errors.
func (v view) queryPath(operation, name, arguments string, function func(view) (string, error)) (string, error) {
	result, err := v.evaluateQuery("oracle."+operation+"/"+arguments+"/"+name, function)
	return result, disk.WrapError(operation, name, err)
}

// hasPath reports whether a path names a file or a directory.
func (v view) hasPath(name string) (bool, error) {
	result, err := v.queryPath("exists", name, "", func(inner view) (string, error) {
		entry, err := inner.resolvePath(name)
		return strconv.FormatBool(entry.Kind != disk.Absent), err
	})
	return result == "true", err
}

// getSize returns the size of the file at a path.
func (v view) getSize(name string) (int64, error) {
	result, err := v.queryPath("size", name, "", func(inner view) (string, error) {
		handle, err := inner.resolveKind(name, disk.File)
		if err != nil {
			return "", err
		}
		size, err := stripefs.NewLocalClient(inner.context).GetSize(handle)
		return strconv.FormatInt(size, 10), err
	})
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(result, 10, 64)
}

// listDirectory returns the sorted names in the directory at a path.
func (v view) listDirectory(name string) ([]string, error) {
	directory, err := v.resolveKind(name, disk.Directory)
	if err != nil {
		return nil, err
	}
	return stripefs.NewLocalClient(v.context).List(directory.ID)
}

// readFile returns up to length bytes from offset, or all of them if length is negative. The result
// lives in buffers, unless that is nil.
func (v view) readFile(name string, offset, length int64, buffers *readBuffers) (string, error) {
	if offset < 0 {
		return "", syscall.EINVAL
	}
	handle, err := v.resolveKind(name, disk.File)
	if err != nil {
		return "", err
	}
	end, err := v.findReadEnd(handle, offset, length)
	if err != nil || end <= offset {
		return "", err
	}
	if end-offset > stripefs.MaximumReadSize {
		return "", syscall.EFBIG
	}
	reader, pieceCount := v.history.newSectorReader(handle), v.history.countSectors(offset, end)
	buffer := buffers.takeBuffer(end-offset, min(end, roundUp(offset+1, v.history.sectorSize))-offset, pieceCount)
	for index := range pieceCount {
		// A sector reads as zeros for several reasons, which the query merges into one result.
		element, start, _ := reader.getPiece(offset, end, index)
		piece, err := v.context.EvaluateElement(element)
		if err != nil {
			return "", err
		}
		buffer.setPiece(index, start-offset, piece)
	}
	return viewString(buffer.data), nil
}

// findReadEnd returns where a read ends. It depends on the exact size only if the read is short.
func (v view) findReadEnd(handle stripefs.Entry, offset, length int64) (int64, error) {
	if length >= 0 && length <= stripefs.MaximumFileSize-offset {
		if isComplete, err := isSizeAtLeast(v.context, handle, offset+length); isComplete || err != nil {
			return offset + length, err
		}
	}
	if isInside, err := isSizeAtLeast(v.context, handle, min(offset, stripefs.MaximumFileSize)+1); !isInside || err != nil {
		return offset, err
	}
	return stripefs.NewLocalClient(v.context).GetSize(handle)
}

// The results of compareData other than a match.
const (
	mismatchAbsent    = "no such file"
	mismatchDirectory = "a directory"
	mismatchShort     = "a file that ends earlier"
	mismatchContent   = "different bytes"
)

// compareData returns "" if the file at a path holds expected at offset, and otherwise what it found.
func (v view) compareData(name string, offset int64, expected *blob) (mismatch string, err error) {
	if offset < 0 {
		return "", syscall.EINVAL
	}
	handle, err := v.resolvePath(name)
	switch {
	case err != nil:
		return "", err
	case handle.Kind == disk.Absent:
		return mismatchAbsent, nil
	case handle.Kind == disk.Directory:
		return mismatchDirectory, nil
	case expected.data == "":
		return "", nil
	case offset > stripefs.MaximumFileSize:
		return mismatchShort, nil
	}
	end := offset + int64(len(expected.data))
	if isLongEnough, err := isSizeAtLeast(v.context, handle, end); !isLongEnough || err != nil {
		return mismatchShort, err
	}
	isEqual, err := v.history.newSectorReader(handle).holdsData(v.context, encodeKey('h', expected.hash+handle.String(), offset), offset, expected.data)
	if isEqual {
		return "", err
	}
	return mismatchContent, err
}

// newMismatchFailure returns the failure for a result of compareData. On concrete disks, Recovered says
// where the file differs; elsewhere that would split one class into one per sector.
func (v view) newMismatchFailure(damage, name string, offset int64, expected *blob, description, mismatch string) *task.Failure {
	failure := newFailure(damage, name, description, mismatch)
	if !task.IsConcrete(v.context) {
		return failure
	}
	recovered, err := v.readFile(name, offset, int64(len(expected.data)), nil)
	if err != nil {
		return failure
	}
	if len(recovered) < len(expected.data) {
		if size, err := v.getSize(name); err == nil {
			failure.Recovered = fmt.Sprintf("a file that ends at offset %d", size)
		}
		return failure
	}
	start, end := 0, len(recovered)
	for start < end && recovered[start] == expected.data[start] {
		start++
	}
	for start < end && recovered[end-1] == expected.data[end-1] {
		end--
	}
	zeroCount := end - start - len(strings.TrimLeft(recovered[start:end], "\x00"))
	switch {
	case zeroCount > 0 && zeroCount >= min(describedByteCount, end-start):
		failure.Recovered = fmt.Sprintf("%d zero bytes at offset %d", zeroCount, offset+int64(start))
	case start < end:
		failure.Recovered = fmt.Sprintf("%s at offset %d", describeData(recovered[start:end]), offset+int64(start))
	}
	return failure
}

// holdsData is compareData with one result for all mismatches.
func (v view) holdsData(name string, offset int64, expected *blob) (bool, error) {
	result, err := v.queryPath("holds", name, expected.hash+strconv.FormatInt(offset, 10), func(inner view) (string, error) {
		mismatch, err := inner.compareData(name, offset, expected)
		return strconv.FormatBool(mismatch == ""), err
	})
	return result == "true", err
}

// isShortRange reports whether a range is not empty, and is a proper part of one sector of some file.
func (v view) isShortRange(offset, length int64) bool {
	return length > 0 && length < v.history.sectorSize && offset >= 0 && offset <= stripefs.MaximumFileSize && v.history.countSectors(offset, offset+length) == 1
}

// holdsShortData is holdsData for a short range. All comparisons with that range share one query,
// so a check may compute the expected bytes, such as a checksum, anew in each of its runs.
func (v view) holdsShortData(name string, offset int64, expected string) (bool, error) {
	h, length := v.history, int64(len(expected))
	element := task.Element{Key: encodeKey('s', name, offset, length), Read: func(context task.Context, _ int64) (string, error) {
		handle, err := view{context, h}.resolvePath(name)
		if err != nil || handle.Kind != disk.File {
			return "", err
		}
		if isLongEnough, err := isSizeAtLeast(context, handle, offset+length); !isLongEnough || err != nil {
			return "", err
		}
		return context.EvaluateElement(h.newSectorReader(handle).getPartialSector(offset, length))
	}}
	holds, err := v.context.AreAllEqual("", 1, func(int) (task.Element, string) { return element, expected })
	return holds, disk.WrapError("holds", name, err)
}
