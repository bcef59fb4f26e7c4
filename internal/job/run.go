package job

import "lakemoor.example/crashcut/internal/result/report"

// RunUnits executes the units of a small job one at a time, from its root. message is the cause of the status report.Error.
func RunUnits(execute func(Unit) (Result, error)) (summary report.Summary, message string, err error) {
	var transition Transition
	for pending := []Unit{{}}; len(pending) > 0 && transition.Error == ""; pending = append(pending[1:], transition.Added...) {
		result, err := execute(pending[0])
		if err != nil {
			return summary, "", err
		}
		transition = ApplyResult(&summary, transition.Join, result, len(pending)-1)
	}
	return summary, transition.Error, nil
}
