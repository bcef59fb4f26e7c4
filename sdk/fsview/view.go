package fsview

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// MaximumReadLength limits the result of View.ReadFile.
	MaximumReadLength = 1 << 30
	// MaximumOffset exceeds the size of every file, and sums of a few such offsets do not overflow.
	MaximumOffset = 1 << 60
	// minimumSectorSize divides the size of every sector.
	minimumSectorSize = 512
)

// DamageWrongRead is the task.Failure.Damage of a read call whose result contradicts the stored data.
const DamageWrongRead = "wrong read result"

// View is a file system in the crash states of one task.
type View struct {
	Context    task.Context
	FileSystem FileSystem
	// Scope is part of the keys of queries by path. It tells apart the file systems that the tasks of one program read.
	Scope string
	// ProbesReads enables QueryWrongRead. It depends on the cut, so a phase with AllowsWrites must not set it.
	ProbesReads bool
}

// WithContext returns the view for a query that receives context.
func (v View) WithContext(context task.Context) View {
	v.Context = context
	return v
}

// Query is a function for task.Queries.Evaluate, with its key.
type Query struct {
	Key      string
	Function func(task.Context) (string, error)
}

// newQuery returns the query that runs function on a view of the query's own context.
func (v View) newQuery(key string, function func(View) (string, error)) Query {
	return Query{v.Scope + key, func(context task.Context) (string, error) { return function(v.WithContext(context)) }}
}

func (v View) evaluateQuery(query Query) (string, error) {
	return v.Context.Evaluate(query.Key, query.Function)
}

// QueryNode returns the query of ResolvePath. DecodeNode decodes its result.
func (v View) QueryNode(name string) Query {
	name = path.Clean(name)
	return v.newQuery("fsview.node/"+name, func(inner View) (string, error) {
		if !path.IsAbs(name) {
			return "", errors.New("path is not absolute")
		}
		if name == "/" {
			return inner.FileSystem.GetRoot().encodeNode(), nil
		}
		directory, err := inner.ResolvePath(path.Dir(name))
		if err != nil || directory.Kind != disk.Directory {
			return Node{}.encodeNode(), err
		}
		node, err := inner.FileSystem.LookUpName(inner.Context, directory, path.Base(name))
		return node.encodeNode(), err
	})
}

// QueryName returns the query of FileSystem.LookUpName. DecodeNode decodes its result.
func (v View) QueryName(directory Node, name string) Query {
	return v.newQuery("fsview.name/"+directory.Handle+"/"+name, func(inner View) (string, error) {
		node, err := inner.FileSystem.LookUpName(inner.Context, directory, name)
		return node.encodeNode(), err
	})
}

// ResolvePath returns the zero Node if the path or one of its parents does not exist.
func (v View) ResolvePath(name string) (Node, error) {
	if name == "/" {
		return v.FileSystem.GetRoot(), nil
	}
	encoded, err := v.evaluateQuery(v.QueryNode(name))
	if err != nil {
		return Node{}, err
	}
	return DecodeNode(encoded), nil
}

// RequireKind returns the POSIX error unless n is of the expected kind.
func (n Node) RequireKind(expected disk.Kind) error {
	switch n.Kind {
	case expected:
		return nil
	case disk.Absent:
		return syscall.ENOENT
	case disk.Directory:
		return syscall.EISDIR
	default:
		return syscall.ENOTDIR
	}
}

// ResolveKind is ResolvePath followed by Node.RequireKind. It returns ENOTDIR for a path below a file.
func (v View) ResolveKind(name string, expected disk.Kind) (Node, error) {
	node, err := v.ResolvePath(name)
	if parent := path.Dir(path.Clean(name)); err == nil && node.Kind == disk.Absent && parent != "/" {
		_, err = v.evaluateQuery(v.newQuery("fsview.parent/"+parent, func(inner View) (string, error) {
			if _, err := inner.ResolveKind(parent, disk.Directory); !errors.Is(err, syscall.ENOENT) {
				return "", err
			}
			return "", nil
		}))
	}
	if err != nil {
		return node, err
	}
	return node, node.RequireKind(expected)
}

// QueryExistence returns the query of HasPath. Its result is "true" or "false".
func (v View) QueryExistence(name string) Query {
	return v.newQuery("fsview.exists/"+name, func(inner View) (string, error) {
		node, err := inner.ResolvePath(name)
		return strconv.FormatBool(node.Kind != disk.Absent), err
	})
}

// HasPath reports whether a path names a file or a directory.
func (v View) HasPath(name string) (bool, error) {
	result, err := v.evaluateQuery(v.QueryExistence(name))
	return result == "true", disk.WrapError("exists", name, err)
}

// GetSize returns the size of the file at a path.
func (v View) GetSize(name string) (int64, error) {
	result, err := v.evaluateQuery(v.newQuery("fsview.size/"+name, func(inner View) (string, error) {
		node, err := inner.ResolveKind(name, disk.File)
		if err != nil {
			return "", err
		}
		size, err := inner.FileSystem.OpenFile(node).GetSize(inner.Context)
		return strconv.FormatInt(size, 10), err
	}))
	if err != nil {
		return 0, disk.WrapError("size", name, err)
	}
	return strconv.ParseInt(result, 10, 64)
}

// ListDirectory returns the sorted names in the directory at a path.
func (v View) ListDirectory(name string) (names []string, err error) {
	directory, err := v.ResolveKind(name, disk.Directory)
	if err == nil {
		names, err = v.FileSystem.ListNames(v.Context, directory)
	}
	return names, disk.WrapError("list_dir", name, err)
}

// ReadFile returns up to length bytes from offset, or all of them if length is negative. On a whole
// image, and at a probe of a ProbedReader, it returns the result of FileReader.ReadRange, or a *task.Failure if that contradicts the sectors.
func (v View) ReadFile(name string, offset, length int64) (result string, err error) {
	err = v.readFile(name, offset, length, receiver{retainsData: true, receive: func(data string) { result = data }})
	return result, disk.WrapError("read_file", name, err)
}

// InspectFile passes the result of a successful ReadFile to inspect, which must not retain it.
func (v View) InspectFile(name string, offset, length int64, inspect func(data string)) error {
	return disk.WrapError("read_file", name, v.readFile(name, offset, length, receiver{receive: inspect}))
}

// receiver gets the result of a successful read.
type receiver struct {
	retainsData bool
	receive     func(data string)
}

func (v View) readFile(name string, offset, length int64, result receiver) error {
	if offset < 0 {
		return syscall.EINVAL
	}
	node, err := v.ResolveKind(name, disk.File)
	if err != nil {
		return err
	}
	file, hasLazyDisks := v.FileSystem.OpenFile(node), task.HasLazyDisks(v.Context)
	if query, isProbed := v.QueryWrongRead(file, offset, length); isProbed && hasLazyDisks {
		isWrong, err := v.evaluateQuery(query)
		if err != nil {
			return err
		}
		return v.readRange(name, file, offset, length, isWrong == "true", result)
	}
	return v.readRange(name, file, offset, length, !hasLazyDisks, result)
}

// QueryWrongRead returns the query whose result is "true" where file is at a probe, and its ReadRange contradicts its sectors.
// isProbed requires a ProbedReader and v.ProbesReads.
func (v View) QueryWrongRead(file *File, offset, length int64) (query Query, isProbed bool) {
	reader, isProbed := file.FileReader.(ProbedReader)
	if !isProbed || !v.ProbesReads {
		return Query{}, false
	}
	key := formatRangeKey(offset, length, file.Key)
	comparison := v.newQuery("fsview.probed/"+key, func(inner View) (string, error) {
		probe, err := inner.Context.Evaluate("fsview.probe/"+file.Key, reader.FindProbe)
		return strconv.FormatBool(probe != "" && err == nil && inner.contradictsSectors(file, offset, length)), nil
	})
	return v.newQuery("fsview.wrong/"+key, func(inner View) (string, error) {
		isWrong, _ := inner.evaluateQuery(comparison) // A limit only ends this additional test.
		return strconv.FormatBool(isWrong == "true"), nil
	}), true
}

// contradictsSectors reports whether FileReader.ReadRange fails or differs from the sectors. It takes one decision for all
// sectors, where ReadPieces takes one for each, whose cost grows with those before it.
func (v View) contradictsSectors(file *File, offset, length int64) bool {
	end, err := v.findReadEnd(file, offset, length)
	if err != nil || end-offset > MaximumReadLength {
		return false
	}
	var isEqual bool
	var sectorErr error
	err = v.readResult(file, offset, length, receiver{receive: func(data string) {
		isEqual = int64(len(data)) == max(0, end-offset)
		if isEqual && data != "" {
			isEqual, sectorErr = file.HoldsData(v.Context, "", offset, data)
		}
	}})
	return sectorErr == nil && (err != nil || !isEqual)
}

// readRange reads the sectors of file, and if isCompared, compares them with the result of FileReader.ReadRange.
func (v View) readRange(name string, file *File, offset, length int64, isCompared bool, result receiver) error {
	end, err := v.findReadEnd(file, offset, length)
	var pieces []string
	switch {
	case err != nil:
		return err
	case end-offset > MaximumReadLength:
		return &task.LimitError{Reason: "a read has more than 1 GiB"}
	case end > offset:
		pieces, err = file.ReadPieces(v.Context, offset, end)
	}
	if err != nil {
		return err
	}
	if !isCompared {
		result.receive(strings.Join(pieces, ""))
		return nil
	}
	isEqual := false
	err = v.readResult(file, offset, length, receiver{result.retainsData, func(data string) {
		isEqual = IsConcatenation(data, pieces)
		if isEqual {
			result.receive(data)
		}
	}})
	if err != nil || !isEqual {
		failure := NewWrongReadFailure(name, offset, end-offset)
		failure.IsSampled = true
		return failure
	}
	return nil
}

// readResult passes the result of FileReader.ReadRange to result.
func (v View) readResult(file *File, offset, length int64, result receiver) error {
	if inspector, canInspect := file.FileReader.(RangeInspector); canInspect && !result.retainsData {
		return inspector.InspectRange(v.Context, offset, length, result.receive)
	}
	data, err := file.ReadRange(v.Context, offset, length)
	if err == nil {
		result.receive(data)
	}
	return err
}

// IsConcatenation reports whether data consists of pieces.
func IsConcatenation(data string, pieces []string) bool {
	for _, piece := range pieces {
		var hasPiece bool
		if data, hasPiece = strings.CutPrefix(data, piece); !hasPiece {
			return false
		}
	}
	return data == ""
}

// NewWrongReadFailure returns the failure of a read call that contradicts the reads of single sectors.
func NewWrongReadFailure(name string, offset, length int64) *task.Failure {
	failure := NewFailure(DamageWrongRead, name, fmt.Sprintf("the stored bytes from a read of %d at offset %d", length, offset),
		MismatchContent)
	failure.Layer = task.Filesystem
	return failure
}

// findReadEnd returns where a read ends. It depends on the exact size only if the read is short.
func (v View) findReadEnd(file *File, offset, length int64) (int64, error) {
	if length >= 0 && length <= MaximumOffset-offset {
		if isComplete, err := file.IsSizeAtLeast(v.Context, offset+length); isComplete || err != nil {
			return offset + length, err
		}
	}
	if isInside, err := file.IsSizeAtLeast(v.Context, min(offset, MaximumOffset)+1); !isInside || err != nil {
		return offset, err
	}
	return file.GetSize(v.Context)
}
