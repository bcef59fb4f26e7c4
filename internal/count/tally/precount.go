package tally

import (
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Precount is the first slice of work on the total, which does not depend on the classes. Its zero value is none.
type Precount struct {
	// Total is nil if the count did not finish.
	Total *big.Int `json:"total,omitempty"`
	// Equations and Remainder continue an unfinished count.
	Equations []statespace.Equation `cbor:"equations" json:"-"`
	Remainder split                 `cbor:"remainder" json:"-"`
}

// PrecountTotal does the work on the total of graph that StartCounting would otherwise do. It also returns the number of
// subproblems.
func PrecountTotal(graph *persistence.Graph) (Precount, int64) {
	return precountTotal(graph, defaultPolicy)
}

func precountTotal(graph *persistence.Graph, p policy) (Precount, int64) {
	batch := statespace.NewSpace(graph, nil, nil).NewBatch([]string{getVariable(0)}, []statespace.Selection{{}})
	workBudget := statespace.WorkBudget{Limit: p.sliceWork}
	precount := Precount{Equations: batch.Count(&workBudget)}
	precount.Remainder = splitBatch(batch, maxChildCount, p, &workBudget, &precount.Equations)
	if total := statespace.SolveEquations(precount.Equations, getVariable(0))[0]; total != nil {
		precount = Precount{Total: total}
	}
	return precount, workBudget.SubproblemCount
}

// startTotal counts the total for a slice, and leaves the rest to children.
func (u *unitRun) startTotal() error {
	graph, err := u.loadGraph()
	if err != nil {
		return err
	}
	var precount Precount
	precount, u.workBudget.SubproblemCount = precountTotal(graph, u.policy)
	if err := u.continueTotal(precount); err != nil {
		return err
	}
	return u.storeProgress(progress{Equations: precount.listEquations()})
}

// continueTotal adds a child for each part of the total that precount has left.
func (u *unitRun) continueTotal(precount Precount) error {
	tasks, err := u.storeSplit(precount.Remainder)
	u.addTotalUnits(tasks, u.policy.totalWork)
	return err
}

// addTotalUnits divides allowance among tasks, which are parts of the total.
func (u *unitRun) addTotalUnits(tasks []countTask, allowance int64) {
	slices.SortFunc(tasks, compareTasks)
	for _, task := range tasks {
		task.Allowance = allowance / int64(len(tasks))
		u.addCountUnit(task, noLimit)
	}
}

func (p Precount) listEquations() []statespace.Equation {
	if p.Total == nil {
		return p.Equations
	}
	return []statespace.Equation{newSolution(0, p.Total)}
}
