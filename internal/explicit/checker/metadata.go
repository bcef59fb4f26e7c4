package checker

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/explicit/observer"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
)

// Every stat returns times and a block count, and nearly every checker ignores them. No system call shows whether it does, so
// the checker runs again with the opposite values. See journal/checker-observations.md.

// maxAlwaysNewestCount is the number of files up to which each is the newest in one run. With more files, that happens only
// if reversing their times changes which of them the checker uses.
const maxAlwaysNewestCount = 4

// metadataVariation runs a checker on one image, with the values of the metadata that could change its result.
type metadataVariation struct {
	runChecker func(observer.Request) (runResult, error)
	// first is the run whose result counts.
	first runResult
	// accesses are those of all runs.
	accesses []image.Access
}

// varyMetadata sets v.first and v.accesses. It returns a *protocol.TargetError if the verdict depends on the times of files.
func (v *metadataVariation) varyMetadata(request observer.Request) (err error) {
	if v.first, err = v.runChecker(request); err != nil {
		return err
	}
	v.accesses = v.first.Accesses
	timedPaths := v.first.TimedPaths
	opposite := request
	if opposite.ReversesTimes = len(timedPaths) > 1; v.first.HasInexactBlocks {
		opposite.Blocks = observer.NoBlocks
	}
	if opposite == request {
		return nil
	}
	other, err := v.runVariant(opposite)
	if err != nil {
		return err
	}
	if v.first.HasInexactBlocks && other.Status != v.first.Status {
		request.Blocks = observer.ExactBlocks
		return v.varyMetadata(request)
	}
	if !v.hasFirstVerdict(other) {
		return newTimeError(timedPaths)
	}
	selectsFiles := !slices.Equal(other.OpenedPaths, v.first.OpenedPaths)
	if len(timedPaths) <= 2 || len(timedPaths) > maxAlwaysNewestCount && !selectsFiles {
		return nil
	}
	for _, request.NewestPath = range timedPaths[1 : len(timedPaths)-1] {
		if other, err = v.runVariant(request); err != nil {
			return err
		}
		if !v.hasFirstVerdict(other) {
			return newTimeError(timedPaths)
		}
	}
	return nil
}

func (v *metadataVariation) hasFirstVerdict(other runResult) bool {
	return (other.Status == 0) == (v.first.Status == 0)
}

// runVariant runs the checker, and adds its new accesses to v.accesses.
func (v *metadataVariation) runVariant(request observer.Request) (runResult, error) {
	result, err := v.runChecker(request)
	if !slices.Equal(result.Accesses, v.first.Accesses) {
		v.accesses = observer.RemoveRepeatedAccesses(slices.Concat(v.accesses, result.Accesses))
	}
	return result, err
}

func newTimeError(timedPaths []string) error {
	return &protocol.TargetError{Message: fmt.Sprintf(
		"the checker's verdict changes with the modification times of files such as IMAGE%s, which a crash image does not define; "+
			"select files by their names or contents, and keep the checker deterministic",
		strings.Join(timedPaths[:min(len(timedPaths), maxAlwaysNewestCount)], ", IMAGE"))}
}
