package checker

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
)

// Every stat returns times, and nearly every checker ignores them. No system call shows whether it does, so
// the checker runs again with other values. See journal/checker-observations.md.

// maxNamedFileCount limits the files that an error names.
const maxNamedFileCount = 4

// maxAlwaysNewestCount is the number of files up to which each is tried as the newest. The cost is quadratic, so with more
// files only those that can be damaged are, unless the checker is known to use times, or reversing them changes which files it opens.
const maxAlwaysNewestCount = 16

// metadataVariation runs a checker on one image, with the values of the metadata that could change its result.
type metadataVariation struct {
	runChecker func(observer.Request) (runResult, error)
	// needsTrial reports whether the file at a path must be the newest in one run, although the checker shows no use of times.
	needsTrial    func(path string) bool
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
	// The variants of a widened run would be abandoned at the same read.
	request.IgnoresAccesses = request.IgnoresAccesses || v.first.HasWidenedReads
	timedPaths := v.first.TimedPaths
	rotatesTimes := v.first.UsesTimes
	for _, variant := range listVariants(request, v.first.Run) {
		runVariant := v.runVariant
		if variant.NewestPath != "" && !rotatesTimes {
			if !v.needsTrial(variant.NewestPath) {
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
		case variant.ReversesTimes && !rotatesTimes:
			rotatesTimes = !slices.Equal(other.OpenedPaths, v.first.OpenedPaths) ||
				len(timedPaths) <= maxAlwaysNewestCount && !slices.Equal(other.Accesses, v.first.Accesses)
		}
	}
	return v.confirmWidenedFailure(request)
}

// confirmWidenedFailure repeats a failed run whose reads and writes were not observed, because one of them may have met an I/O error.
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

// newestTrial identifies the runs in which a file with some content is the newest.
type newestTrial struct {
	content, output image.ObservationHash
	hasPassed       bool
}

// needsTrial reports whether the file at filePath, which first has seen, has not been the newest with its content, that output and
// that verdict. Among many files it must also differ from that of the uncrashed run.
func (r *Runner) needsTrial(observations *image.Observations, first observer.Run, filePath string) bool {
	hasManyFiles := len(first.TimedPaths) > maxAlwaysNewestCount
	if !first.MayUseTimes || hasManyFiles && r.isPython { // A Python checker reports its uses of times.
		return false
	}
	wholeFile := image.Access{Kind: image.ContentAccess, Path: filePath, Length: image.WholeLength}
	trial := newestTrial{observations.HashAccess(wholeFile), observations.HashAccess(image.Access{Kind: image.OutputAccess}), first.Status == 0}
	if r.newestTrials[trial] || hasManyFiles && r.isFinalContent(wholeFile, trial.content) {
		return false
	}
	r.newestTrials[trial] = true
	return true
}

// isFinalContent reports whether access has the result content after the uncrashed run.
func (r *Runner) isFinalContent(access image.Access, content image.ObservationHash) bool {
	if r.finalFiles == nil {
		files, output := r.Reference.buildState(true)
		if files == nil {
			return false
		}
		r.finalFiles = image.NewObservations(files, output)
	}
	return r.finalFiles.HashAccess(access) == content
}

func newTimeError(timedPaths []string) error {
	return &protocol.TargetError{Message: fmt.Sprintf(
		"the checker's verdict changes with the modification times or inode numbers of files such as IMAGE%s, which a crash image does not define; "+
			"select files by their names or contents, and keep the checker deterministic",
		strings.Join(timedPaths[:min(len(timedPaths), maxNamedFileCount)], ", IMAGE"))}
}
