package secondcrash

import "lakemoor.example/crashcut/internal/class/guard"

// ListChangedPaths returns the path of each call of restart that changes something.
func (e *Evaluation) ListChangedPaths() (paths []string) {
	for _, change := range e.crash.changes {
		paths = append(paths, change.Call.Path)
	}
	return paths
}

// TestRemainder returns the failing pairs that keep the rules in texts.
func (e *Evaluation) TestRemainder(texts []string) guard.Guard {
	var failing []guard.Guard
	for _, leaf := range e.Leaves {
		if leaf.Failure != nil {
			failing = append(failing, leaf.Guard)
		}
	}
	calls, operations := e.listCalls()
	return e.Table.And(e.Table.Or(failing...), e.testRules(calls, operations, texts))
}
