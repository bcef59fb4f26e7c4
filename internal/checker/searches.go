package checker

import (
	"fmt"
	"slices"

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
	searches := run.FailedSearches
	if run.Status == 0 {
		searches = searches[:run.MissingArgumentCount]
	}
	if len(searches) > 0 && r.isRequired == nil {
		if r.isRequired, err = r.findRequirements(); err == nil {
			_, err = r.runOnce(img, output, r.firstRequest) // A replay leaves its own image.
		}
	}
	if index := slices.IndexFunc(searches, func(name string) bool { return r.isRequired[name] }); index >= 0 {
		return fmt.Errorf("%w: it needs %s: %s", job.ErrMissingProgram, searches[index], run.output)
	}
	return err
}

// findRequirements returns what the checker searches in vain without a crash, unless it reads files and passes after that search.
// Any other search is optional, or a consequence of damage.
func (r *Runner) findRequirements() (map[string]bool, error) {
	isRequired := map[string]bool{}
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
		for index, name := range run.FailedSearches {
			isOptional := run.Status == 0 && (readsFiles || isFinal) && index >= run.MissingArgumentCount
			if wasRequired, isKnown := isRequired[name]; wasRequired || !isKnown {
				isRequired[name] = !isOptional
			}
		}
	}
	return isRequired, nil
}
