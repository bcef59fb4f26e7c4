package confirm

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/sdk/task"
)

// solverStepBudget limits each search for a failing crash.
const solverStepBudget = 1 << 20

// Assertion identifies a condition of an oracle, whichever rank or file breaks it.
type Assertion struct {
	Layer          task.Layer
	Damage, Source string
	IsSecondCrash  bool
	// IsJobKill means that the first of the two crashes is a kill of the job alone.
	IsJobKill bool
}

// GetAssertion returns the assertion that failure breaks after one crash.
func GetAssertion(failure task.Failure) Assertion {
	assertion := Assertion{Layer: failure.Layer, Damage: failure.Damage}
	if failure.Layer == task.Application {
		assertion.Source, _, _ = strings.Cut(failure.Message, ": ")
	}
	return assertion
}

// Suspect is an assertion that may fail on the union of Guards.
type Suspect struct {
	Assertion
	// Guards has the guard of each of Leaves.
	Leaves []explore.Leaf
	Guards []guard.Guard
	// Samples are crashes in Guards that may have different causes, of a kind that no Cause excludes. Each is tried once.
	Samples []guard.Cube
	// Pairs is the evaluation of a second crash.
	Pairs *secondcrash.Evaluation
}

// GroupLeaves returns a suspect for each assertion, and the distinct limits, that some crash may reach in leaves.
func GroupLeaves(table *guard.Table, leaves []explore.Leaf) (suspects []Suspect, limits []task.LimitError) {
	solver := table.NewSolver()
	return groupLeaves(leaves, func(leaf explore.Leaf) bool {
		return solver.Solve(leaf.Guard, solverStepBudget, nil) != guard.Unsatisfiable
	})
}

// GroupUnrefutedLeaves is GroupLeaves for leaves that a search with a budget of its own has failed to refute.
func GroupUnrefutedLeaves(leaves []explore.Leaf) (suspects []Suspect, limits []task.LimitError) {
	return groupLeaves(leaves, func(explore.Leaf) bool { return true })
}

func groupLeaves(leaves []explore.Leaf, isReachable func(explore.Leaf) bool) (suspects []Suspect, limits []task.LimitError) {
	for _, leaf := range leaves {
		if leaf.Failure == nil {
			if !slices.Contains(limits, *leaf.Limit) && isReachable(leaf) {
				limits = append(limits, *leaf.Limit)
			}
			continue
		}
		assertion := GetAssertion(*leaf.Failure)
		index := slices.IndexFunc(suspects, func(known Suspect) bool { return known.Assertion == assertion })
		if index < 0 && isReachable(leaf) {
			index, suspects = len(suspects), append(suspects, Suspect{Assertion: assertion})
		}
		if index >= 0 {
			suspects[index].Leaves, suspects[index].Guards = append(suspects[index].Leaves, leaf), append(suspects[index].Guards, leaf.Guard)
		}
	}
	return suspects, limits
}
