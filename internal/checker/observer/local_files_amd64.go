package observer

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// hashedPrefixLength bounds the part of a local file that is hashed, so that large reference data does not delay a run.
// The modification time stands for the rest.
const hashedPrefixLength = 256 << 10

var systemDirectories = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc", "/proc", "/sys", "/dev", "/run", "/var/cache"}

// environmentMarkers are the names in the root directory of a conda or Python environment, or of Python's standard library.
var environmentMarkers = []string{"conda-meta", "pyvenv.cfg", "os.py"}

type localFileUse struct {
	absolutePath string
	usesContent  bool
}

// recordMachinePath adds file to Run.MachinePaths, by the requested path too, because a symbolic link in that may change.
func (e *execution) recordMachinePath(file resolution, use pathUse) {
	resolvedPath := cmp.Or(file.missingPath, file.absolutePath)
	paths := []string{resolvedPath}
	if path.IsAbs(file.requestedPath) && file.requestedPath != resolvedPath {
		paths = append(paths, file.requestedPath)
	}
	paths = slices.DeleteFunc(paths, func(listedPath string) bool { return e.isMachinePathListed[listedPath] })
	if len(paths) == 0 || resolvedPath == "" || e.isPrivatePath(resolvedPath) || strings.HasPrefix(file.requestedPath, "/proc/") {
		return
	}
	if use&opens == 0 && file.missingPath == "" && unix.Access(resolvedPath+"/", unix.F_OK) == nil {
		return
	}
	for _, addedPath := range paths {
		e.isMachinePathListed[addedPath] = true
	}
	e.machinePaths = append(e.machinePaths, paths...)
}

// isPrivatePath reports whether absolutePath belongs to the kernel or to this sandbox, or is an ancestor of its scratch directory.
func (e *execution) isPrivatePath(absolutePath string) bool {
	containsPath := func(directory string) bool { return sandbox.IsWithin(absolutePath, directory) }
	return slices.ContainsFunc([]string{"/proc", "/sys"}, containsPath) || path.Dir(absolutePath) == "/dev" ||
		e.isScratchPath(absolutePath) || sandbox.IsWithin(e.workDirectory, absolutePath) || isTemporaryPath(absolutePath)
}

// recordLocalFile adds to Run.LocalFiles the existing absolutePath, which is outside the image and the scratch directories.
// Without usesContent, only its size is hashed.
func (e *execution) recordLocalFile(absolutePath string, usesContent bool) {
	key := localFileUse{absolutePath, usesContent}
	if e.visitedPaths[key] {
		return
	}
	e.visitedPaths[key] = true
	if e.isInstalledSoftware(absolutePath) {
		return
	}
	info, err := os.Lstat(absolutePath)
	if err != nil || !info.Mode().IsRegular() {
		return
	}
	content := fmt.Appendln(nil, info.Size())
	if usesContent {
		if info.Size() > hashedPrefixLength {
			content = fmt.Appendln(content, info.ModTime().UnixNano())
		}
		if file, err := os.OpenFile(absolutePath, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
			prefix, _ := io.ReadAll(io.LimitReader(file, hashedPrefixLength)) // The checker gets the same error.
			content, _ = append(content, prefix...), file.Close()
		}
	}
	// The directory of a checkout can differ between nights.
	e.localFiles = append(e.localFiles, fmt.Sprintf("%s@%.12s", path.Base(absolutePath), digest.HashBytes(content)))
}

// isInstalledSoftware also holds for compiled Python modules, whose content depends on the time of their source.
func (s *server) isInstalledSoftware(absolutePath string) bool {
	return s.isSoftwareDirectory(path.Dir(absolutePath))
}

// isSoftwareDirectory reports whether directory is or lies in one of the system, of an environment or of compiled modules.
func (s *server) isSoftwareDirectory(directory string) bool {
	isSoftware, isKnown := s.softwareDirectories[directory]
	if isKnown || len(directory) <= 1 {
		return isSoftware
	}
	hasMarker := func(name string) bool { return unix.Access(path.Join(directory, name), unix.F_OK) == nil }
	isSoftware = slices.Contains(systemDirectories, directory) || path.Base(directory) == "__pycache__" ||
		s.isSoftwareDirectory(path.Dir(directory)) || slices.ContainsFunc(environmentMarkers, hasMarker)
	s.softwareDirectories[directory] = isSoftware
	return isSoftware
}
