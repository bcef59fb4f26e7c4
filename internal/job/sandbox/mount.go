package sandbox

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// Mount shows the directory Source at Path, read-only. Its zero value shows nothing.
type Mount struct{ Source, Path string }

// ValidateMountPoint returns an error unless path, which a submitter has chosen, can be the Path of a Mount in the commands of l.
// The init process must neither create it in a directory of the machine, nor build the rest of the sandbox below it.
func (l Launcher) ValidateMountPoint(path string) error {
	isAround := func(other string) bool { return IsWithin(other, path) }
	isInside := func(other string) bool { return IsWithin(path, other) }
	reservedPaths := []string{"/dev", "/proc", filepath.Dir(l.ScratchDirectory)}
	if !filepath.IsAbs(path) || filepath.Clean(path) != path || slices.ContainsFunc(reservedPaths, isInside) ||
		slices.ContainsFunc(slices.Concat(reservedPaths, listSystemPaths(), l.ReadablePaths, []string{"/tmp"}), isAround) {
		return fmt.Errorf("the sandbox needs the path %.300q for itself", path)
	}
	if slices.ContainsFunc(slices.Concat(listSystemPaths(), l.Limits.ReadablePaths), isInside) {
		if realPath, err := filepath.EvalSymlinks(path); err != nil || realPath != path {
			return fmt.Errorf("%.300q is no directory of the worker, but lies within one that the sandbox shows", path)
		}
	}
	return nil
}

// GetSearchPath returns the PATH of the commands of l.
func (l Launcher) GetSearchPath() string {
	for _, variable := range l.NewCommand(context.Background(), OwnProgramPath).Environ() {
		if searchPath, isPath := strings.CutPrefix(variable, "PATH="); isPath {
			return searchPath
		}
	}
	return ""
}
