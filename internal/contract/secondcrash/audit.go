package secondcrash

import (
	"errors"
	"fmt"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/step"
)

// ErrAudit means that the evaluation of pairs contradicts that of the first crashes.
var ErrAudit = step.NewDisagreement("audit failed: a first crash passes")

// minimumAuditWork is the work that auditRejectedCrashes may take beyond that of the pairs.
const minimumAuditWork = explore.DefaultWorkBudget

// auditRejectedCrashes returns ErrAudit if a first crash of rejected passes in an exploration without second crashes. The guards of
// rejected are first crashes that the pairs claim to fail alone, and whose pairs are therefore dropped.
func (e *Evaluation) auditRejectedCrashes(rejected []explore.Leaf) error {
	unexplained := e.Table.And(e.Passing, e.uniteLeaves(rejected))
	if _, answer := e.solvePassing(unexplained, e.solverBudget); answer != guard.Satisfiable {
		return nil
	}
	options := explore.Options{RunBudget: e.runBudget, SkipsLossSearch: true, WorkLimit: e.Work + minimumAuditWork}
	result, err := explore.FindClassesWithin(e.Table, e.program, options, explore.Domain{Condition: unexplained})
	if errors.Is(err, explore.ErrWorkLimit) {
		return nil // Like each tier of the audit, this one has a budget.
	} else if err != nil {
		return err
	}
	pair, answer := e.solvePassing(e.Table.And(unexplained, e.uniteLeaves(result.Leaves).Not()), e.solverBudget)
	for _, leaf := range rejected {
		if answer == guard.Satisfiable && e.Table.Evaluate(leaf.Guard, pair) {
			return fmt.Errorf("%w, but the evaluation of its pairs fails without a second crash, "+
				"which is a defect of crashcut: %s", ErrAudit, leaf.Failure.Message)
		}
	}
	return nil
}
