package sandbox

import (
	"io/fs"
	"os"
	"path/filepath"
)

// IsWithin reports whether path is directory or below it.
func IsWithin(path, directory string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

// RemoveTree is os.RemoveAll for a tree in which submitted code may have removed permissions.
func RemoveTree(path string) error {
	if os.RemoveAll(path) == nil {
		return nil
	}
	parent, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	// RemoveAll reports whatever this walk fails to correct.
	_ = fs.WalkDir(parent.FS(), filepath.Base(path), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = parent.Chmod(name, 0o700)
		}
		return nil
	})
	return os.RemoveAll(path)
}
