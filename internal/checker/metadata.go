package checker

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
)

// Every stat returns times, and nearly every checker ignores them. No system call shows whether it does, so
// the checker runs again with other values. See journal/checker-observations.md.

// maxNamedFileCount limits the files that an error names.
const maxNamedFileCount = 4

// maxAlwaysNewestCount is the number of files up to which each is the newest in one run. The cost is quadratic, so with more
// files that happens only if the checker is known to use times, or reversing them changes which files it opens. Otherwise only the
// files that can be damaged are tried.
const maxAlwaysNewestCount = 16

// metadataVariation runs a checker on one image, with the values of the metadata that could change its result.
type metadataVariation struct {
	runChecker func(observer.Request) (runResult, error)
	// mayHideDamage reports whether the file at a path must be the newest in one run, however many files there are.
	mayHideDamage func(path string) bool
	omitsVariants bool
	// trustsFieldReports omits the runs with other times unless the first has MayUseTimes.
	trustsFieldReports bool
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
	if v.first.UsesBlocks && !request.HasExactBlocks {
		request.HasExactBlocks = true
		return v.varyMetadata(request)
	}
	if v.accesses = v.first.Accesses; v.omitsVariants {
		return nil
	}
	if v.trustsFieldReports && !v.first.MayUseTimes {
		return v.confirmWidenedFailure(request)
	}
	timedPaths := v.first.TimedPaths
	rotatesTimes := len(timedPaths) <= maxAlwaysNewestCount || v.first.UsesTimes
	for _, variant := range listVariants(request, v.first.Run) {
		runVariant := v.runVariant
		if variant.NewestPath != "" && !rotatesTimes {
			if !v.mayHideDamage(variant.NewestPath) {
				continue
			}
			runVariant = v.runChecker // The accesses must not depend on the earlier images.
		}
		other, err := runVariant(variant)
		switch {
		case err != nil:
			return err
		case !v.hasFirstVerdict(other):
			return newTimeError(slices.Concat(timedPaths, v.first.TimedAncestors))
		case variant.ReversesTimes && !slices.Equal(other.OpenedPaths, v.first.OpenedPaths):
			rotatesTimes = true
		}
	}
	return v.confirmWidenedFailure(request)
}

// confirmWidenedFailure repeats a failed run whose reads were not observed, because one of them may have met an I/O error.
func (v *metadataVariation) confirmWidenedFailure(request observer.Request) error {
	if v.first.Status == 0 || !v.first.HasWidenedReads {
		return nil
	}
	request.MayWidenReads = false
	observed, err := v.runChecker(request)
	if err == nil && observed.Status != v.first.Status {
		return fmt.Errorf("the checker met a fault of the machine: it exited with status %d and then with %d on one image", v.first.Status, observed.Status)
	}
	return err
}

// listVariants returns the requests with other times and inode numbers than first.
func listVariants(request observer.Request, first observer.Run) (variants []observer.Request) {
	if len(first.TimedPaths)+len(first.TimedAncestors) > 1 {
		variants = append(variants, request)
		variants[len(variants)-1].ReversesTimes = true
	}
	if len(first.TimedPaths) > 2 {
		for _, request.NewestPath = range first.TimedPaths[:len(first.TimedPaths)-1] {
			variants = append(variants, request)
		}
	}
	return variants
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

// newestTrial identifies a run in which a file with some content was the newest.
type newestTrial struct {
	path            string
	content, output digest.Hash
}

// mayHideDamage reports whether the file at filePath in img differs from that of the uncrashed run, and has not been the
// newest with that content and output. A Python checker reports its use of times instead.
func (r *Runner) mayHideDamage(img *image.Image, output []byte, filePath string) bool {
	if r.isPython {
		return false
	}
	trial := newestTrial{filePath, hashFile(img, filePath), digest.HashBytes(output)}
	if r.newestTrials == nil {
		r.newestTrials = map[newestTrial]bool{}
		r.finalFiles, _ = r.Reference.buildState(true)
	}
	isTried := r.newestTrials[trial]
	r.newestTrials[trial] = true
	return !isTried && (r.finalFiles == nil || trial.content != hashFile(r.finalFiles, filePath))
}

// hashFile returns the zero Hash unless filePath, which starts with the name of a server, is a regular file in img.
func hashFile(img *image.Image, filePath string) digest.Hash {
	for server, source := range img.GetDisks() {
		name, isOnServer := strings.CutPrefix(filePath, "/"+img.GetServerName(server)+"/")
		if size, err := source.GetSize("/" + name); isOnServer && err == nil {
			content := make([]byte, size)
			_, _ = source.ReadAt("/"+name, content, 0) // The disk is in memory.
			return digest.HashBytes(content)
		}
	}
	return digest.Hash{}
}

func newTimeError(timedPaths []string) error {
	return &protocol.TargetError{Message: fmt.Sprintf(
		"the checker's verdict changes with the modification times or inode numbers of files such as IMAGE%s, which a crash image does not define; "+
			"select files by their names or contents, and keep the checker deterministic",
		strings.Join(timedPaths[:min(len(timedPaths), maxNamedFileCount)], ", IMAGE"))}
}
