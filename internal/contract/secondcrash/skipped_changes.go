package secondcrash

import (
	"maps"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// SkippedChange is a failing crash after which restart leaves Paths alone, although it changes them after a passing crash
// with the same state of those paths.
type SkippedChange struct {
	Crash persistence.Set
	Paths []string
}

// ListSkippedChanges compares e and passing, the results of EvaluateChanges for the failing and the passing crashes of recorded.
// It tries each crash of passing.ListChangingCrashes.
func (e *Evaluation) ListSkippedChanges(recorded *trace.Trace, passing *Evaluation) (skipped []SkippedChange) {
	selectors := map[string][]guard.Guard{}
	for _, change := range e.crash.pathChanges {
		selectors[change.Path] = append(selectors[change.Path], guard.Guard(change.Selector))
	}
	crashes := passing.ListChangingCrashes()
	e.startSearch(searchStepsPerRun)
	for _, repaired := range crashes {
		for _, paths := range passing.listPathGroups(repaired) {
			isSelected, omissions := map[string]bool{}, []guard.Guard(nil)
			for _, path := range paths {
				isSelected[path], omissions = true, append(omissions, e.Table.Or(selectors[path]...).Not())
			}
			crash, answer := e.findPair([]guard.Guard{e.Table.Or(omissions...)}, e.testEqualPaths(recorded, repaired, isSelected))
			if answer != guard.Satisfiable {
				continue
			}
			isMade := func(path string) bool { return e.Table.Evaluate(e.Table.Or(selectors[path]...), crash) }
			added := SkippedChange{crash, slices.DeleteFunc(paths, isMade)}
			if !slices.ContainsFunc(skipped, func(other SkippedChange) bool { return reflect.DeepEqual(other, added) }) {
				skipped = append(skipped, added)
			}
		}
	}
	return skipped
}

// listPathGroups returns the paths that restart changes after crash, and then one path of each shape alone. A failing
// crash cannot agree with crash on all paths if restart also changes the file whose damage fails the check.
func (e *Evaluation) listPathGroups(crash persistence.Set) [][]string {
	isChanged := map[string]bool{}
	for _, change := range e.crash.pathChanges {
		if !isChanged[change.Path] && e.Table.Evaluate(guard.Guard(change.Selector), crash) {
			isChanged[change.Path] = true
		}
	}
	paths := slices.Sorted(maps.Keys(isChanged))
	groups, hasShape := [][]string{paths}, map[string]bool{}
	for _, path := range paths {
		if shape := numbered.GetShape(path); len(paths) > 1 && !hasShape[shape] {
			groups, hasShape[shape] = append(groups, []string{path}), true
		}
	}
	return groups
}

// testEqualPaths returns the crashes that agree with crash on the changes of the paths in isSelected, and of their files.
func (e *Evaluation) testEqualPaths(recorded *trace.Trace, crash persistence.Set, isSelected map[string]bool) guard.Guard {
	g, isSelectedFile := e.Table.GetGraph(), map[uint64]bool{}
	hasPath := func(call *trace.Call) bool { return isSelected[call.Path] || isSelected[call.NewPath] }
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; hasPath(call) && call.FileID != 0 {
			isSelectedFile[call.FileID] = true
		}
	}
	var literals []guard.Guard
	for index := range recorded.Events {
		call := recorded.Events[index].Call
		if call == trace.None || !hasPath(&recorded.Calls[call]) && !isSelectedFile[recorded.Calls[call].FileID] {
			continue
		}
		for node, end := g.GetPersistNodes(int32(index)); node < end; node++ {
			literal := e.Table.NewLiteral(node)
			if !crash.Contains(node) {
				literal = literal.Not()
			}
			literals = append(literals, literal)
		}
	}
	return e.Table.And(literals...)
}
