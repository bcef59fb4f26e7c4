package tracer

import (
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/fileformat"
	"lakemoor.example/crashcut/internal/model/trace"
)

// file is an inode in a traced directory.
type file struct {
	server int32
	// inode is 0 for a file from O_TMPFILE, which no image shows.
	inode trace.Inode
	// names holds the directory entries that refer to the file.
	names []fileName
	// lastPath and removal are the path and the index of the operation that removed the last name.
	lastPath string
	removal  int
	size     int64
	// header holds the first bytes, which tell the format.
	header []byte
}

type fileName struct {
	directory trace.Inode
	name      string
}

// disks holds the names and contents of the traced directories at one point of the log.
type disks struct {
	roots     []string
	namespace *trace.Namespace
	files     map[trace.Inode]*file
}

func newDisks(roots []string, setup []trace.Event) (*disks, error) {
	d := &disks{roots: roots, namespace: trace.NewNamespace(len(roots)), files: map[trace.Inode]*file{}}
	for server := range roots {
		d.files[trace.GetRoot(server)] = &file{server: int32(server), inode: trace.GetRoot(server)}
	}
	for _, event := range setup {
		f, err := d.applyNameChange(event, trace.None)
		if err != nil {
			return nil, err
		}
		f.applyContentChange(event)
	}
	return d, nil
}

// findFile returns the file at filePath on server, or nil.
func (d *disks) findFile(server int32, filePath string) *file {
	inode := trace.GetRoot(int(server))
	for name := range strings.FieldsFuncSeq(filePath, func(r rune) bool { return r == '/' }) {
		inode = d.namespace.GetEntries(inode)[name]
	}
	return d.files[inode]
}

// getPath returns a path of f on its server, and whether f still has it.
func (d *disks) getPath(f *file) (string, bool) {
	if f.inode == trace.GetRoot(int(f.server)) {
		return "/", true
	}
	if len(f.names) == 0 {
		return f.lastPath, false
	}
	directory, _ := d.getPath(d.files[f.names[0].directory])
	return path.Join(directory, f.names[0].name), true
}

func (d *disks) getAbsolutePath(f *file) string {
	relativePath, _ := d.getPath(f)
	return path.Join(d.roots[f.server], relativePath)
}

// applyNameChange applies what event, which gets operationIndex, does to names. It returns the file at event.Path.
func (d *disks) applyNameChange(event trace.Event, operationIndex int) (*file, error) {
	operands, err := d.namespace.Apply(&event)
	if err != nil {
		return nil, err
	}
	name, newName := fileName{operands.Directory, operands.Name}, fileName{operands.NewDirectory, operands.NewName}
	f := d.files[operands.Inode]
	switch event.Op {
	case trace.Create, trace.Mkdir, trace.Symlink:
		f = &file{server: event.Process, inode: operands.Inode, names: []fileName{name}}
		d.files[f.inode] = f
	case trace.Unlink, trace.Rmdir:
		f.removeName(name, event.Path, operationIndex)
	case trace.Link:
		f.names = append(f.names, newName)
	case trace.Rename:
		if replaced := d.files[operands.Replaced]; replaced != f {
			f.names[slices.Index(f.names, name)] = newName
			if replaced != nil {
				replaced.removeName(newName, event.NewPath, operationIndex)
			}
		}
	}
	return f, nil
}

func (f *file) removeName(name fileName, filePath string, operationIndex int) {
	f.names = slices.DeleteFunc(f.names, func(other fileName) bool { return other == name })
	f.lastPath, f.removal = filePath, operationIndex
}

// applyContentChange applies what event does to the content of f.
func (f *file) applyContentChange(event trace.Event) {
	switch event.Op {
	case trace.Write:
		f.size = max(f.size, event.Offset+int64(len(event.Data)))
	case trace.Truncate:
		f.size = event.Offset
	default:
		return
	}
	length := int(min(f.size, fileformat.HeaderLength))
	f.header = append(f.header, make([]byte, max(length-len(f.header), 0))...)[:length]
	copy(f.header[min(event.Offset, int64(length)):], event.Data)
}
