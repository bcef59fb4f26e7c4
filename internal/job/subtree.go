package job

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
)

// Subtree is the fields of a Result with these names. It stands for a child that has returned them without running.
type Subtree struct {
	Children []Unit        `json:"children,omitempty"`
	Subtrees []Subtree     `json:"subtrees,omitempty"`
	Join     *Unit         `json:"join,omitempty"`
	Outputs  []digest.Hash `json:"outputs,omitempty"`
}

// AddIndependentSubtrees adds subtrees for which r.Join does not wait.
func (r *Result) AddIndependentSubtrees(subtrees ...Subtree) {
	if len(subtrees) > 0 && r.Join != nil {
		own := Subtree{r.Children, r.Subtrees, r.Join, r.Outputs}
		r.Children, r.Subtrees, r.Join, r.Outputs = nil, []Subtree{own}, nil, nil
	}
	r.Subtrees = slices.Concat(r.Subtrees, subtrees)
}

func (s Subtree) convertToResult() Result {
	return Result{Children: s.Children, Subtrees: s.Subtrees, Join: s.Join, Outputs: s.Outputs}
}

// CompleteUnit replaces the pending unit at path with the units of its result, and returns the paths that become pending.
func (t *Tree) CompleteUnit(path string, result Result) (addedPaths []string) {
	if len(result.Subtrees) == 0 {
		return t.replaceUnit(path, result)
	}
	childCount := len(result.Children)
	result.Children = slices.Concat(result.Children, make([]Unit, len(result.Subtrees)))
	paths := t.replaceUnit(path, result)
	addedPaths = slices.Clip(paths[:childCount])
	for index, subtree := range result.Subtrees {
		addedPaths = append(addedPaths, t.CompleteUnit(paths[childCount+index], subtree.convertToResult())...)
	}
	return addedPaths
}
