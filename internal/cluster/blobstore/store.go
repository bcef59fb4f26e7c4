package blobstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/coalesce"
)

const (
	// The name of the directory of copies is the version of its layout.
	copyDirectoryName      = "v1"
	temporaryDirectoryName = "incoming"
	journalDirectoryName   = "journal"
	revisionFileName       = "revision"
	// verificationLifetime is how long retainCopy trusts a copy without reading it again.
	verificationLifetime = time.Minute
)

// store holds the durable copies of one storage node.
type store struct {
	directory string
	// getBase returns a base of which the store has a whole copy.
	getBase baseGetter
	// directorySyncs makes the names of concurrently stored copies durable with one sync.
	directorySyncs *coalesce.Queue[struct{}, struct{}]
	journal        *journal
	// unrestoredCopies maps a hash to the encoded blob of a record of the journal whose file could not be written.
	unrestoredCopies sync.Map

	// savedRevision is the content of revisionFileName. Only recordLiveBlobs changes it.
	savedRevision uint64
	// revisionError is the result of loadRevision.
	revisionError error

	mutex sync.Mutex
	// copies has an entry only for files whose content and name are synced, or in the journal.
	copies    map[digest.Hash]*copyState
	byteCount int64
	// incomingCounts has the number of calls of putCopy in progress for each blob.
	incomingCounts map[digest.Hash]int
}

// copyState is volatile and uses the monotonic clock: neither a restart nor a clock jump can shorten
// a grace period.
type copyState struct {
	size       int64
	retainedAt time.Time
	verifiedAt time.Time
	// revision is that of the latest LiveBlobs that may have named the copy.
	revision uint64
	// base is nil until getCopyBase has read the file.
	base *digest.Hash
	// isUnreadable means that the last verification ended with EIO. That may be transient, so the copy does not count, but
	// its file and its base stay until a repair replaces it or it is collected.
	isUnreadable bool
}

func openStore(directory string, getBase baseGetter) (*store, error) {
	s := &store{directory: directory, getBase: getBase, copies: map[digest.Hash]*copyState{}, incomingCounts: map[digest.Hash]int{}}
	copyDirectory, temporaryDirectory := filepath.Join(directory, copyDirectoryName), filepath.Join(directory, temporaryDirectoryName)
	s.directorySyncs = coalesce.NewQueue(math.MaxInt, func(waiters []struct{}) ([]struct{}, error) {
		return waiters, durable.SyncDirectory(copyDirectory)
	})
	// The previous process may have ended between a rename and the sync of the directory.
	if err := errors.Join(durable.MakeEmptyDirectory(temporaryDirectory),
		durable.MakeDirectory(copyDirectory), durable.SyncDirectory(copyDirectory)); err != nil {
		return nil, err
	}
	var err error
	if s.journal, err = openJournal(filepath.Join(directory, journalDirectoryName), s.restoreCopy); err != nil {
		return nil, err
	}
	s.revisionError = s.loadRevision()
	entries, err := os.ReadDir(copyDirectory)
	if len(entries) > 0 {
		// Files that were just copied from a backup may be only in the page cache.
		err = errors.Join(err, durable.SyncFileSystem(copyDirectory))
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		hash, err := digest.ParseHash(entry.Name())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", copyDirectory, err)
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		s.copies[hash] = &copyState{size: info.Size(), retainedAt: time.Now(), revision: s.savedRevision}
		s.byteCount += info.Size()
	}
	return s, nil
}

// recreateSubdirectories undoes the emptying of the directory. It fails if that is gone too, as a coordinator's ledger may then be.
func (s *store) recreateSubdirectories() error {
	if _, err := os.Stat(s.directory); err != nil {
		return err
	}
	for _, name := range []string{copyDirectoryName, temporaryDirectoryName, journalDirectoryName} {
		path := filepath.Join(s.directory, name)
		if _, err := os.Stat(path); err == nil {
			continue
		}
		if err := durable.MakeDirectory(path); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) getPath(hash digest.Hash) string {
	return filepath.Join(s.directory, copyDirectoryName, hash.String())
}

// checkFreeSpace returns ErrDiskFull if fewer than requiredBytes or no inodes are free.
func (s *store) checkFreeSpace(requiredBytes int64) error {
	var status syscall.Statfs_t
	if err := syscall.Statfs(s.directory, &status); err != nil {
		return &fs.PathError{Op: "statfs", Path: s.directory, Err: err}
	}
	return checkDiskStatus(&status, requiredBytes)
}

func checkDiskStatus(status *syscall.Statfs_t, requiredBytes int64) error {
	if status.Files > 0 && status.Ffree == 0 { // A file system without a limit on inodes reports none.
		return fmt.Errorf("%w: no inode is free", ErrDiskFull)
	}
	if freeBytes := int64(status.Bavail) * status.Bsize; freeBytes < requiredBytes {
		return fmt.Errorf("%w: %d bytes are free, %d are required", ErrDiskFull, freeBytes, requiredBytes)
	}
	return nil
}

// checkWrite writes, syncs and removes a file in directory. It blocks while the disk is stalled.
func checkWrite(directory string) error {
	file, err := os.Create(filepath.Join(directory, "write-probe"))
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// putCopy verifies an encoded blob and stores it durably.
func (s *store) putCopy(hash digest.Hash, encoded io.Reader) (err error) {
	s.addIncomingCount(hash, 1)
	defer func() {
		s.addIncomingCount(hash, -1)
		if isDiskFull(err) {
			err = fmt.Errorf("%w: %w", ErrDiskFull, err)
		}
	}()
	// A patch must not replace a whole copy, which may be the base of others.
	buffered := bufio.NewReaderSize(encoded, patchHeaderBytes)
	header, _ := buffered.Peek(patchHeaderBytes) // decodeBlob reports a failure.
	base := parsePatchHeader(header)
	if !base.IsZero() && s.isWholeCopy(hash) && s.retainCopy(hash) == nil {
		return nil
	}
	file, err := os.CreateTemp(filepath.Join(s.directory, temporaryDirectoryName), "")
	if err != nil {
		return err
	}
	written := &boundedWriter{writer: file}
	if err = decodeBlob(io.Discard, io.TeeReader(buffered, written), hash, s.getBase); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.installCopy(hash, file.Name())
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if _, err := s.directorySyncs.ProcessItem(context.Background(), struct{}{}); err != nil {
		return err
	}
	s.registerCopy(hash, written.byteCount, base)
	return nil
}

func (s *store) addIncomingCount(hash digest.Hash, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incomingCounts[hash] += count; s.incomingCounts[hash] == 0 {
		delete(s.incomingCounts, hash)
	}
}

func (s *store) isIncoming(hash digest.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.incomingCounts[hash] > 0
}

// registerCopy records a copy that has become durable.
func (s *store) registerCopy(hash digest.Hash, size int64, base digest.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &copyState{size: size, retainedAt: time.Now(), verifiedAt: time.Now(), base: &base}
	if earlier := s.copies[hash]; earlier != nil {
		state.revision = earlier.revision
	}
	s.forgetLocked(hash)
	s.copies[hash] = state
	s.byteCount += size
}

// installCopy renames a verified file into the store. It replaces the state of an earlier copy, so that a
// concurrent verification or garbage collection of that copy does not remove the new file.
func (s *store) installCopy(hash digest.Hash, path string) error {
	s.mutex.Lock()
	if earlier, exists := s.copies[hash]; exists {
		defer s.mutex.Unlock()
		s.copies[hash] = &copyState{size: earlier.size, retainedAt: time.Now(), revision: earlier.revision, isUnreadable: earlier.isUnreadable}
	} else {
		s.mutex.Unlock() // Nothing removes a file that has no state, and a rename can wait for the disk.
	}
	return os.Rename(path, s.getPath(hash))
}

func (s *store) forgetLocked(hash digest.Hash) {
	if state, exists := s.copies[hash]; exists {
		s.byteCount -= state.size
		delete(s.copies, hash)
	}
}

// openCopy returns the encoded blob and its size.
func (s *store) openCopy(hash digest.Hash) (*os.File, int64, error) {
	file, size, err := openWithSize(s.getPath(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, fmt.Errorf("%w: %s", ErrNotFound, hash)
	}
	return file, size, err
}

func openWithSize(path string) (*os.File, int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// retainCopy restarts the grace period of a copy and returns nil if the copy is intact.
func (s *store) retainCopy(hash digest.Hash) error {
	s.mutex.Lock()
	if state, exists := s.copies[hash]; exists {
		state.retainedAt = time.Now()
	}
	s.mutex.Unlock()
	return s.verifyCopy(hash, verificationLifetime)
}

// verifyCopy returns nil if the copy exists and was found intact at most maximumAge ago, or is now.
// It removes a corrupt copy.
func (s *store) verifyCopy(hash digest.Hash, maximumAge time.Duration) error {
	s.mutex.Lock()
	state, exists := s.copies[hash]
	isRecent := exists && !state.verifiedAt.IsZero() && time.Since(state.verifiedAt) < maximumAge
	s.mutex.Unlock()
	if !exists {
		return fmt.Errorf("%w: %s", ErrNotFound, hash)
	}
	file, size, err := s.openCopy(hash)
	if err == nil {
		defer file.Close()
		if isRecent && size == state.size {
			return nil
		}
		if maximumAge == 0 {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // The page cache would hide damage on the disk.
		}
		err = decodeBlob(io.Discard, file, hash, s.getBase)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		state.verifiedAt, state.isUnreadable = time.Now(), false
	case s.copies[hash] != state:
	case errors.Is(err, ErrNotFound):
		s.forgetLocked(hash)
	case errors.Is(err, syscall.EIO):
		state.verifiedAt, state.isUnreadable = time.Time{}, true
		return errors.Join(ErrNotFound, err)
	case errors.Is(err, ErrCorrupt):
		s.forgetLocked(hash)
		return errors.Join(ErrNotFound, err, os.Remove(s.getPath(hash)))
	}
	return err
}

func (s *store) hasCopy(hash digest.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copies[hash] != nil && !s.copies[hash].isUnreadable
}

func (s *store) hasUnreadableCopy(hash digest.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copies[hash] != nil && s.copies[hash].isUnreadable
}

// getCopyBase returns the base of a copy, or zero if the copy is whole.
func (s *store) getCopyBase(hash digest.Hash) (digest.Hash, error) {
	s.mutex.Lock()
	state := s.copies[hash]
	if state != nil && state.base != nil {
		defer s.mutex.Unlock()
		return *state.base, nil
	}
	s.mutex.Unlock()
	if state == nil {
		return digest.Hash{}, ErrNotFound
	}
	file, _, err := s.openCopy(hash)
	if err != nil {
		return digest.Hash{}, err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, int64(patchHeaderBytes)))
	if err != nil {
		return digest.Hash{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state.base = new(parsePatchHeader(header))
	return *state.base, nil
}

func (s *store) isWholeCopy(hash digest.Hash) bool {
	base, err := s.getCopyBase(hash)
	return err == nil && base.IsZero()
}

// listBases returns the bases of all copies. After an error the set may lack that of a live copy.
func (s *store) listBases(isLive map[digest.Hash]bool) (bases map[digest.Hash]bool, failure error) {
	s.mutex.Lock()
	hashes := slices.Collect(maps.Keys(s.copies))
	s.mutex.Unlock()
	bases = map[digest.Hash]bool{}
	for _, hash := range hashes {
		if base, err := s.getCopyBase(hash); err != nil && !errors.Is(err, ErrNotFound) && isLive[hash] {
			failure = err
		} else if !base.IsZero() {
			bases[base] = true
		}
	}
	return bases, failure
}

// getCopySize returns 0 if there is no copy.
func (s *store) getCopySize(hash digest.Hash) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.copies[hash]; state != nil {
		return state.size
	}
	return 0
}

func (s *store) getUsage() (copyCount int, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.copies), s.byteCount
}

// collectGarbage removes the copies that are not live and were last retained before retainedBefore. It keeps those that a
// later revision of the ledger has named.
func (s *store) collectGarbage(isLive map[digest.Hash]bool, revision uint64, retainedBefore time.Time) (removedCount int, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for hash, state := range s.copies {
		if isLive[hash] || state.revision > revision || !state.retainedAt.Before(retainedBefore) {
			continue
		}
		if err := s.removeCopyLocked(hash); err != nil {
			failure = err
			continue
		}
		removedCount++
	}
	return removedCount, failure
}

// removeCopy removes a copy, unless it has been retained since retainedBefore.
func (s *store) removeCopy(hash digest.Hash, retainedBefore time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.copies[hash]; state == nil || !state.retainedAt.Before(retainedBefore) {
		return nil
	}
	return s.removeCopyLocked(hash)
}

func (s *store) removeCopyLocked(hash digest.Hash) error {
	if err := os.Remove(s.getPath(hash)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.forgetLocked(hash)
	return nil
}
