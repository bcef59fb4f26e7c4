package checker

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Reference gives the files of the run without a crash. A checker does not need a module without which it passes those.
type Reference struct {
	Graph *persistence.Graph
	// BuildFiles returns nil if the recovery has no result.
	BuildFiles func(pair persistence.Set) *image.Image
}

// buildFinalState returns nil if r is zero or the recovery has no result.
func (r Reference) buildFinalState() (files *image.Image, output []byte) {
	if r.Graph == nil {
		return nil, nil
	}
	pair := r.Graph.NewSet()
	for node := range persistence.Node(r.Graph.GetNodeCount()) {
		pair.Add(node)
	}
	return r.BuildFiles(pair), AppendOutput(nil, r.Graph, ListMarks(r.Graph), pair)
}

// rejectMissingModules returns an error if failed, the run on img and output, may have failed for lack of a Python module.
func (r *Runner) rejectMissingModules(img *image.Image, output []byte, failed runResult) error {
	isRequired := func(module string) bool { return !slices.Contains(r.optionalModules, module) }
	if slices.ContainsFunc(failed.SearchedModules, isRequired) {
		if files, finalOutput := r.Reference.buildFinalState(); files != nil {
			reference, err := r.runOnce(files, finalOutput, r.firstRequest)
			if err == nil && reference.Status == 0 {
				r.optionalModules = reference.SearchedModules
				_, err = r.runOnce(img, output, r.firstRequest) // A replay leaves its own image.
			}
			if err != nil {
				return err
			}
		}
	}
	if index := slices.IndexFunc(failed.SearchedModules, isRequired); index >= 0 {
		const format = "%w: it needs the Python module %s (if it does not, remove the import): %s"
		return fmt.Errorf(format, job.ErrMissingProgram, failed.SearchedModules[index], failed.output)
	}
	return nil
}
