package execution

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
)

// LocalBlobs is the Blobs of a run on one machine. It uses input files where they are.
type LocalBlobs struct {
	directory string
	files     sync.Map // digest.Hash to localFile
}

// localFile is the file of a blob, and its status before it was hashed.
type localFile struct {
	path string
	info fs.FileInfo
}

// NewLocalBlobs returns an empty set of blobs that writes new ones to an existing directory.
func NewLocalBlobs(directory string) *LocalBlobs { return &LocalBlobs{directory: directory} }

// AddFile makes the file at path a blob. If the file changes afterwards, Acquire fails.
func (b *LocalBlobs) AddFile(path string) (digest.Hash, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return digest.Hash{}, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return digest.Hash{}, err
	}
	hash, err := digest.HashFile(path)
	if err == nil {
		b.files.Store(hash, localFile{path, info})
	}
	return hash, err
}

// AddHashedFile is AddFile for an absolute path that the caller has hashed after it had the status info. If info is nil,
// Acquire verifies hash.
func (b *LocalBlobs) AddHashedFile(path string, hash digest.Hash, info fs.FileInfo) {
	b.files.LoadOrStore(hash, localFile{path, info})
}

// Acquire implements Blobs.
func (b *LocalBlobs) Acquire(_ context.Context, hash digest.Hash) (path string, release func(), err error) {
	value, exists := b.files.Load(hash)
	if !exists {
		return "", nil, fmt.Errorf("blob %s is not among the files of this run", hash)
	}
	file := value.(localFile)
	info, err := os.Stat(file.path)
	if err != nil {
		return "", nil, err
	}
	// A target that is rebuilt during a run would otherwise judge the rest of a job under the old hash.
	if !os.SameFile(info, file.info) || info.Size() != file.info.Size() || !info.ModTime().Equal(file.info.ModTime()) {
		if actual, err := b.AddFile(file.path); err != nil || actual != hash {
			return "", nil, cmp.Or(err, fmt.Errorf("%s changed during the run: its hash is %s, expected %s", file.path, actual, hash))
		}
	}
	return file.path, func() {}, nil
}

// Put implements Blobs.
func (b *LocalBlobs) Put(_ context.Context, data []byte) (digest.Hash, error) {
	path := filepath.Join(b.directory, digest.HashBytes(data).String())
	err := durable.WriteExecutable(path, func(content *os.File) error {
		_, err := content.Write(data)
		return err
	})
	if err != nil {
		return digest.Hash{}, err
	}
	return b.AddFile(path)
}
