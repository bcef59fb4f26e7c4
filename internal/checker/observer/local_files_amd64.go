package observer

import (
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/digest"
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
