package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/input"
)

// hashRelativePaths returns api.Input.RelativePath by absolute path, for the files of sources and failures that share their name with another.
func hashRelativePaths(sources []input.Source, failures []error) map[string]digest.Hash {
	pathsByName := map[string][]string{}
	addPath := func(argument string) {
		if path, err := filepath.Abs(argument); err == nil { // identifyInput reports the error.
			name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
			pathsByName[name] = append(pathsByName[name], path)
		}
	}
	for _, source := range sources {
		addPath(source.Path)
	}
	for _, err := range failures {
		if failure, hasPath := errors.AsType[input.SourceError](err); hasPath {
			addPath(failure.Path)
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

// declareSiblings tells the ledger all relative paths, because an invalid input submits nothing.
func (s *sourceSubmitter) declareSiblings(ctx context.Context) error {
	if s.batch == "" || len(s.relativePaths) == 0 {
		return nil
	}
	var siblings []api.Input
	for path, relativePath := range s.relativePaths {
		siblings = append(siblings, api.Input{Path: digest.HashBytes([]byte(path)), RelativePath: relativePath})
	}
	return s.cluster.DeclareSiblings(ctx, s.batch, siblings)
}
