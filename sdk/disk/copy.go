package disk

import (
	"bytes"
	"cmp"
)

// copyBlockSize is the length of the reads of CopyFile, and copyPageSize that of its writes.
const copyBlockSize, copyPageSize = 1 << 20, 4096

// LazyCopier is a Disk of the class engine.
type LazyCopier interface {
	// CanCopyFrom reports whether CopyFrom accepts source.
	CanCopyFrom(source Disk) bool
	// CopyFrom is CopyFile, and does not branch on the content or the size.
	CopyFrom(source Disk, path, newPath string) error
}

// CopyFile gives the existing file newPath on destination the content and the size of path on source. It writes only the pages
// that differ, so zeros can become holes, and it does not sync. In a task it takes one run for all crash states, where ReadAt
// takes one per result.
func CopyFile(source Disk, path string, destination Disk, newPath string) error {
	if lazy, isLazy := unwrapDisk(destination, nil).(LazyCopier); isLazy && lazy.CanCopyFrom(unwrapDisk(source, nil)) {
		unwrapDisk(destination, &Call{Method: "WriteAt", Path: newPath, IsWrite: true})
		return lazy.CopyFrom(unwrapDisk(source, &Call{Method: "ReadAt", Path: path}), path, newPath)
	}
	size, err := source.GetSize(path)
	oldSize, destinationErr := destination.GetSize(newPath)
	err = cmp.Or(err, destinationErr)
	buffer := make([]byte, 2*min(size, copyBlockSize))
	for offset := int64(0); offset < size && err == nil; offset += copyBlockSize {
		length := min(size-offset, copyBlockSize)
		expected, actual := buffer[:length], buffer[length:2*length]
		clear(actual)
		_, err = source.ReadAt(path, expected, offset)
		_, destinationErr = destination.ReadAt(newPath, actual, offset)
		err = cmp.Or(err, destinationErr)
		for start := int64(0); start < length && err == nil; start += copyPageSize {
			if end := min(start+copyPageSize, length); !bytes.Equal(expected[start:end], actual[start:end]) {
				err = destination.WriteAt(newPath, expected[start:end], offset+start)
			}
		}
	}
	if size == oldSize || err != nil {
		return err
	}
	return cmp.Or(destination.Trim(newPath, size), destination.Truncate(newPath, size))
}

func (o *Observed) getObserved() *Observed { return o }

// unwrapDisk returns the disk below all instances of Observed. They observe call, unless that is nil.
func unwrapDisk(outer Disk, call *Call) Disk {
	for {
		wrapper, isWrapper := outer.(interface{ getObserved() *Observed })
		if !isWrapper {
			return outer
		}
		if outer = wrapper.getObserved().Inner; call != nil {
			wrapper.getObserved().Observe(*call)
		}
	}
}
