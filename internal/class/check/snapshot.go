package check

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// The directories in which the check of a traced program finds the files from before and after the uncrashed run.
const (
	initialDirectory = "/.initial"
	finalDirectory   = "/.final"
	// versionsDirectory has a directory for each path of listVersions, with the files 0, 1 and so on.
	versionsDirectory = "/.versions"
)

// NewTracedPhases returns the phases of a check for a traced program, which cannot compute what the program has
// written. It reads the files that getSnapshot returns below /.initial and /.final: their content by path, and nil for a
// directory. A script can list the symbolic links among them, but not look them up.
// directoryNames are the names in the root of fileSystem, and any other name there is an error.
func NewTracedPhases(
	loaded *script.Script, recorded trace.Indexed, fileSystem fsview.FileSystem, directoryNames []string,
	getSnapshot func(isFinal bool) (contents map[string][]byte, linkPaths []string),
) []task.Phase {
	extended := &snapshotFileSystem{FileSystem: fileSystem, directoryNames: directoryNames}
	extended.getNodes = sync.OnceValue(func() map[string]*snapshotNode {
		nodes := map[string]*snapshotNode{initialDirectory: {isDirectory: true}, finalDirectory: {isDirectory: true}}
		for prefix, isFinal := range map[string]bool{initialDirectory: false, finalDirectory: true} {
			snapshot, linkPaths := getSnapshot(isFinal)
			for _, filePath := range slices.Sorted(maps.Keys(snapshot)) {
				parent := nodes[path.Dir(prefix+filePath)]
				parent.names = append(parent.names, path.Base(filePath))
				nodes[prefix+filePath] = &snapshotNode{isDirectory: snapshot[filePath] == nil, content: string(snapshot[filePath])}
			}
			for _, linkPath := range linkPaths {
				nodes[prefix+linkPath].isLink = true
			}
		}
		return nodes
	})
	extended.getVersionNodes = sync.OnceValue(func() map[string]*snapshotNode { return listVersionNodes(recorded.Trace) })
	c := New(loaded, recorded, extended)
	c.marks = indexPrintedLines(recorded)
	phases := c.GetPhases()
	for index, phase := range phases {
		phases[index].Validate = func() error {
			if name := extended.unknownName.Load(); name != nil {
				return fmt.Errorf("%s: check uses /%s, but paths start with the name of a traced directory: /%s",
					loaded.Source.Main, *name, strings.Join(directoryNames, " or /"))
			}
			return phase.Validate()
		}
	}
	return phases
}

func listVersionNodes(t *trace.Trace) map[string]*snapshotNode {
	nodes := map[string]*snapshotNode{versionsDirectory: {isDirectory: true}}
	var addNode func(nodePath string, node *snapshotNode)
	addNode = func(nodePath string, node *snapshotNode) {
		if nodes[nodePath] == nil {
			addNode(path.Dir(nodePath), &snapshotNode{isDirectory: true})
			parent := nodes[path.Dir(nodePath)]
			nodes[nodePath], parent.names = node, append(parent.names, path.Base(nodePath))
		}
	}
	versions := listVersions(t)
	for _, filePath := range slices.Sorted(maps.Keys(versions)) {
		for index, version := range versions[filePath] {
			addNode(fmt.Sprint(versionsDirectory, filePath, "/", index), &snapshotNode{version: &version})
		}
	}
	return nodes
}

// snapshotFileSystem adds the two snapshots and the versions to a file system. The handle of their nodes is the path.
type snapshotFileSystem struct {
	fsview.FileSystem
	directoryNames            []string
	getNodes, getVersionNodes func() map[string]*snapshotNode
	unknownName               atomic.Pointer[string]
}

// snapshotNode implements fsview.FileReader.
type snapshotNode struct {
	isDirectory, isLink bool
	names               []string
	// version, if not nil, replaces content.
	content string
	version *fileVersion
}

// findNode returns nil for a node of the crashed file system.
func (s *snapshotFileSystem) findNode(handle string) *snapshotNode {
	if strings.HasPrefix(handle, versionsDirectory) {
		return s.getVersionNodes()[handle]
	}
	if !strings.HasPrefix(handle, initialDirectory) && !strings.HasPrefix(handle, finalDirectory) {
		return nil
	}
	return s.getNodes()[handle]
}

func (s *snapshotFileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	handle, isRoot := directory.Handle+"/"+name, directory == s.GetRoot()
	if isRoot {
		handle = "/" + name
	}
	switch node := s.findNode(handle); {
	case node != nil && node.isLink:
		return fsview.Node{}, &task.LimitError{Reason: "a script does not follow symbolic links", Source: handle}
	case node != nil && node.isDirectory:
		return fsview.Node{Kind: disk.Directory, Handle: handle}, nil
	case node != nil:
		return fsview.Node{Kind: disk.File, Handle: handle}, nil
	case s.findNode(directory.Handle) != nil:
		return fsview.Node{}, nil
	case isRoot && !slices.Contains(s.directoryNames, name):
		s.unknownName.CompareAndSwap(nil, &name)
	}
	return s.FileSystem.LookUpName(context, directory, name)
}

func (s *snapshotFileSystem) ListNames(context task.Context, directory fsview.Node) ([]string, error) {
	if node := s.findNode(directory.Handle); node != nil {
		return slices.Clone(node.names), nil
	}
	return s.FileSystem.ListNames(context, directory)
}

func (s *snapshotFileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	node := s.findNode(directory.Handle)
	if node == nil {
		return s.FileSystem.SpawnForEachName(context, phase, keyPrefix, directory)
	}
	for _, name := range node.names {
		context.Spawn(phase, keyPrefix+name)
	}
	return nil
}

func (s *snapshotFileSystem) OpenFile(file fsview.Node) *fsview.File {
	if node := s.findNode(file.Handle); node != nil {
		return fsview.NewFile(file.Handle, trace.PageSize, node)
	}
	return s.FileSystem.OpenFile(file)
}

func (n *snapshotNode) GetSize(task.Context) (int64, error) {
	if n.version != nil {
		return n.version.size, nil
	}
	return int64(len(n.content)), nil
}

func (n *snapshotNode) ReadRange(_ task.Context, offset, length int64) (string, error) {
	if n.version != nil {
		return n.version.readRange(offset, length), nil
	}
	rest := n.content[min(offset, int64(len(n.content))):]
	if length < 0 {
		return rest, nil
	}
	return rest[:min(length, int64(len(rest)))], nil
}

func (n *snapshotNode) ReadPiece(context task.Context, offset, length int64) (string, error) {
	piece, err := n.ReadRange(context, offset, length)
	return piece + strings.Repeat("\x00", int(length)-len(piece)), err
}
