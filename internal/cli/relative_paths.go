package cli

import (
	"path/filepath"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input"
)

// hashRelativePaths returns api.Input.RelativePath by absolute path, for the sources that share their name with another file.
func hashRelativePaths(sources []input.Source) map[string]digest.Hash {
	pathsByName := map[string][]string{}
	for _, source := range sources {
		if path, err := filepath.Abs(source.Path); err == nil { // identifyInput reports the error.
			pathsByName[source.Name] = append(pathsByName[source.Name], path)
		}
	}
	hashes := map[string]digest.Hash{}
	for _, paths := range pathsByName {
		firstPath, lastPath := slices.Min(paths), slices.Max(paths)
		if firstPath == lastPath {
			continue
		}
		directory, _ := filepath.Split(firstPath)
		for !strings.HasPrefix(lastPath, directory) {
			directory, _ = filepath.Split(filepath.Clean(directory))
		}
		for _, path := range paths {
			hashes[path] = digest.HashBytes([]byte(strings.TrimPrefix(path, directory)))
		}
	}
	return hashes
}
