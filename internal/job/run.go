package job

import (
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

// RunUnits executes the units of a small job one at a time, from its root. failure is the cause of the status report.Error, or zero.
func RunUnits(execute func(Unit) (Result, error)) (summary report.Summary, failure step.Failure, err error) {
	tree, transition := NewTree(), Transition{}
	for paths := []string{RootPath}; len(paths) > 0 && transition.Error == ""; paths = append(paths[1:], transition.AddedPaths...) {
		result, err := execute(tree.Pending[paths[0]])
		if err != nil {
			return summary, failure, err
		}
		transition = tree.ApplyResult(&summary, paths[0], result)
	}
	return summary, step.Failure{Message: transition.Error, Code: transition.ErrorCode}, nil
}
