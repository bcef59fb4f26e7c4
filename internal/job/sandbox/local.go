package sandbox

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// searchPathVariables list the directories in which a user's programs and libraries are installed.
var searchPathVariables = []string{"PATH", "LD_LIBRARY_PATH", "PYTHONPATH", "HDF5_PLUGIN_PATH"}

// NewLocalLimits returns the limits for code that arrives in a trace or a witness and runs on the user's own
// machine. Its memory and space are not bounded. Besides readablePaths, which must be absolute, it can read the
// software on the user's search paths, such as an active conda environment.
func NewLocalLimits(readablePaths []string) Limits {
	limits := Limits{MemoryBytes: math.MaxInt64, ScratchBytes: math.MaxInt64, ReadablePaths: slices.Clone(readablePaths), IsLocal: true}
	// These hold the user's data rather than software. An unknown one is empty, and below no directory.
	home, _ := os.UserHomeDir()
	workingDirectory, _ := os.Getwd()
	for _, variable := range searchPathVariables {
		directories := slices.DeleteFunc(filepath.SplitList(os.Getenv(variable)), func(directory string) bool {
			return !filepath.IsAbs(directory) || !pathExists(directory) || IsWithin(home, directory) || IsWithin(workingDirectory, directory)
		})
		for _, directory := range directories {
			paths := listInstallationPaths(filepath.Clean(directory))
			if IsWithin(home, paths[0]) { // The prefix of ~/shims is the home directory.
				paths = []string{filepath.Clean(directory)}
			}
			limits.ReadablePaths = append(limits.ReadablePaths, paths...)
		}
		if len(directories) > 0 {
			limits.Environment = append(limits.Environment, variable+"="+strings.Join(directories, ":"))
		}
	}
	return limits
}

// listInstallationPaths returns a directory of a search path, and what the programs in it load from beside it.
func listInstallationPaths(directory string) []string {
	prefix := filepath.Dir(directory)
	var siblings []string
	switch name := filepath.Base(directory); {
	case name == "bin" && pathExists(filepath.Join(prefix, "conda-meta")):
		return []string{prefix}
	case name == "bin":
		siblings = []string{"lib", "lib64", "libexec", "pyvenv.cfg"}
	case name == "shims": // pyenv and its relatives
		return []string{prefix}
	}
	paths := []string{directory}
	for _, sibling := range siblings {
		if path := filepath.Join(prefix, sibling); pathExists(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// ListActiveEnvironments returns the prefixes of the conda and Python virtual environments on PATH.
func ListActiveEnvironments() (prefixes []string) {
	for _, directory := range filepath.SplitList(os.Getenv("PATH")) {
		prefix := filepath.Dir(directory)
		if filepath.IsAbs(prefix) && IsEnvironment(prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// IsEnvironment reports whether directory is the prefix of a conda or Python virtual environment.
func IsEnvironment(directory string) bool {
	return pathExists(filepath.Join(directory, "conda-meta")) || pathExists(filepath.Join(directory, "pyvenv.cfg"))
}

// formatSearchPath returns the default PATH of a sandbox: the bin directories of readablePaths, and then the system's.
func formatSearchPath(readablePaths []string) string {
	var directories []string
	for _, path := range readablePaths {
		if directory := filepath.Join(path, "bin"); pathExists(directory) {
			directories = append(directories, directory)
		}
	}
	return strings.Join(append(directories, "/usr/local/bin:/usr/bin:/bin"), ":")
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
