package blobstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
)

// putSmallCopy is putCopy through the journal.
func (s *store) putSmallCopy(hash digest.Hash, encoded []byte) error {
	if len(encoded) > maximumInlineBytes {
		return s.putCopy(hash, bytes.NewReader(encoded))
	}
	if err := decodeBlob(io.Discard, bytes.NewReader(encoded), hash, s.getBase); err != nil {
		return err
	}
	// The record comes first, because a restart takes every file for durable. A link replaces no file that may be synced.
	startedAt := time.Now()
	_, err := s.journal.appends.ProcessItem(context.Background(), probe{Hash: hash, Encoded: encoded})
	if err == nil {
		err = s.writeUnsyncedFile(hash, encoded, os.Link)
	}
	if err != nil || time.Since(startedAt) >= checkpointDelay { // A checkpoint may then have missed the file.
		return s.putCopy(hash, bytes.NewReader(encoded))
	}
	s.registerCopy(hash, int64(len(encoded)), parsePatchHeader(encoded))
	return nil
}

// writeUnsyncedFile creates the file of a copy atomically. install is os.Link or os.Rename.
func (s *store) writeUnsyncedFile(hash digest.Hash, encoded []byte, install func(temporaryPath, path string) error) error {
	file, err := os.CreateTemp(filepath.Join(s.directory, temporaryDirectoryName), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(encoded)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return install(file.Name(), s.getPath(hash))
}

// restoreCopy writes a file again that a power loss has damaged. A longer file is a later, synced encoding of the blob.
func (s *store) restoreCopy(hash digest.Hash, encoded []byte) {
	if actual, err := os.ReadFile(s.getPath(hash)); err == nil && (len(actual) > len(encoded) || bytes.Equal(actual, encoded)) {
		return
	}
	if s.writeUnsyncedFile(hash, encoded, os.Rename) != nil { // checkpointJournal retries, and reports the error.
		s.unrestoredCopies.Store(hash, bytes.Clone(encoded))
	}
}

// checkpointJournal syncs the files of the copies that were journaled before limit, and frees their records.
func (s *store) checkpointJournal(limit time.Time) error {
	for hash, encoded := range s.unrestoredCopies.Range {
		if err := s.putCopy(hash.(digest.Hash), bytes.NewReader(encoded.([]byte))); err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		s.unrestoredCopies.Delete(hash)
	}
	return s.journal.removeSegments(limit, func(hashes []digest.Hash) error {
		var syncs errgroup.Group
		syncs.SetLimit(maximumConcurrentBlobs)
		for _, hash := range hashes {
			syncs.Go(func() error {
				file, _, err := s.openCopy(hash)
				if errors.Is(err, ErrNotFound) {
					return nil // The copy has been collected.
				} else if err != nil {
					return err
				}
				return errors.Join(file.Sync(), file.Close())
			})
		}
		return cmp.Or(syncs.Wait(), durable.SyncDirectory(filepath.Join(s.directory, copyDirectoryName)))
	})
}
