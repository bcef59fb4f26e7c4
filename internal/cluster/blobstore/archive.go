package blobstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
)

// Source passes one encoded copy of a blob after another to receive, until it accepts one.
type Source func(ctx context.Context, hash digest.Hash, receive func(encoded io.Reader) error) error

// GetSource returns the storage nodes as a Source.
func (c *Client) GetSource() Source { return c.downloadBlob }

// NewDirectorySource returns the Source for the directories of stopped nodes. It modifies none of them.
func NewDirectorySource(directories []string) (Source, error) {
	journaledCopies := map[digest.Hash][]byte{}
	for _, directory := range directories {
		entries, err := os.ReadDir(filepath.Join(directory, journalDirectoryName))
		for _, entry := range entries {
			current := segment{path: filepath.Join(directory, journalDirectoryName, entry.Name())}
			replayError := current.replayRecords(func(hash digest.Hash, encoded []byte) { journaledCopies[hash] = bytes.Clone(encoded) })
			if !isDamaged(replayError, current.path) {
				err = errors.Join(err, replayError)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return func(_ context.Context, hash digest.Hash, receive func(io.Reader) error) error {
		if encoded := journaledCopies[hash]; encoded != nil && receive(bytes.NewReader(encoded)) == nil {
			return nil
		}
		failure := ErrNotFound
		for _, directory := range directories {
			path := filepath.Join(directory, copyDirectoryName, hash.String())
			file, err := os.Open(path)
			if err == nil {
				if err = errors.Join(receive(file), file.Close()); err == nil {
					return nil
				}
			}
			if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorrupt) && !isDamaged(err, path) {
				failure = err
			}
		}
		return failure
	}, nil
}

// isDamaged reports whether err is a bad sector or a failed checksum of the file at path, and not of a destination.
func isDamaged(err error, path string) bool {
	failure, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && failure.Path == path &&
		(errors.Is(failure, syscall.EIO) || errors.Is(failure, syscall.EBADMSG) || errors.Is(failure, syscall.EUCLEAN))
}

// IsStoreDirectory reports whether directory is the ServiceConfig.Directory of a node, or an Archive.
func IsStoreDirectory(directory string) bool {
	info, err := os.Stat(filepath.Join(directory, copyDirectoryName))
	return err == nil && info.IsDir()
}

// Archive fills a new directory, which a Service can then open, with verified copies and their bases.
type Archive struct {
	store  *store
	source Source
	bases  baseSet
}

// NewArchive creates an archive in directory. Its transfers of bases end with ctx.
func NewArchive(ctx context.Context, directory string, source Source) (a *Archive, err error) {
	a = &Archive{source: source}
	a.store, err = openStore(directory, func(hash digest.Hash) (*delta.Base, error) {
		return a.bases.getBase(hash, func() (content []byte, err error) {
			err = source(ctx, hash, func(encoded io.Reader) (err error) {
				content, err = decodeProgram(encoded, hash, rejectPatch)
				return err
			})
			return content, err
		})
	})
	return a, err
}

// AddBlobs copies those of hashes that the archive lacks, and returns the error of each that it could not copy.
func (a *Archive) AddBlobs(ctx context.Context, hashes []digest.Hash) map[digest.Hash]error {
	var mutex sync.Mutex
	var copies errgroup.Group
	copies.SetLimit(maximumConcurrentBlobs)
	failures := map[digest.Hash]error{}
	for _, hash := range hashes {
		copies.Go(func() error {
			err := ctx.Err()
			if err == nil && !a.store.hasCopy(hash) {
				err = a.source(ctx, hash, func(encoded io.Reader) error { return a.store.putCopy(hash, encoded) })
			}
			if err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[hash] = err
			}
			return nil
		})
	}
	_ = copies.Wait() // The errors are in failures.
	return failures
}

// AddBases stores the base of each patch whole. It follows the last AddBlobs, which may store that blob as a patch.
func (a *Archive) AddBases() error {
	hashes, err := a.store.listBases(nil)
	if err != nil {
		return err
	}
	for hash := range hashes {
		base, err := a.store.getBase(hash)
		if err != nil {
			return err
		}
		if err := a.store.putBase(hash, base); err != nil {
			return err
		}
	}
	return nil
}
