package checker

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/step"
)

// Every stat returns times, and nearly every checker ignores them. No system call shows whether it does, so
// the checker runs again with other values. See journal/checker-observations.md.

// maxNamedFileCount limits the files that an error names.
const maxNamedFileCount = 4

// maxAlwaysNewestCount is the number of files up to which a failure is tried with each as the newest. The cost is quadratic, so with more
// files that happens only if the checker is known to use times, or reversing them changes which files it opens.
const maxAlwaysNewestCount = 16

// metadataVariation runs a checker on one image, with the values of the metadata that could change its result.
type metadataVariation struct {
	runChecker func(observer.Request) (runResult, error)
	// needsTrial reports whether the file at a path must be the newest in one run, although the checker shows no use of times.
	needsTrial func(path string) bool
	// inertReversals has the results of hashReversal for which reversed times have changed neither the verdict nor the accesses.
	inertReversals map[digest.Hash]bool
	output         []byte
	omitsVariants  bool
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
		if variant.ReversesTimes && !rotatesTimes && v.inertReversals[v.hashReversal()] {
			continue
		}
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
			v.inertReversals[v.hashReversal()] = slices.Equal(other.Accesses, v.first.Accesses)
		}
	}
	return v.confirmWidenedFailure(request)
}

// hashReversal is equal for the runs that have the times of the same files, open the same ones, and have one output and status.
func (v *metadataVariation) hashReversal() digest.Hash {
	return digest.HashBytes(codec.MustMarshal([]any{v.first.TimedPaths, v.first.TimedAncestors, v.first.OpenedPaths, v.hashSeenOutput(), v.first.Status}))
}

// hashSeenOutput returns the zero hash unless the first run has read the output.
func (v *metadataVariation) hashSeenOutput() digest.Hash {
	if !slices.Contains(v.first.Accesses, image.Access{Kind: image.OutputAccess}) {
		return digest.Hash{}
	}
	return digest.HashBytes(v.output)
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

// newestTrial identifies the runs in which one file is the newest. content is zero if the checker fails with the default times.
type newestTrial struct {
	path    string
	content image.ObservationHash
	output  digest.Hash
	status  int
}

// needsTrial reports whether the file at filePath, which first has seen, must be the newest in one run. A pass may hide damage
// to it, so it is tried once with each content and output unless an uncrashed state has that content. A failure may stem from another file
// being the newest, so it is tried once with each status and output.
func (r *Runner) needsTrial(observations *image.Observations, first observer.Run, output digest.Hash, filePath string) bool {
	hasManyFiles := len(first.TimedPaths) > maxAlwaysNewestCount
	if !first.MayUseTimes || hasManyFiles && r.isPython { // A Python checker reports its uses of times.
		return false
	}
	trial := newestTrial{path: filePath, output: output, status: first.Status}
	if first.Status == 0 || hasManyFiles {
		wholeFile := image.Access{Kind: image.ContentAccess, Path: filePath, Length: image.WholeLength}
		trial.content = observations.HashAccess(wholeFile)
		hasContent := func(uncrashed *image.Observations) bool { return uncrashed.HashAccess(wholeFile) == trial.content }
		if slices.ContainsFunc(r.observeUncrashedStates(), hasContent) {
			return false
		}
	}
	isTried := r.newestTrials[trial]
	r.newestTrials[trial] = true
	return !isTried
}

// observeUncrashedStates returns the initial and the final files, as far as they are known.
func (r *Runner) observeUncrashedStates() []*image.Observations {
	if r.uncrashedStates != nil {
		return r.uncrashedStates
	}
	for _, isFinal := range []bool{false, true} {
		if files, output := r.Reference.buildState(isFinal); files != nil {
			r.uncrashedStates = append(r.uncrashedStates, image.NewObservations(files, output))
		}
	}
	return r.uncrashedStates
}

func newTimeError(timedPaths []string) error {
	return step.NewDisagreement(
		"the checker's verdict changes with the modification times or inode numbers of files such as IMAGE%s, which a crash image does not define; "+
			"select files by their names or contents, and keep the checker deterministic",
		strings.Join(timedPaths[:min(len(timedPaths), maxNamedFileCount)], ", IMAGE"))
}
