package graph

import (
	"errors"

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

// verifyWithinLimit is VerifyGuarantees for at most two tests of workLimit each. The guarantees for sectors take nearly all
// of the work if a file is rewritten hundreds of times, so the second test omits them.
func verifyWithinLimit(
	table *guard.Table, program task.Program, files RecoveredFileSystem, declared trace.Guarantees, workLimit explore.Work,
) (trace.Guarantees, error) {
	kept, err := runVerifier(table, program, files, declared, workLimit)
	if errors.Is(err, explore.ErrWorkLimit) && declared.OrdersSector {
		declared.OrdersSector, declared.OrdersTruncate = false, false
		return runVerifier(guard.NewTable(table.GetGraph()), program, files, declared, workLimit)
	}
	return kept, err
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
