// Package durable replaces files atomically, and makes files and directories survive a power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReplaceFile replaces the file at path atomically, but syncs nothing. write fills and closes a private
// temporary file, which is removed if it fails.
func ReplaceFile(path string, write func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".incoming-")
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// WriteFile replaces the file at path atomically and durably. Only the owner can read the new file.
func WriteFile(path string, data []byte) error {
	err := ReplaceFile(path, func(file *os.File) error {
		_, err := file.Write(data)
		return errors.Join(err, file.Sync(), file.Close())
	})
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// MakeDirectory creates a private directory and its missing ancestors.
func MakeDirectory(path string) error {
	path = filepath.Clean(path)
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = MakeDirectory(filepath.Dir(path)); err == nil {
			err = os.Mkdir(path, 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An existing directory may come from a process that ended before this sync, unless this user cannot
	// write to the parent.
	if err != nil && unix.Access(filepath.Dir(path), unix.R_OK|unix.W_OK) != nil {
		return nil
	}
	return SyncDirectory(filepath.Dir(path))
}

// MakeEmptyDirectory is MakeDirectory, and then removes the entries of path. An existing directory stays, because a
// full disk could not create it again.
func MakeEmptyDirectory(path string) error {
	if err := MakeDirectory(path); err != nil {
		return err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
	}
	return err
}

// SyncDirectory persists the entries of the directory at path.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncFileSystem persists all files of the file system that contains path.
func SyncFileSystem(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs "+path, unix.Syncfs(int(directory.Fd()))), directory.Close())
}
