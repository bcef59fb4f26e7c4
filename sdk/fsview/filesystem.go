// Package fsview reads a recovered file system by path, for restart code. Each read is a cached query
// that returns no more than its caller can observe, so that the caller branches as little as possible.
package fsview

import (
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// Node is a file or a directory. The zero Node means that there is none.
type Node struct {
	Kind disk.Kind
	// Handle identifies the node in its FileSystem, whatever its names.
	Handle string
}

func (n Node) encodeNode() string { return string(rune(n.Kind)) + n.Handle }

// DecodeNode returns the node for a result of View.QueryNode.
func DecodeNode(encoded string) Node { return Node{disk.Kind(encoded[0]), encoded[1:]} }

// FileSystem is the client of a recovered file system. It must read only through the given task.Context,
// and be safe for concurrent use.
type FileSystem interface {
	GetRoot() Node
	// LookUpName returns the zero Node if directory has no such name.
	LookUpName(context task.Context, directory Node, name string) (Node, error)
	// ListNames returns the sorted names in directory.
	ListNames(context task.Context, directory Node) ([]string, error)
	// SpawnForEachName spawns the task keyPrefix+name for each name in directory.
	SpawnForEachName(context task.Context, phase, keyPrefix string, directory Node) error
	// OpenFile reads nothing.
	OpenFile(file Node) *File
}

// PlacedFileSystem is a FileSystem on real servers. A script's restart needs one.
type PlacedFileSystem interface {
	// GetFileID returns the trace.Call.FileID of node, or 0 if node is not from this file system.
	GetFileID(node Node) uint64
	// GetDirectoryServer returns the server that holds the entries of a directory.
	GetDirectoryServer(directoryID uint64) int
}

// FileReader holds the read calls on one file.
type FileReader interface {
	GetSize(context task.Context) (int64, error)
	// ReadPiece returns length bytes that lie in one sector. Those beyond the size are zeros.
	ReadPiece(context task.Context, offset, length int64) (string, error)
	// ReadRange is the read call of applications: it returns up to length bytes from offset, or all of
	// them if length is negative. It runs on whole images, where it must agree with ReadPiece.
	ReadRange(context task.Context, offset, length int64) (string, error)
}

// RangeInspector is a FileReader that can reuse the memory of a result which is only compared or hashed.
type RangeInspector interface {
	// InspectRange passes the result of a successful ReadRange to inspect, which must not retain it.
	InspectRange(context task.Context, offset, length int64, inspect func(data string)) error
}

// ProbedReader is a FileReader that knows states of its file in which ReadRange has one result.
type ProbedReader interface {
	// FindProbe returns a name for the content of the file if it is in such a state, and otherwise "".
	FindProbe(context task.Context) (string, error)
}

// File makes each sector of a file a task.Element, so that all its readers share one exploration of it.
type File struct {
	FileReader
	SectorSize int64
	// Key identifies the file in the keys of queries.
	Key string
	// IsInOverlay is that of its elements.
	IsInOverlay bool
	// ListSectorCases is their task.Element.ListCases.
	ListSectorCases func(index int64) []task.Case
	readSector      func(task.Context, int64) (string, error)
}

// NewFile returns the file that reader reads. sectorSize is the unit in which a crash can tear a write.
func NewFile(handle string, sectorSize int64, reader FileReader) *File {
	readSector := func(context task.Context, index int64) (string, error) {
		return reader.ReadPiece(context, index*sectorSize, sectorSize)
	}
	return &File{FileReader: reader, SectorSize: sectorSize, Key: GetFileKey(handle), readSector: readSector}
}

// GetFileKey returns File.Key, which is also the key of the file's size in task.Queries.IsAtLeast.
func GetFileKey(handle string) string { return "fsview.file/" + handle }

// IsSizeAtLeast tests the size without branching on its value.
func (f *File) IsSizeAtLeast(context task.Context, threshold int64) (bool, error) {
	return context.IsAtLeast(f.Key, f.GetSize, threshold)
}

// GetSector returns the element that reads the sector at offset.
func (f *File) GetSector(offset int64) task.Element {
	return task.Element{Key: f.Key, Index: offset / f.SectorSize, Read: f.readSector, IsInOverlay: f.IsInOverlay, ListCases: f.ListSectorCases}
}

// getPiece returns the element that reads the part of the range from start to end that lies in its
// index-th sector, and the bounds of that part.
func (f *File) getPiece(start, end int64, index int) (element task.Element, offset, length int64) {
	sectorStart := (start/f.SectorSize + int64(index)) * f.SectorSize
	offset = max(start, sectorStart)
	if length = min(end, sectorStart+f.SectorSize) - offset; length == f.SectorSize {
		return f.GetSector(offset), offset, length
	}
	return f.getPartialSector(offset, length), offset, length
}

func (f *File) getPartialSector(offset, length int64) task.Element {
	return task.Element{Key: formatRangeKey(offset, length, f.Key), Read: func(context task.Context, _ int64) (string, error) {
		return f.ReadPiece(context, offset, length)
	}, IsInOverlay: f.IsInOverlay}
}

func formatRangeKey(offset, length int64, suffix string) string {
	return "fsview.range/" + strconv.FormatInt(offset, 10) + "+" + strconv.FormatInt(length, 10) + "/" + suffix
}

func (f *File) countSectors(start, end int64) int {
	return int((end+f.SectorSize-1)/f.SectorSize - start/f.SectorSize)
}

// HoldsData reports whether the file stores expected at offset, whatever its size. key identifies the arguments.
func (f *File) HoldsData(context task.Context, key string, offset int64, expected string) (bool, error) {
	end := offset + int64(len(expected))
	return context.AreAllEqual(key, f.countSectors(offset, end), func(index int) (task.Element, string) {
		element, start, length := f.getPiece(offset, end, index)
		return element, expected[start-offset:][:length]
	})
}

// ReadPieces returns the bytes from start to end, whatever the size, as one string per sector.
func (f *File) ReadPieces(context task.Context, start, end int64) ([]string, error) {
	pieces := make([]string, f.countSectors(start, end))
	for index := range pieces {
		// A sector reads as zeros for several reasons, which the element merges into one result.
		element, _, _ := f.getPiece(start, end, index)
		var err error
		if pieces[index], err = context.EvaluateElement(element); err != nil {
			return nil, err
		}
	}
	return pieces, nil
}
