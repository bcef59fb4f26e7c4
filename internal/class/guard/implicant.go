package guard

import "lakemoor.example/crashcut/internal/model/persistence"

// Evaluator evaluates many formulas on one pair, and finds literals that imply their values. Unlike
// Table.Evaluate, it keeps its cache while the table is used for other work.
type Evaluator struct {
	// StepCount is the number of operands that have been evaluated.
	StepCount int64

	table *Table
	isIn  func(persistence.Node) bool
	epoch uint32
	// entries holds epoch<<2 and the flags of each term.
	entries []uint32
}

const isTrueFlag, isJustifiedFlag = 1, 2

// NewEvaluator returns an evaluator, which needs a call of SetPair.
func (t *Table) NewEvaluator() *Evaluator { return &Evaluator{table: t} }

// SetPair selects the pair that contains the nodes for which isIn is true.
func (e *Evaluator) SetPair(isIn func(persistence.Node) bool) {
	if e.isIn, e.epoch = isIn, e.epoch+1; e.epoch == 1<<30 {
		e.epoch, e.entries = 1, nil
	}
}

// EvaluateFormula reports whether the pair satisfies f.
func (e *Evaluator) EvaluateFormula(f Guard) bool {
	if missingCount := len(e.table.terms) - len(e.entries); missingCount > 0 {
		e.entries = reserveCapacity(e.entries, missingCount)[:len(e.table.terms)]
	}
	return e.evaluateTerm(f)
}

func (e *Evaluator) evaluateTerm(f Guard) bool {
	e.StepCount++
	entry := &e.entries[f>>1]
	if *entry>>2 != e.epoch {
		var value bool
		if node := e.table.terms[f>>1].node; node != noNode {
			value = e.isIn(node)
		} else {
			value = e.findFalseOperand(f) == True
		}
		if *entry = e.epoch << 2; value {
			*entry |= isTrueFlag
		}
	}
	return (*entry&isTrueFlag != 0) != f.isNegated()
}

// findFalseOperand returns True if all operands of the conjunction of f are true.
func (e *Evaluator) findFalseOperand(f Guard) Guard {
	for _, operand := range e.table.getTermOperands(int32(f >> 1)) {
		if !e.evaluateTerm(operand) {
			return operand
		}
	}
	return True
}

// VisitImplicant calls visit for literals that the pair satisfies. f has the same value on all pairs that
// satisfy those of this call and of the earlier calls since SetPair.
func (e *Evaluator) VisitImplicant(f Guard, visit func(node persistence.Node, isIn bool)) {
	isTermTrue := e.EvaluateFormula(f &^ 1)
	if e.entries[f>>1]&isJustifiedFlag != 0 {
		return
	}
	e.entries[f>>1] |= isJustifiedFlag
	switch node := e.table.terms[f>>1].node; {
	case node != noNode:
		visit(node, isTermTrue)
	case isTermTrue:
		for _, operand := range e.table.getTermOperands(int32(f >> 1)) {
			e.VisitImplicant(operand, visit)
		}
	default:
		e.VisitImplicant(e.findFalseOperand(f), visit)
	}
}
