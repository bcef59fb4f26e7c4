package checker

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Reference gives the files of the two states without a crash: before the program and after it.
type Reference struct {
	Graph *persistence.Graph
	// BuildFiles returns nil if the recovery has no result.
	BuildFiles func(pair persistence.Set) *image.Image
}

// buildState returns nil if r is zero or the recovery has no result.
func (r Reference) buildState(isFinal bool) (files *image.Image, output []byte) {
	if r.Graph == nil {
		return nil, nil
	}
	pair := r.Graph.NewSet()
	for node := persistence.Node(0); isFinal && int(node) < r.Graph.GetNodeCount(); node++ {
		pair.Add(node)
	}
	return r.BuildFiles(pair), AppendOutput(nil, r.Graph, ListMarks(r.Graph), pair)
}

// rejectFailedSearches returns an error if the result of run, on img and output, may stem from something that the machine lacks.
func (r *Runner) rejectFailedSearches(img *image.Image, output []byte, run runResult) (err error) {
	searches := slices.DeleteFunc(slices.Clone(run.FailedSearches), func(search observer.Search) bool {
		return run.Status == 0 && !search.IsDemanded
	})
	if len(searches) > 0 && r.isRequired == nil {
		if r.isRequired, err = r.findRequirements(); err == nil {
			_, err = r.runOnce(img, output, r.firstRequest) // A replay leaves its own image.
		}
	}
	for _, search := range searches {
		if isRequired, isKnown := r.isRequired[search]; err == nil && (isRequired || !isKnown && search.IsIndependentOfImage) {
			return fmt.Errorf("%w: it needs %s: %s", job.ErrMissingProgram, search.Name, run.output)
		}
	}
	return err
}

// findRequirements returns what the checker searches in vain without a crash, unless it reads files and passes after that search.
// Such an optional search has the value false.
func (r *Runner) findRequirements() (map[observer.Search]bool, error) {
	isRequired := map[observer.Search]bool{}
	for _, isFinal := range []bool{false, true} {
		files, output := r.Reference.buildState(isFinal)
		if files == nil {
			continue
		}
		run, err := r.runOnce(files, output, r.firstRequest)
		if err != nil {
			return nil, err
		}
		readsFiles := slices.ContainsFunc(run.Accesses, func(access image.Access) bool { return access.Kind == image.ContentAccess })
		for _, search := range run.FailedSearches {
			isOptional := run.Status == 0 && (readsFiles || isFinal) && !search.IsDemanded
			if wasRequired, isKnown := isRequired[search]; (wasRequired || !isKnown) && (isFinal || !search.MayStemFromImage) {
				isRequired[search] = !isOptional
			}
		}
	}
	return isRequired, nil
}
