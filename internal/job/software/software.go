// Package software describes the programs and variables with which a submitter would run a checker, so that each worker uses the same.
//
// A pin is the fingerprint of a program that the checker names. That of a program in a conda or Python environment is the list of
// that environment's packages, which also covers its libraries and does not depend on its path. That of any other is its content,
// and for a Python interpreter the packages below its prefix too.
package software

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// Description is the content of the blob job.Spec.Environment.
type Description struct {
	// Variables are those that the submitter has sent, as NAME=VALUE.
	Variables []string
	// Pins has the fingerprint of each program, by its absolute path or by its name on PATH.
	Pins map[string]digest.Hash
	// Directory is empty, or the absolute path at which the checker sees the content of job.Spec.EnvironmentArchive.
	Directory string
}

// wordPattern matches what may be the name or the absolute path of a program in a script.
var wordPattern = regexp.MustCompile(`[\w/][\w./+-]*`)

// AddPins pins the programs that checker names and that this machine has on searchPath, apart from those in d.Directory.
func (d *Description) AddPins(checker []byte, searchPath string) error {
	if d.Directory != "" {
		searchPath = filepath.Join(d.Directory, "bin") + string(filepath.ListSeparator) + searchPath
	}
	d.Pins = map[string]digest.Hash{}
	fingerprints := fingerprintCache{}
	for _, name := range listNames(checker) {
		programPath := findProgram(name, searchPath)
		if programPath != "" && d.containsPath(programPath) {
			// The interpreter of a virtual environment is a link to one of the machine.
			name, _ = filepath.EvalSymlinks(programPath) // findProgram has followed the links.
			programPath = name
		}
		if programPath == "" || d.containsPath(programPath) {
			continue
		}
		fingerprint, err := fingerprints.getFingerprint(programPath)
		if err != nil {
			return fmt.Errorf("pin %s, which the checker names: %w", programPath, err)
		}
		d.Pins[name] = fingerprint
	}
	return nil
}

func (d *Description) containsPath(path string) bool {
	return d.Directory != "" && sandbox.IsWithin(path, d.Directory)
}

// VerifyPins returns a job.ErrMissingProgram if a pinned program differs on this machine. It ignores one that is absent or
// that hidesPath, because a script can name a program without running it, and a checker that runs it has no verdict.
func (d *Description) VerifyPins(searchPath string, hidesPath func(string) bool) error {
	fingerprints := fingerprintCache{}
	for _, name := range slices.Sorted(maps.Keys(d.Pins)) {
		programPath := findProgram(name, searchPath)
		if programPath == "" || hidesPath(programPath) {
			continue
		}
		if fingerprint, err := fingerprints.getFingerprint(programPath); err != nil || fingerprint != d.Pins[name] {
			const format = "%w: the worker's %s, or the packages installed with it, differ from the submitter's; " +
				"submit --environment DIR sends a conda or virtual environment, and --unpinned accepts any version"
			return fmt.Errorf(format, job.ErrMissingProgram, programPath)
		}
	}
	return nil
}

// listNames returns the distinct words of a script, or the libraries that an ELF executable finds through its own search path.
func listNames(checker []byte) (names []string) {
	executable, err := elf.NewFile(bytes.NewReader(checker))
	if err != nil {
		return slices.Compact(slices.Sorted(slices.Values(wordPattern.FindAllString(string(checker), -1))))
	}
	libraries, _ := executable.ImportedLibraries() // A static executable has none.
	for _, tag := range []elf.DynTag{elf.DT_RPATH, elf.DT_RUNPATH} {
		values, _ := executable.DynString(tag)
		for _, directory := range filepath.SplitList(strings.Join(values, string(filepath.ListSeparator))) {
			for _, library := range libraries {
				names = append(names, filepath.Join(directory, library))
			}
		}
	}
	return names
}

// findProgram returns the path of the executable file that name stands for, or "".
func findProgram(name, searchPath string) string {
	candidates := []string{name}
	if !strings.Contains(name, "/") {
		candidates = nil
		for _, directory := range filepath.SplitList(searchPath) {
			candidates = append(candidates, filepath.Join(directory, name))
		}
	}
	for _, candidate := range candidates {
		if info, err := os.Stat(candidate); err == nil && filepath.IsAbs(candidate) && info.Mode().IsRegular() && info.Mode()&0o100 != 0 {
			return candidate
		}
	}
	return ""
}

// packagePatterns match a file or directory for each package below a prefix. Its name has the version.
var packagePatterns = []string{"conda-meta/*.json", "lib*/python3*/*-packages/*-info", "local/lib*/python3*/*-packages/*-info"}

// fingerprintCache holds the results of hashPackages by prefix.
type fingerprintCache map[string]digest.Hash

func (c fingerprintCache) getFingerprint(programPath string) (digest.Hash, error) {
	realPath, err := filepath.EvalSymlinks(programPath)
	if err != nil {
		return digest.Hash{}, err
	}
	var parts []digest.Hash
	isPython := strings.HasPrefix(filepath.Base(realPath), "python")
	for _, path := range slices.Compact([]string{programPath, realPath}) {
		if prefix := filepath.Dir(filepath.Dir(path)); sandbox.IsEnvironment(prefix) || isPython && path == realPath {
			parts = append(parts, c.hashPackages(prefix))
		}
	}
	// The programs of an environment have its path in their content.
	if !sandbox.IsEnvironment(filepath.Dir(filepath.Dir(realPath))) {
		content, err := digest.HashFile(realPath)
		if err != nil {
			return digest.Hash{}, err
		}
		parts = append(parts, content)
	}
	return digest.HashBytes(fmt.Append(nil, slices.Compact(parts))), nil
}

func (c fingerprintCache) hashPackages(prefix string) digest.Hash {
	if c[prefix].IsZero() {
		var names []string
		for _, pattern := range packagePatterns {
			paths, _ := fs.Glob(os.DirFS(prefix), pattern) // The pattern is valid.
			for _, path := range paths {
				names = append(names, filepath.Base(path))
			}
		}
		slices.Sort(names)
		c[prefix] = digest.HashBytes([]byte(strings.Join(slices.Compact(names), "\n")))
	}
	return c[prefix]
}
