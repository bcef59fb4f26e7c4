package checker

import (
	"fmt"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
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
	states := r.listUncrashedStates()
	if isFinal {
		return r.buildImage(states[1])
	}
	return r.buildImage(states[0])
}

// listUncrashedStates returns the initial and the final pair.
func (r Reference) listUncrashedStates() []persistence.Set {
	final := r.Graph.NewSet()
	for node := range persistence.Node(r.Graph.GetNodeCount()) {
		final.Add(node)
	}
	return []persistence.Set{r.Graph.NewSet(), final}
}

func (r Reference) buildImage(pair persistence.Set) (files *image.Image, output []byte) {
	return r.BuildFiles(pair), AppendOutput(nil, r.Graph, ListMarks(r.Graph), pair)
}

// isRemovedName reports whether the program has used a file with the last name fileName, and finalFiles have none.
// Only some crash states have such a file, for example a journal, so a checker must be able to miss it.
func (r Reference) isRemovedName(fileName string, finalFiles *image.Image) bool {
	hasName := func(event trace.Event) bool {
		return path.Base(event.Path) == fileName || path.Base(event.NewPath) == fileName
	}
	if !slices.ContainsFunc(r.Graph.Trace.Events, hasName) {
		return false
	}
	var finalEvents []trace.Event
	for server := range finalFiles.GetDisks() {
		finalEvents = finalFiles.AppendSetup(finalEvents, server, func(persistence.Inode, int64) bool { return false })
	}
	return !slices.ContainsFunc(finalEvents, hasName)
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
			isDemanded := search.IsDemanded && (!isFinal || !r.Reference.isRemovedName(search.FileName, files))
			isOptional := run.Status == 0 && (readsFiles || isFinal) && !isDemanded
			if wasRequired, isKnown := isRequired[search]; (wasRequired || !isKnown) && (isFinal || !search.MayStemFromImage) {
				isRequired[search] = !isOptional
			}
		}
	}
	return isRequired, nil
}
