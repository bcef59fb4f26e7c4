// Package input turns the INPUT arguments of a command into traces: it lists directories, finds the
// target, records workloads and checks that each trace belongs to the target.
package input

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"go.starlark.net/syntax"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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
		paths, err := listPaths(argument)
		if err != nil {
			failures = append(failures, SourceError{argument, err})
		}
		for _, path := range paths {
			source, err := newSource(path, firstSeed)
			switch {
			case err != nil:
				failures = append(failures, SourceError{path, err})
			case !source.IsWorkload() || seedCount == 1:
				sources = append(sources, source)
			default:
				for index := range uint64(seedCount) {
					seeded := source
					seeded.Seed += index
					seeded.Name += fmt.Sprintf(".seed%d", seeded.Seed)
					sources = append(sources, seeded)
				}
			}
		}
	}
	return sources, failures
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

// listPaths returns the inputs in a directory, or else argument itself.
func listPaths(argument string) ([]string, error) {
	if info, err := os.Stat(argument); err != nil || !info.IsDir() {
		return []string{argument}, nil
	}
	entries, err := os.ReadDir(argument)
	if err != nil {
		return nil, NameFile(argument, err)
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
	if paths = removeModules(paths); len(paths) == 0 {
		return nil, NameFile(argument, errors.New("the directory has no "+WorkloadExtension+" or "+TraceExtension+" file"))
	}
	return paths, nil
}

// runDefinitionPattern recognizes a workload that does not parse.
var runDefinitionPattern = regexp.MustCompile(`(?m)^(def\s+)?run\b`)

// removeModules removes each script that another one loads and that does not bind the name run.
// The recording of a script reports the syntax errors of its modules too.
func removeModules(paths []string) []string {
	isLoaded, bindsRun := map[string]bool{}, map[string]bool{}
	for _, path := range paths {
		file, data := parseScript(path)
		if file == nil {
			bindsRun[path] = runDefinitionPattern.Match(data)
			continue
		}
		for _, statement := range file.Stmts {
			if load, isLoad := statement.(*syntax.LoadStmt); isLoad {
				isLoaded[filepath.Join(filepath.Dir(path), load.ModuleName())] = true
			}
			syntax.Walk(statement, func(node syntax.Node) bool {
				if identifier, ok := node.(*syntax.Ident); ok && identifier.Name == "run" {
					bindsRun[path] = true
				}
				return true
			})
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return isLoaded[path] && !bindsRun[path] })
}

// parseScript returns a nil syntax tree unless path is a regular file with a valid script, and the text that it has read.
func parseScript(path string) (*syntax.File, []byte) {
	if source, err := newSource(path, 0); err != nil || !source.IsWorkload() {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	if err != nil {
		return nil, nil
	}
	file, _ := (&syntax.FileOptions{}).Parse(path, data, 0)
	return file, data
}
