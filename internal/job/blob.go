package job

import (
	"context"
	"fmt"
	"io"
	"os"
	"syscall"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
)

// maximumOutputBytes is the size of the largest trace.
const maximumOutputBytes = 1 << 32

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

// DecodeBlob decodes the blob with the given hash into the value that pointer refers to.
func DecodeBlob(ctx context.Context, environment Environment, hash digest.Hash, pointer any) error {
	encoded, err := ReadBlob(ctx, environment, hash)
	if err == nil {
		err = codec.UnmarshalStrictly(encoded, pointer)
	}
	if err != nil {
		return fmt.Errorf("read the %T in blob %s: %w", pointer, hash, err)
	}
	return nil
}

// ReadOutputFile returns the content of a file that submitted code has written. It refuses a symbolic link, which could name
// a file outside the sandbox, and any other special file.
func ReadOutputFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maximumOutputBytes {
		return nil, fmt.Errorf("%s is not a regular file of at most %d GiB", path, maximumOutputBytes>>30)
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, err
}
