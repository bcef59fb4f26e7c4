package strace

import (
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// untraced is the server of a path that is outside the traced directories, or excluded.
const untraced = -1

// location is a path on one server's disk.
type location struct {
	server int32
	path   string
}

// file is an inode in a traced directory.
type file struct {
	server int32
	// inode is 0 for a file from O_TMPFILE, which no image shows.
	inode trace.Inode
	// names holds the directory entries that refer to the file.
	names []fileName
	// lastPath and removal are the path and the timeline index of the event that removed the last name.
	lastPath string
	removal  int
	// linkTarget is the content of a symbolic link.
	linkTarget string
	size       int64
	// changes make up the content.
	changes []*contentChange
	reads   []fileRead
	// writers are the processes that have changed the content.
	writers []*process
	state   fileState
	// hasObservedOffsets is whether a process has asked for its file position after a write.
	hasObservedOffsets bool
}

// fileRead is a read of the bytes [start, end) that returned on a line of the log.
type fileRead struct {
	start, end int64
	line       int
}

type fileName struct {
	directory trace.Inode
	name      string
}

// disks holds the names and contents of the traced directories at one point of the log.
type disks struct {
	*recording
	namespace *trace.Namespace
	files     map[trace.Inode]*file
}

// exclusions holds path.Match patterns. One with a slash matches a path from the root of a server,
// and any other a single name. An excluded directory excludes all below it.
type exclusions []string

func (e exclusions) matchPath(filePath string) bool {
	for ; filePath != "/"; filePath = path.Dir(filePath) {
		for _, pattern := range e {
			subject := path.Base(filePath)
			if strings.Contains(pattern, "/") {
				pattern, subject = path.Join("/", pattern), filePath
			}
			if matches, _ := path.Match(pattern, subject); matches { // Options.prepareTrace has checked the pattern.
				return true
			}
		}
	}
	return false
}

func newDisks(r *recording) (*disks, error) {
	d := &disks{recording: r, namespace: trace.NewNamespace(len(r.roots)), files: map[trace.Inode]*file{}}
	for server := range r.roots {
		d.files[trace.GetRoot(server)] = &file{server: int32(server), inode: trace.GetRoot(server)}
	}
	for _, event := range r.setup {
		f, err := d.applyNameChange(event, trace.None)
		if err != nil {
			return nil, err
		}
		f.applyContentChange(&contentChange{Event: event})
	}
	return d, nil
}

// getRelativePath returns absolutePath as a path from root, and whether it is at or below root.
func getRelativePath(root, absolutePath string) (string, bool) {
	rest, hasPrefix := strings.CutPrefix(absolutePath, root)
	if !hasPrefix || rest != "" && rest[0] != '/' {
		return "", false
	}
	return path.Join("/", rest), true
}

// locatePath returns the location of a real absolute path.
func (r *recording) locatePath(absolutePath string) location {
	for server, root := range r.roots {
		if relativePath, isInside := getRelativePath(root, absolutePath); isInside && !r.exclusions.matchPath(relativePath) {
			return location{int32(server), relativePath}
		}
	}
	return location{untraced, absolutePath}
}

// findFile returns the file at l, or nil if there is none or l is untraced.
func (d *disks) findFile(l location) *file {
	if l.server == untraced {
		return nil
	}
	inode := trace.GetRoot(int(l.server))
	for name := range strings.FieldsFuncSeq(l.path, func(r rune) bool { return r == '/' }) {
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

// applyNameChange applies what event, which gets timelineIndex, does to names. It returns the file at event.Path.
func (d *disks) applyNameChange(event trace.Event, timelineIndex int) (*file, error) {
	operands, err := d.namespace.Apply(&event)
	if err != nil {
		return nil, err
	}
	name, newName := fileName{operands.Directory, operands.Name}, fileName{operands.NewDirectory, operands.NewName}
	f := d.files[operands.Inode]
	switch event.Op {
	case trace.Create, trace.Mkdir, trace.Symlink:
		f = &file{server: event.Process, inode: operands.Inode, names: []fileName{name}, linkTarget: event.Name}
		d.files[f.inode] = f
	case trace.Unlink, trace.Rmdir:
		f.removeName(name, event.Path, timelineIndex)
	case trace.Link:
		f.names = append(f.names, newName)
	case trace.Rename:
		if replaced := d.files[operands.Replaced]; replaced != f {
			f.names[slices.Index(f.names, name)] = newName
			if replaced != nil {
				replaced.removeName(newName, event.NewPath, timelineIndex)
			}
		}
	}
	return f, nil
}

func (f *file) removeName(name fileName, filePath string, timelineIndex int) {
	f.names = slices.DeleteFunc(f.names, func(other fileName) bool { return other == name })
	f.lastPath, f.removal = filePath, timelineIndex
}

// applyContentChange applies what event does to the content of f.
func (f *file) applyContentChange(event *contentChange) {
	switch event.Op {
	case trace.Write:
		f.size = max(f.size, event.Offset+int64(len(event.Data)))
	case trace.Truncate:
		f.size = event.Offset
	default:
		return
	}
	f.changes = append(f.changes, event)
}

// readRange returns length bytes of f at offset.
func (f *file) readRange(offset, length int64) []byte {
	data := make([]byte, length)
	for _, change := range f.changes {
		tail := data[min(max(change.Offset-offset, 0), length):]
		if change.Op == trace.Truncate {
			clear(tail)
		} else {
			copy(tail, change.Data[min(max(offset-change.Offset, 0), int64(len(change.Data))):])
		}
	}
	return data
}
