package graph

import (
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// OpenFileSystem returns the recovered file system of the crashes of g. The handle of a node is its trace.Call.FileID in
// hexadecimal. It serves only explore.FindClasses on g.Table.
func (g *Graph) OpenFileSystem() fsview.FileSystem { return fileSystem{g} }

type fileSystem struct{ *Graph }

// IsContractGraph tells check.New that real servers may lack some states of f.
func (fileSystem) IsContractGraph() {}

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

func (f fileSystem) getEntry(directory fsview.Node, name string) *entry {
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
		exists := f.getEntry(directory, name).getThreshold(f.Table, 1)
		context.(explore.GuardedContext).SpawnWhere(phase, keyPrefix+name, exists)
	}
	return nil
}

func (f fileSystem) OpenFile(node fsview.Node) *fsview.File {
	if handle, isUncut := strings.CutPrefix(node.Handle, uncutPrefix); isUncut {
		return f.openFileWithKey(f.history.files[getID(fsview.Node{Handle: handle})].buildUncutFile(), node.Handle)
	}
	return f.openFileWithKey(f.history.files[getID(node)], node.Handle)
}

// openFileWithKey returns a file whose queries are cached under key.
func (f fileSystem) openFileWithKey(stored *file, key string) *fsview.File {
	reader := fileReader{f.Graph, stored}
	opened := fsview.NewFile(key, reader.file.pieceSize, reader)
	opened.ListSectorCases = reader.getPieceCases
	return opened
}
