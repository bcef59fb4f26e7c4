package blobstore

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
)

// LiveBlobs has every blob that one revision of the ledger names.
type LiveBlobs struct {
	Hashes []digest.Hash `json:"hashes"`
	// Revision decreases only if all coordinators start with empty or restored directories.
	Revision uint64 `json:"revision"`
}

// loadRevision leaves s.savedRevision at 0 if the file is missing or damaged. The next recordLiveBlobs then replaces it.
// An unreadable file may have any revision, so it counts as the highest.
func (s *store) loadRevision() (err error) {
	if s.savedRevision, err = ReadRevision(s.directory); err != nil {
		s.savedRevision = math.MaxUint64
	}
	return err
}

// ReadRevision returns the highest committed revision of the ledger that the store in directory has recorded. It is 0 if
// the file is missing or damaged.
func ReadRevision(directory string) (uint64, error) {
	text, err := os.ReadFile(filepath.Join(directory, revisionFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	revision, _ := strconv.ParseUint(string(text), 10, 64)
	return revision, nil
}

// recordLiveBlobs protects the copies of live from a collection at an earlier revision, also after a restart.
func (s *store) recordLiveBlobs(live LiveBlobs) error {
	s.mutex.Lock()
	for _, hash := range live.Hashes {
		if state := s.copies[hash]; state != nil {
			state.revision = max(state.revision, live.Revision)
		}
	}
	s.mutex.Unlock()
	if live.Revision <= s.savedRevision {
		return nil
	}
	err := durable.WriteFile(filepath.Join(s.directory, revisionFileName), strconv.AppendUint(nil, live.Revision, 10))
	if err == nil {
		s.savedRevision = live.Revision
	}
	return err
}
