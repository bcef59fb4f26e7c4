package analysis

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/result/finding"
)

// listDamagedFiles returns protocol.ReplayResult.DamagedFiles for a checker program that reads the files of a target.
func (c *checkerUnit) listDamagedFiles(request protocol.ReplayRequest) (damaged []string, err error) {
	if len(request.References) == 0 || c.Files.IsZero() {
		return nil, nil
	}
	reference, err := c.graph.DecodeCrash(request.References[0])
	if err != nil {
		return nil, err
	}
	actual, _, actualErr := checker.ReadFiles(c.auditor, c.sectors, request.Set)
	expected, _, expectedErr := checker.ReadFiles(c.auditor, c.sectors, reference)
	if err = errors.Join(actualErr, expectedErr); err != nil || expected == nil {
		return nil, err
	}
	damaged = finding.SelectRequiredFiles(hashFiles(actual), hashFiles(expected), func(paths []string) bool {
		mixed, mixErr := image.NewFromFiles(mixFiles(expected, actual, paths), int64(c.graph.Trace.Servers[0].SectorSize))
		if err = cmp.Or(err, mixErr); err != nil {
			return false
		}
		failure, checkErr := c.runner.CheckImage(c.ctx, reference, mixed)
		err = checkErr
		return failure != nil
	})
	return damaged, err
}

func hashFiles(files []image.File) map[string]string {
	digests := map[string]string{}
	for _, file := range files {
		if !file.IsDirectory {
			hasher := xxh3.New()
			for _, sector := range file.Sectors {
				_, _ = hasher.Write(sector) // It cannot fail.
			}
			digests[file.Path] = fmt.Sprint(hasher.Sum128(), file.Size)
		}
	}
	return digests
}

// mixFiles returns base, in which each of paths has the file that it has in other, or none.
func mixFiles(base, other []image.File, paths []string) (mixed []image.File) {
	byPath := map[string]image.File{}
	for _, file := range base {
		if !slices.Contains(paths, file.Path) {
			byPath[file.Path] = file
		}
	}
	for _, file := range other {
		if slices.Contains(paths, file.Path) {
			byPath[file.Path] = file
		}
	}
	isDirectory := map[string]bool{"/": true}
	for _, filePath := range slices.Sorted(maps.Keys(byPath)) {
		if isDirectory[path.Dir(filePath)] {
			mixed, isDirectory[filePath] = append(mixed, byPath[filePath]), byPath[filePath].IsDirectory
		}
	}
	return mixed
}
