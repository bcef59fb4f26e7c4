package job

import (
	"context"
	"os"
)

// ReadBlob returns the content of the blob with the given hash, or nil for the zero Hash.
func ReadBlob(ctx context.Context, environment Environment, hash Hash) ([]byte, error) {
	if hash.IsZero() {
		return nil, nil
	}
	path, err := environment.GetBlobPath(ctx, hash)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}
