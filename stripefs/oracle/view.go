package oracle

import (
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// fileSystem implements fsview.FileSystem and fsview.PlacedFileSystem with the stripefs client. The handle of a node is its entry.
type fileSystem struct{ history *history }

func (h *history) newView(context task.Context) fsview.View {
	if h.replacement != nil {
		return fsview.View{Context: context, FileSystem: h.replacement}
	}
	return fsview.View{Context: context, FileSystem: fileSystem{h}}
}

func newNode(entry stripefs.Entry) fsview.Node {
	return fsview.Node{Kind: entry.Kind, Handle: entry.String()}
}

// getEntry is the inverse of newNode.
func getEntry(node fsview.Node) stripefs.Entry {
	entry, _ := stripefs.ParseEntry(node.Handle) // The result of Entry.String is valid.
	return entry
}

func (fileSystem) GetDirectoryServer(directoryID uint64) int {
	return stripefs.ID(directoryID).GetServer()
}

func (fileSystem) GetFileID(node fsview.Node) uint64 { return uint64(getEntry(node).ID) }

func (fileSystem) GetRoot() fsview.Node { return newNode(stripefs.GetRootEntry()) }

func (fileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	entry, err := stripefs.NewLocalClient(context).Lookup(getEntry(directory).ID, name)
	return newNode(entry), err
}

func (fileSystem) ListNames(context task.Context, directory fsview.Node) ([]string, error) {
	return stripefs.NewLocalClient(context).List(getEntry(directory).ID)
}

func (fileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	return stripefs.SpawnForEachEntry(context, phase, keyPrefix, getEntry(directory).ID)
}

func (f fileSystem) OpenFile(file fsview.Node) *fsview.File {
	return f.history.newSectorReader(getEntry(file)).sectors
}
