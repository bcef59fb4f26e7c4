package job

import (
	"context"
	"os"

	"lakemoor.example/crashcut/internal/base/digest"
)

// ReadBlob returns the content of the blob with the given hash, or nil for the zero digest.Hash.
func ReadBlob(ctx context.Context, environment Environment, hash digest.Hash) ([]byte, error) {
	if hash.IsZero() {
		return nil, nil
	}
	path, err := environment.GetBlobPath(ctx, hash)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}
