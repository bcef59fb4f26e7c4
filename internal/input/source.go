// Package input turns the INPUT arguments of a command into traces: it lists directories, finds the
// target, records workloads and checks that each trace belongs to the target.
package input

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// The extensions of input files.
const (
	WorkloadExtension = ".star"
	TraceExtension    = ".trace"
)

// Source is one job's input.
type Source struct {
	// Name is the job's name.
	Name string
	Path string
	// Suite is the name of the suite that the source stands for. Path is then no file.
	Suite string
	// Seed selects the schedule of a workload.
	Seed uint64
	Size int64
}

// IsWorkload reports whether the source must be recorded first.
func (s Source) IsWorkload() bool { return getExtension(s.Path) == WorkloadExtension }

// IsTrace reports whether the source is a recorded trace.
func (s Source) IsTrace() bool { return getExtension(s.Path) == TraceExtension }

func getExtension(path string) string { return strings.ToLower(filepath.Ext(path)) }

// SourceError is the reason why the argument or file at Path gives no source.
type SourceError struct {
	Path string
	error
}

func (e SourceError) Unwrap() error { return e.error }

// ListSources returns the sources that arguments name, and one SourceError per invalid argument. A
// workload gives seedCount sources, with the seeds from firstSeed on.
func ListSources(arguments []string, firstSeed uint64, seedCount int) (sources []Source, failures []error) {
	for _, argument := range arguments {
		paths, _, err := listPaths(argument)
		if err != nil {
			failures = append(failures, SourceError{argument, err})
		}
		for _, path := range paths {
			if source, err := newSource(path, firstSeed); err != nil {
				failures = append(failures, SourceError{path, err})
			} else {
				sources = append(sources, source.ExpandSeeds(seedCount)...)
			}
		}
	}
	return sources, failures
}

// ExpandSeeds returns a workload with each of seedCount seeds from s.Seed on, and any other source once.
func (s Source) ExpandSeeds(seedCount int) (sources []Source) {
	if !s.IsWorkload() || seedCount == 1 {
		return []Source{s}
	}
	for index := range uint64(seedCount) {
		seeded := s
		seeded.Seed += index
		seeded.Name += fmt.Sprintf(".seed%d", seeded.Seed)
		sources = append(sources, seeded)
	}
	return sources
}

func newSource(path string, seed uint64) (Source, error) {
	info, err := os.Stat(path)
	extension := getExtension(path)
	switch {
	case err != nil:
		return Source{}, NameFile(path, err)
	case extension == ".jsonl":
		return Source{}, fmt.Errorf("%s: a JSON Lines trace has no checker; convert it with 'crashcut import' first", path)
	case extension != WorkloadExtension && extension != TraceExtension:
		return Source{}, fmt.Errorf("%s: expected a %s file, a %s file or a directory", path, WorkloadExtension, TraceExtension)
	case !info.Mode().IsRegular():
		return Source{}, fmt.Errorf("%s: not a regular file", path)
	}
	name := strings.ToValidUTF8(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), "\uFFFD")
	if name == "" {
		return Source{}, fmt.Errorf("%s: the file has no name before its extension", path)
	}
	return Source{Name: name, Path: path, Seed: seed, Size: info.Size()}, nil
}

// NameFile returns err with path in front, unless its message has the path already.
func NameFile(path string, err error) error {
	if pathError, ok := err.(*fs.PathError); ok && pathError.Path == path { //nolint:errorlint // A wrapper's text must be kept.
		err = pathError.Err
	}
	if strings.HasPrefix(err.Error(), path+":") {
		return err
	}
	return fmt.Errorf("%s: %w", path, err)
}

// listPaths returns the inputs in a directory, or else argument itself. others has the directory and its modules.
func listPaths(argument string) (inputs, others []string, err error) {
	if info, err := os.Stat(argument); err != nil || !info.IsDir() {
		return []string{argument}, nil, nil
	}
	entries, err := os.ReadDir(argument)
	if err != nil {
		return nil, nil, NameFile(argument, err)
	}
	var paths []string
	for _, entry := range entries {
		path := filepath.Join(argument, entry.Name())
		// A JSON Lines trace is listed so that newSource rejects it.
		isInput := hasInputExtension(path) || getExtension(path) == ".jsonl" && matchesContent(path, jsonLinesHeader)
		// Hidden files include editors' lock files and the "._" files of macOS.
		if isInput && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			paths = append(paths, path)
		}
	}
	isModule := findModules(paths)
	for _, path := range paths {
		if isModule[path] {
			others = append(others, path)
		} else {
			inputs = append(inputs, path)
		}
	}
	if len(inputs) == 0 {
		return nil, nil, NameFile(argument, errors.New("the directory has no "+WorkloadExtension+" or "+TraceExtension+" file"))
	}
	return inputs, append(others, argument), nil
}

// ListDirectoriesAndModules returns the directories among arguments that have inputs, and the modules in them.
func ListDirectoriesAndModules(arguments []string) (paths []string) {
	for _, argument := range arguments {
		_, others, _ := listPaths(argument) // ListSources reports the error.
		paths = append(paths, others...)
	}
	return paths
}
