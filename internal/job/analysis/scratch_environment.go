package analysis

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
)

// scratchEnvironment keeps new blobs in directory, for a job that one unit runs from its root to its end. No result of that unit may name them.
type scratchEnvironment struct {
	job.Environment
	directory string
}

func (e scratchEnvironment) PutBlob(_ context.Context, data []byte) (digest.Hash, error) {
	hash := digest.HashBytes(data)
	blobPath := filepath.Join(e.directory, hash.String())
	if _, err := os.Stat(blobPath); !errors.Is(err, fs.ErrNotExist) {
		return hash, err
	}
	const mode = 0o555 // A sandbox needs it whatever the umask is.
	return hash, errors.Join(os.MkdirAll(e.directory, 0o755), os.WriteFile(blobPath, data, mode), os.Chmod(blobPath, mode))
}

func (e scratchEnvironment) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	blobPath := filepath.Join(e.directory, hash.String())
	if _, err := os.Stat(blobPath); !errors.Is(err, fs.ErrNotExist) {
		return blobPath, err
	}
	return e.Environment.GetBlobPath(ctx, hash)
}
