package tally

import (
	"bytes"
	"cmp"
	"errors"
	"math/big"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/result/report"
)

// jobState is what one join unit passes to the next. The job runs in rounds, each of which divides what
// remains of the budget among the tasks that remain.
type jobState struct {
	Layout  layout
	Classes digest.Hash
	progress
	// Budget is for the complete counts, and Reserve for the regions.
	Budget, Reserve int64
	IsTotalReported bool
	// HasRegions is whether their units have started.
	HasRegions bool
}

// getVariable returns the name of the number of states that satisfy none of the first termCount terms.
func getVariable(termCount int) string { return strconv.Itoa(termCount) }

func newSolution(termCount int, count *big.Int) statespace.Equation {
	return statespace.Equation{Variable: getVariable(termCount), Monomials: []statespace.Monomial{{Coefficient: count}}}
}

// startJob starts the units that count the total, beside those that count the categories.
func (u *unitRun) startJob(classes Classes, classesHash digest.Hash, budget int64) error {
	state := jobState{Classes: classesHash, Reserve: u.policy.getReserve(budget)}
	state.Budget, state.Equations = budget-state.Reserve, slices.Clip(classes.Precount.listEquations())
	if state.Equations == nil {
		u.result.Children = append(u.result.Children, unitKind.NewUnit(payload{StartsTotal: true}))
	} else if err := u.continueTotal(classes.Precount); err != nil {
		return err
	}
	if classes.hasCategories() {
		u.addClassesUnit(payload{Attempt: &attemptTask{IsFirst: true, Budget: state.Budget}, Classes: classesHash})
	}
	return u.advanceJob(state)
}

// runJoin adds the outputs among blobs to the state in the blob stateHash.
func (u *unitRun) runJoin(stateHash digest.Hash, blobs []digest.Hash) error {
	var state jobState
	data, err := u.blobs.getBlob(stateHash)
	if err != nil {
		return err
	}
	if err := decodeBlob(data, stateHeader, &state); err != nil {
		return err
	}
	for _, hash := range blobs {
		if hash == stateHash || hash == state.Classes {
			continue
		}
		if data, err = u.blobs.getBlob(hash); err != nil {
			return err
		}
		// A batch is named only so that it is retained.
		if bytes.HasPrefix(data, []byte(progressHeader)) {
			var output progress
			if err := decodeBlob(data, progressHeader, &output); err != nil {
				return err
			}
			if state.addProgress(output); output.StartedLayout != nil {
				state.Layout = *output.StartedLayout
			}
		}
	}
	slices.SortFunc(state.Parts, func(a, b part) int { return slices.Compare(a.Region, b.Region) })
	return u.advanceJob(state)
}

// advanceJob starts the next round unless the unit already has children. If there is none, it reports the verdicts.
func (u *unitRun) advanceJob(state jobState) error {
	whole := state.solveWhole()
	if whole.Remainders != nil && !state.IsTotalReported {
		u.result.Summary.States.Total, state.IsTotalReported = report.NewCount(whole.Remainders[0]), true
	}
	if len(state.WaitingTotal) > 0 {
		allowance := max(u.policy.totalWork, state.Budget+state.Reserve) - state.TotalWork
		if allowance < int64(len(state.WaitingTotal))*u.policy.sliceWork {
			u.result.Summary.MarkUncountedExecution()
			return nil
		}
		u.addTotalUnits(state.WaitingTotal, allowance)
		state.WaitingTotal = nil
	}
	if len(u.result.Children) == 0 && whole.Remainders == nil {
		return inputError{errors.New("the outputs of the tally's units do not add up to the total")}
	}
	if len(u.result.Children) == 0 && !state.Layout.isComplete(&whole) && !state.Layout.HasCostlyGuards {
		u.startRound(&state, whole.Remainders[0])
	}
	if len(u.result.Children) > 0 {
		hash, err := u.putRecord(stateHeader, state)
		join := unitKind.NewUnit(payload{State: hash}, slices.DeleteFunc([]digest.Hash{hash, state.Classes}, digest.Hash.IsZero)...)
		u.result.Join = &join
		return err
	}
	total := whole.Remainders[0]
	u.parts = []part{whole}
	if state.HasRegions && state.Layout.countUntallied(state.Parts, total).Cmp(state.Layout.countUntallied(u.parts, total)) < 0 {
		u.parts = state.Parts
	}
	if err := state.Layout.auditParts(u.parts, total); err != nil {
		return inputError{err}
	}
	u.result.Summary.Merge(state.Layout.summarizeParts(u.parts, total))
	return nil
}

// startRound continues the complete counts. Few that need a round finish, so it also counts a prefix of the terms in each region.
func (u *unitRun) startRound(state *jobState, total *big.Int) {
	u.shareBudget(state)
	if !state.HasRegions {
		state.HasRegions, state.HardRegions = true, []regionTask{{Size: total, Budget: state.Reserve, IsWhole: true}}
	}
	for _, task := range state.HardRegions {
		u.addClassesUnit(payload{Region: &task, Classes: state.Classes})
	}
	state.HardRegions = nil
}

// solveWhole returns the part that holds all states, with as many categories as have their counts. It has no
// remainders while the total is unknown.
func (s *jobState) solveWhole() part {
	termCounts := s.Layout.listTermCounts(s.Layout.getTermCount())
	var variables []string
	for _, termCount := range termCounts {
		variables = append(variables, getVariable(termCount))
	}
	counts, counted := map[int]*big.Int{}, 0
	for index, count := range statespace.SolveEquations(slices.Concat(s.Equations, s.Solutions), variables...) {
		if count == nil {
			break
		}
		counted = termCounts[index]
		counts[counted] = count
	}
	return s.Layout.newPart(nil, counted, counts, func(int) bool { return true })
}

// shareBudget divides what remains of the budget among the waiting tasks, or drops them if their estimated work exceeds it.
func (u *unitRun) shareBudget(state *jobState) {
	tasks := state.Waiting
	state.Waiting = nil
	slices.SortFunc(tasks, compareTasks)
	remaining, estimatedWork := state.Budget-state.Spent, int64(0)
	for _, task := range tasks {
		estimatedWork += max(task.EstimatedWork, u.policy.sliceWork/8)
	}
	if estimatedWork > remaining {
		return
	}
	for _, task := range tasks {
		share := remaining / int64(len(tasks))
		if task.ChildCount > 0 { // Its sample decides whether the count continues.
			share = min(share, u.policy.sliceWork)
		}
		u.addCountUnit(task, share)
	}
}

func compareTasks(a, b countTask) int {
	return cmp.Or(bytes.Compare(a.Batch[:], b.Batch[:]), a.First-b.First)
}
