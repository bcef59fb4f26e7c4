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
	// HasRegions and HasAlternatives are whether those units have started.
	HasRegions, HasAlternatives bool
}

// getVariable returns the name of the number of states that satisfy none of the first termCount terms.
func getVariable(termCount int) string { return strconv.Itoa(termCount) }

func newSolution(termCount int, count *big.Int) statespace.Equation {
	return statespace.Equation{Variable: getVariable(termCount), Monomials: []statespace.Monomial{{Coefficient: count}}}
}

// startJob counts for a slice, and leaves the rest to units.
func (u *unitRun) startJob(t *tallier, precount Precount, classesHash digest.Hash, budget int64) error {
	state := jobState{Layout: t.layout, Classes: classesHash, Reserve: u.policy.getReserve(budget)}
	state.Budget, state.Equations = budget-state.Reserve, slices.Clip(precount.listEquations())
	totalTasks, err := u.storeSplit(precount.Remainder)
	for _, task := range totalTasks {
		u.addCountUnit(task, noLimit)
	}
	if err == nil && t.getTermCount() > 0 {
		err = u.startCounts(t, &state)
	}
	if err != nil {
		return err
	}
	return u.advanceJob(state)
}

// heavySubproblemWork is the mean work of a subproblem from which a count is slow for its size, and not for its search.
// Each part of a split would repeat that work.
const heavySubproblemWork = 50_000

// startCounts starts the count of the states outside each prefix of the categories. The first round gets a small
// share of the budget, so that a job which needs little more than the root unit's slice costs little more.
func (u *unitRun) startCounts(t *tallier, state *jobState) error {
	batch, earlierCount := t.newBatch(), u.workBudget.SubproblemCount
	u.workBudget.Limit = max(1, min(state.Budget, u.policy.sliceWork))
	state.Equations = append(state.Equations, batch.Count(&u.workBudget)...)
	if !batch.IsFinished() && u.workBudget.Work > heavySubproblemWork*(u.workBudget.SubproblemCount-earlierCount) && u.policy.serialWork > 0 {
		u.workBudget.Limit = max(1, min(state.Budget, u.policy.sliceWork+u.policy.serialWork))
		state.Equations = append(state.Equations, batch.Count(&u.workBudget)...)
	}
	if state.Spent = u.workBudget.Work; state.Spent >= state.Budget {
		return nil
	}
	tasks, err := u.storeSplit(splitBatch(batch, maxChildCount, u.policy, &u.workBudget, &state.Equations))
	state.Spent = u.workBudget.Work
	for _, task := range tasks {
		task.ChildCount = secondChildCount
		u.addCountUnit(task, max(1, min(u.policy.sliceWork, (state.Budget-state.Spent)/int64(len(tasks)))))
	}
	return err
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
			state.addProgress(output)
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
	if len(u.result.Children) == 0 && whole.Remainders == nil {
		return inputError{errors.New("the outputs of the tally's units do not add up to the total")}
	}
	if len(u.result.Children) == 0 && !state.Layout.isComplete(&whole) {
		u.startRound(&state, whole.Remainders[0])
	}
	if len(u.result.Children) > 0 {
		hash, err := u.putRecord(stateHeader, state)
		join := unitKind.NewUnit(payload{State: hash}, hash, state.Classes)
		u.result.Join = &join
		return err
	}
	total := whole.Remainders[0]
	u.parts = []part{whole}
	if state.HasRegions && state.Layout.countUntallied(state.Parts, total).Cmp(state.Layout.countUntallied(u.parts, total)) < 0 {
		u.parts = state.Parts
	}
	u.result.Summary.Merge(state.Layout.summarizeParts(u.parts, total))
	return nil
}

// startRound continues the complete counts. Once they may exceed the budget, it also counts a prefix of the terms in each region.
func (u *unitRun) startRound(state *jobState, total *big.Int) {
	estimatedWork := u.shareBudget(state)
	if !state.HasAlternatives && min(estimatedWork, state.Budget) > 2*maxChildCount*u.policy.sliceWork {
		state.HasAlternatives = true
		for alternative := range statespace.AlternativeCount {
			u.addClassesUnit(payload{Alternative: &alternative, Classes: state.Classes})
		}
	}
	if len(u.result.Children) > 0 && 3*estimatedWork < state.Budget-state.Spent {
		return
	}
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

// shareBudget divides what remains of the budget among the waiting tasks, or drops them if estimatedWork exceeds it.
func (u *unitRun) shareBudget(state *jobState) (estimatedWork int64) {
	tasks := state.Waiting
	state.Waiting = nil
	slices.SortFunc(tasks, func(a, b countTask) int { return cmp.Or(bytes.Compare(a.Batch[:], b.Batch[:]), a.First-b.First) })
	remaining := state.Budget - state.Spent
	for _, task := range tasks {
		estimatedWork += max(task.EstimatedWork, u.policy.sliceWork/8)
	}
	if estimatedWork > remaining {
		return estimatedWork
	}
	for _, task := range tasks {
		u.addCountUnit(task, remaining/int64(len(tasks)))
	}
	return estimatedWork
}
