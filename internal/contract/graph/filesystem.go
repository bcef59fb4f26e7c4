package graph

import (
	"slices"
	"sort"
	"strconv"
	"strings"
	"unsafe"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// OpenFileSystem returns the recovered file system of the crashes of g. The handle of a node is its trace.Call.FileID in
// hexadecimal. It serves only explore.FindClasses on g.Table.
func (g *Graph) OpenFileSystem() fsview.FileSystem { return fileSystem{g} }

type fileSystem struct{ *Graph }

func getID(node fsview.Node) uint64 {
	id, _ := strconv.ParseUint(node.Handle, 16, 64) // getNode has formatted it.
	return id
}

func (f fileSystem) getNode(id uint64) fsview.Node {
	switch {
	case id == 0:
		return fsview.Node{}
	case f.history.files[id] != nil:
		return fsview.Node{Kind: disk.File, Handle: strconv.FormatUint(id, 16)}
	}
	return fsview.Node{Kind: disk.Directory, Handle: strconv.FormatUint(id, 16)}
}

func (f fileSystem) GetRoot() fsview.Node { return f.getNode(f.history.rootID) }

func (f fileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	entry := f.getEntry(directory, name)
	if entry == nil {
		return fsview.Node{}, nil
	}
	return f.getNode(entry.readValue(context, f.Table)), nil
}

func (f fileSystem) getEntry(directory fsview.Node, name string) *register {
	return f.history.entries[entryKey{getID(directory), name}]
}

func (f fileSystem) listPossibleNames(directory fsview.Node) []string {
	if found := f.history.directories[getID(directory)]; found != nil {
		return found.names
	}
	return nil
}

func (f fileSystem) ListNames(context task.Context, directory fsview.Node) (names []string, _ error) {
	for _, name := range f.listPossibleNames(directory) {
		if branchOn(context, f.getEntry(directory, name).getThreshold(f.Table, 1)) {
			names = append(names, name)
		}
	}
	return names, nil
}

func (f fileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	for _, name := range f.listPossibleNames(directory) {
		context.(explore.GuardedContext).SpawnWhere(phase, keyPrefix+name, f.getEntry(directory, name).getThreshold(f.Table, 1))
	}
	return nil
}

func (f fileSystem) OpenFile(node fsview.Node) *fsview.File {
	return fsview.NewFile(node.Handle, f.history.sectorSize, fileReader{f.Graph, f.history.files[getID(node)]})
}

type fileReader struct {
	*Graph
	file *file
}

var zeroPage = string(make([]byte, trace.PageSize))

func (r fileReader) GetSize(context task.Context) (int64, error) {
	return int64(r.file.size.readValue(context, r.Table)), nil
}

func (r fileReader) ReadPiece(context task.Context, offset, length int64) (string, error) {
	extents := r.listVisibleExtents(context, offset, offset+length)
	if len(extents) == 0 {
		return zeroPage[:length], nil
	}
	// The bytes beyond all extents are zeros, whatever the size is.
	writtenEnd := offset + 1
	for _, e := range extents {
		writtenEnd = max(writtenEnd, e.end)
	}
	end := r.limitToSize(context, offset, min(writtenEnd, offset+length))
	if only := extents[0]; len(extents) == 1 && only.data != nil && only.start <= offset && offset+length <= min(end, only.end) {
		return unsafe.String(&only.data[offset-only.start], length), nil // The data of a trace is immutable.
	}
	if end == offset {
		return zeroPage[:length], nil
	}
	piece := make([]byte, length)
	for _, e := range slices.Backward(extents) {
		switch first, last := max(e.start, offset), min(e.end, end); {
		case first >= last:
		case e.data == nil:
			clear(piece[first-offset : last-offset])
		default:
			copy(piece[first-offset:], e.data[first-e.start:last-e.start])
		}
	}
	return unsafe.String(&piece[0], length), nil
}

// listVisibleExtents returns the extents that determine a range within one sector, the latest first.
func (r fileReader) listVisibleExtents(context task.Context, start, end int64) (extents []*extent) {
	runIndex := r.file.findRun(start / r.history.sectorSize)
	if runIndex < 0 {
		return nil
	}
	// A sector that holds one write holds all that precede it in every schedule.
	var tested []*call
	run := &r.file.runs[runIndex]
	for _, e := range slices.Backward(run.extents[:r.countRelevantExtents(context, run)]) {
		if !run.isSerialized && !slices.ContainsFunc(tested, e.call.precedesCall) {
			if len(tested) > 0 && !branchOn(context, e.getGuard(r.Table)) {
				continue
			}
			tested = append(tested, e.call)
		}
		if extents = append(extents, e); e.start <= start && end <= e.end {
			break
		}
	}
	return extents
}

// countRelevantExtents returns a number of leading extents of run after which none is visible. Of k appends, it omits those beyond
// the size too, so that the sector takes k runs and not one for each pair of a last append and a size.
func (r fileReader) countRelevantExtents(context task.Context, run *sectorRun) int {
	areAppends := len(run.extents) > 2
	for index := 1; areAppends && index < len(run.extents); index++ {
		previous, next := run.extents[index-1], run.extents[index]
		areAppends = previous.start < next.start && previous.call.precedesCall(next.call)
	}
	if !areAppends {
		return run.findLastPersisted(context, r.Table) + 1
	}
	suffixes := run.getSuffixes(r.Table)
	return sort.Search(len(run.extents), func(index int) bool {
		return !branchOn(context, r.Table.And(suffixes[index], r.file.size.getThreshold(r.Table, uint64(run.extents[index].start+1))))
	})
}

// limitToSize returns the size of the file, limited to the range from start to end.
func (r fileReader) limitToSize(context task.Context, start, end int64) int64 {
	isBelow := func(size int64) bool { return !branchOn(context, r.file.size.getThreshold(r.Table, uint64(size))) }
	switch {
	case !isBelow(end):
		return end
	case isBelow(start + 1):
		return start
	}
	return start + int64(sort.Search(int(end-start), func(length int) bool { return isBelow(start + int64(length) + 1) }))
}

func (r fileReader) ReadRange(context task.Context, offset, length int64) (string, error) {
	end, err := r.GetSize(context)
	if length >= 0 && length < end-offset {
		end = offset + length
	}
	var data strings.Builder
	for sectorSize, piece := r.history.sectorSize, ""; err == nil && offset < end; offset += int64(len(piece)) {
		piece, err = r.ReadPiece(context, offset, min(end-offset, sectorSize-offset%sectorSize))
		data.WriteString(piece)
	}
	return data.String(), err
}
