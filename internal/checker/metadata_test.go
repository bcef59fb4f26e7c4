package checker

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker/observer"
)

// varyManyFiles simulates a checker that has the status of 100 files, and fails if damagedPath is the newest.
func varyManyFiles(damagedPath string, opensOnlyNewest bool) (runCount int, err error) {
	var paths []string
	for index := range 100 {
		paths = append(paths, fmt.Sprintf("/%02d", index))
	}
	variation := metadataVariation{runChecker: func(request observer.Request) (result runResult, _ error) {
		runCount++
		result.TimedPaths, result.OpenedPaths = paths, paths
		newestPath := paths[len(paths)-1]
		if request.ReversesTimes {
			newestPath = paths[0]
		} else if request.NewestPath != "" {
			newestPath = request.NewestPath
		}
		if opensOnlyNewest {
			result.OpenedPaths = []string{newestPath}
		}
		if newestPath == damagedPath {
			result.Status = 1
		}
		return result, nil
	}}
	variation.inertReversals = map[digest.Hash]bool{}
	variation.needsTrial = func(path string) bool { return path == damagedPath }
	err = variation.varyMetadata(observer.Request{})
	return runCount, err
}

func TestRunCountIsIndependentOfFileCount(t *testing.T) {
	if runCount, err := varyManyFiles("", false); runCount != 2 || err != nil {
		t.Errorf("got %d runs and the error %v, expected 2 runs", runCount, err)
	}
}

func TestOpeningNewestOfManyFilesIsRefused(t *testing.T) {
	if _, err := varyManyFiles("/37", true); err == nil {
		t.Error("the dependence on times is missed")
	}
}

func TestSelectingNewestOfManyOpenedFilesIsRefused(t *testing.T) {
	if _, err := varyManyFiles("/37", false); err == nil {
		t.Error("the dependence on times is missed")
	}
}
