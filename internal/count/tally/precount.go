package tally

import (
	"math/big"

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

// completePrecount returns precount, or computes it if it is the zero value.
func (u *unitRun) completePrecount(graph *persistence.Graph, precount Precount) Precount {
	if precount.Total == nil && precount.Equations == nil {
		var subproblemCount int64
		precount, subproblemCount = precountTotal(graph, u.policy)
		u.workBudget.SubproblemCount += subproblemCount
	}
	return precount
}

func (p Precount) listEquations() []statespace.Equation {
	if p.Total == nil {
		return p.Equations
	}
	return []statespace.Equation{newSolution(0, p.Total)}
}
