// Package scripttarget is the target that crashcut itself serves, for a traced or imported program whose checker is a
// script. It has no recovery, and its oracle is the script's check on the servers' disks.
package scripttarget

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Serve answers the requests of a job on the standard input and output.
func Serve() error { return target.Definition{BuildProgram: buildProgram}.Serve() }

func buildProgram(recorded trace.Indexed, _ string) (task.Program, error) {
	loaded, err := script.Load(context.Background(), recorded.Workload)
	if err != nil {
		return task.Program{}, fmt.Errorf("load the trace's script: %w", err)
	}
	disks := fileSystem(recorded.Servers)
	getSnapshot := func(isFinal bool) (map[string][]byte, []string) { return buildSnapshot(recorded.Trace, isFinal) }
	buildOracle := func(skippedSources []string) ([]task.Phase, error) {
		continued, err := loaded.SkipFailures(context.Background(), skippedSources)
		if err != nil {
			return nil, err
		}
		return check.NewTracedPhases(continued, recorded, disks, disks.listServerNames(), getSnapshot), nil
	}
	oracle, err := buildOracle(nil)
	return task.Program{Oracle: oracle, BuildContinuedOracle: buildOracle}, err
}

// buildSnapshot returns the entries of the initial or the final disks, and those among them that are symbolic links.
func buildSnapshot(recorded *trace.Trace, isFinal bool) (_ map[string][]byte, linkPaths []string) {
	g, _ := persistence.Build(recorded) // The target has built the same graph.
	state, snapshot := g.NewSet(), map[string][]byte{}
	if isFinal {
		state = g.NewPersistSet()
	}
	for index, source := range image.NewBuilder(g).Build(state).GetDisks() {
		// The calls cannot fail on the names that a disk in memory lists.
		for paths := []string{"/"}; len(paths) > 0; paths = paths[1:] {
			key := path.Join("/", recorded.Servers[index].Name, paths[0])
			switch kind, _ := source.GetKind(paths[0]); kind {
			case disk.Directory:
				names, _ := source.List(paths[0])
				for _, name := range names {
					paths = append(paths, path.Join(paths[0], name))
				}
				snapshot[key] = nil
			case disk.File:
				size, _ := source.GetSize(paths[0])
				snapshot[key] = make([]byte, size)
				_, _ = source.ReadAt(paths[0], snapshot[key], 0)
			default:
				snapshot[key], linkPaths = []byte{}, append(linkPaths, key)
			}
		}
	}
	return snapshot, linkPaths
}

// fileSystem has a directory per server. The handle of a node is its path.
type fileSystem []trace.Server

func (f fileSystem) listServerNames() (names []string) {
	for _, server := range f {
		names = append(names, server.Name)
	}
	slices.Sort(names)
	return names
}

// diskFile is a path on one disk. server is -1 for the root.
type diskFile struct {
	server int
	path   string
}

func (f fileSystem) locatePath(handle string) diskFile {
	name, rest, _ := strings.Cut(handle[1:], "/")
	return diskFile{slices.IndexFunc(f, func(server trace.Server) bool { return server.Name == name }), "/" + rest}
}

func (fileSystem) GetRoot() fsview.Node { return fsview.Node{Kind: disk.Directory, Handle: "/"} }

func (f fileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	handle := path.Join(directory.Handle, name)
	file := f.locatePath(handle)
	if file.server < 0 {
		return fsview.Node{}, nil
	}
	kind, err := context.GetDisk(file.server).GetKind(file.path)
	if kind == disk.Symlink {
		err = &task.LimitError{Reason: "a script does not follow symbolic links", Source: handle}
	}
	if err != nil || kind == disk.Absent {
		return fsview.Node{}, err
	}
	return fsview.Node{Kind: kind, Handle: handle}, nil
}

func (f fileSystem) ListNames(context task.Context, directory fsview.Node) ([]string, error) {
	if file := f.locatePath(directory.Handle); file.server >= 0 {
		return context.GetDisk(file.server).List(file.path)
	}
	return f.listServerNames(), nil
}

func (f fileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	if file := f.locatePath(directory.Handle); file.server >= 0 {
		return context.SpawnForEachName(phase, keyPrefix, file.server, file.path)
	}
	for _, server := range f {
		context.Spawn(phase, keyPrefix+server.Name)
	}
	return nil
}

func (f fileSystem) OpenFile(node fsview.Node) *fsview.File {
	file := f.locatePath(node.Handle)
	return fsview.NewFile(node.Handle, int64(f[file.server].SectorSize), file)
}

func (f diskFile) GetSize(context task.Context) (int64, error) {
	return context.GetDisk(f.server).GetSize(f.path)
}

func (f diskFile) ReadPiece(context task.Context, offset, length int64) (string, error) {
	buffer := make([]byte, length)
	_, err := context.GetDisk(f.server).ReadAt(f.path, buffer, offset)
	return string(buffer), err
}

func (f diskFile) ReadRange(context task.Context, offset, length int64) (string, error) {
	size, err := f.GetSize(context)
	if err != nil {
		return "", err
	}
	if rest := max(size-offset, 0); length < 0 || length > rest {
		length = rest
	}
	return f.ReadPiece(context, offset, length)
}
