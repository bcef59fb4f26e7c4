package check

import (
	"errors"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// checkMixedFiles implements task.Phase.CheckMixedFiles.
func (c *Check) checkMixedFiles(base, other task.Context, paths []string) (fails bool) {
	files := mixedFiles{fsview.View{Context: base, FileSystem: c.fileSystem}, fsview.View{Context: other, FileSystem: c.fileSystem}, paths}
	phases := c.GetPhases()
	phases[0].Run = func(context task.Context, key string) error {
		if fails { // The remaining tasks cannot change the result.
			return nil
		}
		err := c.runTask(mixedContext{context, files}, key)
		_, fails = errors.AsType[*task.Failure](err)
		return err
	}
	failures, _ := task.RunProgram(task.Program{Oracle: phases}, nil, func(event int32) bool { return base.HasExecutedAny(event) })
	return len(failures) > 0
}

// mixedContext makes a task of the check read files.
type mixedContext struct {
	task.Context
	files mixedFiles
}

// mixedFiles is the file system of base, in which each of paths has the file that it has in other, or none. The handle
// of a node is its path.
type mixedFiles struct {
	base, other fsview.View
	paths       []string
}

func (m mixedFiles) selectView(filePath string) fsview.View {
	if slices.Contains(m.paths, filePath) {
		return m.other
	}
	return m.base
}

func (m mixedFiles) GetRoot() fsview.Node {
	return fsview.Node{Kind: m.base.FileSystem.GetRoot().Kind, Handle: "/"}
}

func (m mixedFiles) LookUpName(_ task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	filePath := path.Join(directory.Handle, name)
	node, err := m.selectView(filePath).ResolvePath(filePath)
	if node != (fsview.Node{}) {
		node.Handle = filePath
	}
	return node, err
}

func (m mixedFiles) ListNames(context task.Context, directory fsview.Node) ([]string, error) {
	names, err := m.selectView(directory.Handle).ListDirectory(directory.Handle)
	names = slices.Clone(names)
	for _, filePath := range m.paths {
		if name := path.Base(filePath); err == nil && path.Dir(filePath) == directory.Handle {
			var node fsview.Node
			names = slices.DeleteFunc(names, func(other string) bool { return other == name })
			if node, err = m.LookUpName(context, directory, name); node != (fsview.Node{}) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names, err
}

func (m mixedFiles) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	names, err := m.ListNames(context, directory)
	for _, name := range names {
		context.Spawn(phase, keyPrefix+name)
	}
	return err
}

func (m mixedFiles) OpenFile(file fsview.Node) *fsview.File {
	view := m.selectView(file.Handle)
	node, _ := view.ResolvePath(file.Handle) // LookUpName has resolved it.
	opened := view.FileSystem.OpenFile(node)
	return fsview.NewFile(file.Handle, opened.SectorSize, boundReader{opened, view.Context})
}

// boundReader reads a file through its own context, whichever task calls it. That context keeps the sectors for later mixtures.
type boundReader struct {
	file    *fsview.File
	context task.Context
}

func (r boundReader) GetSize(task.Context) (int64, error) { return r.file.GetSize(r.context) }

func (r boundReader) ReadPiece(_ task.Context, offset, length int64) (string, error) {
	return r.context.EvaluateElement(r.file.GetRange(offset, offset+length))
}

func (r boundReader) ReadRange(_ task.Context, offset, length int64) (string, error) {
	return r.file.ReadRange(r.context, offset, length)
}
