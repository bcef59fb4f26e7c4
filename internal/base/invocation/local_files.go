package invocation

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"lakemoor.example/crashcut/internal/base/digest"
)

// LocalFilesFile is the key in trace.Workload.Files of the result of DescribeLocalFiles.
const LocalFilesFile = ".crashcut-local-files"

// DeclaredPaths holds the result of VerifyLocalFiles for the trace that this process serves.
var DeclaredPaths atomic.Pointer[[]string]

// localFile is a path that a program may read. The Hash of a directory is zero in the traces of earlier releases.
type localFile struct {
	Path string
	Hash digest.Hash
}

// outputExtensions are those of the files that crashcut itself may write into a declared directory.
var outputExtensions = []string{".trace", ".witness"}

// hashTree returns the hash of a regular file, or of the names and contents below a directory. It follows symbolic
// links, except those to a directory in ancestors.
func hashTree(path string, ancestors ...os.FileInfo) (hash digest.Hash, err error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(ancestors) > 0:
		return hash, nil // A dangling link.
	case err != nil:
		return hash, err
	case info.Mode().IsRegular():
		return digest.HashFile(path)
	case !info.IsDir() || slices.ContainsFunc(ancestors, func(other os.FileInfo) bool { return os.SameFile(info, other) }):
		return hash, nil
	}
	entries, err := os.ReadDir(path)
	var listing []byte
	for _, entry := range entries {
		if err == nil && !slices.Contains(outputExtensions, filepath.Ext(entry.Name())) {
			hash, err = hashTree(filepath.Join(path, entry.Name()), append(ancestors, info)...)
			listing = fmt.Appendf(listing, "%q %v\n", entry.Name(), hash)
		}
	}
	return digest.HashBytes(listing), err
}

func describeLocalFile(path string) (localFile, error) {
	hash, err := hashTree(path)
	return localFile{path, hash}, err
}

// DescribeLocalFiles returns the argument of VerifyLocalFiles for absolutePaths.
func DescribeLocalFiles(absolutePaths []string) (_ []byte, err error) {
	files := make([]localFile, len(absolutePaths))
	for index, path := range absolutePaths {
		if files[index], err = describeLocalFile(path); err != nil {
			return nil, err
		}
	}
	return json.Marshal(files)
}

// VerifyLocalFiles returns the paths of description, which may be empty, or an error if one is missing or has changed.
func VerifyLocalFiles(description []byte) (paths []string, _ error) {
	var files []localFile
	if err := json.Unmarshal(description, &files); len(description) > 0 && err != nil {
		return nil, err
	}
	for _, expected := range files {
		actual, err := describeLocalFile(expected.Path)
		if err != nil || actual != expected && !expected.Hash.IsZero() {
			return nil, fmt.Errorf("%q is hidden or has changed since the recording; pass it as --sandbox-read to check, replay or the workers, "+
				"or record again", expected.Path)
		}
		paths = append(paths, expected.Path)
	}
	return paths, nil
}
