package sensitivity

import (
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// node is a directory, or a file with the content that its changes give it. A nil *node is an absent path.
type node struct {
	isDirectory bool
	changes     []*trace.Call
}

// state is a file system in memory, by path. The handle of a node is its path.
type state struct {
	nodes map[string]*node
	// files has the regular files by trace.Call.FileID, also after their removal.
	files map[uint64]*node
}

// buildState returns the files after calls, if nothing is lost.
func buildState(calls []trace.Call) state {
	s := state{nodes: map[string]*node{"/": {isDirectory: true}}, files: map[uint64]*node{}}
	for index := range calls {
		s.applyCall(&calls[index])
	}
	return s
}

func (s state) applyCall(call *trace.Call) {
	switch source := path.Clean(call.Path); call.Name {
	case "mkdir":
		s.nodes[source] = &node{isDirectory: true}
	case "create":
		s.files[call.FileID] = &node{}
		s.nodes[source] = s.files[call.FileID]
	case "write", "truncate":
		if file := s.files[call.FileID]; file != nil {
			file.changes = append(file.changes, call)
		}
	case "unlink", "rmdir":
		delete(s.nodes, source)
	case "rename":
		moved := map[string]*node{source: s.nodes[source]}
		if moved[source] != nil && moved[source].isDirectory {
			moved = maps.Clone(s.nodes)
			maps.DeleteFunc(moved, func(name string, _ *node) bool { return !strings.HasPrefix(name+"/", source+"/") })
		}
		for name := range moved {
			delete(s.nodes, name)
		}
		for name, current := range moved {
			s.nodes[path.Clean(call.NewPath)+strings.TrimPrefix(name, source)] = current
		}
	}
}

func (*state) GetRoot() fsview.Node { return fsview.Node{Kind: disk.Directory, Handle: "/"} }

func (s *state) LookUpName(_ task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	switch filePath := path.Join(directory.Handle, name); {
	case s.nodes[filePath] == nil:
		return fsview.Node{}, nil
	case s.nodes[filePath].isDirectory:
		return fsview.Node{Kind: disk.Directory, Handle: filePath}, nil
	default:
		return fsview.Node{Kind: disk.File, Handle: filePath}, nil
	}
}

func (s *state) ListNames(_ task.Context, directory fsview.Node) (names []string, _ error) {
	for filePath, current := range s.nodes {
		if current != nil && filePath != "/" && path.Dir(filePath) == directory.Handle {
			names = append(names, path.Base(filePath))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (s *state) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	names, err := s.ListNames(context, directory)
	for _, name := range names {
		context.Spawn(phase, keyPrefix+name)
	}
	return err
}

func (s *state) OpenFile(file fsview.Node) *fsview.File {
	return fsview.NewFile(file.Handle, trace.PageSize, s.nodes[file.Handle])
}

func (n *node) GetSize(task.Context) (size int64, _ error) {
	for _, change := range n.changes {
		if change.Name == "truncate" {
			size = change.Offset
		} else if len(change.Data) > 0 {
			size = max(size, change.Offset+int64(len(change.Data)))
		}
	}
	return size, nil
}

func (n *node) ReadPiece(_ task.Context, offset, length int64) (string, error) {
	data := make([]byte, length)
	for _, change := range n.changes {
		start := min(max(change.Offset-offset, 0), length)
		if change.Name == "truncate" {
			clear(data[start:])
		} else if skipped := max(offset-change.Offset, 0); skipped < int64(len(change.Data)) {
			copy(data[start:], change.Data[skipped:])
		}
	}
	return string(data), nil
}

func (n *node) ReadRange(context task.Context, offset, length int64) (string, error) {
	size, _ := n.GetSize(context)
	if rest := max(size-offset, 0); length < 0 || length > rest {
		length = rest
	}
	if length > readLimit {
		return "", &task.LimitError{Reason: "a read exceeds readLimit"}
	}
	return n.ReadPiece(context, offset, length)
}
