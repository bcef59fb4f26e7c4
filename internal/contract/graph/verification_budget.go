package graph

import (
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// verificationWorkPerRun is the work that each run of the run budget grants to one test of guarantees: by default about 12 s.
	verificationWorkPerRun = 360_000
	// The work of a solver step, a new operand of a formula, the start of a query, and a visit to one value of a register.
	solverStepWork, operandWork, queryWork, registerValueWork = 50, 600, 1000, 500
	// rewriteLimitDivisor is the ratio of the pages of the most rewritten file to those of the files that keep the order of their sectors.
	rewriteLimitDivisor = 8
)

// workMeter counts the work in a table since its creation.
type workMeter struct {
	measured               *guard.Table
	chargedWork, workLimit explore.Work
}

// MeasureTableWork returns the work of building and solving the formulas of table, which is most of that of VerifyGuarantees.
func MeasureTableWork(table *guard.Table) explore.Work {
	return solverStepWork*table.GetSolverStepCount() + operandWork*table.GetOperandCount()
}

func (m *workMeter) getWork() explore.Work { return m.chargedWork + MeasureTableWork(m.measured) }

// workExhaustion is the panic that unwinds a verifier at its workLimit.
type workExhaustion struct{}

func (m *workMeter) chargeWork(work explore.Work) {
	if m.chargedWork += work; m.getWork() > m.workLimit {
		panic(workExhaustion{})
	}
}

// verifyWithinLimit is VerifyGuarantees for at most three tests of workLimit each. The guarantees for sectors take nearly all
// of the work if a file is rewritten hundreds of times, so the second test omits them for such files, and the third for all.
func verifyWithinLimit(
	table *guard.Table, program task.Program, files RecoveredFileSystem, declared trace.Guarantees, workLimit explore.Work,
) (trace.Guarantees, error) {
	kept, err := runVerifier(table, program, files, declared, workLimit)
	if errors.Is(err, explore.ErrWorkLimit) && declared.OrdersSector {
		declared.OrdersSector, declared.OrdersTruncate = false, false
		declared.OrderedRewriteLimit = selectRewriteLimit(table)
		kept, err = runVerifier(guard.NewTable(table.GetGraph()), program, files, declared, workLimit)
	}
	if errors.Is(err, explore.ErrWorkLimit) && declared.OrderedRewriteLimit > 0 {
		declared.OrderedRewriteLimit = 0
		return runVerifier(guard.NewTable(table.GetGraph()), program, files, declared, workLimit)
	}
	return kept, err
}

// selectRewriteLimit returns a trace.Guarantees.OrderedRewriteLimit that excludes the most rewritten files of the execution of
// table, or 0 if that leaves no file.
func selectRewriteLimit(table *guard.Table) int64 {
	h, err := (&verifier{table: table}).buildHistory(trace.Guarantees{})
	if err != nil || len(h.files) == 0 {
		return 0
	}
	var pageCounts []int64
	for _, f := range h.files {
		pageCounts = append(pageCounts, f.countRewrittenPages())
	}
	if limit := slices.Max(pageCounts) / rewriteLimitDivisor; limit >= slices.Min(pageCounts) {
		return limit
	}
	return 0
}

// countRewrittenPages returns the sum of the pages below the size of f that each of f.calls overwrites or truncates.
func (f *file) countRewrittenPages() (pageCount int64) {
	size := int64(0)
	for _, c := range f.calls {
		end, newSize := min(size, c.getEnd()), max(size, c.getEnd())
		if c.isTruncate() {
			end, newSize = size, c.Offset
		}
		if size = newSize; c.Offset < end {
			pageCount += (end-1)/trace.PageSize - c.Offset/trace.PageSize + 1
		}
	}
	return pageCount
}

func runVerifier(
	table *guard.Table, program task.Program, files RecoveredFileSystem, declared trace.Guarantees, workLimit explore.Work,
) (kept trace.Guarantees, err error) {
	defer func() {
		if recovered := recover(); recovered == (workExhaustion{}) {
			kept, err = trace.Guarantees{}, explore.ErrWorkLimit
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	v := &verifier{table: table, solver: table.NewSolver(), workMeter: workMeter{measured: table, workLimit: workLimit}}
	kept, err = v.selectGuarantees(program, files, declared)
	v.chargeWork(0) // The last query may have ended at the limit.
	return kept, err
}
