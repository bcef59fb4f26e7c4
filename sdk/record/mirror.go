package record

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// recorderStartTime separates the input files of a program from those that it has written.
var recorderStartTime = time.Now()

// createMirror builds a tree of symbolic links to the local files below root, in which main can create its outputs again. The real
// paths writablePaths, and their subdirectories with outputs, are directories without the entries that the recording has changed.
func createMirror(original *sdktrace.Invocation, root string, writablePaths []string) error {
	// isWritable also has the ancestors, so that a path with ".." keeps its meaning.
	isWritable := map[string]bool{}
	for _, directory := range writablePaths {
		for ancestor := directory; ancestor != "/"; {
			ancestor = filepath.Dir(ancestor)
			isWritable[ancestor] = slices.Contains(writablePaths, ancestor)
		}
	}
	for _, directory := range writablePaths {
		isWritable[directory] = true
		for _, entry := range listEntries(directory) {
			if path := filepath.Join(directory, entry.Name()); entry.IsDir() && hasOutput(original, path, "") {
				isWritable[path] = true
			}
		}
	}
	for directory, omitsOutputs := range isWritable {
		if err := os.MkdirAll(root+directory, 0o700); err != nil {
			return err
		}
		for _, entry := range listEntries(directory) {
			path := filepath.Join(directory, entry.Name())
			if _, isDirectory := isWritable[path]; isDirectory || omitsOutputs && isOutput(original, path) {
				continue
			}
			if err := os.Symlink(path, root+path); err != nil {
				return err
			}
		}
	}
	return nil
}

func listEntries(directory string) []os.DirEntry {
	entries, _ := os.ReadDir(directory) // A file has none, and an ancestor may permit only searches.
	return entries
}

func isOutput(original *sdktrace.Invocation, path string) bool {
	info, err := os.Lstat(path)
	return slices.Contains(original.OutputPaths, path) || err == nil && info.ModTime().After(recorderStartTime) && !info.ModTime().After(time.Now())
}

func hasOutput(original *sdktrace.Invocation, directory, namePrefix string) bool {
	return slices.ContainsFunc(listEntries(directory), func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), namePrefix) && isOutput(original, filepath.Join(directory, entry.Name()))
	})
}

// replaceOutputDirectories returns the arguments of original. In each PATH or NAME=PATH that names a directory with an output, or a
// prefix of an output's name, the directory becomes the result of replace for its real path.
func replaceOutputDirectories(original *sdktrace.Invocation, replace func(directory string) string) []string {
	replaced := slices.Clone(original.Arguments)
	for index, argument := range replaced {
		start := strings.Index(argument, "=") + 1
		directory, namePrefix := argument[start:], ""
		if !filepath.IsAbs(directory) {
			directory = original.Directory + "/" + directory
		}
		if _, err := os.Lstat(directory); err != nil && strings.Contains(argument[start:], "/") {
			directory, namePrefix = filepath.Split(directory)
		}
		if directory, err := filepath.EvalSymlinks(directory); err == nil && start < len(argument) && hasOutput(original, directory, namePrefix) {
			replaced[index] = argument[:start] + replace(directory) + "/" + namePrefix
		}
	}
	return replaced
}
