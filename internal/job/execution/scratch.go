package execution

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	scratchPrefix = "crashcut-scratch-"
	// lockedMarker is created once the owner of a scratch root holds its lock.
	lockedMarker = "locked"
	// A smaller tmpfs, such as the 64 MiB /dev/shm of a container, cannot hold large images.
	minimumMemoryFileSystemBytes = 1 << 30
)

// ScratchRoot is the private directory that holds the scratch directories of one process.
type ScratchRoot struct {
	// Path is absolute and has no symbolic links.
	Path string

	mutex sync.Mutex
	lock  *os.File
}

// CreateScratchRoot creates a scratch root in parent, and removes those that killed processes left
// there. If parent is empty, it is /dev/shm where that is suitable, and else the temporary directory.
func CreateScratchRoot(parent string) (*ScratchRoot, error) {
	if parent == "" {
		var status unix.Statfs_t
		if unix.Statfs("/dev/shm", &status) == nil && int64(status.Blocks)*status.Bsize >= minimumMemoryFileSystemBytes {
			if root, err := CreateScratchRoot("/dev/shm"); err == nil {
				return root, nil
			}
		}
		parent = os.TempDir()
	}
	parent, err := filepath.Abs(parent)
	if err == nil {
		parent, err = filepath.EvalSymlinks(parent)
	}
	if err != nil {
		return nil, err
	}
	removeAbandonedRoots(parent)
	path, err := os.MkdirTemp(parent, scratchPrefix)
	if err != nil {
		return nil, err
	}
	root := &ScratchRoot{Path: path}
	if err := errors.Join(root.acquireLock(), checkFileSystem(path)); err != nil {
		return nil, errors.Join(fmt.Errorf("scratch directory %s: %w", parent, err), root.Close())
	}
	return root, nil
}

func (r *ScratchRoot) acquireLock() error {
	lock, err := lockDirectory(r.Path, unix.LOCK_EX)
	if err != nil {
		return err
	}
	_, r.lock = r.lock.Close(), lock // Only a removed directory has an earlier lock.
	return os.WriteFile(filepath.Join(r.Path, lockedMarker), nil, 0o600)
}

// RestoreDirectory creates the scratch root again if another program has removed it. It fails if another user has
// created the path.
func (r *ScratchRoot) RestoreDirectory() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var status unix.Stat_t
	switch err := unix.Lstat(r.Path, &status); {
	case err == nil && int(status.Uid) != os.Geteuid():
		return fmt.Errorf("scratch directory %s belongs to user %d, expected %d", r.Path, status.Uid, os.Geteuid())
	case !errors.Is(err, unix.ENOENT):
		return os.NewSyscallError("lstat "+r.Path, err)
	}
	if err := os.Mkdir(r.Path, 0o700); err != nil {
		return err
	}
	return r.acquireLock()
}

// Close removes the scratch root.
func (r *ScratchRoot) Close() error { return errors.Join(sandbox.RemoveTree(r.Path), r.lock.Close()) }

// checkFileSystem requires what images and checkers need.
func checkFileSystem(directory string) error {
	if err := unix.Setxattr(directory, "user.crashcut", nil, 0); err != nil {
		return fmt.Errorf("the file system does not support user extended attributes: %w", err)
	}
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return err
	}
	if status.Flags&unix.ST_NOEXEC != 0 {
		return errors.New("the file system is mounted with noexec")
	}
	return nil
}

func lockDirectory(path string, operation int) (*os.File, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), operation); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// removeAbandonedRoots removes this user's scratch roots whose lock has been released. A failure only
// leaves them for the next call.
func removeAbandonedRoots(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		path := filepath.Join(parent, entry.Name())
		var marker unix.Stat_t
		if !strings.HasPrefix(entry.Name(), scratchPrefix) || unix.Lstat(filepath.Join(path, lockedMarker), &marker) != nil || int(marker.Uid) != os.Geteuid() {
			continue
		}
		if lock, err := lockDirectory(path, unix.LOCK_EX|unix.LOCK_NB); err == nil {
			_ = (&ScratchRoot{Path: path, lock: lock}).Close()
		}
	}
}
